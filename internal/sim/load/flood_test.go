package load

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/draw"
)

func TestFloodsGoWhereTheirTriesWould(t *testing.T) {
	const rate, outage = 60 * PerSecond, 3600
	shares := NewShares(scheduleOf("{name: a, share: 40%, outages: [{from: 1h, for: 1h}]}, {name: b, share: 40%}, " +
		"{name: c, share: 20%}, {name: d, share: 0%}"))
	roams, pinned := Route{Tries: 5}, Route{Tries: 5, Pinned: true}
	for name, c := range map[string]struct {
		floods Floods
		at     int64
		want   [4]int64
	}{
		"to home":                {Floods{Route: roams, Home: rate}, 0, [4]int64{60}},
		"while home is out":      {Floods{Route: roams, Home: rate}, outage, [4]int64{0, 40, 20}},
		"pinned to that":         {Floods{Route: pinned, Home: rate}, outage, [4]int64{}},
		"retries":                {Floods{Route: roams, Retries: rate}, 0, [4]int64{36, 16, 8}},
		"pinned retries":         {Floods{Route: pinned, Retries: rate}, 0, [4]int64{60}},
		"four in turn, of three": {Floods{Route: roams, InTurn: rate, Turns: 4}, 0, [4]int64{30, 15, 15}},
	} {
		var stream Stream
		stream.Begin(shares, c.at, &c.floods)
		var got [4]int64
		for _, flow := range stream.Flows {
			got[flow.Site] += flow.Rate.Whole()
		}
		if diff := cmp.Diff(c.want, got); diff != "" || stream.Until != c.at+outage {
			t.Errorf("%s, until %d (-want +got):\n%s", name, stream.Until, diff)
		}
	}
}

// meanWait returns that of resolvers which send a query every ten seconds from second zero.
func meanWait(shares *Shares) float64 {
	const resolvers, rate = 5000, PerSecond / 10
	var total float64
	for key := range draw.Key(resolvers) {
		asker := &Asker{Route: &Route{Tries: 1}, Rate: rate, Lots: shares.Lots(key, 0)}
		for wait := NewWait(shares.Schedule, asker, 0, 0); ; {
			if d, _ := wait.Draw(shares, asker); d.Won() {
				total += float64(d.At)
				break
			}
		}
	}
	return total / resolvers
}

func TestAWaitIsAtLeastAsLongAsItsQueriesWouldTakeAndLittleLonger(t *testing.T) {
	for _, oneIn := range []Share{1, 4, 64, 512} {
		shares := NewShares(scheduleOf("{name: a}"))
		shares.Set(0, 0, [...]Share{All / oneIn, All})
		if got, want := meanWait(shares), 10*float64(oneIn); got < 0.96*want || got > 1.12*want {
			t.Errorf("if one in %d is answered it takes %.1f s, want %.0f", oneIn, got, want)
		}
	}
}

func TestAWaitEndsSoonAfterTheShortage(t *testing.T) {
	planned := NewShares(scheduleOf("{name: a, udp_per_second: 0, changes: [{at: 10000s, udp_per_second: 9}]}"))
	if got := meanWait(planned); got < 10_000 || got > 10_012 {
		t.Errorf("a change of capacity ends it after %.0f s", got)
	}
	played := NewShares(scheduleOf("{name: a}"))
	played.Set(0, 0, [...]Share{1, All})
	played.Set(0, 10_000, [...]Share{All, All})
	if got := meanWait(played); got < 10_000 || got > 10_400 {
		t.Errorf("the end of a flood ends it after %.0f s", got)
	}
}
