package population_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

func updated(t *testing.T, updates ...string) (*plan.Plan, *population.Roster) {
	t.Helper()
	p := must.Have(plan.Read("../../examples/textbook/plan.yaml"))
	r := bind(p, must.Have(population.Parse("rows.csv", []byte("id\nbank\noffice-2"))))
	for _, update := range updates {
		r, _ = revise(t, p, r, update)
	}
	return p, r
}

func TestAnUpdatedRosterHasTheFirstDateOfItsFiles(t *testing.T) {
	for _, updates := range [][]string{
		{"id,owner,observed_at\nbank,Bank,-20d"},
		{"id,anchors,observed_at\nbank,K1,-20d"},
		{"id,restarts\nbank,at -90d", "id,restarts\nbank,at 40d"},
		{"id,born\nbank,-90d", "-id,born\nbank,-90d"},
		{"id,software\nbank,dnsmasq", "id,software,observed_at\nbank,bind,120d"},
		{"id,tcp\nbank,false", "id,tcp,observed_at\nbank,true,120d"},
		{"id,tcp,source,observed_at\nnew,true,traffic,5d"},
	} {
		p, r := updated(t, updates...)
		fresh := bind(p, must.Have(population.Combine(must.Have(r.Files(t.Context()))...)))
		if got, want := r.Timeline().FirstDate, fresh.Timeline().FirstDate; got != want {
			t.Errorf("after %q it is %d, and theirs is %d", updates, got, want)
		}
	}
}

func TestAGroupThatIsAddedAfterAnUpdateRepeatsNoID(t *testing.T) {
	_, r := updated(t, "id,owner\nbank,Bank\nshop-3,Shop")
	for group, repeats := range map[string]bool{
		"office, count: 1": false, "office, count: 2": true, "shop, count: 2": false, "shop, count: 30": true,
	} {
		_, err := r.Extend(t.Context(), population.Source{Name: "more.yaml", Data: []byte("groups: [{name: " + group + "}]")})
		if (err != nil) != repeats || repeats && !strings.Contains(err.Error(), "duplicate id") {
			t.Errorf("%s: %v", group, err)
		}
	}
}

func TestAnEmptyColumnOfAnUpdateChangesNothing(t *testing.T) {
	const first = "id,software\nisp,bind"
	_, want := updated(t, first, "id,validation,observed_at\nisp,enforcing,59d")
	for _, field := range population.Fields() {
		if field != "validation" && field != "observed_at" {
			_, got := updated(t, first, "id,"+field+",validation,observed_at\nisp,,enforcing,59d")
			checkMembers(t, "an empty "+field, membersOf(t, got), membersOf(t, want))
		}
	}
}

func TestGroupsThatAnEarlierReleaseCountedOtherwiseAreCarriedOver(t *testing.T) {
	p, r := updated(t)
	_, pop := revise(t, p, r, "id,group\nbank,one")
	pop.Manifest.Format, pop.Manifest.Groups[1].Name = 3, "two"
	old := bind(p, pop)
	carried := must.Have(old.CarryOver(t.Context(), nil))
	if _, err := population.Compare(t.Context(), old, carried); err != nil || membersOf(t, carried)[0].Group != "one" {
		t.Errorf("%v: %v", membersOf(t, carried)[0].Group, err)
	}
}
