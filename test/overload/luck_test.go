package overload

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/report"
)

// The site drops nearly a quarter of its queries, and one of the two large resolvers now and then loses a whole fetch.
func TestNoGoRestsOnALargeResolversLuckWithDrops(t *testing.T) {
	for capacity, wantGo := range map[int]bool{165: false, 212: true} {
		c := trial{ttl: "1h", end: "11d", sites: oneSite(capacity)}.with(
			"count: 55, users: 1170, software: dnsmasq, anchors: [other], born: 1h",
			"count: 2, users: 2000000, anchors: [K2]")
		c.Plan += "limits: {users_failing: 5%}"
		for seed := range uint64(12) {
			t.Run(fmt.Sprint(capacity, "/", seed), func(t *testing.T) {
				t.Parallel()
				r := rehearse(t, jobOf(t, c, seed))
				if p := r.phases[1]; !r.dropped() || p.Decision == report.Go != wantGo {
					t.Errorf("it is %s: %s", p.Decision, p.Reason())
				}
			})
		}
	}
}

// Everybody restarts in one second, and a few then lose all three of their tries.
func TestNoGoRestsOnALargeResolversLuckInTheBurstOfItsRestart(t *testing.T) {
	const fields = ", software: thrice, anchors: [K2], restarts: [{at: 2h}]"
	c := trial{ttl: "2d", end: "3h", sites: oneSite(96)}.with("count: 300"+fields, "count: 1, users: 2000"+fields)
	c.Plan += "limits: {users_failing: 20%, peak: 20%}"
	for seed := range uint64(48) {
		if p := rehearse(t, jobOf(t, c, seed)).phases[1]; p.Decision == report.Go {
			t.Errorf("seed %d: %s", seed, p.Reason())
		}
	}
}
