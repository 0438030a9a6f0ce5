package engine_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// One site of two is behind, and is the home of nearly everybody or of nearly nobody.
func TestNoResolverValidatesByItsHome(t *testing.T) {
	const (
		hasty    = "max_ttl: 8d, zsk: {algorithm: RSASHA256, rolls: [20d], overlap: 5d}"
		careful  = "max_ttl: 3d, zsk: {algorithm: RSASHA256, rolls: [20d], overlap: 9d}"
		unrolled = "zsk: {algorithm: RSASHA256}"
		grows    = "zsk: {algorithm: RSASHA256, rolls: [27d], overlap: 7d}" // From day 20 to day 34.
		grewLate = "zsk: {algorithm: RSASHA256, rolls: [32d23h], overlap: 7d}"
		shrinks  = "zsk: {algorithm: RSASHA256, rolls: [15d], overlap: 8d}"
		spoilt   = unrolled + ", faults: [{from: 24d, for: 47h, kind: bad-signatures}]"
		narrow   = "{name: g, count: 9, tcp: false, edns: 1100}"
		retries  = "{name: g, count: 9, software: knot, tcp: false, edns: 1100}"
		cached   = "{name: isp, count: 1}, {name: box, count: 9, tcp: false, edns: 1100, upstream: isp"
		fallback = cached + ", forward_first: true}"
		fast     = "{name: g, count: 9, software: dnsmasq, clock_offset: 10d}"
		relayed  = `{name: top, count: 1, software: dnsmasq}, {name: isp, count: 1, validation: 'off', upstream: top},
			{name: box, count: 9, software: bind, upstream: isp}`
		lapses  = "frozen: [{from: 5d, for: 99d}]" // Its set expires on day 26.
		clients = "{name: isp, count: 1, software: unbound}, {name: box, count: 9, software: dnsmasq, upstream: isp}"
	)
	for name, c := range map[string]struct {
		zone, site, groups string
		validate           int64
	}{
		"it froze after a hasty roll":           {hasty, "frozen: [{from: 21d, for: 6d}]", "{name: g, count: 9}", 0},
		"it is slow through a hasty roll":       {hasty, "propagation: 2d", "{name: g, count: 9}", 0},
		"it froze after a careful roll":         {careful, "frozen: [{from: 21d, for: 9d}]", "{name: g, count: 9}", 9},
		"it is slow through a careful roll":     {careful, "propagation: 2d", "{name: g, count: 9}", 9},
		"the other's set is too large":          {grows, "frozen: [{from: 19d, for: 9d}]", narrow, 0},
		"a cache may hold its larger set":       {shrinks, "propagation: 4d", cached + "}", 1},
		"the root is no way round that":         {grows, "frozen: [{from: 19d, for: 9d}]", fallback, 1},
		"a relay passed on the other's bad set": {spoilt, "propagation: 5d", relayed, 1},
		"its set expires":                       {unrolled, lapses, "{name: g, count: 9, software: dnsmasq}", 0},
		"it does so by a fast clock":            {unrolled, "frozen: [{from: 15d, for: 99d}]", fast, 0},
		"a program goes on to another site":     {unrolled, lapses, "{name: g, count: 9, software: unbound}", 9},
		"it would do so in vain":                {grewLate, lapses, retries, 0},
		"it would, and that set fits":           {unrolled, lapses, retries, 9},
		"a cache may hand on an expired set":    {unrolled, lapses, clients, 1},
	} {
		for _, share := range []string{"99.9%", "0.1%"} {
			p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 40d
zone: {dnskey_ttl: 48h, signature_validity: 26d, resign_every: 10d, %s}
keys: {A: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a, share: %s, %s}, {name: b}]
steps: [{id: look, at: 26d}, {id: late, at: 26d6h}]`, c.zone, share, c.site)))
			people := must.Have(population.Parse("people.yaml", []byte("groups: ["+c.groups+"]")))
			if got := run(t, newJob(t, p, people, 1))[1].Validates; got != c.validate {
				t.Errorf("if %s and it has a share of %s, %d validate, want %d", name, share, got, c.validate)
			}
		}
	}
}

// The plain cache may hand on bad data until day 22, and the PowerDNS remembers that for an hour more.
func TestACacheRemembersARetiredSitesBadDataForItsClients(t *testing.T) {
	p := must.Have(plan.Parse("plan", []byte(`
start: 2027-01-01
end: 30d
zone: {dnskey_ttl: 1h, max_ttl: 48h, signature_validity: 40d, resign_every: 10d, zsk: {algorithm: RSASHA256},
  faults: [{from: 10d, for: 2h, kind: bad-data-signatures}]}
keys: {A: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a}, {name: b, frozen: [{from: 10d1h, for: 99d}], changes: [{at: 20d, share: 0%}]}]
steps: [{id: soon, at: 22d30m}, {id: late, at: 22d2h}]`)))
	phases := run(t, newJob(t, p, must.Have(population.Parse("people.yaml", []byte(`groups:
- {name: top, count: 1, software: powerdns, validation: 'off'}
- {name: isp, count: 1, software: powerdns, upstream: top}
- {name: box, count: 9, software: dnsmasq, upstream: isp}`))), 1))
	if soon, late := phases[1].Validates, phases[2].Validates; soon != 0 || late != 10 {
		t.Errorf("%d validate within that hour, and %d after it", soon, late)
	}
}

// The TTL grows while one site is frozen. A copy from the other then lasts past a hasty roll of the ZSK.
func TestNoResolverValidatesByItsHomesShorterTTL(t *testing.T) {
	p := must.Have(plan.Parse("plan", []byte(`
start: 2027-01-01
end: 30d
zone: {dnskey_ttl: 1h, signature_validity: 40d, resign_every: 10d,
  zsk: {algorithm: RSASHA256, rolls: [20d], overlap: 2h}}
keys: {A: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a, share: 99.9%, frozen: [{from: 19d, for: 22h}]}, {name: b}]
steps: [{id: longer, at: 19d12h, dnskey_ttl: 24h}, {id: look, at: 20d6h}]`)))
	people := must.Have(population.Parse("people.yaml", []byte("groups: [{name: g, count: 9, software: dnsmasq}]")))
	if got := run(t, newJob(t, p, people, 1))[2].Validates; got != 0 {
		t.Errorf("%d validate", got)
	}
}

// The frozen site's set expires on day 26. Some caches go on taking it for a day, long after its TTL.
func TestNoClientValidatesByTheHomeOfACacheThatTakesAnExpiredSet(t *testing.T) {
	for cache, validate := range map[string]int64{
		"software: unbound": 1, "software: bind, updates: manual, clock_offset: -1d": 1, "software: bind": 10,
	} {
		for _, share := range []string{"99.9%", "0.1%"} {
			p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 29d
zone: {dnskey_ttl: 1h, signature_validity: 26d, inception_offset: 2d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a, share: %s, frozen: [{from: 5d, for: 99d}]}, {name: b}]
steps: [{id: soon, at: 26d6h}, {id: late, at: 27d6h}]`, share)))
			phases := run(t, newJob(t, p, must.Have(population.Parse("people.yaml", fmt.Appendf(nil,
				"groups: [{name: isp, count: 1, %s}, {name: box, count: 9, software: knot, upstream: isp}]", cache))), 1))
			if soon, late := phases[1].Validates, phases[2].Validates; soon != validate || late != 10 {
				t.Errorf("behind {%s} and with a share of %s, %d validate in that day and %d after it", cache, share, soon, late)
			}
		}
	}
}

