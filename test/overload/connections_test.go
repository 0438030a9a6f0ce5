package overload

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/load"
)

// The site's connections answer 100 queries a second that stay for the whole 30 seconds.
func TestOpenConnectionsLimitASiteByHowLongEachStays(t *testing.T) {
	for software, answered := range map[string]float64{"unbound": 100, "knot": 3000 / 12.1, "bind": 2000} {
		c := trial{ttl: "2d", end: "2h", sites: "{name: a, tcp_per_second: 2000, tcp_connections: 3000}"}
		r := playAll(t, jobOf(t, overTCP(c.with("count: 4000, "+static+"born: 5000s, software: "+software)), 1))
		if got := shareOverTCP(r, 5000) * 4000; got > answered || got < answered*0.965 {
			t.Errorf("of %s it answers %.0f in a second, want %.0f", software, got, answered)
		}
		if peak := r.phases[1].Sites[0].UDP.Peak; peak != 4000 {
			t.Errorf("of %s it is offered %d over UDP", software, peak)
		}
	}
}

func TestIdleConnectionsKeepOutThoseWhoCloseTheirs(t *testing.T) {
	const closers = "count: 300, " + static + "software: bind, born: {uniform: [5000s, 5009s]}"
	for others, fail := range map[string]bool{"bind": false, "unbound": true} {
		c := trial{ttl: "2d", end: "2h", sites: "{name: a, tcp_connections: 150}"}.with(
			closers, "count: 3000, "+static+"born: {uniform: [4995s, 5004s]}, software: "+others)
		r := compareWithPlain(t, jobOf(t, overTCP(c), 1))
		for _, group := range r.phases[1].Groups {
			if group.Name == "g0" && (group.Fails > 0) != fail {
				t.Errorf("beside %s, %d fail", others, group.Fails)
			}
		}
	}
}

// overTCP makes the key set too large for UDP.
func overTCP(c populationtest.Case) populationtest.Case {
	c.Plan = strings.ReplaceAll(c.Plan, "ED25519", "RSASHA256, bits: 4096")
	return c
}

func shareOverTCP(r rehearsal, second int64) float64 {
	share, _ := r.shares().At(0, load.OverTCP, second)
	return float64(share) / float64(load.All)
}
