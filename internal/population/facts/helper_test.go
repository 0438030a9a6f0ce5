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
