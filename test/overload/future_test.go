package overload

import (
	"fmt"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A phase with one key and two results raises an alarm. The engine's own random inputs seldom overload a site.
func TestNoPhaseOfAStormDependsOnALaterOne(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	eachCase(t, func(t *testing.T, c populationtest.Case, _ uint64) {
		whole, people := c.Load(t)
		cutAtSteps(t, whole, people, 1)
	})
}

// Resolvers begin again in the second before a run's first date, and so send nothing in that.
func TestTheFirstChangeLeavesNoKeyWithTwoLoads(t *testing.T) {
	const hour = `
start: 2030-01-01
zone: {dnskey_ttl: 1m, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
end: 2h
`
	baseline := func(step string) (engine.Key, int64) {
		c := populationtest.Case{
			Plan:   hour + "steps: [{id: later, at: 1h" + step + "}]",
			Groups: "groups: [{name: all, count: 600, software: unbound}]",
		}
		r := rehearse(t, jobOf(t, c, 1))
		return r.PhaseKey(0), r.phases[0].Sites[0].UDP.Offered
	}
	key, want := baseline("")
	if other, got := baseline(", dnskey_ttl: 2m"); other == key && got != want {
		t.Errorf("one key has %d queries and %d", want, got)
	}
}

// A sample's figures go by how its tries are cut into series, and a scheduler does that by the whole plan.
func TestThePlansEndReachesNoFigureOfASample(t *testing.T) {
	const sample = "groups: [{name: all, count: 17000, software: powerdns, restarts: [{mean_gap: %s}], %s}]"
	const rest = `
start: 2030-01-01
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
`
	for name, c := range map[string]populationtest.Case{
		"clocks drift": {
			Groups: fmt.Sprintf(sample, "3d", "clock_offset: {uniform: [-1h, 1h]}, clock_drift_ppm: {uniform: [-200, 200]}"),
			Plan: rest + `end: 40d
zone: {dnskey_ttl: 6h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
steps: [{id: later, at: 20d}]`,
		},
		"most sets get another TTL": {
			Groups: fmt.Sprintf(sample, "1h", "clock_offset: {uniform: [-20m, 20m]}"),
			Plan: rest + `end: 6h
zone: {dnskey_ttl: 2h, signature_validity: 3h, resign_every: 90m, zsk: {algorithm: ED25519}}
steps: [{id: short, at: 50m, dnskey_ttl: 400s}, {id: later, at: 3h}]`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, people := c.Load(t)
			longer, last := *p, len(p.Steps)
			longer.End *= 4
			want, got := rehearse(t, newJob(p, people, 1)), rehearse(t, newJob(&longer, people, 1))
			if diff := cmp.Diff(want.phases[:last], got.phases[:last]); diff != "" {
				t.Errorf("an earlier phase has other figures (-shorter +longer):\n%s", diff)
			}
		})
	}
}

// cutAtSteps rehearses a plan, and again as if it ended at every nth step. Phases with one key must be equal.
func cutAtSteps(t *testing.T, whole *plan.Plan, people *population.Population, nth int) {
	t.Helper()
	plans := []*plan.Plan{whole}
	for i := nth - 1; i < len(whole.Steps); i += nth {
		shorter := *whole
		shorter.Steps, shorter.End = slices.Clone(whole.Steps[:i]), whole.Steps[i].At
		if valid, err := shorter.Validated(); err == nil && people.Check(valid) == nil {
			plans = append(plans, valid)
		}
	}
	known := map[engine.Key]report.Phase{}
	for _, p := range plans {
		r := rehearse(t, newJob(p, people, 1))
		for i, phase := range r.phases {
			if want, ok := known[r.PhaseKey(i)]; !ok {
				known[r.PhaseKey(i)] = phase
			} else if diff := cmp.Diff(want, phase); diff != "" {
				t.Fatalf("%s, if the plan ends at %d (-whole +shorter):\n%s", phase.Step, p.End, diff)
			}
		}
	}
}
