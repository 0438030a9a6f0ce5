package reference_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/reference"
)

// By the solver's shares, the records of these have half or less of the harm.
func TestRecordsOfLastingOverloadWithExactTimersAgreeWithPlaying(t *testing.T) {
	const boxes = static + "software: powerdns"
	equal := list("name: a, udp_per_second: 4", "name: b, udp_per_second: 4")
	for _, c := range []trial{
		named("a starved site spills, with fixed pauses"),
		{name: "two equal sites", ttl: "5m", end: "2h", sites: equal, groups: list("count: 2300, " + boxes)},
		{name: "one site", ttl: "5m", end: "2h", sites: oneSite(8), groups: list("count: 2400, " + boxes)},
		{name: "over TCP", ttl: "5m", end: "2h", large: true, groups: list("count: 2300, " + boxes), sites: list(
			"name: a, udp_per_second: 6, tcp_per_second: 4", "name: b, udp_per_second: 6, tcp_per_second: 4")},
		{name: "with loss", ttl: "5m", end: "2h", sites: equal, groups: list("count: 1350, loss: 40%, " + boxes)},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			timeline, roster := c.bind(t, 1)
			var rule, played harm
			rule.add(must.Have(reference.Rehearse(t.Context(), timeline, roster)).Records)
			played.add(play(t, timeline, roster, reference.Play{Seed: 1}).Records)
			if got, want := rule.seconds[0], played.seconds[0]; got < want*3/4 || got > want*4/3 {
				t.Errorf("the records have %.0f seconds of failure, and playing has %.0f", got, want)
			}
		})
	}
}
