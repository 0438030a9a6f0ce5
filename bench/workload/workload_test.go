package workload

import (
	"errors"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// resolvers reads a workload as the product does, and counts them.
func resolvers(t *testing.T, w Workload) int {
	t.Helper()
	p, planErr := plan.Parse(PlanFile, []byte(w.Plan))
	groups, err := population.Parse(PopulationFile, []byte(w.Population))
	err = errors.Join(planErr, err)
	if err == nil {
		err = groups.Check(p)
	}
	if err != nil {
		t.Fatalf("%s: %v", w.Name, err)
	}
	return groups.Manifest.Len()
}

func TestNamedWorkloadsAreValid(t *testing.T) {
	t.Chdir("../..")
	sets := Sets()
	sets["others"] = []string{
		"recurring", "twenty-million", "recurring-tenfold", "later-revoke", "with-limits", "six-years",
	}
	for _, names := range sets {
		for _, name := range names {
			w, err := Named(name)
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			if n := resolvers(t, w); n < 1_990_000 {
				t.Errorf("%s has %d resolvers", name, n)
			}
		}
	}
}

func TestRandomWorkloadsAreValidAndRepeat(t *testing.T) {
	testsize.Long(t)
	for seed := range uint64(200) {
		w, err := Random(seed)
		if err != nil {
			t.Fatal(err)
		}
		if again, _ := Random(seed); again != w {
			t.Errorf("%s differs the second time", w.Name)
		}
		if n := resolvers(t, w); n != randomResolvers {
			t.Errorf("%s has %d resolvers", w.Name, n)
		}
		if n := resolvers(t, w.Scaled(0.01)); n < 19_980 || n > 20_020 {
			t.Errorf("a hundredth of %s has %d resolvers", w.Name, n)
		}
	}
}
