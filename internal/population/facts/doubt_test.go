package facts_test

import (
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
)

func TestADoubtHoldsUntilALaterValueAndKeepsItsTime(t *testing.T) {
	t.Parallel()
	const seen, inDoubt = "id,source,observed_at,tcp,assumed\na,traffic,", "validates unknown"
	const early, late = seen + "60d,,no-tcp", seen + "185d,,no-tcp"
	for _, c := range []struct {
		registered string
		updates    []string
		want       string
	}{
		{unbound, []string{early}, inDoubt},
		{"id,software,tcp\na,unbound,true", []string{early}, inDoubt},
		{"id,software,tcp\na,unbound,false", []string{early}, "validates fails"},
		{"id,software,tcp\na,unbound,disabled", []string{early}, "validates fails"},
		{unbound, []string{early, seen + "59d,true,"}, inDoubt},
		{unbound, []string{early, seen + "60d,true,"}, inDoubt},
		{unbound, []string{early, seen + "61d,true,tcp"}, inDoubt},
		{unbound, []string{early, fixed + "61d,K1 K2"}, inDoubt},
		{unbound, []string{early, seen + "61d,,"}, inDoubt},
		{unbound, []string{early, seen + "61d,true,"}, healthy},
		{unbound, []string{early, seen + "50d,true,", seen + "61d,true,"}, healthy},
		{unbound, []string{early, seen + "61d,false,"}, "validates fails"},
		{unbound, []string{late, seen + "190d,true,"}, inDoubt},
		{unbound, []string{late, seen + "50d,true,", seen + "190d,true,"}, inDoubt},
	} {
		for range 2 {
			if got := verdicts(t, after(t, c.registered, c.updates...)); got != c.want {
				t.Errorf("%q and %q: got %s", c.registered, c.updates, got)
			}
			slices.Reverse(c.updates)
		}
	}
	for _, lifted := range []string{"-" + late, "id,tcp\na,true"} {
		if pop := after(t, unbound, late, lifted); verdicts(t, pop) != healthy || pop.Manifest.Assumptions() != nil {
			t.Errorf("after %q: got %s", lifted, written(t, pop))
		}
	}
	if said := after(t, unbound, early).Manifest.Assumptions(); len(said) != 1 || !strings.Contains(said[0], "truncated") {
		t.Errorf("the report would say %q", said)
	}
}

func TestADoubtOutranksOnlyEarlierPromises(t *testing.T) {
	t.Parallel()
	const seen, inDoubt, stuck = "id,source,observed_at,tcp,assumed\na,traffic,", "validates unknown", "validates fails"
	const doubt = seen + "60d,,no-tcp"
	for _, c := range []struct {
		tcp, from string
		updates   []string
		want      string
	}{
		{"false", "50d", nil, healthy},
		{"false", "50d", []string{doubt}, stuck},
		{"disabled", "50d", []string{doubt}, stuck},
		{"true", "50d", []string{doubt}, inDoubt},
		{"", "50d", []string{doubt}, inDoubt},
		{"", "50d", []string{doubt, seen + "40d,true,"}, inDoubt},
		{"", "50d", []string{doubt, seen + "60d,true,"}, inDoubt},
		{"", "50d", []string{doubt, seen + "20d,false,", seen + "40d,true,"}, inDoubt},
		{"", "50d", []string{doubt, seen + "40d,false,"}, stuck},
		{"", "50d", []string{doubt, seen + "70d,true,"}, healthy},
		{"", "60d", []string{doubt}, healthy},
		{"false", "70d", []string{doubt}, healthy},
	} {
		pop := must.Have(population.Parse("a.csv", []byte("id,owner,software,tcp\na,us,unbound,"+c.tcp)))
		pop.Manifest = must.Have(pop.Manifest.WithPromise([]string{"us"}, map[string]string{"from": c.from, "tcp": "true"}))
		for _, text := range c.updates {
			next, _, err := bind(pop).Revise(t.Context(), populationtest.Revision(text))
			pop = must.Have(next, err)
		}
		if got := verdicts(t, pop); got != c.want {
			t.Errorf("%+v: got %s from\n%s", c, got, written(t, pop))
		}
	}
}
