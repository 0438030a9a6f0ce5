package population_test

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

func TestADatedSettingOutranksAnEarlierPromise(t *testing.T) {
	p := testPlan()
	promised := bind(p, must.Have(combine("i.csv", "id,owner,tcp\na,Bank,false",
		"m.yaml", "mends: [{owners: [Bank], from: 10d, tcp: true}]")))
	for date, want := range map[string]bool{"5d": true, "20d": false} {
		seen, _ := revise(t, p, promised, "id,tcp,observed_at\na,false,"+date)
		if got := membersOf(t, seen)[0].Behaviours[0].At(keyset.Never).TCP; got != want {
			t.Errorf("seen without TCP at %s, it ends with %v", date, got)
		}
	}
}

func TestAMendWithoutADateReachesTheState(t *testing.T) {
	roster := bind(testPlan(), must.Have(combine("i.csv", "id,owner,software\na,Bank,bind",
		"m.yaml", "mends: [{owners: [Bank], add_keys: [K2]}]")))
	if mends := membersOf(t, roster)[0].Behaviours[0].Mends; len(mends) != 1 || mends[0].Keys == 0 || mends[0].At > 0 {
		t.Errorf("it has %+v", mends)
	}
}

func TestAnAccentHasOneSpelling(t *testing.T) {
	_, _, err := after(t, "id\ncaf\u00e9").Revise(t.Context(), populationtest.Revision("id,tcp\ncafe\u0301,false"))
	if err == nil {
		t.Error("a second resolver has joined")
	}
}

func TestAnEarlierSetupCountsUntilItsKeysAreSettled(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(`{name: p, start: 2027-01-01, end: 300d,
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}},
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}, initial: {publish: [K1], sign: [K1]},
steps: [{id: a, at: 10d, publish: [K2]}, {id: b, at: 100d, sign: [K2]}, {id: c, at: 150d, revoke: [K1]}]}`)))
	for row, counts := range map[string]func(population.Behaviour) bool{
		"K1 K2,,at 200d changed_by 201d updates manual":          isEarlierForGood,
		"K1,at 20d for 70d,at 19d changed_by 20d updates manual": isEarlierForGood,
		"K1,,at 20d changed_by 200d software bind": func(b population.Behaviour) bool {
			return b.Updates == population.Manual && b.Holds() == keyset.Span{From: 20*input.Day + 1, To: keyset.Never}
		},
	} {
		roster := bind(p, must.Have(combine("i.csv", "id,anchors,offline,settings_before\na,"+row)))
		if !slices.ContainsFunc(membersOf(t, roster)[0].Behaviours, counts) {
			t.Errorf("with %s, its worst course does not count", row)
		}
	}
}

func isEarlierForGood(b population.Behaviour) bool { return b.Earlier && b.Holds().To == keyset.Never }
