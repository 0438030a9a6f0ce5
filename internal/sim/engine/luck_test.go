package engine_test

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/report"
)

// The crowd makes lotteries less cheap. Some boxes fail at site a, but have no users. The cache has none of its own, and its
// clients have most of the margin.
func TestALargeStakeCallsForLotteriesOnlyIfLuckCouldFailIt(t *testing.T) {
	for name, c := range map[string]struct {
		site, step, limits string
		thin               bool
	}{
		"in the storm":                {site: "a", thin: true},
		"at another site":             {site: "b"},
		"in a grace":                  {site: "a", step: "sign: [K2]", limits: ", after: 170m, peak: 100%"},
		"in a grace, with a low peak": {site: "a", step: "sign: [K2]", limits: ", after: 170m, peak: 2%", thin: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := storm{sites: "{name: a, share: 0%, udp_per_second: 230}, {name: b, share: 100%}", step: c.step}
			s.limits = "users_failing: 2%" + c.limits
			s.groups = fmt.Sprintf(`
  - {name: crowd, count: 50000, users: 140, software: powerdns, anchors: [K1, K2]}
  - {name: box, count: 1000, users: 0, software: powerdns, anchors: [K1, K2], site: a, restarts: [{at: 2h}]}
  - {name: cache, count: 1, users: 0, software: powerdns, anchors: [K1, K2], site: %s, restarts: [{at: 2h}]}
  - {name: client, count: 3000, users: 40, software: powerdns, anchors: [K1, K2], upstream: cache}`, c.site)
			p := run(t, s.job())[1]
			if p.Decision != report.Go || p.Sites[0].UDP.Dropped == 0 || (p.Played.Lotteries == 16) != c.thin {
				t.Errorf("it is %s with %+v. %s", p.Decision, p.Played, p.Reason())
			}
		})
	}
}

// As the capacity falls, it is first a go in all its lotteries, and then in only some.
func TestLotteriesSideBySideDecideAsOneAfterAnother(t *testing.T) {
	seen := map[report.Decision]bool{}
	for capacity := int64(300); capacity > 200 && len(seen) < 2; capacity -= 10 {
		s := bearable
		s.sites = withCapacity(capacity)
		s.groups += `
  - {name: large, count: 3, users: 50000, software: powerdns, anchors: [K1, K2], restarts: [{at: 2h}]}`
		alone, _, err := s.job().Run(t.Context(), engine.Options{Threads: 1})
		together, _, otherErr := s.job().Run(t.Context(), engine.Options{Threads: 8})
		if diff := cmp.Diff(alone, together); diff != "" || err != nil || otherErr != nil {
			t.Fatalf("at %d: %v, %v (-alone +together):\n%s", capacity, err, otherErr, diff)
		}
		if alone[1].Played.Lotteries > 2 {
			seen[alone[1].Decision] = true
		}
	}
	if len(seen) < 2 {
		t.Errorf("further lotteries gave only %v", seen)
	}
}
