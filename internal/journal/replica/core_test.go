package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

func TestAProposalLostWithItsLeaderIsSavedWithinASecond(t *testing.T) {
	s := newScript(t, "ABC")
	a := s.propose("B", "step", "BC")
	s.pass(20, "BC", "BC")
	if !a.ok {
		t.Errorf("after 20 ticks: %+v", a)
	}
}

func TestARepeatedForwardIsAppliedOnce(t *testing.T) {
	s := newScript(t, "ABC")
	s.hold = func(m replica.Message) bool { return m.Forward != nil }
	a := s.propose("B", "step", "ABC")
	s.pass(30, "ABC", "ABC")
	s.flying, s.hold = s.held, nil
	s.deliver("ABC")
	if applied := s.actors["C"].machine.applied; !a.ok || len(s.held) < 2 || applied != 1 {
		t.Errorf("%d copies were applied %d times: %+v", len(s.held), applied, a)
	}
}

func TestRequestsFailWithoutAQuorum(t *testing.T) {
	s := newScript(t, "ABC")
	write, read := s.propose("A", "step", ""), s.read("A", "")
	s.pass(60, "A", "")
	if fault.KindOf(write.err) != fault.Unavailable || fault.KindOf(read.err) != fault.Unavailable {
		t.Errorf("after 60 ticks the write has %+v and the read %+v", write, read)
	}
}

func TestAStarvedFollowerDoesNotUnseatTheLeader(t *testing.T) {
	s := newScript(t, "ABC")
	before := s.actors["A"].Status()
	s.pass(100, "ABC", "AB")
	s.run("ABC")
	if after := s.actors["A"].Status(); after != before {
		t.Errorf("%+v became %+v", before, after)
	}
}

func TestAnElectionOutlastsSlowVoters(t *testing.T) {
	s := newScript(t, "ABC")
	s.pass(40, "C", "")
	s.hold = func(m replica.Message) bool { return raftType(m) == raftpb.MsgVoteResp }
	var arrivals [][]replica.Message // votes take two seconds
	for tick := 0; s.actors["B"].Status().Leader != "B"; tick++ {
		if tick == 600 {
			t.Fatal("B was never elected")
		}
		s.pass(1, "B", "BC")
		arrivals, s.held = append(arrivals, s.held), nil
		if tick >= 40 {
			for _, vote := range arrivals[tick-40] {
				check(t, s.actors["B"].Receive(vote))
			}
		}
	}
}

func TestCheckpointsBoundTheLogAndReachAnEmptyReplica(t *testing.T) {
	s := newScript(t, "ABC")
	var want []string
	for i := range 200 {
		want = append(want, fmt.Sprint("command ", i))
		s.save("A", want[i], "ABC")
	}
	if log := must.Have(disk.List(s.actors["B"].disk, "2/log/")); len(log) > 8 {
		t.Errorf("%d entries are on disk", len(log))
	}
	s.boot("C", disk.NewMemory())
	s.heal(want...)
	if applied := s.actors["C"].machine.applied; applied > 8 {
		t.Errorf("C replayed %d commands", applied)
	}
}

func TestAnOldDiskIsNotSentTheBlobsItHas(t *testing.T) {
	s := newScript(t, "ABC")
	var old *disk.Memory
	for i, blob := range randomBlobs(600, 100) {
		if i == 500 {
			old = s.actors["C"].disk.Clone()
		}
		s.actors["A"].PutBlob(t.Context(), blob, func(_ any, err error) { check(t, err) })
		s.pass(1, "A", "ABC")
	}
	s.boot("C", old)
	sent := 0
	s.hold = func(m replica.Message) bool {
		if m.Page != nil {
			sent += len(m.Page.Records)
		}
		return false
	}
	s.run("ABC")
	have := must.Have(disk.List(s.actors["C"].disk, "4/blob/"))
	want := must.Have(disk.List(s.actors["A"].disk, "4/blob/"))
	if len(have) < len(want) || sent < 90 || sent > 110 {
		t.Errorf("%d records were sent, and C has %d of %d blobs", sent, len(have), len(want))
	}
}

func TestWhenEveryDiskIsFullWritesAreRefusedAndReadsGoOn(t *testing.T) {
	s := newScript(t, "ABC")
	s.save("A", "before", "ABC")
	for _, a := range s.actors {
		a.disk.Limit(0)
	}
	refused := s.propose("B", "refused", "ABC")
	s.run("ABC")
	if read := s.read("C", "ABC"); !errors.Is(refused.err, disk.ErrFull) || !read.ok {
		t.Errorf("the write has %+v and the read %+v", refused, read)
	}
	if s.actors["C"].Status().DiskError == "" {
		t.Error("C does not report its full disk")
	}
	s.heal("before")
	if s.actors["C"].Status().DiskError != "" {
		t.Error("C still reports a full disk")
	}
	s.save("B", "after", "ABC")
}

func TestALeaderWithAFullDiskMakesWay(t *testing.T) {
	s := newScript(t, "ABC")
	s.actors["A"].disk.Limit(0)
	a := s.propose("B", "step", "ABC")
	s.pass(30, "ABC", "ABC")
	if !a.ok || s.actors["A"].Status().DiskError == "" {
		t.Errorf("the write has %+v, and A says %+v", a, s.actors["A"].Status())
	}
	s.heal("step")
}

// Wherever the space runs out, in an election, an entry or a checkpoint, the answer tells the truth.
func TestALoneReplicaLosesNothingToAFullDisk(t *testing.T) {
	for free := 0; free < 3000; free += 37 {
		s := &script{t: t, members: []string{"A"}, random: newRandom(), actors: map[string]*actor{}}
		s.boot("A", disk.NewMemory())
		s.actors["A"].disk.Limit(free)
		var saved []string
		for i := range 30 {
			command := fmt.Sprint(i, strings.Repeat(".", 60))
			if a := s.propose("A", command, ""); a.ok {
				saved = append(saved, command)
			} else if !errors.Is(a.err, disk.ErrFull) {
				t.Fatalf("with %d bytes free: %+v", free, a)
			}
		}
		s.heal(saved...)
		s.save("A", "after", "")
		s.restart("A")
		if got := s.actors["A"].machine.read(); !slices.Equal(got, append(saved, "after")) {
			t.Fatalf("with %d bytes free, %d commands were saved and %d came back", free, len(saved)+1, len(got))
		}
	}
}
