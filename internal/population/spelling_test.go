package population_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
)

func TestAHostNameIsOneInEverySpelling(t *testing.T) {
	spellings := []string{"bücher.example", "xn--bcher-kva.example", "XN--BCHER-KVA.Example.", "BU\u0308CHER.example"}
	for _, known := range spellings {
		r := after(t, "id\n"+known)
		for _, other := range spellings {
			_, _, err := r.Revise(t.Context(), populationtest.Revision("id,tcp\n"+other+",false"))
			same(t, []any{known, other, known != other}, []any{known, other, err != nil})
			signalled, _ := revise(t, testPlan(), r, "id,source,anchors,observed_at\n"+other+",signal,K1,3d")
			same(t, 1, signalled.Len())
		}
	}
	for _, id := range []string{"_dns.bücher.example", "straße.example", "xn--0.example", "büro 2.1"} {
		same(t, id, population.PlainID(id))
	}
}

func TestAnAddressOrAPrefixIsOneInEverySpelling(t *testing.T) {
	for _, c := range []struct{ known, other, source string }{
		{"[2001:db8::1]", "2001:db8::1", "2001:DB8::1"},
		{"2001:db8::1", "[2001:DB8::1]", "[2001:db8::1]"},
		{"2001:db8::/64", "2001:DB8:0::/64", "[2001:db8::1]"},
		{"[192.0.2.1]", "192.0.2.1", "192.0.2.1"},
	} {
		r := after(t, "id\n"+c.known)
		_, _, err := r.Revise(t.Context(), populationtest.Revision("id,tcp\n"+c.other+",false"))
		signalled, _ := revise(t, testPlan(), r, "id,source,anchors,observed_at\n"+c.source+",signal,K1,3d")
		same(t, []any{c.known, true, 1}, []any{c.known, err != nil, signalled.Len()})
	}
}

func TestASignalThatFitsTwoRowsGoesToNeither(t *testing.T) {
	const signal = "id,source,anchors,observed_at\n192.0.2.9,signal,K1,3d"
	for rows, isRefused := range map[string]bool{
		"192.0.2.0/24\n192.0.2.7/24":              true,
		"192.0.2.7/24\n192.0.3.7/24":              false,
		"192.0.2.0/24\n192.0.2.7/24\n192.0.2.9":   false,
		"192.0.2.0/24\n192.0.2.7/24\n[192.0.2.9]": false,
	} {
		_, _, err := after(t, "id\n"+rows).Revise(t.Context(), populationtest.Revision(signal))
		same(t, []any{rows, isRefused}, []any{rows, err != nil})
	}
}

// An earlier release took the second spelling for a newcomer, so its record has that among the facts of updates.
func TestTwoSpellingsThatARunAlreadyHasAreCarriedOver(t *testing.T) {
	for first, second := range map[string]string{
		"2001:db8::1": "[2001:db8::1]", "2001:db8::/64": "2001:DB8:0::/64", "caf\u00e9.example": "xn--caf-dma.example",
	} {
		carried, err := after(t, "id\n"+first).CarryFactsOf(t.Context(), after(t, "id\nx|id,users\n"+second+",2"))
		if err != nil {
			t.Fatal(err)
		}
		same(t, 2, carried.Manifest.Len())
	}
}

func TestAnOwnerIsOneInEitherUnicodeForm(t *testing.T) {
	const rows = "id,owner,group\na,caf\u00e9,\nb,cafe\u0301,\nc,,cafe\u0301"
	for _, owner := range []string{"caf\u00e9", "cafe\u0301"} {
		mends := "mends: [{owners: [" + owner + "], from: 9d, tcp: false}]"
		all := drawAll(bind(testPlan(), must.Have(combine("i.csv", rows, "m.yaml", mends))))
		same(t, all["a"].Owner, all["b"].Owner)
		for id, resolver := range all {
			same(t, []any{id, 1}, []any{id, len(resolver.Behaviours[0].Mends)})
		}
	}
}

func TestNoneAloneIsNeverAName(t *testing.T) {
	for _, caches := range []string{"none,,", "c,none,"} {
		for cell, want := range map[string]int{
			"none": 0, "None": 0, `"{mix: [{share: 100%, value: none}]}"`: 0, "[none]": 1, `"[""none""]"`: 1,
		} {
			r := after(t, "id,group,upstream\n"+caches+"\na,,"+cell)
			again := after(t, string(must.Have(r.Files(t.Context()))[0].Data))
			got := []any{caches, cell, len(drawAll(r)["a"].Upstreams), len(drawAll(again)["a"].Upstreams)}
			same(t, []any{caches, cell, want, want}, got)
		}
	}
}
