package engine_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/sim/engine"
)

// A fleet restarts at some times, each of which overloads the site.
func TestPresumedVerdictsCountOnlyIfNothingMoreIsDropped(t *testing.T) {
	t.Parallel()
	for restarts, want := range map[string]struct{ final, rounds int64 }{
		"{at: 2h}":              {1, 0},
		"{at: 2h}, {at: 200h}":  {1, 0},
		"{at: 2h}, {at: 1199h}": {0, 1},
	} {
		job := newJobOf(t, `
end: 1200h
zone: {dnskey_ttl: 2h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
sites: [{name: a, udp_per_second: 60}]
steps: [{id: one, at: 1h}]`, fmt.Sprintf(`
  - {name: box, count: 300, software: powerdns, anchors: [K1, K2], restarts: [%s]}`, restarts), 1)
		var presumed, final, rounds atomic.Int64
		compute := func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
			return job.Compute(ctx, task, task.Shards(), engine.Options{Threads: 1})
		}
		r := engine.Rehearsal{
			Job: job.AsIfLarge(), Threads: 1, Abreast: func(bool) int { return 2 }, Due: func() bool { return true },
			Round: func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
				if task.String() == "verdicts" {
					rounds.Add(1)
				}
				return compute(ctx, task)
			},
			Presume: func(ctx context.Context, task *engine.Task) (engine.Presumed, error) {
				presumed.Add(1)
				result, err := compute(context.WithoutCancel(ctx), task)
				return engine.Presumed{Result: result, Final: func() { final.Add(1) }}, err
			},
		}
		got, _, err := r.Run(t.Context())
		plain, _, plainErr := job.Run(t.Context(), engine.Options{Threads: 1})
		if diff := cmp.Diff(plain, got); diff != "" || err != nil || plainErr != nil {
			t.Errorf("%s: %v, %v (-plain +presuming):\n%s", restarts, plainErr, err, diff)
		}
		if presumed.Load() == 0 || final.Load() != want.final || rounds.Load() != want.rounds {
			t.Errorf("%s: %d presumed, %d final and %d rounds, want %+v", restarts, presumed.Load(), final.Load(),
				rounds.Load(), want)
		}
	}
}
