package population_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
)

// replaced gives a roster a whole new population, whose files are pairs of a name and a text.
func replaced(t *testing.T, r *population.Roster, files ...string) (*population.Roster, error) {
	t.Helper()
	next := bind(testPlan(), must.Have(combine(files...)))
	pop, err := r.Replace(t.Context(), nil, next)
	if pop == nil {
		return next, err
	}
	if err := pop.Check(testPlan()); err != nil {
		return nil, err
	}
	return bind(testPlan(), pop), nil
}

func TestANewPopulationKeepsTheUpdatesOfThoseWhoRemain(t *testing.T) {
	const first, seen = "id,users,tcp\na,5,\nb,6,false", "|id,updates,anchors,observed_at\na,manual,K1,20d"
	for _, c := range []struct{ before, rows, want string }{
		{first + seen, first, first + seen},
		{first + seen, "id,users,edns\na,9,1400\nc,1,", "id,users,edns\na,9,1400\nc,1," + seen},
		{first + seen, "id\nb", "id\nb"},
		{first + "|-id,tcp\nb,false", first, "id,users\na,5\nb,6"},
		{"id\nb" + seen, "id,users\na,5", "id,users\na,5" + seen},
		{first + "|id,upstream\na,b", first, first + "|id,upstream\na,b"},
		{first + "|id,upstream\na,b|id,loss\nb,1%", first, first + "|id,upstream\na,b|id,loss\nb,1%"},
	} {
		got := must.Have(replaced(t, after(t, c.before), "i.csv", c.rows))
		checkMembers(t, c.rows, membersOf(t, got), membersOf(t, after(t, c.want)))
	}
}

func TestAPopulationThatWasWrittenOutCanBeSentBack(t *testing.T) {
	r := after(t, "id,software,users\na,unbound,5\nb,bind,6|id,source,anchors,observed_at\na,signal,K1,70d"+
		"|id,users,updates,observed_at\nb,9,manual,3d|id,updates,observed_at\nb,automatic,9d")
	got := must.Have(replaced(t, r, "i.csv", string(must.Have(r.Files(t.Context()))[0].Data)))
	same(t, []any{r.Len(), must.Have(r.LastObserved())}, []any{got.Len(), must.Have(got.LastObserved())})
}

func TestANewPopulationIsRefusedRatherThanLoseAFact(t *testing.T) {
	r := after(t, "id,users,fragments\na,5,true\ncache,0,|id,tcp,users,upstream,group\na,true,7,cache,pilot")
	for want, files := range map[string][]string{
		"changes tcp,":   {"i.csv", "id,users,tcp\na,5,false\ncache,0,"},
		"changes users,": {"i.csv", "id,users\na,\ncache,0"},
		"changes group,": {"i.csv", "id,users,group\na,5,core\ncache,0,"},
		"unknown cache":  {"i.csv", "id,users\na,5"},
	} {
		if _, err := replaced(t, r, files...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if _, err := replaced(t, after(t, "id\ng-1|id,tcp\ng-1,false"), "g.yaml", "groups: [{name: g, count: 1}]"); err == nil {
		t.Error("a generated resolver takes the place of one with facts")
	}
}

func TestANewPopulationLosesNoFactToAnotherSpelling(t *testing.T) {
	for was, is := range map[string]string{
		"ns.example": "NS.example.", "2001:db8::1": "2001:DB8:0::1", "caf\u00e9": "cafe\u0301",
		"b\u00fccher.example": "xn--bcher-kva.example", "192.0.2.1": "::ffff:192.0.2.1",
	} {
		for _, ids := range [][2]string{{was, is}, {is, was}} {
			r := after(t, "id\n"+ids[0]+"|id,updates\n"+ids[0]+",manual")
			if _, err := replaced(t, r, "i.csv", "id\n"+ids[1]); err == nil || !strings.Contains(err.Error(), "would lose") {
				t.Errorf("%q: got %v", ids, err)
			}
		}
	}
}
