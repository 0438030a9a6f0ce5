package replica_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
)

func (s *script) put(among string, blobs ...[]byte) {
	for _, blob := range blobs {
		s.actors["A"].PutBlob(s.t.Context(), blob, func(any, error) {})
	}
	check(s.t, s.actors["A"].Flush())
	s.deliver(among)
}

// drop deletes blobs while C is away.
func (s *script) drop(blobs ...[]byte) {
	command := []byte("drop ")
	for _, blob := range blobs {
		sum := sha256.Sum256(blob)
		command = append(command, sum[:]...)
	}
	s.save("A", string(command), "AB")
}

// fill saves so many commands through A that whoever misses them needs a checkpoint.
func (s *script) fill(among string, saved []string) []string {
	for range 100 {
		saved = append(saved, fmt.Sprint("c", len(saved)))
		s.save("A", saved[len(saved)-1], among)
	}
	return saved
}

func (s *script) expectBlobs(count int) {
	s.t.Helper()
	want := must.Have(s.actors["A"].Blobs())
	for name, a := range s.actors {
		if got := must.Have(a.Blobs()); len(got) != count || !slices.Equal(got, want) {
			s.t.Errorf("%s holds %d blobs, want the same %d everywhere", name, len(got), count)
		}
	}
}

func isPageOfBlobs(m replica.Message) bool {
	return m.Page != nil && strings.HasPrefix(m.Page.From, "4/blob/")
}

func TestADownloadDropsMoreBlobsThanOneFetchLists(t *testing.T) {
	s, blobs := newScript(t, "ABC"), randomBlobs(700, 8)
	s.put("ABC", blobs...)
	saved := s.fill("ABC", nil)
	s.drop(blobs...)
	s.heal(s.fill("AB", saved)...)
	s.expectBlobs(0)
}

func TestALateDeletionTakesNoBlobThatADownloadHasDeclined(t *testing.T) {
	s, blob := newScript(t, "ABC"), []byte("dropped and put again")
	s.put("ABC", blob)
	saved := s.fill("ABC", nil)
	s.hold = func(m replica.Message) bool { return m.To == "C" }
	s.drop(blob)
	s.hold = isPageOfBlobs
	s.put("AB", blob)
	saved = s.fill("AB", saved)
	s.pass(10, "ABC", "ABC")
	if !isPageOfBlobs(s.held[len(s.held)-1]) {
		t.Fatal("C is not downloading")
	}
	s.hold, s.flying = nil, s.held
	s.deliver("ABC")
	s.heal(saved...)
	s.expectBlobs(1)
}

func TestAPageOfAnEarlierDownloadIsIgnored(t *testing.T) {
	s, blobs := newScript(t, "ABC"), randomBlobs(2, 2000)
	slices.SortFunc(blobs, func(a, b []byte) int {
		x, y := sha256.Sum256(a), sha256.Sum256(b)
		return bytes.Compare(x[:], y[:])
	})
	s.put("AB", blobs...)
	saved := s.fill("AB", nil)
	s.actors["B"].KeepCheckpoint(t.Context())
	s.drop(blobs[0])
	s.hold = func(m replica.Message) bool { return isPageOfBlobs(m) && m.Page.Next == "" }
	s.pass(60, "ABC", "ABC")
	early := s.held[0]
	s.mustElect("B", "ABC") // C is sent the dropped blob,
	s.mustElect("A", "ABC") // and begins the first checkpoint anew.
	s.hold, s.flying = nil, append(s.flying, early)
	s.deliver("ABC")
	s.heal(saved...)
	s.expectBlobs(1)
}

func TestAnOfferStandsWhileAPageIsOnItsWayToALiveFollower(t *testing.T) {
	for _, test := range []struct {
		name, alive string
		slow        bool
		ticks       int
		stands      bool
	}{
		{"a slow link", "ABC", true, 400, true},
		{"a lost page", "ABC", false, 30, false},
		{"a frozen follower", "AB", true, 130, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			s, blob := newScript(t, "ABC"), []byte("its deletion brings on a checkpoint")
			s.put("AB", blob)
			saved := s.fill("AB", nil)
			s.slow, s.hold = test.slow, func(m replica.Message) bool { return m.Page != nil }
			s.pass(5, "ABC", "ABC")
			s.drop(blob)
			s.pass(test.ticks, test.alive, test.alive)
			s.save("A", "later", "AB")
			s.pass(5, "ABC", "ABC")
			first, last := s.held[0].Page, s.held[len(s.held)-1].Page
			if test.stands != (len(s.held) == 1) || test.stands != (last.Checkpoint == first.Checkpoint) {
				t.Errorf("%d pages were sent, of checkpoints %d to %d", len(s.held), first.Checkpoint, last.Checkpoint)
			}
			s.slow = false
			s.heal(append(saved, "later")...)
		})
	}
}

func TestADownloadEndsUnderSteadyWrites(t *testing.T) {
	s := newScript(t, "ABC")
	s.put("AB", randomBlobs(40, 1<<10)...)
	saved := s.fill("AB", nil)
	for range 60 { // One page arrives for each hundred writes.
		s.hold = func(m replica.Message) bool { return m.Page != nil }
		s.pass(1, "ABC", "ABC")
		saved = s.fill("ABC", saved)
		for _, page := range s.held {
			check(t, s.actors["C"].Receive(page))
		}
		s.held = nil
	}
	if got := s.actors["C"].machine.read(); len(got) != len(saved) {
		t.Errorf("C holds %d of %d commands", len(got), len(saved))
	}
}

func TestEntriesAreNotQueuedAgainWhileTheyAreOnTheirWay(t *testing.T) {
	s := newScript(t, "ABC")
	s.save("A", "missed", "AB")
	s.hold = func(m replica.Message) bool { return m.To == "C" && bytes.Contains(m.Raft, []byte("missed")) }
	s.run("ABC")
	if queued := replica.Queued(s.held); len(s.held) < 2 || len(queued) != 1 {
		t.Errorf("%d of %d copies are queued", len(queued), len(s.held))
	}
}
