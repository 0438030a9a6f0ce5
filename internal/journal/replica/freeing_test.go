package replica_test

import (
	"context"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// smallBlobs are of the size that the tests here upload.
func smallBlobs(count int) [][]byte { return randomBlobs(count, 4<<10) }

// smallScript has room for about thirty of those on each disk that is named.
func smallScript(t *testing.T, names, small string) *script {
	s := newScript(t, names)
	for _, name := range small {
		s.actors[string(name)].disk.Limit(140 << 10)
	}
	s.run(names)
	return s
}

// storedBlobs counts those of a replica's checkpoint.
func (s *script) storedBlobs(name string) int {
	return len(must.Have(s.actors[name].disk.Keys(disk.SealedPrefix)))
}

// expectRoom waits for longer than anything may put a checkpoint off.
func (s *script) expectRoom(name, among string) {
	s.t.Helper()
	s.pass(300, among, among)
	if answers, _ := s.upload(name, randomBlobs(1, 20<<10), among); !answers[0].ok {
		s.t.Errorf("%s stays full: %v", name, answers[0].err)
	}
}

func TestAnUploadThatWasGivenUpTakesNoRoomAfterADeletion(t *testing.T) {
	s := smallScript(t, "ABC", "ABC")
	ctx, giveUp := context.WithCancel(t.Context())
	answers, drop := s.beginUpload(ctx, "C", smallBlobs(70))
	for tick := 0; tick < 200 && s.actors["C"].disk.Room() > 4<<10; tick++ {
		s.pass(1, "ABC", "ABC")
	}
	if !slices.ContainsFunc(answers, func(a *answer) bool { return !a.ok && a.err == nil }) {
		t.Fatal("no blob is waiting for room")
	}
	giveUp()
	s.save("A", drop, "ABC")
	s.expectRoom("C", "ABC")
	s.expectBlobs(1)
}

func TestABackupKeepsNoDeletionFromMakingRoom(t *testing.T) {
	for _, c := range []struct{ all, small, backedUp, asked string }{
		{"A", "A", "A", "A"}, {"ABC", "ABC", "A", "A"}, {"ABC", "ABC", "C", "C"}, {"ABC", "C", "A", "C"},
	} {
		for _, ends := range []bool{true, false} {
			s := smallScript(t, c.all, c.small)
			_, drop := s.upload("A", smallBlobs(50), c.all)
			ctx, end := context.WithCancel(t.Context())
			s.actors[c.backedUp].KeepCheckpoint(ctx)
			s.save("A", drop, c.all)
			s.pass(100, c.all, c.all)
			if s.storedBlobs(c.backedUp) == 0 {
				t.Errorf("%+v: the backup was given no time", c)
			}
			if ends {
				end()
			}
			s.expectRoom(c.asked, c.all)
			end()
		}
	}
}

func TestALoneReplicaGivesRoomBackOnceABackupHasEnded(t *testing.T) {
	s := newScript(t, "A")
	_, drop := s.upload("A", smallBlobs(50), "A")
	ctx, end := context.WithCancel(t.Context())
	s.actors["A"].KeepCheckpoint(ctx)
	s.save("A", drop, "A")
	end()
	s.run("A")
	if kept := s.storedBlobs("A"); kept > 0 {
		t.Errorf("%d blobs are still on its disk", kept)
	}
}

func TestAFullDiskAloneEndsNoBackup(t *testing.T) {
	s := smallScript(t, "A", "A")
	s.actors["A"].KeepCheckpoint(t.Context())
	s.upload("A", smallBlobs(10), "A")
	s.actors["A"].disk.Limit(42 << 10)
	s.pass(600, "A", "A")
	if s.actors["A"].Status().DiskError == "" || s.storedBlobs("A") > 0 {
		t.Error("a checkpoint has overtaken the backup")
	}
}

func TestASlowDownloadKeepsNoDeletionFromMakingRoomAtItsSource(t *testing.T) {
	s := smallScript(t, "ABC", "AB")
	_, drop := s.upload("A", smallBlobs(50), "AB")
	s.fillWithDeletions("AB")
	s.slow, s.hold = true, func(m replica.Message) bool { return m.Page != nil }
	s.pass(20, "ABC", "ABC")
	if len(s.held) == 0 {
		t.Fatal("C is not downloading")
	}
	s.save("A", drop, "ABC")
	s.expectRoom("A", "ABC")
}

// fillWithDeletions is fill for disks that have no room.
func (s *script) fillWithDeletions(among string) {
	for range 10 {
		s.save("A", "drop ", among)
	}
}

// C's log takes its room, the checkpoint that would replace that waits for the download, and the download for room.
func TestADownloadKeepsNoReplicaFromMakingRoomForIt(t *testing.T) {
	s := smallScript(t, "ABC", "C")
	ctx, end := context.WithCancel(t.Context())
	s.actors["C"].KeepCheckpoint(ctx) // It is as if the checkpoint were slow to come.
	_, drop := s.upload("A", randomBlobs(2, 20<<10), "ABC")
	s.save("A", drop, "ABC")
	s.actors["C"].disk.Limit(45 << 10)
	s.upload("A", randomBlobs(1, 10<<10), "AB")
	s.fillWithDeletions("AB")
	s.actors["C"].disk.Limit(45 << 10)
	s.run("ABC")
	end()
	s.expectRoom("C", "ABC")
}
