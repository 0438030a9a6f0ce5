package examples_test

import (
	"testing"

	"halvard.example/rollcall/report"
)

// The cache has no users of its own, so only its client can keep the phase from being a go.
func TestAClientOfAnOpaqueCacheIsNeverCountedSafe(t *testing.T) {
	for _, candidates := range []string{
		"[]", "[{updates: automatic}, {updates: manual}]", "[{updates: manual}, {updates: automatic}]",
	} {
		phases, _ := rehearseSmall(t, `
  - {name: box, count: 1, users: 0, forwarding: strict, updates: opaque, candidates: `+candidates+`}
  - {name: client, count: 1, upstream: box}`)
		if got := phases[2].Decision; got != report.Undecided {
			t.Errorf("behind the candidates %s, the switch is %s", candidates, got)
		}
	}
}

// K2 signs from day 60. Whenever the resolver is seen with it later, it may have been failing until the day before.
func TestTheTimeBeforeAnObservationIsNeverCountedSafe(t *testing.T) {
	const goes, open = report.Go, report.Undecided
	for day, want := range map[string][]report.Decision{
		"59d":  {goes, goes, goes, goes, goes},
		"90d":  {goes, goes, open, goes, goes},
		"120d": {goes, goes, open, open, goes},
	} {
		phases, _ := rehearseSmall(t,
			"  - {name: seen, count: 1, updates: manual, anchors: [K1, K2], observed_at: "+day+"}")
		for i, phase := range phases {
			if phase.Decision != want[i] {
				t.Errorf("observed at %s, %s is %s, not %s", day, phase.Step, phase.Decision, want[i])
			}
		}
	}
}
