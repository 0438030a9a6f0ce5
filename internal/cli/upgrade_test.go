package cli

import (
	"context"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

// An earlierRelease has one real rollover of its own model, and takes every write.
type earlierRelease struct {
	service.Service
	run journal.Run
}

func (s earlierRelease) Run(context.Context, string) (journal.Run, error) { return s.run, nil }

func (s earlierRelease) Amend(context.Context, service.AmendRequest) (journal.Run, error) {
	return s.run, nil
}

func (s earlierRelease) Step(context.Context, service.StepRequest) (journal.Run, error) {
	return s.run, nil
}

func TestAReplicaThatWasNotUpgradedOpensNoGate(t *testing.T) {
	var s earlierRelease
	s.run.Model, s.run.Actual = "3", true
	s.run.Phases = make([]journal.Phase, 3)
	s.run.Phases[1].Step = "publish"
	s.run.Phases[2].Step, s.run.Phases[2].Irreversible = "revoke", true

	_, err := saveAmendment(t.Context(), s, service.AmendRequest{NewModel: true}, nil, nil)
	if fault.KindOf(err) != fault.Unavailable || !strings.Contains(err.Error(), "still has model 3") {
		t.Errorf("carrying the run over gives %v", err)
	}
	take := func(step string) error {
		_, err := quietApp().step(t.Context(), s, service.StepRequest{Step: step, PerformedAt: time.Unix(1, 0)}, true)
		return err
	}
	if err := take("publish"); err != nil {
		t.Errorf("a reversible step gives %v", err)
	}
	s.run.Saved = 1
	if err := take("revoke"); fault.KindOf(err) != fault.Refused {
		t.Errorf("an irreversible step gives %v", err)
	}
	s.run.Saved = 2
	if err := take("revoke"); err != nil {
		t.Errorf("its repeat gives %v", err)
	}
}
