package service_test

import (
	"errors"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

func TestARefusalSparesAColleaguesWriteOnOtherTerms(t *testing.T) {
	cluster := servicetest.New()
	must.Have(cluster.Rehearse(t.Context(), service.RehearseRequest{
		Run: "r", Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
		Through: journal.Baseline,
	}))
	began := service.WithSince(t.Context(), must.Have(cluster.Version(t.Context())))
	ann, bob := service.WithActor(began, "ann"), service.WithActor(began, "bob")
	step := service.StepRequest{Run: "r", Step: "publish"}
	outdated := step
	outdated.Inputs = &journal.Inputs{Plan: "another"}
	if _, err := cluster.Step(ann, outdated); fault.KindOf(err) != fault.Refused {
		t.Fatalf("a step on other inputs gives %v", err)
	}
	if _, err := cluster.Step(ann, step); !errors.Is(err, journal.ErrWithdrawn) {
		t.Errorf("her earlier copy gives %v", err)
	}
	early := service.StepRequest{Run: "r", Step: "switch"}
	if _, err := cluster.Step(ann, early); fault.KindOf(err) != fault.Refused {
		t.Fatalf("a step out of turn gives %v", err)
	}
	if run, err := cluster.Step(bob, step); err != nil || run.Saved != 1 {
		t.Errorf("her colleague's valid one gives %v", err)
	}
	if _, err := cluster.Step(bob, early); !errors.Is(err, journal.ErrWithdrawn) {
		t.Errorf("her colleague's earlier copy on the same terms gives %v", err)
	}
}
