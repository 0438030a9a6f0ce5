package overload

import (
	"fmt"
	"math"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

// The engine and the plain scheduler share their rules. So this file holds those rules to figures worked out by hand.

// A trial is a plan in brief, with one step after an hour.
type trial struct{ ttl, end, sites, step string }

func (c trial) with(groups ...string) populationtest.Case {
	text := `
profiles:
  once: {base: powerdns, tries: 1, try_gap: 2s, retry_when_failing: 58s}
  flooder: {base: powerdns, tries: 1, try_gap: 2s, retry_when_failing: 58s, flood_when_revoked: 10s}
  thrice: {base: rfc5011, tries: 3, try_gap: 2s, retry_when_failing: 15m}
  eager: {base: powerdns, retry_when_failing: 5s}
groups:`
	for i, group := range groups {
		text += fmt.Sprintf("\n  - {name: g%d, %s}", i, group)
	}
	return populationtest.Case{Groups: text, Plan: fmt.Sprintf(`
start: 2030-01-01
end: %s
zone: {dnskey_ttl: %s, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}, K3: {algorithm: ED25519}}
initial: {publish: [K1, K2], sign: [K2], published_since: {K1: -1s}}
sites: [%s]
steps: [{id: later, at: 1h, %s}]
`, c.end, c.ttl, c.sites, c.step)}
}

func (c trial) play(t *testing.T, groups ...string) rehearsal {
	t.Helper()
	return playAll(t, jobOf(t, c.with(groups...), 1))
}

const (
	static = "updates: manual, anchors: [K2], "
	pushed = "restarts: [{at: {uniform: [2h, 2h4s]}}]"
)

func oneSite(capacity int) string { return fmt.Sprintf("{name: a, udp_per_second: %d}", capacity) }

// expectShares allows for the load's being rounded up, but never down.
func expectShares(t *testing.T, r rehearsal, site int, wanted map[int64]float64) {
	t.Helper()
	for second, want := range wanted {
		share, _ := r.shares().At(site, load.OverUDP, second)
		if got := float64(share) / float64(load.All); got > want*1.0001 || got < want*0.965 {
			t.Errorf("site %d serves %.4f in second %d, want %.4f", site, got, second, want)
		}
	}
}

func TestAFloodGetsTheCapacityOverTheLoad(t *testing.T) {
	const flooders = "count: 800, software: flooder, updates: automatic, anchors: [K1, K2], born: "
	r := trial{ttl: "2d", end: "4h", step: "revoke: [K1]}, {id: both, at: 3h", sites: oneSite(100)}.play(t,
		flooders+"{uniform: [61m, 90m]}", flooders+"{uniform: [2h, 150m]}")
	expectShares(t, r, 0, map[int64]float64{2*input.Hour - 1: 1, 3 * input.Hour: 100.0 / 160})
	over := r.phases[2].Sites[0].UDP
	if diff := cmp.Diff(
		[]int64{160, 160, input.Hour, input.Hour},
		[]int64{over.Peak, over.Sustained, over.SaturatedSeconds, over.OverloadedSeconds},
	); diff != "" {
		t.Errorf("figures (-want +got):\n%s", diff)
	}
	if served := over.DailyServed[0]; served != over.Offered-over.Dropped || served > 100*input.Hour || served < 97*input.Hour {
		t.Errorf("it serves %d in an hour, and drops %d of %d", served, over.Dropped, over.Offered)
	}
}

// offered returns the load that gave a site its share in a second, or zero if it dropped nothing.
func offered(r rehearsal, site int, second int64) float64 {
	share, _ := r.shares().At(site, load.OverUDP, second)
	if share == load.All {
		return 0
	}
	capacity, _ := r.Timeline().Sites[site].CapacityAt(keyset.UDP, second)
	return float64(capacity) * float64(load.All) / float64(share)
}

func expectOffered(t *testing.T, r rehearsal, site int, wanted map[int64]float64) {
	t.Helper()
	for second, want := range wanted {
		if got := offered(r, site, second); got < want*0.97 || got > want*1.04 {
			t.Errorf("site %d is offered %.0f in second %d, want %.0f", site, got, second, want)
		}
	}
}

const burst = "count: 10000, " + static + "software: thrice, born: 5000s"

func TestABurstLosesTheCapacityInEachTryAndComesBackAfterItsPause(t *testing.T) {
	r := trial{ttl: "2d", end: "3h", sites: oneSite(1000)}.play(t, burst)
	expectShares(t, r, 0, map[int64]float64{5000: 0.1})
	expectOffered(t, r, 0, map[int64]float64{
		4999: 0, 5001: 0, 5002: 9000, 5004: 8000, 5006: 0, 5905: 0, 5906: 7000, 5908: 6000, 6812: 4000,
	})
	if udp := r.phases[1].Sites[0].UDP; udp.Peak != 10000 || udp.Needed < 10000 || udp.Needed > 17000 || !udp.PeakExact {
		t.Errorf("the peak is %d and the need %d, want 10000", udp.Peak, udp.Needed)
	}
}

func TestSecondTriesGoToAnotherSite(t *testing.T) {
	const sites = "{name: a, share: 99.9%, udp_per_second: 1000}, {name: b, share: 0.1%, udp_per_second: 3000}"
	r := trial{ttl: "2d", end: "3h", sites: sites}.play(t, burst)
	expectOffered(t, r, 0, map[int64]float64{5000: 10000, 5002: 0, 5004: 6000})
	expectOffered(t, r, 1, map[int64]float64{5000: 0, 5002: 9000, 5004: 0})
	if needed := r.phases[1].Sites[1].UDP.Needed; needed > 50 {
		t.Errorf("the second site needs %d, though about ten ask it if the first has enough", needed)
	}
}

// Nobody retries any sooner than a TTL here, so the load stays at 160% of the capacity.
func TestAFloodAndFetchesAtFourFifthsEachLoseThreeInEight(t *testing.T) {
	udp := trial{ttl: "1m", end: "3h", step: "revoke: [K1]", sites: oneSite(25)}.play(t,
		"count: 1000, "+static+"software: once", "count: 200, "+static+"software: flooder").phases[1].Sites[0].UDP
	if got := float64(udp.Dropped) / float64(udp.Offered); math.Abs(got-3.0/8) > 0.02 {
		t.Errorf("it drops %.3f of all queries", got)
	}
}

func TestRetriesKeepASiteDownLongAfterTheStorm(t *testing.T) {
	r := trial{ttl: "5m", end: "3h", sites: oneSite(10)}.play(t, "count: 2900, software: eager, "+static+pushed)
	bursts := r.phases[1].Sites[0].UDP.Bursts
	if last := bursts[len(bursts)-1]; last.Seconds < 30*input.Minute || last.Dropped == 0 {
		t.Errorf("five seconds of restarts led only to %+v", last)
	}
}

// A flood that is twice the capacity takes half of all tries, and loss takes 40% of the rest. So each of a start's
// three tries fails seven times in ten. If only one of the two could defeat a fetch, 18% would fail, and not 34%.
func TestAFetchFailsIfEachTryIsEitherLostOrDropped(t *testing.T) {
	r := trial{ttl: "12h", end: "7790s", sites: oneSite(2500)}.play(t,
		"count: 4000, loss: 40%, "+static+"software: thrice, born: {uniform: [2h, 2h9m]}",
		"count: 100, users: 15000, updates: manual, anchors: [K3], software: dnsmasq")
	if got := float64(r.phases[1].Fails-100) / 4000; math.Abs(got-0.343) > 0.025 {
		t.Errorf("%.1f%% fail, want 34.3%%", 100*got)
	}
}

// Each resolver draws alone, so nothing but the rules' being right holds their answers to the capacity.
func TestReplayedResolversAreServedAtCapacityOnAverage(t *testing.T) {
	const eager, steady = static + "software: eager, ", static + "software: powerdns"
	for name, c := range map[string]populationtest.Case{
		"a starved site": trial{ttl: "10m", end: "2h", sites: oneSite(2)}.with("count: 1500, " + steady),
		"an echo meets less capacity": trial{
			ttl: "1h", end: "6h", sites: "{name: a, udp_per_second: 200, changes: [{at: 2h30m, udp_per_second: 30}]}",
		}.with("count: 4000, " + eager + pushed),
		"two fleets": trial{ttl: "1h", end: "6h", sites: oneSite(40)}.with(
			"count: 2000, "+eager+pushed, "count: 2000, "+eager+"restarts: [{at: {uniform: [3h20s, 3h25s]}}]"),
		"an outage ends": trial{
			ttl: "1h", end: "4h", sites: "{name: a, udp_per_second: 10, outages: [{from: 90m, for: 30m}]}",
		}.with("count: 2000, " + steady),
		"tries that stand for several queries": trial{ttl: "12h", end: "4h", sites: oneSite(40)}.with(
			"count: 4000, software: unbound, " + static + pushed),
		"busy resolvers that remember no failure": trial{ttl: "12h", end: "4h", sites: oneSite(40)}.with(
			"count: 4000, users: 10, software: dnsmasq, " + static + pushed),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := playAll(t, jobOf(t, c, 1))
			shares := r.shares()
			var served, room float64
			for second, answers := range answersBySecond(r) {
				if share, _ := shares.At(0, load.OverUDP, int64(second)); share < load.All/2 {
					capacity, _ := r.Timeline().Sites[0].CapacityAt(keyset.UDP, int64(second))
					served, room = served+answers, room+float64(capacity)
				}
			}
			t.Logf("%.0f answers from a capacity of %.0f (%+.1f%%)", served, room, 100*(served/room-1))
			if room == 0 || math.Abs(served-room) > room/20+3*math.Sqrt(room) {
				t.Fail()
			}
		})
	}
}

