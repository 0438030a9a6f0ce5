package engine_test

import (
	"context"
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func TestTheMostLoadIsCastOnlyIfACloserLookLeavesItShort(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	pop := must.Have(population.Parse("population.yaml", []byte(`groups:
  - {name: sound, count: 140000, software: unbound, users: 1000}
  - name: box
    count: 2000
    updates: opaque
    candidates: [{software: unbound}, {software: unbound, updates: manual, clock_offset: 90d}]`)))
	site := ""
	rehearse := func(capacity int64, calendar string) (p report.Phase, casts int) {
		job := newJob(t, must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, `
start: 2030-01-01
%s
zone: {dnskey_ttl: 1d, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
limits: {users_failing: 50%%, peak: 100%%}
sites: [{name: a, udp_per_second: %d%s}]`, calendar, capacity, site))), pop, 1)
		rehearsal := engine.Rehearsal{
			Job: job,
			Cast: func(casting engine.Casting) engine.Company {
				if casting.Lottery.Most {
					casts++
				}
				return job.Alone(casting, 2)
			},
			Round: func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
				return job.Compute(ctx, task, task.Shards(), engine.Options{Threads: 2})
			},
		}
		phases, _, err := rehearsal.Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return phases[0], casts
	}
	ample, _ := rehearse(1_000_000, "end: 2d")
	withMargin := census.MostBehind(ample.Sites[0].UDP.Needed)
	if p, casts := rehearse(withMargin-2, "end: 2d"); casts > 0 || p.Decision != report.Go || p.Played.Lotteries != 2 {
		t.Errorf("short only by the margin: %s after %d casts, with %+v", p.Decision, casts, p.Played)
	}
	if _, casts := rehearse(withMargin/6, "end: 2d"); casts == 0 {
		t.Error("a root that the most load overloads was not played")
	}
	// No sample clears this, so the play comes to the second phase with its troupes, and has dropped nothing.
	const twoPhases = "end: 260d\nsteps: [{id: later, at: 1d}]"
	if p, casts := rehearse(withMargin*22/100, twoPhases); casts != 1 || p.Decision != report.Go {
		t.Errorf("short by any margin: %s after %d casts", p.Decision, casts)
	}
	// A look knows nothing of the connections that are open as the play begins, so it must not spare this cast.
	site = ", tcp_connections: 30"
	if p, casts := rehearse(withMargin-2, "end: 2d"); casts == 0 {
		t.Errorf("with a limit on connections: %s without a cast, with %+v", p.Decision, p.Played)
	}
}
