package overload

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/engine/enginetest"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/report"
)

// twoStorms has a fleet restart at once on the first day and on the 40th, and fall out of step soon after each.
// Its last steps come on the 70th and the 71st. TCP has next to no capacity, but nobody needs any.
func twoStorms(resolvers int) populationtest.Case {
	c := trial{
		ttl: "4m", end: "75d", step: "sign: [K2]}, {id: calm, at: 70d}, {id: last, at: 71d",
		sites: fmt.Sprintf("{name: a, udp_per_second: %d, tcp_per_second: 2}", resolvers/50+20),
	}.with(
		fmt.Sprintf("count: %d, software: once, %s restarts: [{at: {uniform: [10m, 50m]}}]", resolvers*8/10, static),
		fmt.Sprintf("count: %d, software: once, %s restarts: [%s]", resolvers*2/10, static,
			"{at: {uniform: [2h, 2h2s]}}, {at: {uniform: [2h10m, 3h]}}, "+
				"{at: {uniform: [40d, 40d2s]}}, {at: {uniform: [40d10m, 40d1h]}}"),
		"count: 5, updates: opaque, candidates: [{software: once}, {software: thrice}]")
	c.Plan += "limits: {users_failing: 90%}\n"
	return c
}

// watched is a rehearsal with the days on which each lottery's troupes began and were last at work.
type watched struct {
	rehearsal
	casts map[load.Lottery][][2]int64
	shelf *enginetest.Shelf
}

func watch(t *testing.T, job *engine.Job, from ...enginetest.Item) *watched {
	t.Helper()
	w := &watched{rehearsal: rehearsal{Job: job}, casts: map[load.Lottery][][2]int64{}}
	w.shelf = enginetest.ShelfOf(from)
	r := engine.Rehearsal{
		Job: job, Shelf: w.shelf, Due: func() bool { return true },
		Round: func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
			var sent engine.Task
			if err := sent.UnmarshalBinary(must.Have(task.MarshalBinary())); err != nil {
				return nil, err
			}
			return job.Compute(ctx, &sent, sent.Shards(), engine.Options{Threads: 2})
		},
	}
	r.Cast = func(c engine.Casting) engine.Company {
		company, place := job.Alone(c, 2), len(w.casts[c.Lottery])
		cast := company.Cast
		company.Cast = func(ctx context.Context, cue *troupe.Cue) ([]*troupe.Answer, error) {
			if len(w.casts[c.Lottery]) == place {
				w.casts[c.Lottery] = append(w.casts[c.Lottery], [2]int64{cue.Frontier / input.Day})
			}
			w.casts[c.Lottery][place][1] = cue.Ahead / input.Day
			return cast(ctx, cue)
		}
		return company
	}
	var err error
	w.phases, w.stored, err = r.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestAPlayPassesOverCalms(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for _, resolvers := range []int{500, 20000} { // The second has a sampled census.
		t.Run(fmt.Sprint(resolvers), func(t *testing.T) {
			t.Parallel()
			job := jobOf(t, twoStorms(resolvers), 1)
			usual := watch(t, job)
			whole := watch(t, must.Have(job.WithBudget(engine.PlayAll)))
			if got := whole.casts[load.Lottery{}]; !cmp.Equal(got, [][2]int64{{0, 75}}) {
				t.Errorf("all was to be played, but only the days %v were", got)
			}
			for _, lottery := range []load.Lottery{{}, {Number: 1, Most: true}} {
				if got := usual.casts[lottery]; !cmp.Equal(got, [][2]int64{{0, 8}, {39, 48}}) {
					t.Errorf("%+v played the days %v", lottery, got)
				}
			}
			compareShares(t, whole.shares(), usual.shares())
			if diff := cmp.Diff(whole.phases[1:], usual.phases[1:]); diff != "" || !usual.dropped() {
				t.Errorf("the reports (-all +usual):\n%s", diff)
			}
			if usual.phases[3].Decision != report.Go {
				t.Error("no further lottery had to go to the end")
			}
		})
	}
}

func TestAPlayIsTakenOverInAnyCalm(t *testing.T) {
	t.Parallel()
	job := jobOf(t, twoStorms(500), 1)
	first := watch(t, job)
	if len(first.casts[load.Lottery{}]) != 2 {
		t.Fatalf("the days %v were played", first.casts)
	}
	const fromTheEnd, spread = 6, 6
	saved := first.shelf.History()
	for i := range slices.Backward(saved) {
		if len(saved)-i > fromTheEnd && i%(len(saved)/spread+1) != 0 {
			continue
		}
		again := watch(t, job, saved[:i+1]...)
		if diff := cmp.Diff(first.phases, again.phases); diff != "" {
			t.Fatalf("from checkpoint %d (-first +taken over):\n%s", i, diff)
		}
		if casts := again.casts[load.Lottery{}]; len(casts) > 0 && casts[len(casts)-1][1] > 48 {
			t.Errorf("from checkpoint %d, the days %v were played", i, casts)
		}
	}
}

// No resolver does anything new on the 60th day.
func TestNoCalmHidesAStormThatASmallNewSiteBrings(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const arrival = "}, {name: b, from: 60d, share: 90%, udp_per_second: 1, changes: [{at: 60d20m, share: 0%}]}"
	c := twoStorms(17000) // It has a sampled census.
	c.Plan = strings.Replace(c.Plan, "tcp_per_second: 2}", "tcp_per_second: 2"+arrival, 1)
	c.Plan = strings.Replace(c.Plan, "{id: calm", "{id: change, at: 50d}, {id: calm", 1)
	job := jobOf(t, c, 1)
	usual, whole := rehearse(t, job), playAll(t, job)
	compareShares(t, whole.shares(), usual.shares())
	if got, want := usual.phases[2], whole.phases[2]; got.Digest != want.Digest || want.Fails == 0 {
		t.Errorf("%d fail, and %d when all is played", got.Fails, want.Fails)
	}
}
