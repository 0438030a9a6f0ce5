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
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -100d}}
sites: [%s]
steps: [{id: step, at: 1h, %s}, {id: tail, at: 239m}]
limits: {%s}`, s.sites, s.step, cmp.Or(s.limits, "users_failing: 1%"))))
	people := must.Have(population.Parse("population.yaml", []byte(`
groups:
  - {name: isp, count: 200, users: 10000, software: powerdns, anchors: [K1, K2]}`+s.groups)))
	return must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
}

func run(t *testing.T, job *engine.Job) []report.Phase {
	t.Helper()
	phases, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	return phases
}

func withCapacity(udp int64) string { return fmt.Sprintf("{name: a, udp_per_second: %d}", udp) }

// Four tries of 1,000 boxes get through at 300 a second.
var bearable = storm{sites: withCapacity(300), groups: `
  - {name: box, count: 1000, software: powerdns, anchors: [K1, K2], restarts: [{at: 2h}]}`}

func TestAfterAShortageAGoStandsOnlyIfItWasPlayed(t *testing.T) {
	played := run(t, bearable.job())
	if p := played[1]; p.Decision != report.Go || p.Played == nil || p.Unconfirmed != nil {
		t.Errorf("played, it is %s with %+v. %s", p.Decision, p.Played, p.Reason())
	}
	large := bearable.job()
	large.NeverPlay()
	phases := run(t, large)
	if p := phases[0]; p.Decision != report.Go || p.Caveat() != "" || played[0].Played != nil {
		t.Errorf("the phase before the shortage is %s. %s", p.Decision, p.Caveat())
	}
	needed := phases[1].Sites[0].UDP.Needed
	for _, p := range phases[1:] {
		want := fmt.Sprintf("site a over UDP takes 300 queries a second but needs %d,%03d at 2030-01-01 0",
			needed/1000, needed%1000)
		if p.Decision != report.Undecided || !strings.Contains(p.Reason(), want) || p.Caveat() == "" {
			t.Errorf("unplayed, %s is %s. %s", p.Step, p.Decision, p.Reason())
		}
	}

	settled := bearable
	settled.sites = withCapacity(needed)
	large = settled.job()
	large.NeverPlay()
	if p := report.Decisive(run(t, large)); p.Decision != report.Go {
		t.Errorf("with what it needs, it is %s. %s", p.Decision, p.Reason())
	}
}

// In each, what is known of the boxes breaks the limits, and what is left leaves room for that.
func TestWithholdingEvidenceGivesNoGo(t *testing.T) {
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

// Once site a's signatures have expired, 3,600 BINDs that keep the set for five minutes must all get it from b.
func TestTheTryAfterARejectedReplyTakesCapacity(t *testing.T) {
	for capacity, want := range map[int]report.Decision{8: report.Undecided, 1000: report.Go} {
		s := storm{
			sites: fmt.Sprintf("{name: a, share: 90%%, frozen: [{from: 10m, for: 1d}]}, "+
				"{name: b, share: 10%%, udp_per_second: %d}", capacity),
			limits: "users_failing: 1%, except: [signature-expired]",
			groups: `
  - {name: all, count: 3600, users: 1000, software: bind, updates: manual, anchors: [K1], tcp: false, max_ttl: 5m}`,
		}
		if p := run(t, s.job())[1]; p.Decision != want || p.Sites[1].UDP.Needed < 12 {
			t.Errorf("at %d it is %s, and b needs %d. %s", capacity, p.Decision, p.Sites[1].UDP.Needed, p.Reason())
		}
	}
}

// Those who meet by chance at a small site drift apart, where the shares have them meet for ever.
// Their pause is just too short to be exact, so the shares are not measured.
const meetingByChance = `
  - {name: box, count: 3000, users: 100000, software: box, updates: manual, anchors: [K1], max_ttl: 30m}
