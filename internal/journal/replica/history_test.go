package replica_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

func (s *script) wipe(names string) {
	for name := range strings.SplitSeq(names, "") {
		s.boot(name, disk.NewMemory())
	}
}

func (s *script) expectNoAnswer(names, among string) {
	s.t.Helper()
	for name := range strings.SplitSeq(names, "") {
		if s.read(name, among).ok || s.propose(name, "fork", among).ok {
			s.t.Errorf("violation: %s answers with %q", name, s.actors[name].machine.read())
		}
	}
}

func TestOutgrownFoundersListenForTheOthers(t *testing.T) {
	s := grownTo(t, "ABCDE")
	s.save("A", "step", "ABCDE")
	s.listen = replica.ListenTicks
	s.wipe("ABC")
	s.pass(replica.ListenTicks-5, "ABC", "ABC")
	s.expectNoAnswer("ABC", "ABC")
	s.pass(20, "E", "CE") // One call to one of them is enough.
	s.run("ABC")
	s.expectNoAnswer("ABC", "ABC")
	s.run("ABCDE")
	if status := s.actors["D"].Status(); !status.MajorityLost {
		t.Errorf("a survivor says %+v", status)
	}
}

// reimagedFounders come back from before D joined them, and a step was saved.
func reimagedFounders(t *testing.T, listen int) *script {
	s := newScript(t, "ABC")
	images := map[string]*disk.Memory{}
	for name, a := range s.actors {
		images[name] = a.disk.Clone()
	}
	s.admit("A", "D", "ABCD")
	s.run("ABCD")
	s.save("A", "step", "ABCD")
	s.listen = listen
	for _, name := range s.members {
		s.boot(name, images[name])
	}
	return s
}

func TestOutgrownFoundersWithOldDisksFollowTheOthers(t *testing.T) {
	s := reimagedFounders(t, replica.ListenTicks)
	s.pass(20, "ABC", "ABC")
	if s.read("A", "ABC").ok {
		t.Error("violation: A answers without the step")
	}
	s.run("ABCD")
	s.heal("step")
}

// A program from before 2c2f673d neither listens nor heeds a call, so it is as if none came. Nothing that a later
// release does can reach it.
func TestImagesOfFoundersThatHearNoCallBeginNoSecondHistory(t *testing.T) {
	s := reimagedFounders(t, 0)
	s.run("ABC")
	forked := errors.New("the images have saved a command, without the step")
	var wrong error
	if s.propose("A", "fork", "ABC").ok && !slices.Contains(s.actors["A"].machine.read(), "step") {
		wrong = forked
	}
	known.Issue(t, wrong, forked)
}

func TestRemovedFoundersAreStillCalled(t *testing.T) {
	s := grownTo(t, "ABCDE")
	s.mustElect("D", "BCDE")
	for _, name := range s.members {
		s.run("ABCDE")
		s.remove("D", name, "ABCDE")
	}
	s.listen = replica.ListenTicks
	s.wipe("ABC")
	s.run("ABCDE")
	s.expectNoAnswer("ABC", "ABCDE")
	s.save("D", "step", "ABCDE")
}

func TestFoundersHeedAReplicaThatHasOnlyItsFolder(t *testing.T) {
	s := grownTo(t, "ABCD")
	s.listen = replica.ListenTicks
	s.wipe("ABC")
	s.known = s.actors["D"].Roster().Version
	s.wipe("D")
	s.run("ABCD")
	s.expectNoAnswer("ABC", "ABCD")
}

func TestFoundersHeedALaterEra(t *testing.T) {
	s := newScript(t, "ABC")
	s.listen = replica.ListenTicks
	s.wipe("ABC")
	s.era = 1
	s.wipe("D")
	s.run("ABCD")
	s.expectNoAnswer("ABC", "ABCD")
}

func TestAClusterIsFoundedOnce(t *testing.T) {
	s := newScript(t, "ABC")
	s.founded = true
	s.wipe("ABC")
	s.run("ABC")
	s.expectNoAnswer("ABC", "ABC")
	if status := s.actors["A"].Status(); !status.MajorityLost {
		t.Errorf("A says %+v", status)
	}
}

