package overload

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/population/populationtest"
)

// floodedBefore has stale boxes flood the only site through the whole hold-down.
func floodedBefore(start string, capacity int64) populationtest.Case {
	return populationtest.Case{Plan: fmt.Sprintf(`
start: %s
end: 2027-03-14
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: 2027-01-01}}
sites: [{name: only, udp_per_second: %d}]
steps: [{id: switch, at: 2027-03-10, sign: [K2]}]`, start, capacity), Groups: `
groups:
  - {name: isp, count: 20}
  - {name: stale, count: 200, users: 15000, software: dnsmasq, anchors: [other], born: 2026-12-31,
     offline: [{at: 2027-02-25, for: 100d}]}`}
}

func TestALaterStartHidesNoOverload(t *testing.T) {
	early := rehearse(t, jobOf(t, floodedBefore("2027-01-01", 1), 1)).phases
	late := rehearse(t, jobOf(t, floodedBefore("2027-03-02", 1), 1)).phases
	if early[1].Fails == 0 || late[1].Fails != early[1].Fails {
		t.Errorf("%d fail under the early start, and %d under the late one", early[1].Fails, late[1].Fails)
	}
}

// The figures are those of the lab's table, in queries a minute.
func TestAProgramWithoutTCPIsAsLoudAsTheRealOne(t *testing.T) {
	for fields, measured := range map[string]int64{
		"knot, users: 300": 2600, "knot, users: 6000": 1200, "powerdns, users: 300": 260, "powerdns, users: 6000": 7600,
		"dnsmasq, users: 300": 60, "dnsmasq, users: 6000": 1200, "unbound, users: 6000": 20, "bind, users: 6000": 48,
	} {
		c := trial{ttl: "2d", end: "2h", sites: "{name: a}"}.with("count: 60, " + static + "tcp: false, software: " + fields)
		sent := rehearse(t, jobOf(t, overTCP(c), 1)).phases[1].Sites[0].UDP.Sustained
		if sent < measured || sent > 3*measured {
			t.Errorf("%s sends %d, and the real one %d", fields, sent, measured)
		}
	}
}

func TestWhatTheFirstPhaseNeedsCoversThePast(t *testing.T) {
	needed := rehearse(t, jobOf(t, floodedBefore("2027-03-02", 1_000_000), 1)).phases[0].Sites[0].UDP.Needed
	if fails := rehearse(t, jobOf(t, floodedBefore("2027-03-02", needed), 1)).phases[1].Fails; fails > 0 || needed < 1e4 {
		t.Errorf("%d fail at the %d that the site is said to need", fails, needed)
	}
}
