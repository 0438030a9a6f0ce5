package engine_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
)

func TestAPlayIsCastAgainOnMoreThreadsOnlyIfItHasWorkForThem(t *testing.T) {
	const all = 4
	for restarts, want := range map[string][]int{"10d": {1}, "1h": {1, 0}} {
		p, people := populationtest.Case{
			Plan: `
start: 2030-01-01
end: 2d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, udp_per_second: 100}]`,
			Groups: fmt.Sprintf(`groups: [{name: all, count: 3000, software: bind,
restarts: [{every: %s, offset: {uniform: [3m, 3m5s]}}]}]`, restarts),
		}.Load(t)
		job := newJob(t, p, people, 1)
		var threads []int
		rehearsal := engine.Rehearsal{
			Job: job, Threads: all,
			Cast: func(casting engine.Casting) engine.Company {
				threads = append(threads, casting.Threads)
				return job.Alone(casting, all)
			},
			Round: func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
				return job.Compute(ctx, task, task.Shards(), engine.Options{Threads: all})
			},
		}
		got, _, err := rehearsal.Run(t.Context())
		if err != nil || !slices.Equal(threads, want) {
			t.Fatalf("with restarts every %s it was cast on %v threads, want %v: %v", restarts, threads, want, err)
		}
		alone, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
		if diff := cmp.Diff(alone, got); diff != "" || err != nil {
			t.Errorf("with restarts every %s: %v (-one thread +more):\n%s", restarts, err, diff)
		}
	}
}
