package service_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/plan"
)

func TestAFileResumesARunThatHasItsDefaultsSpelledOut(t *testing.T) {
	cluster := servicetest.New()
	stored := must.Have(plan.Parse("", []byte(servicetest.Plan))).SpelledOut()
	for _, text := range []string{string(must.Have(stored.YAML())), servicetest.Plan} {
		run, err := cluster.Rehearse(t.Context(), service.RehearseRequest{
			Run: "old", Plan: servicetest.Text(text), Population: servicetest.Text(servicetest.Population),
		})
		if err != nil || run.Plan != stored.Hash() {
			t.Fatalf("got the plan %s and the error %v", run.Plan, err)
		}
	}
}
