package engine_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// The fleet's burst is still on when the sites shrink to less than their steady load.
// The flood at the third makes the last phase too costly to play.
func shrinking() (*plan.Plan, *population.Population) {
	return must.Have(plan.Parse("plan.yaml", []byte(`
start: 2030-01-01
end: 30d
zone: {dnskey_ttl: 5m, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
sites:
  - {name: a, share: 50%, udp_per_second: 9, changes: [{at: 1h, udp_per_second: 1}]}
  - {name: b, share: 50%, udp_per_second: 9, changes: [{at: 1h, udp_per_second: 1}]}
  - {name: c, share: 0%}
steps: [{id: shrunk, at: 1h}, {id: still, at: 2h}, {id: long, at: 3h, dnskey_ttl: 1d}]`))),
		must.Have(population.Parse("population.yaml", []byte(`
groups:
  - {name: box, count: 450, software: powerdns, loss: 10%}
  - {name: fleet, count: 150, software: unbound, restarts: [{at: 59m55s}]}
  - {name: loud, count: 3, users: 1000000, software: dnsmasq, updates: manual, anchors: [K2], site: c}
  - {name: cache, count: 2, software: powerdns}
  - {name: client, count: 20, software: powerdns, upstream: cache, forward_first: true}`)))
}

func (o outcome) measured() (phases []bool) {
	shares := must.Have(overload.Decode(o.job.Timeline(), o.shares...))
	for _, phase := range o.job.Timeline().Phases {
		phases = append(phases, shares.Measured(phase.From))
	}
	return phases
}

func TestMeasuredSharesEqualThePlainSchedulers(t *testing.T) {
	p, pop := shrinking()
	if got := outcomeOf(t, p, pop, 1).measured(); !slices.Equal(got, []bool{false, true, true, false}) {
		t.Fatalf("these phases are measured: %v", got)
	}
	compareWithPlain(t, newJob(t, p, pop, 1))
}

func TestMeasuredSharesDependNeitherOnTheFutureNorOnTheLimits(t *testing.T) {
	p, pop := shrinking()
	before := outcomeOf(t, p, pop, 1)
	for _, future := range []string{"the plan ends", "a site is enlarged", "a site goes out"} {
		before.compareWithFuture(t, future, input.Hour)
		before.compareWithFuture(t, future, 2*input.Hour)
	}
	limited := must.Have(p.Validated())
	limited.Limits = bearable.job().Plan().Limits
	for i, phase := range outcomeOf(t, limited, pop, 1).phases {
		if phase.Digest != before.phases[i].Digest {
			t.Errorf("limits change the records of %s", phase.Step)
		}
	}
}

func TestExplainGivesTheRecordsOfMeasuredShares(t *testing.T) {
	p, pop := shrinking()
	o := outcomeOf(t, p, pop, 1)
	records := must.Have(o.job.Records(0, must.Have(o.job.Block(t.Context(), o.shares, 2, 0))))
	shard, failing := must.Have(o.job.Roster().Shard(0)), 0
	for i := 0; i < len(records); i += 10 {
		id := string(shard.AppendID(nil, i))
		told := must.Have(o.job.Explain(t.Context(), o.shares[:3], 3, id)).Phases[2]
		if told.SecondsFailing != records[i].SecondsFailing {
			t.Errorf("%s fails for %d s, but is told to for %d", id, records[i].SecondsFailing, told.SecondsFailing)
		}
		if told.SecondsFailing > 0 {
			failing++
		}
	}
	if failing == 0 {
		t.Error("none of them fails")
	}
}

func TestMeasuringCanBeCancelled(t *testing.T) {
	p, pop := shrinking()
	job := newJob(t, p, pop, 1)
	r := job.Rehearse(0)
	task, _ := r.Next()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	solved := false
	err := r.Accept(ctx, must.Have(job.Compute(ctx, task, task.Shards(), engine.Options{})), func(share float64) {
		if solved && share > 0.5 {
			cancel()
		}
		solved = solved || share == 1
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("it gave %v", err)
	}
}

func TestEveryCandidateCountsAgainstWhatIsMeasured(t *testing.T) {
	p, _ := shrinking()
	p.Steps, p.End = p.Steps[:1], 70*input.Minute
	for count, want := range map[int]bool{6_000: true, 6_300: false} {
		pop := must.Have(population.Parse("population.yaml", fmt.Appendf(nil,
			"groups: [{name: box, count: %d, software: powerdns, updates: opaque, candidates: [%s{}]}]",
			count, strings.Repeat("{tcp: false}, ", 7))))
		if got := outcomeOf(t, must.Have(p.Validated()), pop, 1).measured()[1]; got != want {
			t.Errorf("with %d resolvers of eight candidates, measured is %v", count, got)
		}
	}
}

// In most lotteries hardly anybody fails, and in some a clump forms.
func TestAGoWhereClumpsMayFormDoesNotRestOnOneLottery(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2030-01-01
end: 1h
zone: {dnskey_ttl: 5m, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, udp_per_second: 8}]
limits: {users_failing: 20%}
steps: [{id: look, at: 1m}]`)))
	pop := must.Have(population.Parse("population.yaml", []byte("groups: [{name: box, count: 1500, software: powerdns}]")))
	if look := run(t, newJob(t, p, pop, 1))[1]; look.Decision != report.Go || look.Played.Lotteries != 16 {
		t.Errorf("it is %s after %+v", look.Decision, look.Played)
	}
}
