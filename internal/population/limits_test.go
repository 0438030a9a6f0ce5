package population_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/plan"
)

func TestManyGroupsAreRefusedOnlyWithManyPhases(t *testing.T) {
	rows := []byte("id,group\n")
	for i := range 40_000 {
		rows = fmt.Appendf(rows, "r%d,g%[1]d\n", i)
	}
	pop, p := must.Have(combine("i.csv", string(rows))), testPlan()
	for len(p.Steps) < 49 {
		p.Steps = append(p.Steps, plan.Step{ID: fmt.Sprint("s", len(p.Steps)), At: int64(10+len(p.Steps)) * day})
	}
	if err := pop.Check(p); err != nil {
		t.Errorf("50 phases: %v", err)
	}
	p.Steps = append(p.Steps, plan.Step{ID: "last", At: 90 * day})
	if err := pop.Check(p); err == nil || !strings.Contains(err.Error(), "the limit for 51 phases is 39215") {
		t.Errorf("51 phases: %v", err)
	}
}
