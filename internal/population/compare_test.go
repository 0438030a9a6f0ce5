package population_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
)

func wantDifference(t *testing.T, want population.Difference, earlier, later []string) {
	t.Helper()
	roster := func(files []string) *population.Roster { return bind(testPlan(), must.Have(combine(files...))) }
	got := must.Have(population.Compare(t.Context(), roster(earlier), roster(later)))
	if diff := cmp.Diff(want, got, cmpopts.IgnoreUnexported(got, got.Stakes),
		cmpopts.IgnoreFields(got, "Stakes.Falls", "NotRoutine")); diff != "" {
		t.Errorf("the difference (-want +got):\n%s", diff)
	}
}

// The rows fill several chunks, whose bounds move as resolvers leave and join.
func TestInventoriesAreComparedByID(t *testing.T) {
	const header = "id,users,anchors,observed_at,seen_before\n"
	r := rand.New(rand.NewPCG(1, 2))
	var earlier, later strings.Builder
	want := population.Difference{Fields: []string{"users", "anchors"}, TakenBack: true}
	most := 0
	for i := range 3 * population.ShardSize {
		id, users := fmt.Sprintf("r%05d", i), 1+r.IntN(1000)
		was := fmt.Sprintf("%s,%d,K1,2d,\n", id, users)
		is := was
		switch r.IntN(8) {
		case 0:
			is = ""
			want.Left++
			want.LeftUsers += int64(users)
			if users > most {
				want.LargestLeaver, most = id, users
			}
		case 1:
			was = ""
			want.Joined++
		case 2:
			is = fmt.Sprintf("%s,%d,K1 K2,3d,at 2d anchors K1\n", id, users)
			want.Observed++
		case 3:
			more := r.IntN(2)
			is = fmt.Sprintf("%s,%d,K1 K2,2d,\n", id, users+more)
			want.ShedUsers -= int64(more)
			want.Altered++
		}
		earlier.WriteString(was)
		later.WriteString(is)
	}
	wantDifference(t, want, []string{"a.csv", header + earlier.String()}, []string{"b.csv", header + later.String()})
}

func TestAGeneratedResolverStaysAsARowOfTheSameID(t *testing.T) {
	want := population.Difference{
		Left: 1, LeftUsers: 5, LargestLeaver: "home-4", Altered: 1, Fields: []string{"group"}, Profiles: true,
	}
	wantDifference(t, want,
		[]string{"a.yaml", "groups: [{name: home, count: 4, users: 5}]"},
		[]string{
			"b.yaml", "profiles: {box: {base: bind}}\ngroups: [{name: home, count: 2, users: 5}]",
			"b.csv", "id,group,users\nhome-3,surveyed,5\n",
		})
}

func TestAnObservationIsNewerOnlyBesideAllEarlierOnes(t *testing.T) {
	const header = "id,anchors,learned,observed_at,seen_before\na,"
	for _, c := range []struct {
		was, is string
		newer   bool
	}{
		{",,,", "K1 K2,,-9d,", true},
		{"K1,,,", "K1 K2,,60d,", true},
		{",K1,50d,", ",K1 K2,60d,at 50d learned K1", true},
		{",,50d,at 9d; at 20d", "K2,,60d,at 9d; at 20d; at 50d", true},
		{",,50d,at 9d; at 20d", "K2,,60d,at 9d; at 50d", false},
		{`,,"{uniform: [1d, 50d]}",`, `K2,,60d,"[{at: {uniform: [1d, 50d]}}]"`, true},
		{",K1,50d,", ",K1 K2,60d,", false},
		{"other,,,", "K1,,60d,", false},
		{"K2,,50d,at 9d", "K2,,60d,at 50d anchors K2", false},
		{"K1,,50d,", "K2,,60d,at 9d anchors K2; at 50d anchors K1", false},
		{"other,,-9d,", ",,,", false},
		{",K1 K2@50d,,", ",K1 K2@9d,20d,", false},
	} {
		roster := func(row string) *population.Roster { return bind(testPlan(), must.Have(combine("i.csv", header+row))) }
		if got := must.Have(population.Compare(t.Context(), roster(c.was), roster(c.is))); got.OnlyObserved() != c.newer {
			t.Errorf("%+v gives %+v", c, got)
		}
	}
}

func TestAnImportersMarkIsNoDifference(t *testing.T) {
	const header = "id,anchors,observed_at,assumed\na,"
	earlier := []string{"a.csv", header + "K1,,observed_at users"}
	wantDifference(t, population.Difference{Observed: 1}, earlier, []string{"b.csv", header + "K1 K2,60d,users"})
	wantDifference(t, population.Difference{Altered: 1, Fields: []string{"assumed"}},
		earlier, []string{"b.csv", header + "K1,,observed_at"})
}

// Clients pick their cache by its rank in the group, and rows rank by the text of their ids.
func TestListingAGroupsMembersAsRowsAltersThem(t *testing.T) {
	wantDifference(t, population.Difference{Altered: 2, Fields: []string{"group"}},
		[]string{"a.yaml", "groups: [{name: cache, count: 2}]"},
		[]string{"b.csv", "id,group\ncache-1,cache\ncache-2,cache"})
}
