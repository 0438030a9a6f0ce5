package cli

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/study/export"
)

// rehearseRandomInventory runs most of 6,000 ids, each with random settings, and returns the exported records.
func rehearseRandomInventory(t *testing.T, data, name string, random *rand.Rand) []export.Verdict {
	t.Helper()
	text := []byte("id,group,owner,users,updates\n")
	for _, i := range random.Perm(6000)[:5500] {
		updates := []string{"automatic", "manual", "opaque"}[random.IntN(3)]
		text = fmt.Appendf(text, "r%d,g%d,o%d,%d,%s\n", i, random.IntN(3), random.IntN(40), random.IntN(100), updates)
	}
	file := filepath.Join(t.TempDir(), "inventory.csv")
	if err := os.WriteFile(file, text, 0o600); err != nil {
		t.Fatal(err)
	}
	rollcall(t, "rehearse", "../../examples/textbook/plan.yaml", "--population", file, "--name", name,
		"--through", "switch", "--data", data)
	return decode[[]export.Verdict](t, "verdicts", name, "--data", data)
}

func decode[T any](t *testing.T, args ...string) (document T) {
	t.Helper()
	if err := json.NewDecoder(rollcall(t, append(args, "--json")...)).Decode(&document); err != nil {
		t.Fatal(err)
	}
	return document
}

func TestDiffEqualsAJoinOfTwoExports(t *testing.T) {
	data, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	unpaired := map[[2]string]string{}
	for _, record := range rehearseRandomInventory(t, data, "before", random) {
		unpaired[[2]string{record.Resolver, record.Phase}] = record.Verdict
	}
	var want []string
	for _, record := range rehearseRandomInventory(t, data, "after", random) {
		key := [2]string{record.Resolver, record.Phase}
		if was, ok := unpaired[key]; !ok {
			want = append(want, record.Resolver+" added")
		} else if was != record.Verdict {
			want = append(want, fmt.Sprint(key, was, record.Verdict))
		}
		delete(unpaired, key)
	}
	for key := range unpaired {
		want = append(want, key[0]+" retired")
	}
	slices.Sort(want)

	rows, err := csv.NewReader(rollcall(t, "diff", "before", "after", "--format", "csv", "--data", data)).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, row := range rows[1:] {
		id := row[0]
		change := row[4]
		phase := row[5]
		if phase == "" {
			got = append(got, id+" "+change)
		} else {
			got = append(got, fmt.Sprint([2]string{id, phase}, row[6], row[8]))
		}
	}
	slices.Sort(got)
	want = slices.Compact(want)
	if len(want) < 1000 || !slices.Equal(want, got) {
		t.Errorf("got %d changes, want %d", len(got), len(want))
	}
}

func TestOwnersEqualsASumOverTheExport(t *testing.T) {
	data := t.TempDir()
	want, counted := map[string]int64{}, map[string]bool{}
	for _, record := range rehearseRandomInventory(t, data, "run", rand.New(rand.NewPCG(3, 4))) {
		if (record.AtRisk || record.Verdict == "fails") && !counted[record.Resolver] {
			want[record.Owner] += record.Users
			counted[record.Resolver] = true
		}
	}
	type owner struct {
		Owner string
		Users int64
		Harm  int64 `json:"user_days"`
	}
	ranking := decode[struct{ Owners []owner }](t, "owners", "run", "--data", data).Owners
	got := map[string]int64{}
	for i, o := range ranking {
		got[o.Owner] = o.Users
		if i > 0 && o.Harm > ranking[i-1].Harm {
			t.Errorf("%v ranks below %v", o, ranking[i-1])
		}
	}
	if diff := cmp.Diff(want, got); diff != "" || len(got) != 40 {
		t.Errorf("%d owners: %s", len(got), diff)
	}
}
