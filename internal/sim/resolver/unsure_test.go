package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/verdict"
)

func TestAKeyOfLongAgoIsUnsureWhateverKeptItAway(t *testing.T) {
	old := func(box, cache string) scene {
		return scene{
			initial: "publish: [A, B, C], sign: [A], published_since: {B: -800d, C: -800d}",
			steps:   "{id: shrink, at: 40d, remove: [C]},", last: "sign: [B]", box: box, cache: cache,
		}
	}
	const forwards, mended = "software: knot, upstream: cache", "installs: [{at: 40d, anchors: [A, B]}]"
	expectVerdicts(t, map[scene]verdict.Verdict{
		old("loss: 10%", ""):                   verdict.Validates,
		old("tcp: false, anchors: [A, B]", ""): verdict.Validates,
		old(forwards, ""):                      verdict.Validates,
		old("tcp: false", ""):                  verdict.Unknown,

		old(forwards, "software: powerdns, anchors: [other], "+mended): verdict.Unknown,
	})
}

func TestTheStartDoesNotDateAKeyThatWasShippedEarly(t *testing.T) {
	for _, start := range []string{"2027-01-01", "2026-06-15"} {
		text := fmt.Sprintf(propertyPlan, start, "2027-03-10", "{publish: [A], sign: [A]}",
			"{id: publish, at: 2027-01-11, publish: [B]}, {id: switch, at: 2027-02-20, sign: [B]}")
		const away = "offline: [{at: 2027-01-10, for: 42d}]"
		for fields, want := range map[string]verdict.Verdict{
			"":   verdict.Validates,
			away: verdict.Unknown,
			away + ", born: 2026-06-16, observed_at: 2026-10-01, learned: [A, B]": verdict.Fails,
			away + ", born: 2027-01-02": verdict.Validates,
			away + ", born: 2026-06-16": verdict.Fails,
		} {
			_, records := verdictsOf(t, text,
				"groups: [{name: g, count: 1, software: knot, anchors: [A, B],"+fields+"}]")
			if got := records["switch"][0].Verdict; got != want {
				t.Errorf("from %s, with %s: got %v, want %v", start, fields, got, want)
			}
		}
	}
}

func TestAnObservationDoesNotDateAKeyThatWasShippedEarly(t *testing.T) {
	const away = ", anchors: [A, B], offline: [{at: 9d, for: 55d}]"
	for fields, want := range map[string]string{
		"knot, born: 1d, observed_at: 5d":                          "validates",
		"knot, born: 1d, observed_at: 5d, learned: [A, B]":         "validates",
		"knot, born: -115d, observed_at: -5d, learned: [A, B]":     "fails",
		"knot, observed_at: 5d, learned: [A, B]":                   "unknown",
		"unbound, observed_at: -90d, learned: [A, B]":              "unknown",
		"unbound, born: -300d, observed_at: -90d, learned: [A, B]": "validates",
		"unbound, born: -380d, observed_at: -90d, learned: [A, B]": "fails",
		"unbound, born: -500d, observed_at: -90d, learned: [A, B]": "unknown",
	} {
		if got := lastVerdict(t, "software: "+fields+away, ""); got != want {
			t.Errorf("with %s the verdict is %s", fields, got)
		}
	}
}

func TestEachUnsureKeyNeedsAHoldDownOfItsOwn(t *testing.T) {
	publishing := func(day string) scene {
		return scene{
			initial: "publish: [A, B, C], sign: [A], published_since: {B: -800d, C: -800d}",
			steps:   "{id: out, at: 9d, remove: [C]}, {id: in, at: " + day + ", publish: [C]},", last: "sign: [C]",
			box:   "software: knot, upstream: cache",
			cache: "software: powerdns, anchors: [other], installs: [{at: 2d, anchors: [A, C]}]",
		}
	}
	expectVerdicts(t, map[scene]verdict.Verdict{publishing("25d"): verdict.Unknown, publishing("40d"): verdict.Unknown})
}

func TestAClockThatLeapsMayEndAHoldDown(t *testing.T) {
	leaping := func(from, to int) scene {
		return scene{
			steps: "{id: publish, at: 1d, publish: [B]},", last: "sign: [B]", box: "software: bind",
			more: fmt.Sprintf("mends: [{owners: [box], from: %dd, clock_offset: 400d}, "+
				"{owners: [box], from: %dd, clock_offset: 0s}]", from, to),
		}
	}
	expectVerdicts(t, map[scene]verdict.Verdict{
		leaping(0, 28): verdict.Fails, leaping(25, 28): verdict.Unknown, leaping(35, 38): verdict.Validates,
	})
}

func TestAnOutageOfLongAgoOnlyMayHaveStrandedAClient(t *testing.T) {
	behind := func(gap string) scene {
		return scene{box: "software: knot, tcp: false, upstream: cache", cache: "offline: [{for: 10m, " + gap + "}]"}
	}
	expectVerdicts(t, map[scene]verdict.Verdict{
		behind("mean_gap: 100d"): verdict.Fails, behind("mean_gap: 90y"): verdict.Unknown,
	})
}
