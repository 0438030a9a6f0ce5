package service_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

func TestARequestNamesARunsInputsWithoutItsEffort(t *testing.T) {
	c := realRollover(t, soundClinic, 0)
	run := must.Have(c.Run(t.Context(), "real"))
	if run.Effort == (journal.Effort{}) {
		t.Fatal("the run has no effort to leave out")
	}
	for _, otherSeed := range []uint64{1, 0} {
		named := journal.Inputs{Plan: run.Plan, Population: run.Population, Seed: run.Seed + otherSeed, Model: run.Model}
		errs := map[string]error{}
		_, errs["finding"] = c.SaveSignals(t.Context(),
			service.SignalsRequest{Run: "real", Inputs: named, Signals: finding(0, 40)})
		_, errs["study"] = c.KeepStudy(t.Context(), service.StudyRequest{
			Run: "real", Kind: "remedy", Of: journal.Position{Inputs: named, Saved: run.Saved}, Result: []byte("7"),
		})
		for write, err := range errs {
			if want := map[uint64]fault.Kind{1: fault.Refused}[otherSeed]; fault.KindOf(err) != want {
				t.Errorf("a %s with the seed %d gives %v", write, named.Seed, err)
			}
		}
	}
	run = must.Have(c.Run(t.Context(), "real"))
	if kept := must.Have(service.KeptResult[int](t.Context(), c, run, "remedy")); kept == nil || *kept != 7 {
		t.Errorf("the study that is kept is %v", kept)
	}
}
