package replica_test

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"halvard.example/rollcall/internal/journal/replica"
)

// A watchedMachine says when it has encoded a checkpoint.
type watchedMachine struct {
	replica.StateMachine
	encoded bool
}

func (m *watchedMachine) Checkpoint() {
	m.StateMachine.Checkpoint()
	m.encoded = true
}

// encoding is a cluster whose leader, A, is kept waiting for a checkpoint until finish is called.
type encoding struct {
	*script
	steps   []string
	holding bool
	finish  func()
}

// newEncoding has A save a checkpoint's worth of steps on its disk, and holds their acknowledgements back.
func newEncoding(t *testing.T) *encoding {
	s := &encoding{}
	s.script = newScriptWith(t, "ABC", func(cfg *replica.CoreConfig) {
		machine := &watchedMachine{StateMachine: cfg.Machine}
		cfg.Machine = machine
		cfg.Aside = func(work func() func()) {
			machine.encoded = false
			then := work()
			if s.holding && machine.encoded && cfg.Identity.Name == "A" {
				s.holding, s.finish = false, then
				return
			}
			then()
		}
	})
	s.run("ABC")
	s.hold = func(m replica.Message) bool { return raftType(m) == raftpb.MsgAppResp }
	for i := range 8 {
		s.steps = append(s.steps, fmt.Sprint(i))
		s.propose("A", s.steps[i], "ABC")
	}
	return s
}

// begin lets the acknowledgements in. The first few make the checkpoint due.
func (s *encoding) begin() {
	s.holding = true
	s.hold, s.flying = nil, s.held
	s.pass(5, "ABC", "ABC")
	if s.finish == nil {
		s.t.Fatal("A encodes no checkpoint")
	}
}

func TestStepsThatAreCommittedDuringACheckpointOutlastARestart(t *testing.T) {
	s := newEncoding(t)
	s.begin()
	s.finish()
	s.run("ABC")
	s.restart("A")
	s.heal(s.steps...)
}

func TestALeaderThatStepsDownDuringACheckpointAppliesEachStepOnce(t *testing.T) {
	s := newEncoding(t)
	s.begin()
	s.restart("B")
	s.restart("C")
	s.pass(5, "ABC", "ABC")
	s.finish()
	s.heal(s.steps...)
	if applied := s.actors["A"].machine.applied; applied != len(s.steps) {
		t.Errorf("violation: A has applied %d commands for %d steps", applied, len(s.steps))
	}
}

// A leader applies nothing while it encodes, so it would go on counting on a voter that has been told it may leave.
func TestNoChangeIsCommittedWhileItsLeaderEncodesACheckpoint(t *testing.T) {
	s := newEncoding(t)
	removal := s.change("A", replica.Change{Remove: "C"}, "ABC")
	s.begin()
	s.expectVoters("C", "ABC")
	s.finish()
	s.run("ABC")
	if !removal.ok {
		t.Errorf("the removal gave %v", removal.err)
	}
}
