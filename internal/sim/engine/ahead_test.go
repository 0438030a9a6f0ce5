package engine_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// guessing rehearses a job with so many plays abreast. Each task and result crosses the wire. It counts the casts of
// the lottery with the most load.
func guessing(t *testing.T, job *engine.Job, abreast int) (phases []report.Phase, casts int) {
	t.Helper()
	var mu sync.Mutex
	r := engine.Rehearsal{
		Job: job.AsIfLarge(), Abreast: func(bool) int { return abreast },
		Round: func(ctx context.Context, sent *engine.Task) (*engine.Result, error) {
			task, received := new(engine.Task), new(engine.Result)
			must.Have(0, task.UnmarshalBinary(must.Have(sent.MarshalBinary())))
			result, err := job.Compute(ctx, task, task.Shards(), engine.Options{Threads: 2})
			if err != nil {
				return nil, err
			}
			return received, received.UnmarshalBinary(must.Have(result.MarshalBinary()))
		},
		Cast: func(c engine.Casting) engine.Company {
			mu.Lock()
			defer mu.Unlock()
			if c.Lottery.Most {
				casts++
			}
			return job.Alone(c, 1)
		},
	}
	phases, _, err := r.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return phases, casts
}

// stormyJob draws a fleet's storms at three sites, beside a few large resolvers and some whose load is in doubt.
// Those may overload a site again long after the records have settled.
func stormyJob(seed uint64) *engine.Job {
	r := rand.New(rand.NewPCG(seed, 87))
	pick := func(some ...string) string { return some[r.IntN(len(some))] }
	p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, `
start: 2030-01-01
end: 20h
zone: {dnskey_ttl: 1h, signature_validity: 10h, resign_every: 3h, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -1000d}}
sites:
  - {name: a, share: 40%%, udp_per_second: %d, propagation: %s}
  - {name: b, share: 40%%, udp_per_second: %s%s}
  - {name: c, share: 20%%}
steps: [{id: one, at: 1h}, {id: two, at: %s%s}, {id: three, at: 8h}]
limits: {users_failing: %s, peak: 100%%, after: 0s, for: %s}`,
		25+r.IntN(50), pick("1m", "30m"), pick("100", "5000", "5000"),
		pick("", "", ", outages: [{from: 110m, for: 30m}]", ", frozen: [{from: 1h, for: 1d}]"),
		pick("110m", "4h"), pick("", ", sign: [K2]"), pick("0.5%", "2%", "6%"), pick("0s", "2m"))))
	people := must.Have(population.Parse("population.yaml", fmt.Appendf(nil, `
groups:
  - {name: isp, count: 100, users: 10000, software: powerdns, anchors: [K1, K2]}
  - {name: large, count: 2, users: %s, software: powerdns, anchors: [K1, K2], restarts: [{at: 2h}]}
  - {name: cache, count: 4, users: 0, software: unbound, anchors: [K1, K2], restarts: [{at: 2h}]}
  - {name: client, count: 60, users: 100, software: %s, anchors: [K1, K2], upstream: {zipf: {among: cache, exponent: 1}}%s}
  - {name: box, count: 500, users: 20, software: %s, anchors: [K1, K2], restarts: [{at: 2h}], clock_offset: %s}
  - name: sealed
    count: 400
    users: 1
    anchors: [K1, K2]
    updates: opaque
    candidates: [{software: powerdns}, {software: powerdns, restarts: [{at: %s}]}]`,
		pick("100", "4000", "30000"), pick("dnsmasq", "bind"), pick("", ", restarts: [{at: 2h}]"),
		pick("powerdns", "bind", "unbound"), pick("0s", "-2h"), pick("2h", "5h", "15h"))))
	return must.Have(engine.NewJob(p, people.Manifest, people.Chunks, seed))
}

func TestNoGuessChangesAReport(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			job := stormyJob(seed)
			plain, _ := guessing(t, job, 1)
			t.Log(plain[1].Decision, plain[1].Played, plain[3].Decision, plain[3].Played, plain[3].LuckOf)
			for _, abreast := range []int{2, 16} {
				if phases, _ := guessing(t, job, abreast); !cmp.Equal(plain, phases) {
					t.Errorf("%d abreast (-plain +guessing):\n%s", abreast, cmp.Diff(plain, phases))
				}
			}
		})
	}
}

// The boxes' most load is short in the baseline, by the census's margin or by far. After a phase with room it is again.
func TestAPlayBesideItsOpeningEndsAsAWholeOne(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	people := must.Have(population.Parse("population.yaml", []byte(`groups:
  - {name: sound, count: 140000, software: unbound, users: 1000}
  - name: box
    count: 2000
    updates: opaque
    candidates: [{software: unbound}, {software: unbound, updates: manual, clock_offset: 90d}]`)))
	jobFor := func(first int64) *engine.Job {
		return newJob(t, must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, `
start: 2030-01-01
end: 4d
zone: {dnskey_ttl: 1d, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
limits: {users_failing: 50%%, peak: 100%%}
sites: [{name: a, udp_per_second: %d, changes: [{at: 2d, udp_per_second: 1000000}, {at: 3d, udp_per_second: 150}]}]
steps: [{id: roomy, at: 2d}, {id: short, at: 3d}]`, first))), people, 1)
	}
	withMargin := census.MostBehind(run(t, jobFor(1_000_000))[0].Sites[0].UDP.Needed)
	for _, capacity := range []int64{withMargin - 2, withMargin * 22 / 100} {
		plain, casts := guessing(t, jobFor(capacity), 1)
		t.Log(casts)
		if phases, _ := guessing(t, jobFor(capacity), 2); !cmp.Equal(plain, phases) {
			t.Errorf("at %d (-plain +guessing):\n%s", capacity, cmp.Diff(plain, phases))
		}
	}
}
