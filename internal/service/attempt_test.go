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

// The journal cannot tell a repeat from a colleague's own wish, so a valid write may be refused with another.
func TestARefusalHoldsForEveryEarlierCopy(t *testing.T) {
	valid := service.StepRequest{Run: "r", Step: "publish", Note: "first copy"}
	outdated := service.StepRequest{Run: "r", Step: "publish", Inputs: &journal.Inputs{Plan: "another"}}
	for name, repeaters := range map[string][]string{
		"her own": {"ann"}, "a colleague's": {"bob"}, "her own after a colleague's": {"bob", "ann"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := servicetest.New()
			must.Have(cluster.Rehearse(t.Context(), service.RehearseRequest{
				Run: "r", Plan: servicetest.Text(servicetest.Plan),
				Population: servicetest.Text(servicetest.Population), Through: journal.Baseline,
			}))
			began := service.WithSince(t.Context(), must.Have(cluster.Version(t.Context())))
			for _, repeater := range repeaters {
				_, err := cluster.Step(service.WithActor(began, repeater), outdated)
				if fault.KindOf(err) != fault.Refused {
					t.Fatalf("%s's step on other inputs gives %v", repeater, err)
				}
			}
			if _, err := cluster.Step(service.WithActor(began, "ann"), valid); !errors.Is(err, journal.ErrWithdrawn) {
				t.Fatalf("the earlier copy gives %v", err)
			}
			if run, err := cluster.Step(service.WithActor(t.Context(), "ann"), valid); err != nil || run.Saved != 1 {
				t.Errorf("asking again gives %v", err)
			}
		})
	}
}
