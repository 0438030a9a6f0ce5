package engine_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// guessing rehearses a job with so many plays abreast, as a cluster would. The lottery with the most load is the
// slowest: it begins only once the records are judged.
func guessing(t *testing.T, job *engine.Job, abreast int) []report.Phase {
	t.Helper()
	confirming, enter := context.WithCancel(t.Context())
	defer enter()
	if abreast > 1 {
		job = job.AsIfLarge()
	}
	r := engine.Rehearsal{Job: job, Abreast: func(bool) int { return abreast }, Due: always}
	r.Progress = func(stage engine.Stage, _ float64) {
		if stage == engine.Confirming {
			enter()
		}
	}
	r.Round = func(ctx context.Context, sent *engine.Task) (*engine.Result, error) {
		task, received := new(engine.Task), new(engine.Result)
		must.Have(0, task.UnmarshalBinary(must.Have(sent.MarshalBinary())))
		result, err := job.Compute(ctx, task, task.Shards(), engine.Options{Threads: 2})
		if err != nil {
			return nil, err
		}
		return received, received.UnmarshalBinary(must.Have(result.MarshalBinary()))
	}
	r.Play = func(ctx context.Context, p *engine.Play, audience engine.Audience) (*engine.Play, error) {
		if p.Lottery.Most {
			select {
			case <-confirming.Done():
			case <-ctx.Done():
			}
		}
		return r.Conduct(ctx, p, audience)
	}
	phases, _, err := r.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return phases
}

// stormyJob draws a fleet's storms at three sites, beside a few large resolvers and some whose load is in doubt.
// Those may overload a site again long after the records have settled.
func stormyJob(input, seed uint64) *engine.Job {
	r := rand.New(rand.NewPCG(input, 87))
	pick := func(some ...string) string { return some[r.IntN(len(some))] }
	p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, `
start: 2030-01-01
end: 100h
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
  - {name: cache, count: 4, users: 0, software: powerdns, anchors: [K1, K2], restarts: [{at: 2h}]}
  - {name: client, count: 60, users: 100, software: %s, anchors: [K1, K2], upstream: {zipf: {among: cache, exponent: 1}}%s}
  - {name: box, count: 500, users: 20, software: %s, anchors: [K1, K2], restarts: [{at: 2h}], clock_offset: %s}
  - name: sealed
    count: 200
    users: 50
    site: a
    anchors: [K1, K2]
    updates: opaque
    candidates: [{software: powerdns}, {software: powerdns, restarts: [{at: 2h}, {at: %s}]}]`,
		pick("100", "4000", "30000"), pick("dnsmasq", "bind"), pick("", ", restarts: [{at: 2h}]"),
		pick("powerdns", "bind", "unbound"), pick("0s", "-2h", "8h"), pick("5h", "70h", "70h"))))
	return must.Have(engine.NewJob(p, people.Manifest, people.Chunks, seed))
}

var guessCases = flag.Uint64("guess-cases", 2, "random inputs to rehearse with guesses and without")

func compareGuesses(t *testing.T, job *engine.Job, abreast ...int) []report.Phase {
	t.Helper()
	plain := guessing(t, job, 1)
	for _, plays := range abreast {
		if phases := guessing(t, job, plays); !cmp.Equal(plain, phases) {
			t.Errorf("%d abreast (-plain +guessing):\n%s", plays, cmp.Diff(plain, phases))
		}
	}
	return plain
}

func TestNoGuessChangesAReport(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for input := range *guessCases {
		t.Run(fmt.Sprint(input), func(t *testing.T) {
			t.Parallel()
			compareGuesses(t, stormyJob(7+input, 1), 2, 16)
			p, people := closeCall(input).Load(t)
			compareGuesses(t, newJob(t, p, people, 1), 2)
		})
	}
}

// Each of those whose luck counts has a shard to itself, apart from a crowd without users.
func TestScoutingMissesNobodyWhomASummonsWouldCall(t *testing.T) {
	t.Parallel()
	const crowd = "\n- {name: crowd%d, count: 2100, users: 0}"
	old := "\n- {name: old, count: 1, users: 5000}" + fmt.Sprintf(crowd, 1)
	for _, groups := range []string{
		old + "\n- {name: box, count: 1, users: 10, " + lateKey + "}",
		old + plainCache + fmt.Sprintf(crowd, 2) + "\n- {name: box, count: 10, upstream: isp, " + lateKey + "}",
	} {
		blamed := 0
		for seed := uint64(0); seed < 12 && blamed == 0; seed++ {
			blamed = len(compareGuesses(t, thinJob(t, "0.1%", groups, seed), 2)[2].LuckOf)
		}
		if blamed == 0 {
			t.Errorf("no seed is lucky with %s", groups)
		}
	}
}

// The baseline is calm. The next phase may have a storm, and then a closer look cannot clear it.
func TestAPlayBesideItsOpeningEndsAsAWholeOne(t *testing.T) {
	t.Parallel()
	for input := range uint64(3) {
		for unsure := range 2 {
			whole, beside := stormyJob(input, 1).HeldBothWays(t.Context(), unsure)
			if diff := cmp.Diff(whole, beside); diff != "" {
				t.Errorf("input %d, unsure of phase %d (-whole +beside):\n%s", input, unsure, diff)
			}
		}
	}
}
