package replica_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// upload proposes all the blobs at once, and returns the command that drops them.
func (s *script) upload(name string, blobs [][]byte, among string) (answers []*answer, drop string) {
	answers, drop = s.beginUpload(s.t.Context(), name, blobs)
	s.run(among)
	return answers, drop
}

func (s *script) beginUpload(ctx context.Context, name string, blobs [][]byte) (answers []*answer, drop string) {
	drop = "drop "
	for _, blob := range blobs {
		a, hash := &answer{}, sha256.Sum256(blob)
		s.actors[name].PutBlob(ctx, blob, func(_ any, err error) { *a = answer{err == nil, err} })
		answers, drop = append(answers, a), drop+string(hash[:])
	}
	check(s.t, s.actors[name].Flush())
	return answers, drop
}

func TestAnUploadThatMostDisksCannotTakeHoldsNothingUp(t *testing.T) {
	for _, small := range []string{"AB", "BC", "ABC"} {
		for _, through := range []string{"A", "C"} {
			s := newScript(t, "ABC")
			for _, name := range small {
				s.actors[string(name)].disk.Limit(30 << 10)
			}
			s.run("ABC")
			answers, drop := s.upload(through, randomBlobs(20, 4<<10), "ABC")
			if !answers[0].ok || answers[19].ok {
				t.Errorf("%s are small: the first blob gave %+v, and the last %+v", small, answers[0], answers[19])
			}
			if answers, _ := s.upload(through, randomBlobs(1, 40<<10), "ABC"); !errors.Is(answers[0].err, disk.ErrFull) {
				t.Errorf("%s are small: a large blob gave %+v", small, answers[0])
			}
			if !s.read(through, "ABC").ok {
				t.Errorf("%s are small: %s answers no read", small, through)
			}
			s.save(through, drop, "ABC")
		}
	}
}

func TestAReplicaThatIsDownLendsNoRoom(t *testing.T) {
	s := newScript(t, "ABC")
	s.actors["B"].disk.Limit(30 << 10)
	s.run("AB")
	_, drop := s.upload("A", randomBlobs(20, 4<<10), "AB")
	s.save("A", drop, "AB")
}

func TestASilentReplicaIsNotTakenForAFullOne(t *testing.T) {
	for _, c := range []struct{ all, small, silent, asked string }{
		{"ABC", "C", "B", "A"}, {"ABCDE", "E", "CD", "B"}, {"ABCDE", "DE", "C", "B"},
	} {
		s := newScript(t, c.all)
		for _, name := range c.small {
			s.actors[string(name)].disk.Limit(0)
		}
		s.run(c.all)
		s.hold = func(m replica.Message) bool { return m.To == c.asked && strings.Contains(c.silent, m.From) }
		s.pass(45, c.all, c.all)
		a := s.propose(c.asked, "step", c.all)
		s.hold = nil
		s.run(c.all)
		if !a.ok {
			t.Errorf("%+v: got %v", c, a.err)
		}
	}
}

// catchesUpAfterADeletion fills C's disk, has it miss so many further blobs, and then deletes the first ones.
func catchesUpAfterADeletion(t *testing.T, missed int) bool {
	s := newScriptWith(t, "ABC", func(cfg *replica.CoreConfig) { cfg.PageBytes = 1 << 20 })
	s.actors["C"].disk.Limit(4 << 20)
	_, drop := s.upload("A", randomBlobs(50, 100<<10), "ABC")
	s.upload("A", randomBlobs(missed, 70<<10), "ABC")
	if s.actors["C"].Status().DiskError == "" {
		t.Fatal("its disk has not filled")
	}
	s.save("A", drop, "ABC")
	s.run("ABC")
	return s.propose("C", "step", "AC").ok && len(must.Have(s.actors["C"].Blobs())) == missed
}

func TestAFullFollowerCatchesUpOnceADeletionHasMadeRoom(t *testing.T) {
	for _, missed := range []int{0, 1} {
		if !catchesUpAfterADeletion(t, missed) {
			t.Errorf("it stays behind, with %d blobs to fetch", missed)
		}
	}
}

func TestAFullFollowerFetchesLargeInputsInThePlaceOfDeletedOnes(t *testing.T) {
	staysFull := errors.New("it stays full, although the journal would fit")
	var wrong error
	if !catchesUpAfterADeletion(t, 35) {
		wrong = staysFull
	}
	known.Issue(t, wrong, staysFull)
}

func TestAFollowerWithoutRoomTakesASmallCheckpointOnceItIsNeeded(t *testing.T) {
	s := newScriptWith(t, "ABC", func(cfg *replica.CoreConfig) { cfg.PageBytes = 300 })
	_, drop := s.upload("A", randomBlobs(1, 10), "ABC")
	s.actors["C"].disk.Limit(3500) // That is no room, but it holds a few small records.
	s.run("ABC")
	s.upload("A", randomBlobs(3, 200), "ABC")
	s.save("A", drop, "ABC")
	s.run("ABC")
	s.run("AC")
	if !s.propose("A", "drop ", "AC").ok {
		t.Error("no deletion is saved without B")
	}
}
