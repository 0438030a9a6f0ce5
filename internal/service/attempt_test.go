package service_test

import (
	"errors"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

var (
	validStep    = service.StepRequest{Run: "r", Step: "publish", Note: "first copy"}
	outdatedStep = service.StepRequest{Run: "r", Step: "publish", Inputs: &journal.Inputs{Plan: "another"}}
)

// atBaseline returns a cluster with the run r, and a service whose writes all begin now.
func atBaseline(t *testing.T) (*servicetest.Cluster, service.Service) {
	t.Helper()
	cluster := servicetest.New()
	must.Have(cluster.Rehearse(t.Context(), service.RehearseRequest{
		Run: "r", Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
		Through: journal.Baseline,
	}))
	return cluster, atOnce(t, cluster)
}

func TestARefusalHoldsForEveryEarlierCopy(t *testing.T) {
	for name, repeaters := range map[string][]string{
		"her own": {"ann"}, "a colleague's": {"bob"}, "her own after a colleague's": {"bob", "ann"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, began := atBaseline(t)
			for _, repeater := range repeaters {
				_, err := began.Step(service.WithActor(t.Context(), repeater), outdatedStep)
				if fault.KindOf(err) != fault.Refused {
					t.Fatalf("%s's step on other inputs gives %v", repeater, err)
				}
			}
			_, err := began.Step(service.WithActor(t.Context(), "ann"), validStep)
			if !errors.Is(err, journal.ErrWithdrawn) {
				t.Fatalf("the earlier copy gives %v", err)
			}
			run, err := cluster.Step(service.WithActor(t.Context(), "ann"), validStep)
			if err != nil || run.Saved != 1 {
				t.Errorf("asking again gives %v", err)
			}
		})
	}
}

func TestAValidWriteIsNotRefusedWithAColleagues(t *testing.T) {
	_, began := atBaseline(t)
	if _, err := began.Step(service.WithActor(t.Context(), "bob"), outdatedStep); fault.KindOf(err) != fault.Refused {
		t.Fatalf("a step on other inputs gives %v", err)
	}
	_, err := began.Step(service.WithActor(t.Context(), "ann"), validStep)
	known.Issue(t, err, journal.ErrWithdrawn)
}
