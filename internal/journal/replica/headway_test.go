package replica_test

import (
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal/replica"
)

func TestALeaderThatCommitsNothingStepsDown(t *testing.T) {
	s := newScript(t, "ABC")
	s.hold = func(m replica.Message) bool { return m.From == "A" && raftType(m) == raftpb.MsgApp }
	s.propose("A", "lost", "ABC")
	s.run("ABC")
	s.save("B", "step", "ABC")
	s.heal("step")
}

func TestARestartingPeerKeepsNoLeaderInOffice(t *testing.T) {
	s := newScript(t, "ABCDE")
	s.hold = func(m replica.Message) bool { return m.From == "A" && raftType(m) == raftpb.MsgApp }
	s.propose("A", "lost", "ABCDE")
	for range 8 {
		s.restart("E")
		s.pass(25, "ABCDE", "ABCDE")
	}
	s.save("B", "step", "ABCDE")
}

func TestARecoveringReplicaKeepsNoLeaderInOffice(t *testing.T) {
	s := newScript(t, "ABCDE")
	s.wipe("B")
	s.hold = func(m replica.Message) bool { return m.From == "B" && m.Forward != nil }
	s.mustElect("A", "ABCDE")
	s.hold = func(m replica.Message) bool {
		return strings.Contains(m.From+m.To, "A") && strings.ContainsAny(m.From+m.To, "DE")
	}
	s.run("ABCDE")
	s.save("D", "step", "ABCDE")
}

func TestALeaderStaysWhileMostDisksAreFull(t *testing.T) {
	s := newScript(t, "ABC")
	s.actors["B"].disk.Limit(0)
	s.actors["C"].disk.Limit(0)
	s.propose("A", "step", "ABC")
	s.run("ABC")
	if status := s.actors["A"].Status(); !status.Stalled || !s.read("A", "ABC").ok {
		t.Errorf("the leader says %+v, or answers no read", status)
	}
	s.heal("step")
}

func TestALearnerWithTheLongestLogStands(t *testing.T) {
	s := grownTo(t, "ABCD")
	s.admit("A", "E", "ABCDE")
	s.read("A", "ABCDE")
	s.pass(2, "A", "ACE")
	s.propose("A", "step", "AE")
	s.expectVoters("A", "ABCD")
	s.wipe("A")
	for name := range strings.SplitSeq("BCDE", "") {
		s.restart(name)
	}
	if s.elect("E", "BCDE") {
		t.Error("violation: a learner leads without every vote")
	}
	s.run("ABCDE")
	s.expectVoters("A", "ABCDE")
	s.heal("step")
}

// Only A holds D's promotion, and only D an entry of the next term.
func TestALearnerWithoutItsPromotionHoldsUpNoElection(t *testing.T) {
	s := newScript(t, "ABC")
	s.admit("A", "D", "ABCD")
	s.read("A", "ABCD")
	image := s.actors["B"].disk.Clone()
	s.pass(2, "A", "A")
	s.hold = func(m replica.Message) bool { return m.To == "C" && raftType(m) == raftpb.MsgApp }
	s.elect("B", "BCD")
	s.hold = nil
	s.boot("B", image)
	for name := range strings.SplitSeq("ACD", "") {
		s.restart(name)
	}
	s.run("ABCD")
	s.save("A", "step", "ABCD")
}

func TestACandidateRepeatsALostRequest(t *testing.T) {
	s := newScript(t, "ABC")
	s.hold = func(m replica.Message) bool {
		repeat := slices.ContainsFunc(s.held, func(lost replica.Message) bool { return slices.Equal(lost.Raft, m.Raft) })
		return raftType(m) == raftpb.MsgVote && !repeat
	}
	s.mustElect("B", "BC")
}

func TestAChangeCountsOnlyOnReplicasThatSave(t *testing.T) {
	for trouble, begin := range map[string]func(*script){
		"deaf": func(s *script) { s.hold = func(m replica.Message) bool { return m.To == "C" } },
		"full": func(s *script) { s.actors["C"].disk.Limit(0) },
		"without entries": func(s *script) {
			s.hold = func(m replica.Message) bool { return m.To == "C" && raftType(m) == raftpb.MsgApp }
		},
	} {
		for _, change := range []replica.Change{{Remove: "B"}, {Spare: []string{"B"}}, {Spare: []string{"A"}}} {
			s := newScript(t, "ABC")
			if a := s.change("B", replica.Change{Spare: []string{"B"}}, "ABC"); !a.ok {
				t.Fatalf("three sound replicas cannot spare one: %v", a.err)
			}
			begin(s)
			s.save("A", "step", "ABC")
			s.run("ABC")
			if a := s.change("A", change, "ABC"); fault.KindOf(a.err) != fault.Refused {
				t.Errorf("while C is %s, %+v gave %v", trouble, change, a.err)
			}
		}
	}
}

func TestAChangeWaitsForTheRollCall(t *testing.T) {
	s := newScript(t, "ABC")
	s.save("A", "roll call", "AB")
	a := s.change("B", replica.Change{Remove: "B", RollCall: s.actors["A"].Status().Applied}, "AB")
	s.run("AB")
	if fault.KindOf(a.err) != fault.Refused {
		t.Errorf("just after C stopped, the removal gave %v", a.err)
	}
}

func TestAChangeDoesNotCountOnALeaderWhoseDiskHangs(t *testing.T) {
	for _, change := range []replica.Change{{Remove: "B"}, {Spare: []string{"B"}}} {
		s := newScript(t, "ABC")
		s.actors["A"].hung = true
		s.save("C", "roll call", "ABC")
		change.RollCall = s.actors["C"].Status().Applied
		a := s.change("C", change, "ABC")
		s.run("ABC")
		if !a.ok { // A client asks again.
			a = s.change("C", change, "ABC")
			s.run("ABC")
		}
		if fault.KindOf(a.err) != fault.Refused {
			t.Errorf("%+v gave %v", change, a.err)
		}
		s.save("C", "step", "ABC")
	}
}

func TestAChangeCountsOnReplicasThatAreAsSlowAsTheMajority(t *testing.T) {
	s := newScript(t, "ABC")
	s.actors["B"].hung, s.actors["C"].hung = true, true
	s.propose("A", "roll call", "ABC")
	s.pass(50, "ABC", "ABC")
	s.actors["B"].resume(t)
	s.deliver("ABC")
	a := s.change("A", replica.Change{Spare: []string{"A"}, RollCall: s.actors["A"].Status().Applied}, "ABC")
	s.pass(5, "ABC", "ABC")
	s.actors["C"].resume(t)
	s.run("ABC")
	if !a.ok {
		t.Errorf("after one slow write, the change gave %v", a.err)
	}
}
