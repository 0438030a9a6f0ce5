package facts_test

import (
	"strings"
	"testing"
)

func TestACopyWithoutADatePutsNoHelpersKeyIntoTheImage(t *testing.T) {
	t.Parallel()
	for state, want := range map[string]int64{"lost": 1, "kept": 0} {
		for _, files := range []string{"files,manual", "configuration,"} {
			const columns, host = "id,software,restarts,anchor_refresh,state,anchors", "\na,unbound,185d,every 1d,"
			registered := columns + ",source,updates" + host + state + ",K1 K2," + files
			for _, rows := range [][]string{
				{columns + host + state + ",K1", "id,anchors,source,updates\na,K1 K2," + files},
				{registered},
				{"id\nb", registered},
				{registered, "id,users\na,5"},
				{strings.Replace(registered, "every 1d", "", 1), "id,anchor_refresh\na,every 1d"},
			} {
				phases := phasesOf(t, after(t, rows[0], rows[1:]...))
				if last := phases[len(phases)-1]; last.Unknown != want || last.Fails != 0 {
					t.Errorf("after %q, %d are unknown and %d fail", rows, last.Unknown, last.Fails)
				}
			}
		}
	}
}

func TestAHelpersFileIsInDoubtWheneverTheStateIsSaidToBeLost(t *testing.T) {
	t.Parallel()
	for _, seen := range []string{"", "150d"} {
		const columns = "id,software,updates,restarts,anchors,source,assumed,observed_at,state\n"
		copied := columns + "a,unbound,manual,185d,K1 K2,files,anchor_refresh," + seen + ","
		const lost, earlier = "id,state\na,lost", "id,observed_at,state\na,140d,lost"
		for _, c := range []struct {
			rows    []string
			unknown int64
		}{
			{[]string{copied + "lost"}, 1},
			{[]string{copied, lost}, 1},
			{[]string{copied + "kept", "id,observed_at,state\na,160d,lost"}, 1},
			{[]string{"id\nb", copied, lost}, 1},
			{[]string{"id,state\na,lost", copied}, 1},
			{[]string{copied, earlier, "id,observed_at,state\na,190d,kept"}, 1},
			{[]string{copied}, 0},
			{[]string{copied, lost, "-" + lost}, 0},
			{[]string{copied, lost, "id,anchor_refresh\na,none"}, 0},
		} {
			phases := phasesOf(t, after(t, c.rows[0], c.rows[1:]...))
			if last := phases[len(phases)-1]; last.Unknown != c.unknown || last.Fails != 0 {
				t.Errorf("after %q, %d are unknown and %d fail", c.rows, last.Unknown, last.Fails)
			}
		}
	}
}

func TestAChangeMayCostAKeyThatWasSeenButOnlyFetched(t *testing.T) {
	t.Parallel()
	pop := after(t, "id,software,updates,anchor_refresh,anchors,observed_at,seen_before,settings_before\n"+
		"a,unbound,manual,every 7d,K1 K2,199d,at 170d anchors K1 K2,at 170d changed_by 199d state lost")
	if got := verdicts(t, pop); got != "unknown unknown" {
		t.Errorf("it %s", got)
	}
}
