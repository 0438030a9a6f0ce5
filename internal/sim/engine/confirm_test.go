package engine_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A storm is a plan of four hours with one step, after one hour, and a population beside 200 providers.
type storm struct {
	sites, step, limits, groups string
}

func (s storm) job() *engine.Job {
	p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, `
start: 2030-01-01
end: 4h
zone: {dnskey_ttl: 1h, signature_validity: 100m, resign_every: 30m, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -1000d}}
sites: [%s]
steps: [{id: step, at: 1h, %s}, {id: tail, at: 239m}]
limits: {%s}`, s.sites, s.step, cmp.Or(s.limits, "users_failing: 1%"))))
	people := must.Have(population.Parse("population.yaml", []byte(`
groups:
  - {name: isp, count: 200, users: 10000, software: powerdns, anchors: [K1, K2]}`+s.groups)))
	return must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
}

func withCapacity(udp int64) string { return fmt.Sprintf("{name: a, udp_per_second: %d}", udp) }

// Four tries of 1,000 boxes get through at 300 a second.
var bearable = storm{sites: withCapacity(300), groups: `
  - {name: box, count: 1000, software: powerdns, anchors: [K1, K2], restarts: [{at: 2h}]}`}

func TestOnlyAShortageAndWhatFollowsItIsPlayed(t *testing.T) {
	phases := run(t, bearable.job())
	for i, p := range phases {
		if p.Decision != report.Go || (p.Played != nil) != (i > 0) {
			t.Errorf("%s is %s with %+v. %s", p.Step, p.Decision, p.Played, p.Reason())
		}
	}
	settled := bearable
	settled.sites = withCapacity(phases[1].Sites[0].UDP.Needed)
	for _, p := range run(t, settled.job()) {
		if p.Decision != report.Go || p.Played != nil {
			t.Errorf("with what it needs, %s is %s with %+v", p.Step, p.Decision, p.Played)
		}
	}
}

// In each, what is known of the boxes breaks the limits, and what is left leaves room for that.
func TestWithholdingEvidenceGivesNoGo(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const (
		box   = "\n  - {name: box, count: 2000, users: 0, anchors: [K1, K2], "
		busy  = "{software: powerdns, max_ttl: 1m}"
		quiet = "{software: powerdns}"
		cache = "\n  - {name: cache, count: 1, users: 0, anchors: [K1, K2], offline: [{at: 2h, for: 2h}]%s}" +
			box + "software: powerdns, max_ttl: 1m, upstream: cache, forward_first: true}"
		halves = "\n  - {name: left, count: 1000, users: 0, anchors: [K1, K2], %s}" +
			"\n  - {name: right, count: 1000, users: 0, anchors: [K1, K2], %s}"
	)
	candidates := func(a, b string) string { return "updates: opaque, candidates: [" + a + ", " + b + "]" }
	inner := strings.Trim(busy, "{}")
	for name, c := range map[string]struct{ known, withheld string }{
		"no candidates":              {box + inner + "}", box + "updates: opaque}"},
		"a later candidate":          {box + inner + "}", box + candidates(quiet, busy) + "}"},
		"clients of an opaque cache": {fmt.Sprintf(cache, ""), fmt.Sprintf(cache, ", updates: opaque")},
		"candidates in mixed order": {
			fmt.Sprintf(halves, inner, inner), fmt.Sprintf(halves, candidates(busy, quiet), candidates(quiet, busy)),
		},
		"anchors that are seen later": {
			"\n  - {name: box, count: 2000, users: 0, software: knot, updates: manual, anchors: [K1]}",
			box + "software: knot, updates: manual, observed_at: 3h}",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, try := range []struct {
				capacity int64
				groups   string
				isGo     bool
			}{{22, c.known, false}, {22, c.withheld, false}, {100_000, c.withheld, true}} {
				s := storm{sites: withCapacity(try.capacity), step: "sign: [K2]", groups: try.groups}
				s.limits = "users_failing: 0.1%" // That is less than one provider.
				if p := run(t, s.job())[1]; (p.Decision == report.Go) != try.isGo {
					t.Errorf("%+v: it is %s. %s", try, p.Decision, p.Reason())
				}
			}
		})
	}
}