func TestASecondHistoryEndsWhenItHearsOfTheFirst(t *testing.T) {
	s := grownTo(t, "ABCDE")
	s.save("A", "step", "ABCDE")
	s.wipe("ABC")
	s.mustElect("A", "ABC")
	s.save("A", "other", "ABC")
	s.run("ABCDE")
	s.expectNoAnswer("ABCDE", "ABCDE")
	for name, want := range map[string]string{"A": "other", "D": "step"} {
		if got := s.actors[name].machine.read(); !slices.Equal(got, []string{want}) {
			t.Errorf("violation: %s holds %q", name, got)
		}
	}
}

func TestAReplicaAndItsReplacementNeverBothCount(t *testing.T) {
	// The first is replaced, and then has the second on its side. A leads at first.
	for _, order := range []string{"ABC", "BAC", "BCA"} {
		for _, between := range []int{0, 20} { // The marker is in the log, or in a checkpoint.
			s, name := newScript(t, "ABC"), order[:1]
			old := s.actors[name]
			s.wipe(name)
			s.run("ABC")
			for range between {
				s.save("A", "step", "ABC")
			}
			replacement := s.actors[name]
			s.run(name + order[2:])
			s.save(name, "step", name+order[2:])
			s.actors[name] = old
			s.run(order[:2])
			s.run(order[:2])
			if s.read(name, order[:2]).ok || s.read(order[1:2], order[:2]).ok {
				t.Errorf("violation: %s goes on with the %s that was replaced", order[1:2], name)
			}
			s.actors[name] = replacement
			s.heal("step")
		}
	}
}

func TestARefusedChangeStaysRefusedForItsCopies(t *testing.T) {
	s := newScript(t, "ABC")
	s.run("AB")
	change := replica.Change{Remove: "B", Since: s.actors["A"].Status().Applied}
	for _, among := range []string{"AB", "ABC"} {
		s.run(among)
		if a := s.change(among[len(among)-1:], change, among); fault.KindOf(a.err) != fault.Refused {
			t.Fatalf("violation: among %s, the removal gave %v", among, a.err)
		}
	}
	change.Since = s.actors["A"].Status().Applied
	if a := s.change("C", change, "ABC"); !a.ok {
		t.Errorf("a new try gave %v", a.err)
	}
}

func TestACopyOfAChangeWaitsForItsRefusal(t *testing.T) {
	s := newScript(t, "ABC")
	s.run("AB")
	change := replica.Change{Remove: "B", Since: s.actors["A"].Status().Applied}
	s.hold = func(m replica.Message) bool { return raftType(m) == raftpb.MsgApp }
	first := s.change("A", change, "AB")
	s.hold = func(m replica.Message) bool { return raftType(m) == raftpb.MsgAppResp }
	s.pass(1, "A", "ABC")
	second := s.change("A", change, "ABC")
	s.hold = nil
	s.run("ABC")
	if fault.KindOf(first.err) != fault.Refused || second.ok {
		t.Errorf("violation: the removal gave %v, and its copy %v", first.err, second.err)
	}
}

func TestARecoveryRemembersTheRemovedReplicas(t *testing.T) {
	c := startCluster(t, "own", 3)
	for i := range 3 {
		c.read(i)
	}
	c.retry(func() error {
		_, err := c.members[0].node().Change(t.Context(), replica.Change{Remove: "r2"})
		return err
	})
	for i := range 3 {
		c.stop(i)
	}
	cfg := c.config(0)
	cfg.Identity.Era, cfg.Machine = 1, &list{}
	check(t, replica.Refound(cfg.Dir, cfg.Identity, &list{}, func() ([][]byte, error) { return nil, nil }))
	node, err := replica.Start(cfg)
	check(t, err)
	defer node.Close()
	if got := node.Roster().Outgrown; len(got) != 1 {
		t.Errorf("it would call %v", got)
	}
}
