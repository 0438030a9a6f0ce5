package overload

import (
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/load"
)

// Random inputs seldom starve a site for so long that waits begin with a load.LastingGap, and probes wait too.
func TestAStarvedSiteEqualsThePlainSchedulers(t *testing.T) {
	const sites = "{name: a}, {name: b, share: 0%, udp_per_second: 1, outages: [{from: 78h, for: 5h}]}"
	c := trial{ttl: "10h", end: "4d", sites: sites}.with(
		"count: 100, users: 20000, software: dnsmasq, anchors: [other], site: b, offline: [{at: 90h, for: 9d}]",
		"count: 30, software: unbound, site: b", "count: 10, software: bind, site: b, loss: 10%")
	shares := compareWithPlain(t, jobOf(t, c, 1)).shares()
	asker := load.Asker{Route: &load.Route{Home: 1, Pinned: true, Tries: 5}, Rate: 5 * load.PerSecond / 3600}
	if gap := shares.LastingGap(&asker, 60*input.Hour, nil); gap <= 2*input.Hour {
		t.Errorf("with gaps of %d s, no probe waits", gap)
	}
}
