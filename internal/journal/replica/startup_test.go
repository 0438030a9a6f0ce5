package replica_test

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// A and B save a step while C lags. The power fails, and B returns with an old disk while A stays down.
// To B and C this looks like an honest restart, so they must wait for A.
func TestAnOldDiskDoesNotOutvoteASavedStep(t *testing.T) {
	s := newScript(t, "ABC")
	old := s.actors["B"].disk.Clone()
	s.save("A", "step", "AB")
	s.boot("B", old)
	s.restart("C")
	if s.elect("C", "BC") || s.elect("B", "BC") {
		t.Error("violation: B and C elected a leader without the step")
	}
	if a := s.read("B", "BC"); a.ok {
		t.Error("violation: B answered before it had caught up")
	}
	s.restart("A")
	s.heal("step")
}

// deposedLeader leaves A believing that it leads, while B and C have saved a step without it.
// Then B loses its disk. A has never heard from B, so it cannot tell that B has restarted.
func deposedLeader(t *testing.T) *script {
	t.Helper()
	s := newScript(t, "ABCDE")
	s.restart("A")
	s.mustElect("C", "ACDE")
	s.run("ACDE")
	s.mustElect("A", "ACDE")
	s.mustElect("C", "BCE")
	s.save("C", "step", "BCE")
	s.boot("B", disk.NewMemory())
	s.pass(1, "A", "ABD")
	return s
}

func TestAForgetfulReplicaDoesNotHelpADeposedLeaderWrite(t *testing.T) {
	s := deposedLeader(t)
	fork := s.propose("A", "fork", "ABD")
	s.pass(20, "A", "ABD")
	if fork.ok {
		t.Fatal("violation: A committed a fork")
	}
	s.heal("step", "fork") // The proposal was not lost, and follows the step.
}

func TestAForgetfulReplicaDoesNotHelpADeposedLeaderRead(t *testing.T) {
	s := deposedLeader(t)
	read := s.read("A", "ABD")
	s.pass(20, "A", "ABD")
	if read.ok {
		t.Error("violation: A answered without the step")
	}
}

func raftType(m replica.Message) raftpb.MessageType {
	var inner raftpb.Message
	_ = proto.Unmarshal(m.Raft, &inner) // Any other message leaves it empty.
	return inner.GetType()
}

// A wins a term, but its first appends are held up and its disk goes back to before the election.
// If it won the same term again, two different entries would share an index and a term.
func TestARolledBackLeaderCannotWinItsTermAgain(t *testing.T) {
	s := newScript(t, "ABC")
	s.pass(100, "A", "") // A steps down.
	old := s.actors["A"].disk.Clone()
	s.hold = func(m replica.Message) bool {
		return raftType(m) == raftpb.MsgApp || raftType(m) == raftpb.MsgHeartbeat
	}
	win := func() replica.Status {
		s.pass(40, "BC", "")
		for i := 0; i < 100 && s.actors["A"].Status().Leader != "A"; i++ {
			s.pass(1, "A", "ABC")
		}
		return s.actors["A"].Status()
	}
	first := win()
	s.boot("A", old)
	if again := win(); first.Leader != "A" || again.Leader != "A" || again.Term <= first.Term {
		t.Errorf("violation: first %+v, then %+v", first, again)
	}
}

// A heartbeat says what is committed up to what its addressee has acknowledged, which an empty disk lacks.
func TestAMessageForAnEarlierBootIsNotBelieved(t *testing.T) {
	s := newScript(t, "ABC")
	s.save("A", "step", "ABC")
	s.boot("B", disk.NewMemory())
	s.flying = nil // A has not heard of the restart.
	s.pass(1, "A", "ABC")
	s.heal("step")
}

func TestWhatTheRuleCosts(t *testing.T) {
	for _, test := range []struct {
		members, running string // B restarts, and those not running are down
		continues        bool
	}{
		{"ABC", "ABC", true},
		{"ABC", "AB", false},
		{"ABCDE", "ABCD", true},
		{"ABCDE", "ABC", false},
	} {
		s := newScript(t, test.members)
		s.restart("B")
		s.run(test.running)
		if a := s.propose("B", "step", test.running); a.ok != test.continues {
			t.Errorf("with %s of %s running, saved is %t", test.running, test.members, a.ok)
		}
		s.run(test.running)
		for _, name := range s.members[len(test.running):] {
			s.boot(name, s.actors[name].disk)
		}
		s.run(test.members)
		s.save("B", "step", test.members)
	}
}

func TestAFollowersRestartCostsNoElection(t *testing.T) {
	for _, members := range []string{"ABC", "ABCDE"} {
		s := newScript(t, members)
		old, term := s.actors["B"].disk.Clone(), s.actors["A"].Status().Term
		var steps []string
		for _, d := range []*disk.Memory{s.actors["B"].disk, old, disk.NewMemory()} {
			for range 50 { // That is more than the leader keeps of its log.
				steps = append(steps, fmt.Sprint(len(steps)))
				s.save("A", steps[len(steps)-1], members)
			}
			s.boot("B", d)
			s.heal(steps...)
		}
		if now := s.actors["A"].Status(); now.Term != term {
			t.Errorf("among %s, term %d has become %+v", members, term, now)
		}
	}
}

// B acknowledges a step and then forgets it. With C's word, that would make three of five.
func TestALeaderThatStaysForgetsWhatTheRestartedPeerHeld(t *testing.T) {
	s := newScript(t, "ABCDE")
	step := s.propose("A", "step", "AB")
	s.boot("B", disk.NewMemory())
	s.pass(1, "B", "AB")
	s.pass(5, "A", "AC")
	if step.ok {
		t.Error("violation: the step counts as saved, though only A and C hold it")
	}
	s.heal("step")
}

func TestALeaderDoesNotOutlastMostOfItsVoters(t *testing.T) {
	s := newScript(t, "ABC")
	s.mustElect("B", "BC")
	s.save("B", "step", "BC")
	s.boot("B", disk.NewMemory())
	s.boot("C", disk.NewMemory())
	s.run("ABC")
	if a := s.propose("A", "fork", "ABC"); a.ok || !s.actors["A"].Status().MajorityLost {
		t.Errorf("violation: A goes on without a word of the step: %+v", s.actors["A"].Status())
	}
}

// Without B, two of the other three would be a majority.
func TestNoQuorumShrinksWhileALeaderForgetsAPeer(t *testing.T) {
	s := grownTo(t, "ABCD")
	step := s.propose("A", "step", "AC")
	s.restart("B")
	s.pass(1, "B", "AB")
	if step.ok {
		t.Error("violation: the step counts as saved, though only A and C hold it")
	}
	s.run("ABCD")
	s.heal("step")
}
