package facts_test

import (
	"slices"
	"strings"
	"testing"
)

func TestACopyOfTheSameDateAnswersNoDoubtButAMissingState(t *testing.T) {
	t.Parallel()
	const (
		copied     = "id,source,observed_at,updates,learned,candidates\na,"
		stuck      = `{updates: automatic, observed_at: null}, {updates: manual}`
		understood = copied + "files,30d,automatic,K1 K2@11d,"
		unread     = copied + "files,30d,opaque,K1 K2@11d,"
		nothing    = copied + "configuration,30d,opaque,,"
		stateless  = nothing + `"[` + stuck + `]"`
		forwards   = nothing + `"[` + stuck + `, {updates: manual, anchors: [K1], assumed: [upstream]}]"`
		table      = "id,source,observed_at,anchors,updates\na,signal,60d,K1 K2,automatic"
		inDoubt    = "unknown unknown"
	)
	for _, c := range []struct {
		name string
		rows []string
		want string
	}{
		{"a setting that was not understood", []string{unread}, inDoubt},
		{"a copy that may lack more than its state", []string{nothing}, inDoubt},
		{"a forwarder that nobody identified", []string{forwards}, inDoubt},
		{"the operator's doubt", []string{copied + "operator,30d,opaque,,"}, inDoubt},
		{"a later table of signals", []string{unread, table}, inDoubt},
		{"such a table and a forwarder", []string{unread, forwards, table}, inDoubt},
		{"a copy after the switch", []string{unread, copied + "files,110d,automatic,K1 K2,"}, "unknown validates"},
		{"a copy before it", []string{unread, copied + "files,60d,automatic,K1 K2,"}, healthy},
		{"a copy that lacks only its state", []string{stateless}, healthy},
		{"that and a later one", []string{stateless, copied + "files,110d,automatic,K1 K2,"}, healthy},
	} {
		rows := slices.Concat(c.rows, []string{understood})
		for range 2 {
			if pop := after(t, unbound, rows...); verdicts(t, pop) != c.want {
				t.Errorf("with %s it %s, as\n%s", c.name, verdicts(t, pop), written(t, pop))
			}
			slices.Reverse(rows)
		}
	}
	for _, doubt := range []string{unread, nothing, forwards} {
		if got := verdicts(t, after(t, unbound, understood, doubt, "-"+doubt)); got != healthy {
			t.Errorf("after the retraction of %q it %s", strings.TrimPrefix(doubt, copied), got)
		}
	}
}

func TestWithholdingTheStateOfAnUnreadCopyClearsNoTime(t *testing.T) {
	t.Parallel()
	const copied = "id,source,observed_at,updates,learned\na,"
	for _, unread := range []string{"files,110d,opaque,K1 K2", "configuration,110d,opaque,"} {
		pop := after(t, unbound, copied+"files,60d,automatic,K1 K2", copied+unread, copied+"files,120d,automatic,K1 K2")
		if got := verdicts(t, pop); got != "unknown validates" {
			t.Errorf("with %s it %s", unread, got)
		}
	}
}
