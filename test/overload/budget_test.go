package overload

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/population/populationtest/storm"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

func TestTheWholePlayContradictsNoneThatWasCutShort(t *testing.T) { cutShort(t, randomCase) }

func TestNoFailureIsSureThatRestsOnWhatTheRootTakesBack(t *testing.T) { cutShort(t, storm.TakenBack) }

func TestNoFailureIsSureThatOtherTimersWouldMoveOutOfItsPhase(t *testing.T) { cutShort(t, storm.Moved) }

func reshapedCase(seed uint64) populationtest.Case {
	return []func(uint64) populationtest.Case{randomCase, storm.TakenBack, storm.Moved}[seed%3](seed).Reshaped(seed)
}

func TestNoFailureIsSureThatAChangeOfASiteMayEnd(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	cutShort(t, reshapedCase)
}

// It or its cache lacks a key by the hour of a probe, and only then asks a root whose replies are too large for it.
func TestNoFailureIsSureOfAForwarderThatItsCacheMightHaveSpared(t *testing.T) {
	const seed = 1012
	whole := playAll(t, jobOf(t, reshapedCase(seed), seed))
	compareWithCut(t, whole, whole.randomBudget(seed))
}

// Each asks a root that cannot serve it, but only until its cache has the new key. Drops move that time, or its retry.
func TestNoFailureIsSureOfAForwarderWhoseCacheMayHaveRecovered(t *testing.T) {
	var checkpoints strings.Builder
	for hour := 252; hour < 400; hour += 6 {
		fmt.Fprintf(&checkpoints, ", {id: c%d, at: %[1]dh}", hour)
	}
	for _, cure := range []string{"repair_after: 100h", "installs: [{at: 360h, anchors: [K1, K2]}]"} {
		c := populationtest.Case{Plan: `
start: 2030-01-01
end: 20d
zone: {dnskey_ttl: 24h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -60d}}
sites:
  - {name: a, share: 100%, changes: [{at: 1d, udp_per_second: 1}, {at: 1d18h, udp_per_second: 1000000}]}
  - {name: z, share: 0%, outages: [{from: 4d, for: 99d}]}
steps: [{id: switch, at: 10d2h, sign: [K2]}` + checkpoints.String() + "]", Groups: `
groups:
  - {name: noisy, count: 40, users: 15000, software: dnsmasq, anchors: [other], offline: [{at: 2d, for: 100d}]}
  - {name: isp, count: 8, forwarding: strict, restarts: [{at: 1d}], updates: manual, anchors: [K1], ` + cure + `}
  - {name: box, count: 40, software: unbound, upstream: isp, forward_first: true, site: z, anchors: [K1, K2]}`}
		t.Run(cure, func(t *testing.T) {
			if len(compareWithCut(t, playAll(t, jobOf(t, c, 1)), 1)) == 0 {
				t.Error("the play was not cut short")
			}
		})
	}
}

// So it is for the clients of such a forwarder. A drop moves its last retry past the checkpoint.
func TestNoFailureIsSureBehindAForwarderWhoseCacheMayHaveRecovered(t *testing.T) {
	c := populationtest.Case{Plan: `
start: 2030-01-01
end: 20d
zone: {dnskey_ttl: 24h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -60d}}
sites:
  - {name: a, share: 100%, changes: [{at: 1d, udp_per_second: 1}, {at: 1d18h, udp_per_second: 1000000}]}
  - {name: z, share: 0%, max_reply: 512, outages: [{from: 4d, for: 99d, transport: tcp}]}
steps: [{id: switch, at: 10d2h, sign: [K2]}, {id: look, at: 370h}]`, Groups: `
groups:
  - {name: noisy, count: 40, users: 15000, software: dnsmasq, anchors: [other], offline: [{at: 2d, for: 100d}]}
  - {name: isp, count: 8, software: unbound, forwarding: strict, restarts: [{at: 1d}, {at: 370h}], updates: manual,
     anchors: [K1], anchor_refresh: {at_start: true}}
  - {name: box, count: 20, software: unbound, upstream: isp, forward_first: true, site: z, anchors: [K1, K2]}
  - {name: leaf, count: 30, upstream: box, anchors: [K1, K2], software: dnsmasq}`}
	if len(compareWithCut(t, playAll(t, jobOf(t, c, 38)), 1)) == 0 {
		t.Error("the play was not cut short")
	}
}

