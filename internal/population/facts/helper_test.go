package facts_test

import (
	"strings"
	"testing"
)

func TestACopyWithoutADatePutsNoHelpersKeyIntoTheImage(t *testing.T) {
	t.Parallel()
	for state, want := range map[string]string{"lost": "unknown", "kept": "validates"} {
		for _, files := range []string{"files,manual", "configuration,"} {
			pop := after(t, "id,software,restarts,anchors,anchor_refresh,state\na,unbound,185d,K1,every 1d,"+state,
				"id,anchors,source,updates\na,K1 K2,"+files)
			if got := verdicts(t, pop); !strings.HasSuffix(got, want) {
				t.Errorf("with its state %s and a copy of %s, it %s", state, files, got)
			}
		}
	}
}