// answersBySecond replays resolvers that make no probes. Each answer renews the cache.
func answersBySecond(r rehearsal) []float64 {
	end := r.Timeline().End
	answers := make([]float64, end)
	around := resolver.Surroundings{World: root.NewWorld(r.Roster().Timeline()), Shares: r.shares()}
	var drawn population.Resolver
	var alone resolver.Resolver
	for i := range r.Shards() {
		shard := must.Have(r.Roster().Shard(i))
		for j := range shard.Len() {
			shard.Draw(j, &drawn)
			for alone.Start(&around, drawn.Key, &drawn.Behaviours[0]); alone.Next() < end; {
				now, expires := alone.Next(), alone.Timers.Expires
				alone.Step()
				if now >= 0 && alone.Timers.Expires > max(expires, now) {
					answers[now]++
				}
			}
		}
	}
	return answers
}

// An Unbound's probes renew after 11.4 hours a copy that lasts 24, so each client inherits every second copy.
func TestClientsThatFallBackAreInStepWithTheCopiesOfTheirCache(t *testing.T) {
	for updates, trains := range map[string]int{"manual": 1, "automatic": 2} {
		r := trial{ttl: "2d", end: "30h", sites: "{name: a}"}.play(t,
			"count: 1, software: unbound, offline: [{at: 1h, for: 2d}], updates: "+updates,
			"count: 3000, "+static+"software: bind, upstream: g0, forward_first: true")
		bursts, inStep := r.phases[1].Sites[0].UDP.Bursts, int64(0)
		for _, b := range bursts {
			inStep += b.Peak
		}
		if len(bursts) != trains || inStep != 3000 {
			t.Errorf("with %s updates they come in %+v", updates, bursts)
		}
	}
}