profiles: {box: {base: rfc5011, retry_when_failing: 59s}}`

func TestANoGoThatPlayingDoesNotShowIsUndecided(t *testing.T) {
	s := storm{sites: withCapacity(2), limits: "users_failing: 0.05%", groups: meetingByChance}
	large := s.job()
	large.NeverPlay()
	unplayed, played := run(t, large)[1], run(t, s.job())[1]
	if unplayed.Decision != report.Undecided || !strings.Contains(unplayed.Reason(), "only the estimate") {
		t.Errorf("unplayed, it is %s. %s", unplayed.Decision, unplayed.Reason())
	}
	if played.Decision != report.Undecided || !strings.Contains(played.Reason(), "playing every query does not") {
		t.Errorf("played, it is %s. %s", played.Decision, played.Reason())
	}
}

// Floods at a site without limits make each seem too dear to play to its end.
func TestANoGoThatIsTooDearToPlayStandsIfItsBeginningShowsIt(t *testing.T) {
	const elsewhere, floods = ", {name: b, share: 0%}", `
  - {name: loud, count: 200, users: 20000, software: dnsmasq, anchors: [other], site: b, born: 1h}`
	for name, c := range map[string]struct {
		storm
		want report.Decision
	}{
		"a few caches fail their clients": {storm{sites: "{name: a, share: 100%, udp_per_second: 1}", groups: `
  - {name: client, count: 500, users: 1000, software: powerdns, anchors: [K1, K2], upstream: isp}
  - {name: near, count: 5, users: 20000, software: dnsmasq, anchors: [other], born: 1h}`}, report.NoGo},
		"those who meet by chance drift apart": {storm{sites: "{name: a, share: 100%, udp_per_second: 2}", groups: `
  - {name: box, count: 3000, users: 100000, software: rfc5011, updates: manual, anchors: [K1], max_ttl: 30m}`},
			report.Undecided},
	} {
		c.sites, c.groups = c.sites+elsewhere, c.groups+floods
		c.limits = "users_failing: 3%, except: [stale-anchor]"
		unplayed := c.job()
		unplayed.NeverPlay()
		if p := run(t, unplayed)[1]; !p.BreachInDoubt() {
			t.Errorf("%s: its records make it %s", name, p.Decision)
		}
		if p := run(t, c.job())[1]; p.Decision != c.want || p.Played != nil || p.Unconfirmed == nil {
			t.Errorf("%s: it is %s, with %+v. %s", name, p.Decision, p.Played, p.Reason())
		}
	}
}

func TestAClearNoGoStandsWithoutPlaying(t *testing.T) {
	for name, s := range map[string]storm{
		"thousands fail of overload": {sites: withCapacity(20), groups: `
  - {name: box, count: 5000, users: 1000, software: powerdns, anchors: [K1, K2], restarts: [{at: 2h}]}`},
		"a cache is off, while others fail of overload": {sites: withCapacity(1), groups: `
  - {name: box, count: 2000, users: 0, software: powerdns, anchors: [K1, K2], max_ttl: 20m}
  - {name: cache, count: 1, users: 0, software: powerdns, anchors: [K1, K2], offline: [{at: 1h, for: 1d}]}
  - {name: client, count: 50, users: 10000, software: powerdns, anchors: [K1, K2], upstream: cache}`},
		"a cache is off, beside a short site": {sites: bearable.sites, groups: bearable.groups + `
  - {name: cache, count: 1, users: 0, software: powerdns, anchors: [K1, K2], offline: [{at: 90m, for: 1d}]}
  - {name: client, count: 50, users: 10000, software: powerdns, anchors: [K1, K2], upstream: cache}`},
	} {
		large := s.job()
		large.NeverPlay()
		if p := run(t, large)[1]; p.Decision != report.NoGo || p.Unconfirmed == nil {
			t.Errorf("%s: it is %s. %s", name, p.Decision, p.Reason())
		}
	}
}

// The storm takes a little over a quarter of an hour, and an estimate may be out by more than the difference.
func TestAnUnplayedStormMustFarOutlastTheLimits(t *testing.T) {
	for limit, want := range map[string]report.Decision{"2m": report.NoGo, "10m": report.Undecided} {
		large := storm{sites: withCapacity(100), limits: "users_failing: 1%, peak: 100%, after: 0s, for: " + limit, groups: `
  - {name: box, count: 6000, users: 1000, software: powerdns, anchors: [K1, K2], restarts: [{at: 2h}]}`}.job()
		large.NeverPlay()
		if p := run(t, large)[1]; p.Decision != want || p.Limit.Margin >= 0 {
			t.Errorf("for %s it is %s, with %+v", limit, p.Decision, p.Limit)
		}
	}
}

func TestFiguresThatPlayingContradictsSaySo(t *testing.T) {
	for limit, want := range map[string]report.Decision{"10%": report.Go, "0.01%": report.NoGo} {
		s := storm{sites: withCapacity(2), limits: "users_failing: " + limit, groups: meetingByChance}
		p := run(t, s.job())[1]
		if p.Decision != want || !strings.Contains(p.Caveat(), "where its records have") ||
			(p.Unconfirmed == nil) != (want == report.Go) {
			t.Errorf("at %s it is %s, with the caveat %q", limit, p.Decision, p.Caveat())
		}
	}
}

func TestAPlayIsTheSameFromAnyFirstPhase(t *testing.T) {
	whole := run(t, bearable.job())
	for first := 1; first < len(whole); first++ {
		later, _, _ := rehearse(t, bearable.job(), first)
		if diff := gocmp.Diff(whole[first:], later); diff != "" {
			t.Errorf("from phase %d (-whole +later):\n%s", first, diff)
		}
	}
}

// A successor has only the checkpoint.
func TestAPlayShowsProgressAndCanBeCancelledAndTakenOver(t *testing.T) {
	job := bearable.job()
	accept := func(ctx context.Context, r *engine.Rehearsal, progress func(float64)) error {
		task, _ := r.Next()
		return r.Accept(ctx, must.Have(job.Compute(t.Context(), task, task.Shards(), engine.Options{})), progress)
	}
	leader := job.Rehearse(0)
	if err := accept(t.Context(), leader, nil); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := accept(ctx, leader, func(share float64) {
		if share > 0.1 {
			cancel()
		}
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("a play that was cancelled gave %v", err)
	}
	successor := job.Resume(0, leader.Checkpoint())
	if err := accept(t.Context(), successor, nil); err != nil {
		t.Fatal(err)
	}
	got, _ := successor.Outcome()
	if diff := gocmp.Diff(run(t, job), got); diff != "" {
		t.Errorf("(-calm +taken over):\n%s", diff)
	}
}

// The boxes bring 100 queries a second in every round, also in the one in which they learn of the longer TTL.
func TestAChangeOfTTLDoesNotDoubleAnEcho(t *testing.T) {
	s := storm{sites: withCapacity(140), step: "dnskey_ttl: 80m", groups: `
  - {name: box, count: 24000, software: powerdns, anchors: [K1, K2], restarts: [{at: {uniform: [10m, 14m]}}]}`}
	job := s.job()
	job.NeverPlay()
	if p := run(t, job)[1]; p.Fails > 240 || p.Sites[0].UDP.Peak > 140 {
		t.Errorf("%d fail, and the peak is %d", p.Fails, p.Sites[0].UDP.Peak)
	}
}

// Of 600,000 resolvers the census counts one in 16, and so may have none of the five that need TCP.
func TestALaneThatTheSampleMissesStillNeedsRoom(t *testing.T) {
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
	if load := run(t, newJob(t, p, people, 1))[1].Sites[0].TCP; load.Offered > 0 || load.Needed < 5 {
		t.Errorf("the sample has %d queries, and it needs %d", load.Offered, load.Needed)
	}
}

// Nobody is opaque, but some clients get no key set from such a cache. These would then flood the root.
func TestClientsOfAnErraticCacheArePlayedWithTheMostTheyCouldSend(t *testing.T) {
	s := storm{sites: withCapacity(30), step: "sign: [K2]", groups: `
  - {name: cache, count: 1, users: 0, software: resolved, anchors: [K1, K2]}
  - {name: box, count: 3000, software: unbound, updates: manual, anchors: [K1], upstream: cache, forward_first: true}`}
	if p := run(t, s.job())[1]; p.Unconfirmed == nil || p.Unconfirmed.Kind != report.PlayedWorse {
		t.Errorf("it is %s. %s", p.Decision, p.Reason())
	}
}
