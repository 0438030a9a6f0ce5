package engine_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/engine/enginetest"
	"halvard.example/rollcall/report"
)

// The crowd makes lotteries less cheap. Some boxes fail at site a, but have no users. The cache has none of its own, and its
// clients have most of the margin.
func TestALargeStakeCallsForLotteriesOnlyIfLuckCouldFailIt(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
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

// thin returns a storm with a few resolvers that are large enough to decide it.
func thin(capacity int64) storm {
	s := bearable
	s.sites = withCapacity(capacity)
	s.groups += `
  - {name: large, count: 3, users: 50000, software: powerdns, anchors: [K1, K2], restarts: [{at: 2h}]}`
	return s
}

// As the capacity falls, it is first a go in all its lotteries, and then in only some.
func TestLotteriesSideBySideDecideAsOneAfterAnother(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	seen := map[report.Decision]bool{}
	for capacity := int64(300); capacity > 200 && len(seen) < 2; capacity -= 10 {
		s := thin(capacity)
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

func TestFurtherLotteriesAreTakenOverWhereTheyStood(t *testing.T) {
	t.Parallel()
	job := thin(300).job()
	finish := func(from []enginetest.Item, abreast int) (reports string, saved []enginetest.Item, lotteries []int) {
		var mu sync.Mutex
		shelf := enginetest.ShelfOf(from)
		r := engine.Rehearsal{
			Job: job, Shelf: shelf, Due: always, Abreast: func(bool) int { return abreast },
			Round: func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
				return job.Compute(ctx, task, task.Shards(), engine.Options{})
			},
			Cast: func(c engine.Casting) engine.Company {
				mu.Lock()
				defer mu.Unlock()
				lotteries = append(lotteries, c.Lottery.Number)
				return job.Alone(c, 1)
			},
		}
		phases, _, err := r.Run(t.Context())
		return string(must.Have(json.Marshal(must.Have(phases, err)))), shelf.History(), slices.Compact(lotteries)
	}
	want, saved, all := finish(nil, 1)
	left := all
	const spread = 6
	for part := 1; part <= spread; part++ {
		from := saved[:len(saved)*part/spread]
		got, _, played := finish(from, 1)
		together, _, _ := finish(from, 4)
		if got != want || together != want {
			t.Fatalf("after %d parts (-first +taken over):\n%s%s", part, cmp.Diff(want, got), cmp.Diff(want, together))
		}
		if len(played) >= len(left) {
			t.Fatalf("after %d parts the lotteries %v were played, and a part earlier %v", part, played, left)
		}
		left = played
	}
	if len(left) > 0 {
		t.Errorf("after the last checkpoint, %v of %v were played again", left, all)
	}
}
