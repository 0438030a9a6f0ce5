package engine_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func TestAnOpaqueCacheIsNotTakenToAskAFrozenSite(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2027-01-01
end: 60d
zone: {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a}, {name: b, frozen: [{from: -40d, for: 85d}]}]
limits: {users_failing: 1%}
steps: [{id: look, at: 10d}]`)))
	decision := func(cache string) report.Decision {
		people := must.Have(population.Parse("population.yaml", fmt.Appendf(nil,
			"groups: [{name: cache, count: 1, users: 0, site: a, %s}, {name: home, count: 20, upstream: cache}]", cache)))
		phases := run(t, newJob(t, p, people, 1))
		return phases[0].Decision.Worse(phases[1].Decision)
	}
	if got := decision("updates: automatic"); got != report.Go {
		t.Errorf("behind a known cache, the decision is %s", got)
	}
	if got := decision("updates: opaque"); got != report.Undecided {
		t.Errorf("behind an opaque cache, the decision is %s", got)
	}
}
