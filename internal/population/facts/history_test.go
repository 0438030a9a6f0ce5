package facts_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
)

func TestAnOlderLookSpoilsNoDatedRowWithoutKeys(t *testing.T) {
	t.Parallel()
	for look, want := range map[string]string{
		signal + "4d,K1": healthy, signal + "20d,K1": healthy, state + "4d,K1": healthy, signal + "60d,K1 K2": healthy,
		signal + "70d,K1": "unknown unknown",
	} {
		for _, date := range []string{"65d", ""} {
			if got := verdicts(t, after(t, "id,software,observed_at\na,unbound,"+date, look)); got != want {
				t.Errorf("dated %q, after %q it %s", date, look, got)
			}
		}
	}
}

func TestAnOlderLookRevivesNoPromiseThatADatedRowOutranks(t *testing.T) {
	t.Parallel()
	for row, promise := range map[string]string{"automatic,off": "validation: enforcing", "manual,": "add_keys: [K2]"} {
		pop := after(t, "id,owner,observed_at,updates,validation\na,bank,90d,"+row, signal+"4d,K1")
		mends := population.Source{Name: "m.yaml", Data: []byte("mends: [{owners: [bank], from: 50d, " + promise + "}]")}
		if got := verdicts(t, must.Have(bind(pop).Extend(t.Context(), mends))); got != "fails fails" {
			t.Errorf("with %s it %s", promise, got)
		}
	}
}

func TestAnOlderLookWithoutTheKeyErasesNoFailureOfADatedRow(t *testing.T) {
	t.Parallel()
	const row = "id,software,observed_at\na,unbound,90d"
	alone := verdicts(t, after(t, row))
	for _, look := range []string{signal + "4d,K1", signal + "20d,K1", state + "4d,K1"} {
		if got := verdicts(t, after(t, row, look)); got != alone || got == healthy {
			t.Errorf("alone it %s, and after %q it %s", alone, look, got)
		}
	}
}
