package reference_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A phase with one key and two results raises an alarm. The engine's own random inputs seldom overload a site.
func TestNoPhaseOfAStormDependsOnALaterOne(t *testing.T) {
	// In these, floods that began by chance go on until the shorter plan ends.
	seeds := []uint64{700_042, 700_151, 700_157}
	pinned := len(seeds)
	for seed := *firstCase; seed < *firstCase+*cases; seed++ {
		seeds = append(seeds, seed)
	}
	for i, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			in := generate(seed)
			if i < pinned {
				in = generatePlain(seed)
			}
			whole := must.Have(plan.Parse("plan.yaml", []byte(in.plan)))
			people := must.Have(population.Parse("population.yaml", []byte(in.population)))
			known := map[engine.Key]report.Phase{}
			rehearseAgainst(t, known, whole, people)
			for i, step := range whole.Steps {
				shorter := *whole
				shorter.Steps, shorter.End = slices.Clone(whole.Steps[:i]), step.At
				if valid, err := shorter.Validated(); err == nil && people.Check(valid) == nil {
					rehearseAgainst(t, known, valid, people)
				}
			}
		})
	}
}

// rehearseAgainst compares each phase with the one that is known under its key, or else adds it.
func rehearseAgainst(t *testing.T, known map[engine.Key]report.Phase, p *plan.Plan, people *population.Population) {
	t.Helper()
	job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
	if *unplayed {
		job.NeverPlay()
	}
	phases, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	for i, phase := range phases {
		if want, ok := known[job.PhaseKey(i)]; !ok {
			known[job.PhaseKey(i)] = phase
		} else if diff := cmp.Diff(want, phase); diff != "" {
			t.Fatalf("phase %d, if the plan ends at %d (-whole +shorter):\n%s", i, p.End, diff)
		}
	}
}
