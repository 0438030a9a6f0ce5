package lab

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/lab/rig"
)

// K2 has been published for 50 days at the start, and signs alone from day 10.
const (
	longPublished = "publish: [K1, K2], sign: [K1], published_since: {K2: -50d}"
	switchSoon    = "{id: switch, at: 10d, sign: [K2]}"
)

// datedSituations are about observations, mends, and what happened before the plan's start.
var datedSituations = []situation{
	{
		name: "off until five days before the start, and given K2 by a package", initial: longPublished,
		steps: switchSoon, resolver: "offline: [{at: -55d, for: 50d}], installs: [{at: -2d, anchors: [K1, K2]}]",
		want: fates{"unbound": failsFrom(10).until(25), "bind": failsFrom(10)},
	},
	{
		name: "keeps its state only from five days before the start", initial: longPublished, steps: switchSoon,
		resolver: "state: lost", mend: "from: -5d, state: kept", want: fates{"unbound": failsFrom(10).until(25)},
	},
	{
		name: "seen with K2 pending, although its image has it", initial: longPublished, steps: switchSoon,
		resolver: bothKeys + ", observed_at: -3d, learned: [K1, {key: K2, pending_since: -9d}]",
		want:     fates{"knot": failsFrom(10)},
	},
	{
		name:     "restarted before the start with a clock that is 20 days ahead, while its cache is off",
		resolver: bothKeys + ", clock_offset: 20d, clock_set_after: 20m, restarts: [{at: -5d}]", steps: publish,
		cache: "software: knot, offline: [{at: -5d2h, for: 5h}]", want: fates{"unbound": failsFrom(0).until(15)},
	},
	{
		name: "stuck on K1, and given K2 by hand", resolver: "offline: [{at: 5d, for: 60d}]",
		mend: "from: 70d, add_keys: [K2]", want: fates{"bind": failsFrom(65).until(70)},
	},
	{
		name: "has had K2 for 130 days at its publication", resolver: bothKeys + ", born: -120d",
		steps: publish + ", {id: switch, at: 13d, sign: [K2]}", want: fates{"unbound": validates, "knot": failsFrom(13)},
	},
	{
		name: "pauses validation across the switch", pause: [2]int{50, 70},
		want: afterPause(paused(50, 70), paused(50, 70), paused(50, 130)),
	},
	{name: "pauses validation in its hold-down", pause: [2]int{15, 55}, want: allThree(paused(15, 55))},
	{
		name: "pauses validation from its hold-down until after the switch", pause: [2]int{15, 65},
		want: afterPause(paused(15, 65), paused(15, 130), paused(15, 130)),
	},
	{
		name: "pauses validation until K2 has long been published", pause: [2]int{5, 45},
		want: fates{
			"unbound": paused(5, 45).andFrom(60).until(75), "knot": paused(5, 45).andFrom(60),
			"bind-9.20": paused(5, 45).andFrom(60), "bind-9.18": paused(5, 45),
		},
	},
	{
		name: "stuck on K1, and given K2 by a package in a pause of validation", pause: [2]int{68, 76},
		resolver: "offline: [{at: 5d, for: 60d}], installs: [{at: 72d, anchors: [K1, K2]}]",
		want: afterPause(failsFrom(65).unvalidatedBy(68), failsFrom(65).unvalidatedBy(68),
			failsFrom(65).until(76).unvalidatedBy(68)),
	},
	{
		name: "stuck on K1, given K2 by a package, and off for all of a pause of validation", pause: [2]int{40, 50},
		resolver: "offline: [{at: 5d, for: 60d}], installs: [{at: 45d, anchors: [K1, K2]}]",
		want:     fates{"bind": failsFrom(65)},
	},
	{
		name: "off for all of a pause of validation after the switch", pause: [2]int{68, 76},
		resolver: "offline: [{at: 66d, for: 12d}]", want: fates{"bind": validates},
	},
}

// paused is the fate of one that has validation off from one day, and fails until another.
func paused(from, until int64) fate { return failsFrom(from).until(until).unvalidatedBy(from) }

// afterPause gives BIND 9.20 the fate of Unbound, since both keep their state.
func afterPause(unbound, knot, oldBIND fate) fates {
	return fates{"unbound": unbound, "knot": knot, "bind-9.20": unbound, "bind-9.18": oldBIND}
}

func TestStartsBeforeThePlanCountTowardsTheLimit(t *testing.T) {
	s := Generate(1, rig.Releases[0], "knot", 1)
	const subject = "groups: [{name: subject, count: 1, software: knot, restarts: [{mean_gap: 90m}], born: %s}]"
	for born, refused := range map[string]bool{"0s": false, "-390d": true} {
		s.Population = fmt.Sprintf(subject, born)
		if _, err := s.Case(); (err != nil) != refused {
			t.Errorf("born at %s: %v", born, err)
		}
	}
}
