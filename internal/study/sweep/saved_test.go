package sweep

import (
	"context"
	"errors"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/plan"
)

const sparsePlan = `start: 2027-01-01
end: 300d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256 SERIES} ZONE}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: ED25519}, K3: {algorithm: RSASHA256, bits: 2048}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, share: 60%, tcp_connections: 900}, {name: b SHARE}]
steps: [{id: publish, at: 10d, publish: [K2]}, {id: switch, at: 60d, sign: [K2]}]
limits: {users_failing: 1%}
`

var everyField = map[string]string{
	"":              "name end",
	"zone.":         "dnskey_ttl max_ttl signature_validity resign_every inception_offset",
	"zone.zsk.":     "algorithm bits from until first_roll roll_every rolls overlap published_from published_until",
	"keys.K1.":      "algorithm bits key_bytes",
	"keys.K2.":      "algorithm bits",
	"keys.K3.":      "algorithm bits",
	"initial.":      "publish sign published_since.K1",
	"sites.a.":      "share udp_per_second tcp_per_second tcp_connections tcp_idle propagation max_reply cookies",
	"sites.b.":      "name share",
	"steps.switch.": "id at publish sign revoke remove destroy compromise dnskey_ttl",
	"limits.":       "users_failing after for peak except users_exposed",
}

func TestEditingASavedPlanGivesWhatEditingItsFileDoes(t *testing.T) {
	testsize.Long(t)
	values := strings.Fields("1h 6d 100d 400d 60.5% 80% 1024 ECDSAP256SHA256 RSASHA512 K1 K3 false offline")
	edited := func(text []byte, s Setting) string {
		v := new(Variant)
		if v.editPlan(must.Have(load(text)), nil, []Setting{s}, false) != nil {
			return "refused"
		}
		return string(must.Have(v.Plan.SpelledOut().MarshalJSON()))
	}
	for _, given := range [][3]string{
		{},
		{", roll_every: 90d", ", max_ttl: 48h", ", share: 40%"},
		{", roll_every: 90d, first_roll: 90d, bits: 2048", "", ", share: 39.5%"},
		{", first_roll: 90d"},
		{", rolls: [50d, {at: 100d, from: 90d}, {at: 150d, until: 160d}]"},
	} {
		file := []byte(strings.NewReplacer("SERIES", given[0], "ZONE", given[1], "SHARE", given[2]).Replace(sparsePlan))
		stored := must.Have(must.Have(plan.Parse("file", file)).MarshalJSON())
		written := must.Have(must.Have(plan.Parse("stored", stored)).YAML())
		for section, fields := range everyField {
			for field := range strings.FieldsSeq(fields) {
				for _, value := range values {
					s := Setting{section + field, value}
					if got, want := edited(written, s), edited(file, s); got != want {
						t.Errorf("%q with %v: got %s, want %s", given, s, got, want)
					}
				}
			}
		}
	}
}

func TestASavedRunKeepsItsPastAndSaysWhatNeedsItsFiles(t *testing.T) {
	p := must.Have(plan.Parse("", []byte(strings.NewReplacer("SERIES", "", "ZONE", "", "SHARE", "").Replace(sparsePlan))))
	for _, c := range []struct {
		performed  int
		axis, want string
	}{
		{1, "zone.dnskey_ttl=1h", "the past depends"},
		{1, "steps.publish.at=11d", "already saved"},
		{0, "start=2026-12-01", "rollcall sweep"},
		{0, "groups.a.count=1", "rollcall sweep"},
	} {
		_, err := must.Have(BaseOf(t.Context(), p, nil, c.performed)).Variants(Grid{Fields: []Axis{must.Have(ParseAxis(c.axis))}}, 1)
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.axis, err, c.want)
		}
	}
}

func TestASavedRunMakesNoVariantOnceItsWorkIsInterrupted(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	base := must.Have(BaseOf(ctx, must.Have(plan.Parse("plan.yaml", []byte(servicetest.Plan))), nil, 0))
	interrupt()
	if _, err := base.Variants(Grid{}, 1); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
