package population_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
)

// after registers the first of some files, which bars divide, and revises that with each of the others.
func after(t *testing.T, files string) *population.Roster {
	t.Helper()
	p, texts := testPlan(), strings.Split(files, "|")
	roster := bind(p, must.Have(combine("i.csv", texts[0])))
	for _, text := range texts[1:] {
		roster, _ = revise(t, p, roster, text)
	}
	return roster
}

func TestARetractionTakesJustItsOwnRow(t *testing.T) {
	const first = "id,tcp,users\na,false,5"
	for before, wrong := range map[string]string{
		first + "|id,updates\na,manual":                "id,updates,users\na,manual,9",
		first + "|id,updates,observed_at\na,manual,3d": "id,updates,users,observed_at\na,manual,9,3d",
		first + "|id,anchors,observed_at\na,K1,3d": "id,anchors,observed_at,seen_before\n" +
			`a,K2,5d,"[{at: 3d, anchors: [K1]}]"`,
		first + "|id,users\nb,3": "id,software,users\nb,,4",
		first:                    first,
	} {
		got := after(t, before+"|"+wrong+"|-"+wrong+"|-"+wrong)
		checkMembers(t, wrong, membersOf(t, got), membersOf(t, after(t, before)))
	}
}

func TestARegisteredValueCanBeRetracted(t *testing.T) {
	got := after(t, "id,tcp,users\na,false,5|-id,tcp\na,false")
	checkMembers(t, "tcp", membersOf(t, got), membersOf(t, after(t, "id,users\na,5")))
}

func TestARetractionThatMatchesNothingIsRefused(t *testing.T) {
	roster := after(t, "id,tcp\na,true|id,tcp,observed_at\na,true,3d")
	if _, _, err := roster.Revise(t.Context(), populationtest.Revision("-id,tcp,observed_at\na,true,4d")); err == nil {
		t.Error("it is confirmed")
	}
}

func TestTheLatestLabelStands(t *testing.T) {
	if got := membersOf(t, after(t, "id,users,observed_at\na,500,9d|id,users,observed_at\na,1,3d"))[0]; got.Users != 500 {
		t.Errorf("it has %d users", got.Users)
	}
	moved := after(t, "id\na|id,group,observed_at\na,pilot,3d|id,group,observed_at\na,inventory,4d")
	if got := membersOf(t, moved)[0]; got.Group != "inventory" {
		t.Errorf("it is in %s", got.Group)
	}
}