// The frozen site's set expires on day 13, and the other's is too large from day 11 on.
func TestACacheOffersALargerSetBesideOneThatIsAboutToExpire(t *testing.T) {
	for _, share := range []string{"99.9%", "0.1%"} {
		p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 14d
zone: {dnskey_ttl: 48h, signature_validity: 13d, resign_every: 10d,
  zsk: {algorithm: RSASHA256, rolls: [21d], overlap: 10d}}
keys: {A: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a, share: %s, frozen: [{from: 3d, for: 99d}]}, {name: b}]
steps: [{id: look, at: 12d22h}, {id: late, at: 12d23h}]`, share)))
		people := must.Have(population.Parse("people.yaml", []byte(`groups:
- {name: isp, count: 1, software: unbound}
- {name: narrow, count: 9, software: unbound, upstream: isp, tcp: false, edns: 1100}
- {name: wide, count: 2, software: unbound, upstream: isp}`)))
		if got := run(t, newJob(t, p, people, 1))[1].Validates; got != 3 {
			t.Errorf("with a share of %s, %d validate", share, got)
		}
	}
}

// The frozen site's set expires on day 13. All who hold that copy then fetch in step, and miss what others may meet.
func TestNoResolverValidatesByAnHourThatItsHomeSet(t *testing.T) {
	const (
		direct = "{name: g, count: 40, software: dnsmasq}"
		tiers  = `{name: top, count: 1, software: powerdns},
			{name: isp, count: 1, software: knot, validation: 'off', upstream: top},
			{name: box, count: 9, software: unbound, upstream: isp}`
	)
	for name, c := range map[string]struct {
		ttl, roll, frozen, groups string
		look, validate            int64
	}{
		"a ZSK is dropped early":   {"48h", "[17d], overlap: 78h", "220h", direct, 486, 0},
		"it is dropped in time":    {"48h", "[17d], overlap: 9d", "220h", direct, 624, 40},
		"the site has just thawed": {"6h", "[25d], overlap: 9d", "300h", tiers, 421, 0},
		"it thawed a TTL ago":      {"6h", "[25d], overlap: 9d", "300h", tiers, 430, 10},
	} {
		for _, share := range []string{"99.9%", "0.1%"} {
			p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 30d
zone: {dnskey_ttl: %s, max_ttl: 8d, signature_validity: 13d, resign_every: 10d,
  zsk: {algorithm: RSASHA256, rolls: %s}}
keys: {A: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a, share: %s, frozen: [{from: 5d, for: %s}]}, {name: b}]
steps: [{id: look, at: %dh}, {id: late, at: %dh}]`, c.ttl, c.roll, share, c.frozen, c.look, c.look+3)))
			people := must.Have(population.Parse("people.yaml", []byte("groups: ["+c.groups+"]")))
			if got := run(t, newJob(t, p, people, 1))[1].Validates; got != c.validate {
				t.Errorf("if %s and it has a share of %s, %d validate, want %d", name, share, got, c.validate)
			}
		}
	}
}
