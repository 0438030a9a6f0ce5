package engine_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// Random cases seldom have a set that expires in a cache which rejects the next, or a stale site beside lost fragments.
func TestExpiredSetsAreMetAsInThePlainScheduler(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for name, c := range map[string]struct{ fault, sites string }{
		"the signer resumes late": {fault: "{from: 9d, for: 7d18h, kind: signer-stopped}"},
		"a site is slow":          {sites: "sites: [{name: a, share: 30%}, {name: b, share: 70%, propagation: 12d}]"},
	} {
		t.Run(name, func(t *testing.T) {
			p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2030-01-01
end: 40d
zone: {dnskey_ttl: 2d, signature_validity: 17d, resign_every: 10d, zsk: {algorithm: RSASHA256}, faults: [`+c.fault+`]}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256, bits: 4096}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -60d}}
steps: [{id: switch, at: 15d, sign: [K2]}]
`+c.sites)))
			compareWithPlain(t, newJob(t, p, must.Have(population.Parse("population.yaml", []byte(`
groups:
  - {name: binds, count: 4, software: bind, updates: manual, anchors: [K1], restarts: [{mean_gap: 3d}]}
  - {name: unbounds, count: 4, software: unbound, updates: manual, anchors: [K1], restarts: [{mean_gap: 3d}]}
  - {name: lossy, count: 20, software: bind, anchors: [K1, K2], edns: 4096, fragments: false}
  - {name: fixed, count: 20, software: bind, updates: manual, anchors: [K1, K2], edns: 4096, fragments: false,
    restarts: [{mean_gap: 9d}]}
  - {name: of-binds, count: 20, software: powerdns, anchors: [K1, K2], upstream: binds}
  - {name: of-unbounds, count: 20, software: bind, anchors: [K1, K2], upstream: unbounds}
  - {name: knots, count: 3, software: knot, updates: manual, anchors: [K1], restarts: [{mean_gap: 3d}]}
  - {name: ahead, count: 30, software: powerdns, anchors: [K1, K2], upstream: knots, restarts: [{mean_gap: 3d}],
    clock_offset: {uniform: [0s, 7d]}}
  - {name: of-fixed, count: 20, software: unbound, anchors: [K1, K2], upstream: fixed}`))), 1))
		})
	}
}
