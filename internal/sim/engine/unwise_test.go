package engine_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/study/sweep"
)

func TestEveryPhaseOfAnUnwisePlanGetsAReport(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for i := range 8 * *edgeCases {
		seed := *edgeFrom + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := populationtest.Brief(seed, 8)
			if seed%2 == 0 {
				c = populationtest.Sized(seed, 8)
			}
			if seed%4 > 1 {
				c = c.Reshaped(seed)
			}
			c = c.Unwise(seed)
			t.Log(c)
			p, pop := c.Load(t)
			if seed%8 > 0 { // A play takes far longer.
				p = sweep.Unlimited(p)
			}
			for _, phase := range run(t, newJob(t, p, pop, seed)) {
				if !phase.Complete || phase.Reason() == "" {
					t.Errorf("%s has no whole report", phase.Step)
				}
			}
		})
	}
}
