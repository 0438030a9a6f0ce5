package engine_test

import (
	"context"
	"flag"
	"slices"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

var (
	cases     = flag.Uint64("cases", 5, "random cases to compare with the plain scheduler")
	firstCase = flag.Uint64("first-case", 1, "seed of the first case")
)

func TestEqualsPlainScheduler(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	eachCase(t, func(t *testing.T, p *plan.Plan, pop *population.Population, seed uint64) {
		compareWithPlain(t, newJob(t, p, pop, seed))
	})
}

func TestPlayAllGivesTheWholeLoadAfterMillionsOfTries(t *testing.T) {
	t.Parallel()
	const seed = 880019
	p, pop := populationtest.New(seed).Load(t)
	compareWithPlain(t, newJob(t, p, pop, seed))
}

func TestPlayAllGivesTheWholeLoadOfResolversThatRetryForMonths(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const seed = 930037
	p, pop := populationtest.New(seed).Load(t)
	compareWithPlain(t, newJob(t, p, pop, seed))
}

// Random cases meet these only once in hundreds.
func TestEqualsPlainSchedulerInRareCases(t *testing.T) {
	t.Parallel()
	p := must.Have(plan.Read("../../../examples/textbook/plan.yaml"))
	for name, groups := range map[string]string{
		"a forwarder's series of probes ends on one that is lost": `
  - {name: cache, count: 1, software: unbound}
  - {name: lossy, count: 300, upstream: cache, software: brief, loss: 50%}
profiles: {brief: {base: rfc5011, probe_uses_capped_ttl: true, max_ttl: 12h}}`,
		"a forwarder's copy expires within the longer gap after its first probe": `
  - {name: cache, count: 1, software: bind}
  - {name: lossy, count: 40, upstream: cache, software: jittery, loss: 50%, restarts: [{mean_gap: 10d}]}
profiles: {jittery: {base: rfc5011, probe_jitter: 10%, max_ttl: 23h}}`,
		"a cache's limits reach its clients until they are mended": `
  - {name: udp, count: 1, owner: net, edns: 4096, tcp: disabled}
  - {name: bare, count: 1, validation: off, forwarding: unsigned}
  - {name: small, count: 10, upstream: udp, edns: 1232}
  - {name: mixed, count: 10, upstream: bare, validation: {mix: [{share: 50%, value: off}, {share: 50%, value: null}]}}
mends: [{owners: [net], from: 150d, tcp: true}]`,
		"a helper may restart a resolver that has fallen back": `
  - {name: cache, count: 2, offline: [{at: 5d, for: 150d}, {mean_gap: 20d, for: 3d}]}
  - {name: helped, count: 20, software: unbound, updates: manual, upstream: cache, forward_first: true,
     anchor_refresh: {every: 1d}, observed_at: {uniform: [10d, 200d]}, anchors: [K1]}
  - {name: client, count: 40, upstream: helped}`,
		"a restart brings a dropped anchor back before an outage": `
  - {name: static, count: 20, software: bind, updates: manual, anchors: [K1, K2], restarts: [{at: 150d}], offline: [{at: 160d, for: 90d}]}`,
	} {
		t.Run(name, func(t *testing.T) {
			compareWithPlain(t,
				newJob(t, p, must.Have(population.Parse("population.yaml", []byte("groups:"+groups))), 1))
		})
	}
}

func TestAHoldDownOfNoLengthEndsAsInThePlainScheduler(t *testing.T) {
	p := must.Have(plan.Read("../../../examples/textbook/plan.yaml"))
	p.Steps[1].At = p.Steps[0].At + input.Day
	compareWithPlain(t, newJob(t, p, must.Have(population.Parse("population.yaml", []byte(`
groups: [{name: box, count: 20, software: box}]
profiles:
  box: {add_hold_down: 0s, unverified_resets_timers: true, promotes_unverified: true,
    client_fetches_are_seen: false, max_ttl: 1h, retries_only_silence: true}`))), 1))
}

// Each set expires within a TTL of being replaced, so the middle caches' copies may be overdue in every cycle.
func TestOverdueCopiesAreAsInThePlainScheduler(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2030-01-01
end: 50d
zone: {dnskey_ttl: 2d, signature_validity: 7d10h, resign_every: 7d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, share: 50%, outages: [{from: 13d, for: 2d}]}, {name: b, share: 50%}]
steps: [{id: publish, at: 2d, publish: [K2]}, {id: switch, at: 42d, sign: [K2]}]`)))
	pop := must.Have(population.Parse("population.yaml", []byte(`
groups:
  - {name: top, count: 3, software: &any {mix: [{share: 40%, value: bind}, {share: 40%, value: unbound},
      {share: 10%, value: knot}, {share: 10%, value: dnsmasq}]}, offline: [{mean_gap: 20d, for: 5h}]}
  - {name: middle, count: 8, software: *any, upstream: top, updates: manual, anchors: [K1, K2],
      validation: {mix: [{share: 60%, value: off}, {share: 40%, value: null}]},
      restarts: [{mean_gap: 3d}], clock_offset: 1h, clock_set_after: 10m}
  - {name: client, count: 60, software: *any, upstream: middle, restarts: [{mean_gap: 9d}],
      updates: {mix: [{share: 50%, value: manual}, {share: 50%, value: null}]}}`)))
	for seed := range uint64(2) {
		compareWithPlain(t, newJob(t, p, pop, seed))
	}
}

// The caches' copies end with their signatures, and an outage, lost fragments or a drop makes the next one late.
func TestCachesThatAwaitNewSignaturesAreAsInThePlainScheduler(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for _, ttl := range []string{"1h", "7h", "1d"} {
		p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2030-01-01
end: 6d
zone: {dnskey_ttl: `+ttl+`, signature_validity: 10h40m, resign_every: 10h, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256, bits: 4096}, K2: {algorithm: RSASHA256, bits: 4096}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -100d}}
sites: [{name: a, share: 50%, outages: [{from: 1d, for: 3d}]}, {name: b, share: 50%, udp_per_second: 4}]
steps: [{id: later, at: 3d}]`)))
		compareWithPlain(t, newJob(t, p, must.Have(population.Parse("population.yaml", []byte(`
groups:
  - {name: cache, count: 8, software: knot}
  - {name: timed, count: 4, software: knot, updates: manual,
    restarts: [{every: 10h, offset: {uniform: [9h39m55s, 9h40m]}}]}
  - {name: after, count: 8, software: knot, upstream: timed}
  - {name: fixed, count: 4, software: unbound, updates: manual, edns: 4096, fragments: false}
  - {name: probing, count: 4, software: bind, restarts: [{mean_gap: 2d}]}
  - {name: middle, count: 6, software: knot, updates: manual, upstream: cache}
  - {name: far, count: 12, software: unbound, upstream: middle}
  - {name: both, count: 12, software: knot, upstream: [cache, probing]}
  - {name: near, count: 12, software: bind, upstream: fixed}`))), 1))
	}
}

