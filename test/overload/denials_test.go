package overload

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/report"
)

// withLargeDenials returns the phases of a plan whose second has a key set of 1,052 bytes, and denials of 1,317.
func withLargeDenials(t *testing.T, sites, groups string) []report.Phase {
	t.Helper()
	return rehearse(t, jobOf(t, populationtest.Case{Groups: "groups: [" + groups + "]", Plan: `
start: 2027-01-01
end: 12d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d,
  zsk: [{algorithm: RSASHA256}, {algorithm: ED25519, from: 10d}]}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
limits: {users_failing: 1%}
steps: [{id: both, at: 10d, publish: [K2], sign: [K1, K2]}]
sites: [` + sites + "]"}, 1)).phases
}

func TestNobodyValidatesWhoseDenialsDoNotFit(t *testing.T) {
	phases := withLargeDenials(t, "{name: a, tcp_per_second: 1, max_reply: 4096}, {name: b}", `
  {name: hit, count: 30, users: 1000, site: a}, {name: hit-cache, count: 1, site: a},
  {name: hit-client, count: 9, upstream: hit-cache},
  {name: elsewhere, count: 9, site: b}, {name: roomy, count: 9, site: a, edns: 4096}`)
	for k, p := range phases {
		for _, g := range p.Groups {
			if hit := k == 1 && strings.HasPrefix(g.Name, "hit"); g.Validates == 0 != hit || g.Unknown > 0 != hit {
				t.Errorf("in %s: %+v", p.Step, g)
			}
		}
	}
}

// The margin is of 100,000 users, and a PowerDNS with 90,000 fails at some hours of its site's outage.
func TestUsersInDoubtForDenialsComeOffTheMargin(t *testing.T) {
	const (
		sites = "{name: a, share: 100%}, {name: isle, share: 0%, tcp_per_second: 100}, {name: east, share: 0%"
		some  = "{name: isp, count: 1, users: 9830000, site: a}, {name: isle, count: 1, users: 80000, site: isle}, " +
			"{name: bank, count: 1, users: 90000, software: powerdns, site: east}"
	)
	if p := withLargeDenials(t, sites+"}", some)[1]; p.Decision != report.Go || p.Limit.Margin != 20_000 {
		t.Error(p.Reason())
	}
	if p := withLargeDenials(t, sites+", outages: [{from: 11d22h, for: 3h}]}", some)[1]; p.LuckOf != "bank-1" {
		t.Error(p.Reason())
	}
}

func TestAGoNeedsRoomForTheDenialsThatTakeToTCP(t *testing.T) {
	const isp, small = "{name: isp, count: 300, users: 1000, software: unbound", "{name: a, tcp_per_second: 900}"
	const halves = "{name: a, share: 50%, tcp_per_second: 900}, {name: b, share: 50%"
	for _, c := range []struct {
		sites, groups string
		want          report.Decision
	}{
		{small, isp + "}", report.Undecided},
		{"{name: a, tcp_connections: 150}", isp + "}", report.Undecided},
		{small, isp + ", upstream: cache}, {name: cache, count: 1, users: 0}", report.Undecided},
		{"{name: a, tcp_per_second: 900, max_reply: 4096}", isp + ", edns: 4096}", report.Go},
		{halves + "}", isp + "}", report.Go},
		{halves + "}", isp + ", site: a}", report.Undecided},
		{halves + ", outages: [{from: 11d, for: 1h}]}", isp + "}", report.Undecided},
	} {
		phases := withLargeDenials(t, c.sites, c.groups)
		if p := phases[1]; phases[0].Decision != report.Go || p.Decision != c.want || c.want != report.Go && p.Denials == nil {
			t.Errorf("%v: %s %s", c, phases[0].Reason(), p.Reason())
		}
	}
	needed := withLargeDenials(t, small, isp+"}")[1].Sites[0].TCP.Needed
	if p := withLargeDenials(t, fmt.Sprintf("{name: a, tcp_per_second: %d}", needed), isp+"}")[1]; p.Decision != report.Go {
		t.Errorf("at the %d that it needs: %s", needed, p.Reason())
	}
}
