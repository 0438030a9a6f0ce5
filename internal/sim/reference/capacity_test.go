package reference_test

import (
	"math"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

func named(name string) trial {
	return trials[slices.IndexFunc(trials, func(c trial) bool { return c.name == name })]
}

func play(t *testing.T, timeline *keyset.Timeline, roster *population.Roster, how reference.Play) *reference.Yardstick {
	t.Helper()
	return must.Have(reference.PlayEveryQuery(t.Context(), timeline, roster, how))
}

type siteQueries = [keyset.Transports]reference.Queries

// playedQueries returns those of the whole plan, by site.
func playedQueries(t *testing.T, timeline *keyset.Timeline, roster *population.Roster) []siteQueries {
	t.Helper()
	sums := make([]siteQueries, len(timeline.Sites))
	for _, sites := range play(t, timeline, roster, reference.Play{Seed: 1}).Queries {
		for site, transports := range sites {
			for transport, q := range transports {
				sum := &sums[site][transport]
				sum.Offered, sum.Served = sum.Offered+q.Offered, sum.Served+q.Served
				sum.MostServed = max(sum.MostServed, q.MostServed)
			}
		}
	}
	return sums
}

func TestTheLotteryReachesEachCapacityAndNeverPassesIt(t *testing.T) {
	timeline, roster := named("timeouts spill into TCP").bind(t, 1)
	for transport, queries := range playedQueries(t, timeline, roster)[0] {
		if capacity := timeline.Sites[0].Capacity[transport]; queries.MostServed != capacity {
			t.Errorf("transport %d served %d in one second, with a capacity of %d",
				transport, queries.MostServed, capacity)
		}
	}
}

// Nobody retries any sooner than a TTL here, so the load stays at 160% of the capacity.
func TestAFloodAndFetchesAtFourFifthsEachLoseThreeInEight(t *testing.T) {
	c := trial{ttl: "1m", end: "3h", revoked: true, sites: oneSite(25),
		groups: list("count: 1000, "+static+"software: once", "count: 200, "+static+"software: once-flooder")}
	timeline, roster := c.bind(t, 1)
	load := must.Have(reference.Rehearse(t.Context(), timeline, roster)).Loads[1][0].UDP
	played := playedQueries(t, timeline, roster)[0][keyset.UDP]
	const want, beforeTheFlood = 3.0 / 8, 20 * input.Hour
	for name, got := range map[string]float64{
		"the rule":      float64(load.Dropped) / float64(load.Offered),
		"the yardstick": float64(played.Offered-played.Served) / float64(played.Offered-beforeTheFlood),
	} {
		if math.Abs(got-want) > 0.02 {
			t.Errorf("%s drops %.3f of all queries, want %.3f", name, got, want)
		}
	}
}

func TestRetriesKeepASiteDownLongAfterTheStorm(t *testing.T) {
	timeline, roster := named("retries keep a site down").bind(t, 1)
	load := must.Have(reference.Rehearse(t.Context(), timeline, roster)).Loads[1][0].UDP
	if last := load.Bursts[len(load.Bursts)-1]; last.Seconds < 30*input.Minute || last.Dropped == 0 {
		t.Errorf("five seconds of restarts led only to %+v", last)
	}
}

// Each resolver draws alone, so nothing but the rule's being right holds their answers to the capacity.
func TestReplayedResolversAreServedAtCapacityOnAverage(t *testing.T) {
	for _, name := range list("a starved site", "an echo meets less capacity", "two fleets of one class",
		"an outage ends") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			timeline, roster := named(name).bind(t, 1)
			shares := must.Have(reference.Rehearse(t.Context(), timeline, roster)).Shares
			var served, room float64
			var row overload.Row
			for second, answers := range answersBySecond(timeline, roster, shares) {
				const clearlyOverloaded = overload.All / 2
				shares.At(int64(second), &row)
				if row.Share(0, overload.OverUDP) > overload.Refused &&
					row.Share(0, overload.OverUDP) < clearlyOverloaded {
					capacity, _ := timeline.Sites[0].CapacityAt(keyset.UDP, int64(second))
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
func answersBySecond(timeline *keyset.Timeline, roster *population.Roster, shares *overload.Shares) []float64 {
	answers := make([]float64, timeline.End)
	around := resolver.Surroundings{World: resolver.NewWorld(timeline), Shares: shares}
	var drawn population.Resolver
	var r resolver.Resolver
	for i := range roster.Shards() {
		shard := must.Have(roster.Shard(i))
		for j := range shard.Len() {
			shard.Draw(j, &drawn)
			for r.Start(&around, drawn.Key, &drawn.Behaviours[0]); r.Next() < timeline.End; {
				now, expires := r.Next(), r.Timers.Expires
				r.Step()
				if r.Timers.Expires > max(expires, now) {
					answers[now]++
				}
			}
		}
	}
	return answers
}
