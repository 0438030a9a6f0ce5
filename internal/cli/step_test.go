package cli

import (
	"context"
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
)

// A racedGate has a colleague who changes the seal just after the first read.
type racedGate struct {
	service.Service
	reads int
}

func (s *racedGate) Run(context.Context, string) (run journal.Run, _ error) {
	run.Model, run.Actual = jobs.Model, true
	run.Phases = make([]journal.Phase, 2)
	run.Phases[1].Step, run.Phases[1].Irreversible = "revoke", true
	run.Approval = fmt.Sprint("seal ", min(s.reads, 1))
	run.Head = run.Approval
	s.reads++
	return run, nil
}

func (*racedGate) Step(_ context.Context, request service.StepRequest) (journal.Run, error) {
	if request.Approval != "seal 1" {
		return journal.Run{}, fault.Refusedf("another seal")
	}
	return journal.Run{}, nil
}

func (s *racedGate) TryStep(ctx context.Context, request service.StepRequest) (service.Trial, error) {
	_, err := s.Step(ctx, request)
	return service.Trial{}, err
}

func TestOnlyASealOrAReasonTiesAStepToAnEarlierState(t *testing.T) {
	for _, c := range []struct {
		seal, reason  string
		tried, passes bool
	}{{"", "", true, true}, {"", "agreed", true, false}, {"seal 0", "", false, false}} {
		request := service.StepRequest{Step: "revoke", Approval: c.seal, Reason: c.reason}
		must.Have(0, request.PerformedAt.UnmarshalText([]byte("2030-01-01T00:00:00Z")))
		tried := quietApp().tryStep(t.Context(), new(racedGate), request)
		_, saved := quietApp().step(t.Context(), new(racedGate), request, true)
		if (tried == nil) != c.tried || (saved == nil) != c.passes {
			t.Errorf("%+v: the dry run gave %v, and the step %v", c, tried, saved)
		}
	}
}

func TestWhatADeletionTookAwayIsBlamedOnIt(t *testing.T) {
	s := &deletedAfterRead{}
	witness := &writeWitness{Service: s}
	must.Have(witness.Run(t.Context(), "a"))
	if err := witness.blameDeletion(t.Context(), fault.NotFoundf("no such hash")); err.Error() != "a was deleted" {
		t.Errorf("got %v", err)
	}
}

type deletedAfterRead struct {
	service.Service
	read bool
}

func (*deletedAfterRead) Version(context.Context) (uint64, error) { return 1, nil }

func (s *deletedAfterRead) Run(context.Context, string) (journal.Run, error) {
	if s.read {
		return journal.Run{}, fault.NotFoundf("a was deleted")
	}
	s.read = true
	return journal.Run{}, nil
}