// So it is if the site to which it falls back is signed by a key that it lacks.
func TestNoLackOfAKeyIsSureOfAForwarderWhoseCacheMayHaveRecovered(t *testing.T) {
	var checkpoints strings.Builder
	for hour := 348; hour < 400; hour += 6 {
		fmt.Fprintf(&checkpoints, ", {id: c%d, at: %[1]dh}", hour)
	}
	c := populationtest.Case{Plan: `
start: 2030-01-01
end: 20d
zone: {dnskey_ttl: 24h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -60d}}
sites:
  - {name: a, share: 100%, changes: [{at: 1d, udp_per_second: 1}, {at: 1d18h, udp_per_second: 1000000}]}
  - {name: z, share: 0%, frozen: [{from: 4d, for: 99d}]}
steps: [{id: switch, at: 10d2h, sign: [K2]}` + checkpoints.String() + "]", Groups: `
groups:
  - {name: noisy, count: 40, users: 15000, software: dnsmasq, anchors: [other], offline: [{at: 2d, for: 100d}]}
  - {name: isp, count: 8, software: dnsmasq, anchors: [K1], repair_after: 123h, restarts: [{at: 1d}]}
  - {name: box, count: 8, software: dnsmasq, upstream: isp, forward_first: true, site: z, anchors: [K2]}`}
	if len(compareWithCut(t, playAll(t, jobOf(t, c, 16)), 1)) == 0 {
		t.Error("the play was not cut short")
	}
}

// With other timers, each would have fetched again as soon as the limit was raised.
func TestADropCanMoveARetryToWhenASiteChanges(t *testing.T) {
	c := populationtest.Case{Plan: `
start: 2030-01-01
end: 5d
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, udp_per_second: 1, changes: [{at: 3d, max_reply: 512}, {at: 4d, max_reply: 1232}]}]
steps: [{id: lower, at: 3d}, {id: raise, at: 4d5m}]`, Groups: `
groups:
  - {name: noisy, count: 20, users: 15000, software: dnsmasq, anchors: [other], offline: [{at: 2d, for: 100d}]}
  - {name: narrow, count: 40, tcp: false}`}
	if len(compareWithCut(t, playAll(t, jobOf(t, c, 1)), 1)) == 0 {
		t.Error("the play was not cut short")
	}
}

// cutShort compares whole plays with those that have a budget at random.
func cutShort(t *testing.T, draw func(seed uint64) populationtest.Case) {
	t.Helper()
	var ended, failures atomic.Uint64
	t.Cleanup(func() {
		t.Logf("%d of %d plays ended early, with %d failures in their later phases", ended.Load(), *cases, failures.Load())
		if *cases >= 12 && ended.Load() < *cases/6 {
			t.Error("too few ended early for this test to mean anything")
		}
	})
	eachOf(t, draw, func(t *testing.T, c populationtest.Case, seed uint64) {
		whole := playAll(t, jobOf(t, c, seed))
		later := compareWithCut(t, whole, whole.randomBudget(seed))
		ended.Add(uint64(min(len(later), 1)))
		for _, p := range later {
			failures.Add(uint64(p.Fails))
		}
	})
}

// compareWithCut returns the phases that a budget leaves unfinished.
func compareWithCut(t *testing.T, whole rehearsal, budget int64) (later []report.Phase) {
	t.Helper()
	cut := rehearse(t, must.Have(whole.WithBudget(budget)))
	compareShares(t, whole.shares(), cut.shares())
	for phase, p := range cut.phases {
		want := whole.phases[phase]
		if p.Decision != report.Undecided && p.Decision != want.Decision {
			t.Errorf("%s is %s with a budget of %d, but %s when all is played", p.Step, p.Decision, budget, want.Decision)
		}
		if !p.PlayedUntil.IsZero() {
			later = append(later, p)
			if err := contradiction(t, whole, cut, phase); err != nil {
				t.Fatal(err)
			}
		} else if p.Digest != want.Digest {
			t.Errorf("%s was played to its end, but has other records", p.Step)
		}
	}
	if len(later) > 0 && report.Decisive(whole.phases).Decision == report.Go {
		t.Errorf("a budget of %d ended the play of a go", budget)
	}
	return later
}

// In these, drops move a pause, a probe, a repair or a clock's lapse across the end of a phase, or save a hold-down.
func TestEveryFailureAfterThePlaysEndIsOneOfTheWholePlay(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for seed, draw := range map[uint64]func(uint64) populationtest.Case{
		504409: randomCase, 600210: randomCase, 600895: randomCase, 10467: storm.TakenBack,
		1501643: randomCase,
		27:      storm.Moved, 86: storm.Moved, 164: storm.Moved, 184: storm.Moved, 582: storm.Moved,
		3003: storm.Moved, 3355: storm.Moved, 3518: storm.Moved, 3593: storm.Moved,
		5170: storm.Moved, 6120: storm.Moved, 30308: storm.TakenBack, 30494: storm.TakenBack, 40371: storm.TakenBack,
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if len(compareWithCut(t, playAll(t, jobOf(t, draw(seed), seed)), 1)) == 0 {
				t.Error("the play was not cut short")
			}
		})
	}
}

