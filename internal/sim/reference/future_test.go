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
	examine := func(seed uint64, played bool) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			whole, people := generate(seed).parse()
			cutAtSteps(t, whole, people, played, 1)
		})
	}
	// In these, floods that began by chance go on until the shorter plan ends. That bears only on the solver.
	for _, seed := range []uint64{1105, 1465, 1524} {
		examine(seed, false)
	}
	examine(999, !*unplayed) // In this one, a probe meets a client's fetch long before a mend.
	for seed := *firstCase; seed < *firstCase+*cases; seed++ {
		examine(seed, !*unplayed)
	}
}

// cutAtSteps rehearses a plan, and again as if it ended at every nth step.
func cutAtSteps(t *testing.T, whole *plan.Plan, people *population.Population, played bool, nth int) {
	t.Helper()
	known := map[engine.Key]report.Phase{}
	rehearseAgainst(t, known, whole, people, played)
	for i := nth - 1; i < len(whole.Steps); i += nth {
		shorter := *whole
		shorter.Steps, shorter.End = slices.Clone(whole.Steps[:i]), whole.Steps[i].At
		if valid, err := shorter.Validated(); err == nil && people.Check(valid) == nil {
			rehearseAgainst(t, known, valid, people, played)
		}
	}
}

// rehearseAgainst compares each phase with the one that is known under its key, or else adds it.
func rehearseAgainst(
	t *testing.T, known map[engine.Key]report.Phase, p *plan.Plan, people *population.Population, played bool,
) {
	t.Helper()
	job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
	if !played {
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

// In each, the second plan has a class of resolvers that the first lacks, but only after the baseline.
func TestLoadDependsOnNoLaterClass(t *testing.T) {
	const text = `
start: 2030-01-01
end: %s
zone: {dnskey_ttl: %s, signature_validity: 21d, resign_every: 10d, zsk: {%s}}
keys: {K1: {%[3]s}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, udp_per_second: %d}]
steps: [{id: review, at: 12h, %s}]`
	const large, small = "algorithm: RSASHA256, bits: 4096", "algorithm: ED25519"
	for name, c := range map[string]struct {
		plans  [2]string
		groups string
	}{
		"one with longer tries": {
			[...]string{fmt.Sprintf(text, "1d", "2d", large, 5000, ""), fmt.Sprintf(text, "5d", "2d", large, 5000, "")}, `
profiles: {patient: {base: bind, tries: 20, try_gap: 5s}}
groups:
  - {name: isp, count: 4000, software: unbound, restarts: [{at: 6h}]}
  - {name: office, count: 1500, software: unbound, edns: 4096, fragments: false, restarts: [{at: 6h40s}]}
  - {name: late, count: 1, software: patient, edns: 4096, fragments: false, born: 3d}`,
		},
		"one that sorts before the others": {
			[...]string{
				fmt.Sprintf(text, "14h", "1h", small, 4, ""), fmt.Sprintf(text, "14h", "1h", small, 4, "dnskey_ttl: 5m"),
			}, `
groups:
  - {name: g0, count: 1139, software: bind, max_ttl: 35m, restarts: [{every: 3h, offset: {uniform: [2h, 7212s]}}]}
  - {name: g1, count: 1304, software: bind, loss: 30%, max_ttl: 50m, restarts: [{at: {uniform: [2h, 7292s]}}]}
  - {name: g2, count: 623, software: bind, loss: 10%, max_ttl: 25m, restarts: [{at: {uniform: [2h, 7208s]}}]}`,
		},
	} {
		people := must.Have(population.Parse("population.yaml", []byte(c.groups)))
		var baselines [2]report.Phase
		for i, text := range c.plans {
			const seed = 285 // Few have the last bits of a sum move a peak.
			p := must.Have(plan.Parse("plan.yaml", []byte(text)))
			job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, seed))
			phases, _, err := job.Run(t.Context(), engine.Options{Threads: 2})
			if err != nil {
				t.Fatal(err)
			}
			baselines[i] = phases[0]
		}
		if diff := cmp.Diff(baselines[0].Sites, baselines[1].Sites); diff != "" {
			t.Errorf("%s (-without +with):\n%s", name, diff)
		}
	}
}