func compareWithPlain(t *testing.T, job *engine.Job) {
	t.Helper()
	job = must.Have(job.WithBudget(engine.PlayAll))
	terms := must.Have(job.Census(t.Context(), engine.Options{})).Terms
	want, err := reference.RehearseUnder(t.Context(), job.Timeline(), job.Roster(), terms)
	if err != nil {
		t.Fatal(err)
	}
	phases, shares, blocks := rehearse(t, job, 0)
	for phase := range phases {
		for shard := range job.Shards() {
			block := blocks[blockKey{job.PhaseKey(phase), shard}]
			again, err := job.Block(t.Context(), shares, phase, shard)
			if err != nil || !cmp.Equal(block, again) {
				t.Errorf("phase %d, shard %d: the recomputed block differs (%v)", phase, shard, err)
			}
			records, err := job.Records(shard, block)
			if err != nil {
				t.Fatal(err)
			}
			resolvers, _ := job.Roster().Shard(shard)
			for i, record := range records {
				if diff := cmp.Diff(want.Records[resolvers.First+i][phase], record); diff != "" {
					t.Fatalf("%s in phase %d (-plain +engine):\n%s", resolvers.AppendID(nil, i), phase, diff)
				}
			}
		}
		arrived := job.Timeline().Arrived(max(job.Timeline().Phases[phase].To, 1))
		compareLoads(t, want.Loads[phase][:arrived], phases[phase].Sites)
	}
}

func compareLoads(t *testing.T, want, got []report.Site) {
	t.Helper()
	withoutNeeds := cmpopts.IgnoreFields(report.Load{}, "Needed", "NeededAt", "WhenNeeded")
	if diff := cmp.Diff(want, got, withoutNeeds); diff != "" {
		t.Errorf("load (-plain +engine):\n%s", diff)
	}
}

type blockKey struct {
	key   engine.Key
	shard int
}

// rehearse computes each shard apart, and sends every task and result through its encoding.
func rehearse(t *testing.T, job *engine.Job, first int) ([]report.Phase, []engine.Shares, map[blockKey][]byte) {
	t.Helper()
	var mutex sync.Mutex
	blocks := map[blockKey][]byte{}
	options := engine.Options{Threads: 2, Keep: func(key engine.Key, shard int, block []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		blocks[blockKey{key, shard}] = block
	}}
	phases, shares := rehearseBy(t, job, first, func(task *engine.Task) *engine.Result {
		var sent engine.Task
		transmit(t, task, &sent)
		parts := make([]*engine.Result, sent.Shards().To)
		err := parallel.Try(len(parts), func(position int) (err error) {
			own, both := options, engine.Range{From: position, To: min(position+2, len(parts))}
			own.Begin = func(next int) bool { return next == position } // as if the rest had been ceded
			parts[position], err = job.Compute(t.Context(), &sent, both, own)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		var total engine.Result
		for _, part := range slices.Backward(parts) {
			var received engine.Result
			transmit(t, part, &received)
			if err := total.Merge(&received); err != nil {
				t.Fatal(err)
			}
		}
		return &total
	})
	return phases, shares, blocks
}

func rehearseBy(
	t *testing.T, job *engine.Job, first int, round func(*engine.Task) *engine.Result,
) ([]report.Phase, []engine.Shares) {
	t.Helper()
	rehearsal := engine.Rehearsal{Job: job, FirstPhase: first, Threads: 2}
	rehearsal.Round = func(_ context.Context, task *engine.Task) (*engine.Result, error) { return round(task), nil }
	phases, shares, err := rehearsal.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return phases, shares
}

func run(t *testing.T, job *engine.Job) []report.Phase {
	t.Helper()
	phases, _, err := job.Run(t.Context(), engine.Options{Threads: 2})
	if err != nil {
		t.Fatal(err)
	}
	return phases
}

func transmit(
	t *testing.T, from interface{ MarshalBinary() ([]byte, error) }, to interface{ UnmarshalBinary([]byte) error },
) {
	t.Helper()
	data, err := from.MarshalBinary()
	if err == nil {
		err = to.UnmarshalBinary(data)
	}
	if err != nil {
		t.Fatal(err)
	}
}
