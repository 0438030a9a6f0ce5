package replica_test

import (
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

func (s *script) change(name string, change replica.Change, among string) *answer {
	a := &answer{}
	s.actors[name].Change(change, func(_ any, err error) { *a = answer{err == nil, err} })
	check(s.t, s.actors[name].Flush())
	s.deliver(among)
	return a
}

// admit starts a new replica, and has the leader make it a learner. No time passes, so it gets no vote yet.
func (s *script) admit(leader, name, among string) {
	s.t.Helper()
	s.boot(name, disk.NewMemory())
	if a := s.change(leader, replica.Change{Add: replica.Seat{Name: name, Part: replica.Learner}}, among); !a.ok {
		s.t.Fatalf("%s was not admitted: %v", name, a.err)
	}
}

func (s *script) remove(leader, name, among string) {
	s.t.Helper()
	if a := s.change(leader, replica.Change{Remove: name}, among); !a.ok {
		s.t.Fatalf("%s was not removed: %v", name, a.err)
	}
}

func (s *script) expectVoters(name, want string) {
	s.t.Helper()
	if got := strings.Join(s.actors[name].Roster().Names(replica.Voter), ""); got != want {
		s.t.Fatalf("violation: %s has the voters %s, want %s", name, got, want)
	}
}

// grownTo returns the cluster ABC, led by A, once the other names vote too.
func grownTo(t *testing.T, names string) *script {
	t.Helper()
	s := newScript(t, "ABC")
	for i := 3; i < len(names); i++ {
		s.admit("A", names[i:i+1], names[:i+1])
		s.run(names[:i+1])
	}
	s.expectVoters("A", names)
	return s
}

func TestEveryFounderCanBeReplaced(t *testing.T) {
	s := grownTo(t, "ABCDE")
	s.save("E", "step", "ABCDE")
	s.remove("D", "A", "ABCDE")
	write := s.propose("D", "next", "BCDE")
	s.pass(10, "BCDE", "BCDE")
	if !write.ok {
		t.Error("half a second after its leader was removed, the journal takes no write")
	}
	s.admit("D", "F", "BCDEF")
	for _, name := range []string{"B", "C"} {
		s.run("BCDEF")
		s.remove("D", name, "BCDEF")
	}
	s.run("DEF")
	s.boot("D", disk.NewMemory())
	s.restart("E")
	s.restart("F")
	s.run("DEF")
	s.expectVoters("D", "DEF")
	if got := s.actors["D"].machine.read(); !s.read("D", "DEF").ok || !slices.Equal(got, []string{"step", "next"}) {
		t.Errorf("D holds %q", got)
	}
}

func TestALearnerVotesOnlyOnceItHasCaughtUp(t *testing.T) {
	s := newScript(t, "ABC")
	s.admit("A", "D", "ABC")
	s.run("ABC")
	s.expectVoters("A", "ABC")
	for _, name := range s.members {
		s.restart(name)
	}
	s.run("ABC")
	s.save("B", "a cold start needs no learner", "ABC")
	s.run("ABCD")
	s.expectVoters("D", "ABCD")
}

func TestAChangeThatWouldLoseTheQuorumIsRefused(t *testing.T) {
	s := newScript(t, "ABC")
	s.run("AB")
	if a := s.change("B", replica.Change{Remove: "B"}, "AB"); fault.KindOf(a.err) != fault.Refused {
		t.Fatalf("violation: removing B while C is down gave %v", a.err)
	}
	s.remove("B", "C", "AB")
	s.remove("B", "C", "AB")
	for _, change := range []replica.Change{{Remove: "A"}, {Add: replica.Seat{Name: "C", Part: replica.Learner}}} {
		if a := s.change("A", change, "AB"); fault.KindOf(a.err) != fault.Refused {
			t.Errorf("%v gave %v", change, a.err)
		}
	}
}

func TestChangesTakeTurns(t *testing.T) {
	s := newScript(t, "ABCDE")
	first, second := s.change("A", replica.Change{Remove: "D"}, ""), s.change("A", replica.Change{Remove: "E"}, "")
	s.pass(20, "A", "ABC")
	if !first.ok || !second.ok {
		t.Fatalf("violation: two changes at once gave %v and %v", first, second)
	}
	s.expectVoters("C", "ABC")
}

// Five replicas bear two old disks. With C, who never heard of D and E, those two would be all of the founders.
func TestTwoOldDisksAndALaggardAreNotTheWholeCluster(t *testing.T) {
	s := newScript(t, "ABC")
	oldA, oldB := s.actors["A"].disk.Clone(), s.actors["B"].disk.Clone()
	s.admit("A", "D", "ABD")
	s.admit("A", "E", "ABDE")
	s.run("ABDE")
	if s.actors["E"].Status().Voter {
		s.boot("A", oldA)
		s.boot("B", oldB)
		t.Fatalf("violation: E votes, and that the founders elect a leader of their own is %t", s.elect("C", "ABC"))
	}
	s.run("ABCDE")
	s.expectVoters("C", "ABCDE")
}

// C holds E's promotion, but does not know that it is committed. A, B and E save a step, which A and B then forget.
func TestAllReplicasIncludeOneWhoMayHaveBeenPromoted(t *testing.T) {
	s := grownTo(t, "ABCD")
	s.admit("A", "E", "ABCDE")
	s.read("A", "ABCDE")
	oldA, oldB := s.actors["A"].disk.Clone(), s.actors["B"].disk.Clone()
	s.hold = func(m replica.Message) bool {
		return m.To == "C" && s.actors["A"].Roster().Seat("E").Part == replica.Voter
	}
	s.pass(2, "A", "ABCE")
	s.expectVoters("A", "ABCDE")
	s.expectVoters("C", "ABCD")
	s.save("A", "step", "ABE")
	s.hold = nil
	s.boot("A", oldA)
	s.boot("B", oldB)
	if s.elect("C", "ABCD") {
		t.Fatal("violation: C leads without the step")
	}
	s.run("ABCDE")
	if got := s.actors["C"].machine.read(); !slices.Equal(got, []string{"step"}) {
		t.Errorf("C holds %q", got)
	}
}

func TestRemovedFoundersWithEmptyDisksDoNotReviveTheOldCluster(t *testing.T) {
	s := grownTo(t, "ABCDE")
	s.remove("A", "B", "ABCDE")
	s.remove("A", "A", "ACDE")
	s.boot("A", disk.NewMemory())
	s.boot("B", disk.NewMemory())
	s.known = s.actors["C"].Roster().Version
	s.boot("C", disk.NewMemory())
	if s.elect("A", "ABC") || s.elect("C", "ABC") || s.actors["C"].Status().Term > 0 {
		t.Error("violation: the founders have begun a second history")
	}
}

// Only C can win, and only B knows that E's removal is committed.
func TestAColdStartDoesNotWaitForARemovedReplica(t *testing.T) {
	s := newScript(t, "ABCDE")
	s.hold = func(m replica.Message) bool { return m.To == "A" }
	s.change("A", replica.Change{Remove: "E"}, "ABCE")
	s.propose("A", "C has the longest log", "AC")
	s.hold = func(m replica.Message) bool { return raftType(m) == raftpb.MsgApp }
	s.flying = s.held
	s.pass(2, "A", "ABE")
	s.expectVoters("B", "ABCD")
	s.expectVoters("C", "ABCDE")
	s.hold = nil
	s.boot("A", disk.NewMemory())
	for _, name := range []string{"B", "C", "D"} {
		s.restart(name)
	}
	s.run("ABCD")
	if !s.read("B", "ABCD").ok {
		t.Error("violation: they wait for E")
	}
}

func TestEmptyReplacementsOfAMajorityDoNotGoOn(t *testing.T) {
	s := newScript(t, "ABC")
	s.save("A", "step", "AB")
	found := s.actors["B"].disk
	s.boot("A", disk.NewMemory())
	s.boot("B", disk.NewMemory())
	s.run("ABC")
	if status := s.actors["C"].Status(); status.Leader != "" || !status.MajorityLost {
		t.Fatalf("violation: the survivor says %+v", status)
	}
	s.boot("B", found)
	s.heal("step")
}

// C is cut off for good at each moment of the first start in turn, and then restarts.
func TestASurvivorOfTheFirstStartNoticesALostMajority(t *testing.T) {
	saved := 0
	for _, backup := range [][]byte{nil, backups(t, "one", "x")[0]} {
		unstarted := func() *script {
			return &script{t: t, members: []string{"A", "B", "C"}, random: newRandom(), actors: map[string]*actor{}}
		}
		first := unstarted()
		for _, name := range first.members {
			first.restore(name, backup)
		}
		for heard := range 30 {
			s := unstarted()
			for _, name := range s.members {
				s.boot(name, first.actors[name].disk.Clone())
			}
			s.hold = func(m replica.Message) bool { return raftType(m) == raftpb.MsgAppResp } // as with slow disks
			s.pass(30, "ABC", "ABC")
			s.hold = func(m replica.Message) bool {
				if m.To == "C" {
					heard--
				}
				return m.To == "C" && heard < 0
			}
			s.pass(60, "ABC", "ABC")
			step := s.propose("A", "step", "AB")
			s.hold = nil
			s.restart("C")
			if !step.ok { // Nothing was saved, so the start must go on.
				s.restart("A")
				s.restart("B")
				s.pass(60, "ABC", "ABC")
				s.save("A", "step", "ABC")
				continue
			}
			saved++
			s.wipe("AB")
			s.pass(60, "ABC", "ABC")
			if status := s.actors["C"].Status(); !status.MajorityLost {
				t.Fatalf("violation: the survivor says %+v", status)
			}
		}
	}
	if saved == 0 || saved == 60 {
		t.Errorf("%d of the starts saved the step", saved)
	}
}

func TestADiskOfAnEarlierEraIsRefused(t *testing.T) {
	c := startCluster(t, "own", 1)
	c.stop(0)
	cfg := c.config(0)
	cfg.Identity.Era = 1
	if _, err := replica.Start(cfg); fault.KindOf(err) != fault.BadInput {
		t.Errorf("violation: the start gave %v", err)
	}
}

func TestAnEmptyReplicaCallsThoseInItsClusterFile(t *testing.T) {
	s := grownTo(t, "ABCD")
	s.known, s.listed = s.actors["A"].Roster().Version, []string{"C", "D"}
	s.wipe("C")
	if !slices.ContainsFunc(s.flying, func(m replica.Message) bool { return m.To == "D" }) {
		t.Error("D would never hear that C has moved")
	}
}

func TestAReplicaThatMissedARemovalElectsWithOneOther(t *testing.T) {
	s := grownTo(t, "ABCD")
	s.remove("A", "B", "ABD")
	s.run("AD")
	s.run("CD")
	s.expectVoters("C", "ACD")
	s.save("C", "step", "CD")
}
