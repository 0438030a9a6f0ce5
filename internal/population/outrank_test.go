package population_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/keyset"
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