// With other timers, two caches in a row each keep a set for hours, until it is old enough for a client's slow clock.
func TestNoChainOfCachesSparesASlowClockThatIsSaidToFailAnyway(t *testing.T) {
	const seed, phase = 20104, 18
	whole := playAll(t, jobOf(t, storm.Moved(seed), seed))
	if err := contradiction(t, whole, rehearse(t, must.Have(whole.WithBudget(1))), phase); err != nil {
		t.Error(err)
	}
}

// The ships probe daily at the hour of their first answer, and are on for six hours after the publication.
func TestADropCanMoveAProbeIntoTheHoursInWhichAResolverIsOn(t *testing.T) {
	c := populationtest.Case{Plan: `
start: 2030-01-01
end: 70d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, changes: [{at: 1d, udp_per_second: 1}, {at: 1d18h, udp_per_second: 1000000}]}]
steps: [{id: publish, at: 5d17h, publish: [K2]}, {id: switch, at: 50d, sign: [K2]}]`, Groups: `
groups:
  - {name: noisy, count: 100, users: 15000, software: dnsmasq, anchors: [other], offline: [{at: 2d, for: 100d}]}
  - {name: ships, count: 10, restarts: [{at: 1d}], offline: [{at: 5d23h, for: 40d}]}
  - {name: away, count: 10, restarts: [{at: 1d}], offline: [{at: 5d, for: 40d}]}`}
	later := compareWithCut(t, playAll(t, jobOf(t, c, 1)), 1)
	if len(later) != 3 || later[2].Fails != 10 {
		t.Errorf("just the 10 that are away throughout should fail after the play's end, in %+v", later)
	}
}

func (r rehearsal) randomBudget(seed uint64) int64 {
	return 1 + rand.New(rand.NewPCG(seed, 69)).Int64N(r.events()+1)
}

func (r rehearsal) events() (most int64) {
	for _, p := range r.phases {
		if p.Played != nil {
			most = max(most, p.Played.Events)
		}
	}
	return most
}

func contradiction(t *testing.T, whole, cut rehearsal, phase int) error {
	t.Helper()
	records := whole.records(t, phase)
	for i, record := range cut.records(t, phase) {
		if record.Verdict != records[i].Verdict && record.Verdict != verdict.Unknown {
			return fmt.Errorf("%s has %+v in %s, but %+v when all is played",
				cut.id(i), record, cut.phases[phase].Step, records[i])
		}
	}
	return nil
}

func TestTheDaysAfterThePlayHaveTheLoadOfARootThatDropsNothing(t *testing.T) {
	for _, count := range []int64{2000, 20000} { // The second has a sampled census.
		c := trial{ttl: "2d", end: "97h", step: "revoke: [K1]", sites: oneSite(100)}.with(fmt.Sprintf(
			"count: %d, software: flooder, updates: automatic, anchors: [K1, K2], born: {uniform: [61m, 90m]}", count))
		p := rehearse(t, must.Have(jobOf(t, c, 1).WithBudget(5000))).phases[1]
		udp, want := p.Sites[0].UDP, count*input.Day/10
		if p.PlayedUntil.IsZero() || udp.Dropped == 0 {
			t.Fatalf("the play of %d was to drop queries and then end, but dropped %d", count, udp.Dropped)
		}
		if got := udp.Daily[3]; got < want*97/100 || got > want*103/100 {
			t.Errorf("%d resolvers offer %d queries on the last day, want about %d", count, got, want)
		}
	}
}

func TestASearchHoldsNoLotteriesOnceAnyPhaseIsNoGo(t *testing.T) {
	c := trial{ttl: "2d", end: "3h", sites: oneSite(20)}.with(
		"count: 300, "+static+"restarts: [{at: 10m}]", "count: 3000, "+static+pushed)
	for limit, want := range map[string]report.Decision{"10%": report.NoGo, "100%": report.Go} {
		limited := c
		limited.Plan += fmt.Sprintf("limits: {users_failing: %s, peak: %[1]s}", limit)
		limited.Groups += "\n  - {name: dark, count: 1, updates: opaque}"
		phases := rehearse(t, must.Have(jobOf(t, limited, 1).StoppingEarly())).phases
		first, confirms := phases[0], want == report.Go
		if phases[1].Decision != want || first.Played.Lotteries > 1 != confirms ||
			first.Decision == report.Go != confirms {
			t.Errorf("before a %s, the baseline is %s by %+v", phases[1].Decision, first.Decision, first.Played)
		}
		usual := rehearse(t, jobOf(t, limited, 1)).phases
		for i, p := range rehearse(t, must.Have(jobOf(t, limited, 1).DecidingOnce())).phases {
			if p.Digest != usual[i].Digest || p.Decision != phases[i].Decision {
				t.Errorf("deciding once, phase %d is %s with the records %s", i, p.Decision, p.Digest)
			}
		}
	}
}