// Once site a's signatures have expired, 450 BINDs that keep the set for five minutes must all get it from b.
func TestTheTryAfterARejectedReplyTakesCapacity(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for capacity, want := range map[int]report.Decision{1: report.NoGo, 1000: report.Go} {
		s := storm{
			sites: fmt.Sprintf("{name: a, share: 90%%, frozen: [{from: 10m, for: 1d}]}, "+
				"{name: b, share: 10%%, udp_per_second: %d}", capacity),
			limits: "users_failing: 1%, except: [signature-expired]",
			groups: `
  - {name: all, count: 450, users: 8000, software: bind, updates: manual, anchors: [K1], tcp: false, max_ttl: 5m}`,
		}
		if p := run(t, s.job())[1]; p.Decision != want || p.Sites[1].UDP.Needed < 2 {
			t.Errorf("at %d it is %s, and b needs %d. %s", capacity, p.Decision, p.Sites[1].UDP.Needed, p.Reason())
		}
	}
}

// 6,000 boxes get through at 400 in each 68 seconds, so the storm takes a little over a quarter of an hour.
func TestAStormIsDecidedByHowLongItReallyLasts(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for limit, want := range map[string]report.Decision{"12m": report.NoGo, "20m": report.Go} {
		s := storm{sites: withCapacity(100), limits: "users_failing: 1%, peak: 100%, after: 0s, for: " + limit, groups: `
  - {name: box, count: 6000, users: 1000, software: powerdns, anchors: [K1, K2], restarts: [{at: 3h}]}`}
		if p := run(t, s.job())[1]; p.Decision != want {
			t.Errorf("for %s it is %s, with %+v", limit, p.Decision, p.Limit)
		}
	}
}

func TestAPlayIsTheSameFromAnyFirstPhase(t *testing.T) {
	t.Parallel()
	whole := run(t, bearable.job())
	for first := 1; first < len(whole); first++ {
		later, _, _ := rehearse(t, bearable.job(), first)
		if diff := gocmp.Diff(whole[first:], later); diff != "" {
			t.Errorf("from phase %d (-whole +later):\n%s", first, diff)
		}
	}
}

func TestAPlayShowsProgressAndCanBeCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	rehearsal := engine.Rehearsal{Job: bearable.job(), Progress: func(stage engine.Stage, share float64) {
		if stage == engine.Playing && share > 0.1 {
			cancel()
		}
	}}
	rehearsal.Round = func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
		return rehearsal.Job.Compute(ctx, task, task.Shards(), engine.Options{})
	}
	if _, _, err := rehearsal.Run(ctx); !errors.Is(err, context.Canceled) {
		t.Fatalf("a play that was cancelled gave %v", err)
	}
}

// The boxes bring 100 queries a second in every round, also in the one in which they learn of the longer TTL.
func TestAChangeOfTTLDoesNotDoubleAnEcho(t *testing.T) {
	s := storm{sites: withCapacity(140), step: "dnskey_ttl: 80m", groups: `
  - {name: box, count: 24000, software: powerdns, anchors: [K1, K2], restarts: [{at: {uniform: [10m, 14m]}}]}`}
	job := must.Have(s.job().WithBudget(engine.PlayAll))
	phases := run(t, job)
	if first, echo := phases[0].Sites[0].UDP.Peak, phases[1].Sites[0].UDP.Peak; phases[1].Fails > 0 || echo > first+5 {
		t.Errorf("%d fail, and a peak of %d has an echo of %d", phases[1].Fails, first, echo)
	}
}

// Of 600,000 resolvers the census counts only some, and so may have none of the five that need TCP.
func TestALaneThatTheSampleMissesStillNeedsRoom(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2030-01-01
end: 3h
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, tcp_per_second: 1}]
steps: [{id: step, at: 1h}]`)))
	people := must.Have(population.Parse("population.yaml", []byte(`
groups:
  - {name: small, count: 600000, software: powerdns}
  - {name: large, count: 5, users: 1000000, software: powerdns, edns: 512, restarts: [{at: 2h}]}`)))
	if load := run(t, newJob(t, p, people, 1))[1].Sites[0].TCP; load.Dropped == 0 || load.Needed < 5 {
		t.Errorf("it drops %d queries, and needs %d", load.Dropped, load.Needed)
	}
}

// Nobody is opaque, but some clients get no key set from such a cache. These would then flood the root.
func TestClientsOfAnErraticCacheArePlayedWithTheMostTheyCouldSend(t *testing.T) {
	s := storm{sites: withCapacity(30), step: "sign: [K2]", groups: `
  - {name: cache, count: 1, users: 0, software: resolved, anchors: [K1, K2]}
  - {name: box, count: 3000, software: unbound, updates: manual, anchors: [K1], upstream: cache, forward_first: true}`}
	if p := run(t, s.job())[1]; p.Decision != report.Undecided || p.Stressed == nil || p.Stressed.Margin >= 0 {
		t.Errorf("it is %s. %s", p.Decision, p.Reason())
	}
}
