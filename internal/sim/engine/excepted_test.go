package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func TestAnExceptedCauseHidesNoOther(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2027-01-01
end: 80d
zone: {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
limits: {users_failing: 1%, except: [validation-off, stale-anchor]}
steps: [{id: publish, at: 10d, publish: [B]}, {id: switch, at: 60d, sign: [B]}]`)))
	const off, opaque = `upstream: cache, validation: "off"`, "updates: opaque"
	for _, c := range []struct {
		cache, client string
		want          report.Decision
	}{
		{"updates: automatic", off, report.Go},
		{"updates: manual", off, report.NoGo},
		{opaque, off, report.Undecided},
		{opaque, "upstream: cache, validation: permissive, anchors: [other]", report.Undecided},
		{opaque, off + ", updates: opaque, candidates: [{tcp: true}, {tcp: false}]", report.Undecided},
		{"updates: manual, anchors: [A, B], observed_at: 70d", off, report.Undecided},
		{opaque, off + ", software: unbound, forward_first: true", report.Undecided},
		{opaque, off + ", software: bind, forward_first: true", report.Go},
		{opaque, `validation: "off"`, report.Go},
		{opaque, `validation: "off", loss: 100%`, report.NoGo},
	} {
		if !strings.Contains(c.client, "software") {
			c.client += ", software: dnsmasq"
		}
		text := fmt.Sprintf("groups: [{name: cache, count: 1, users: 0, software: unbound, %s},"+
			" {name: home, count: 9, %s}]", c.cache, c.client)
		people := must.Have(population.Parse("population.yaml", []byte(text)))
		if got := run(t, newJob(t, p, people, 1))[2].Decision; got != c.want {
			t.Errorf("%s: the decision is %s, want %s", text, got, c.want)
		}
	}
}
