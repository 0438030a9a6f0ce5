package facts_test

import (
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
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

func TestACopyThatTakesThePlaceOfARegisteredOneIsNotRoutine(t *testing.T) {
	t.Parallel()
	const (
		copied     = "id,stated,source,observed_at,updates,validation,learned,candidates\na,none,"
		stuck      = `"[{updates: automatic, observed_at: null}, {updates: manual}]"`
		understood = copied + "files,30d,automatic,enforcing,K1 K2@11d,"
	)
	for registered, isRoutine := range map[string]bool{
		copied + "files,30d,opaque,enforcing,K1 K2@11d,":        false,
		copied + "configuration,30d,opaque,enforcing,,":         false,
		copied + "files,30d,automatic,permissive,K1 K2@11d,":    false,
		copied + "files,29d,opaque,permissive,K1 K2@11d,":       true,
		copied + "configuration,30d,opaque,enforcing,," + stuck: true,
		copied + "operator,30d,opaque,,,":                       true,
		understood:                                              true,
	} {
		was, is := after(t, registered), after(t, registered, understood)
		if got := must.Have(population.Compare(t.Context(), bind(was), bind(is))); (len(got.NotRoutine) == 0) != isRoutine {
			t.Errorf("after %q, what is not routine is %v", strings.TrimPrefix(registered, copied), got.NotRoutine)
		}
	}
}

func TestACopyWithoutAStateThatEndsARegisteredDoubtIsNotRoutine(t *testing.T) {
	t.Parallel()
	const (
		copied    = "id,stated,source,observed_at,learned,updates,candidates\na,none,files,30d,K1 K2@11d,"
		stateless = "id,stated,source,anchors,assumed,observed_at\na,none,configuration,K1 K2,updates,"
		forwards  = `opaque,"[{updates: automatic}, {updates: manual, anchors: [K1], assumed: [upstream]}]"`
	)
	for _, c := range []struct {
		registered, date string
		isRoutine        bool
	}{{forwards, "30d", false}, {"opaque,", "30d", false}, {forwards, "31d", true}, {"automatic,", "30d", true}} {
		was, is := after(t, copied+c.registered), after(t, copied+c.registered, stateless+c.date)
		got := must.Have(population.Compare(t.Context(), bind(was), bind(is)))
		if (len(got.NotRoutine) == 0) != c.isRoutine {
			t.Errorf("after %s and a copy at %s, what is not routine is %v", c.registered, c.date, got.NotRoutine)
		}
	}
}

func TestWithholdingTheStateOfALaterCopyClearsNoTime(t *testing.T) {
	t.Parallel()
	const (
		copied   = "id,source,observed_at,learned,updates,candidates\na,files,60d,K1 K2,"
		forwards = "id,source,observed_at,updates,candidates\na,configuration,60d,opaque," +
			`"[{updates: automatic}, {updates: manual, anchors: [K1], assumed: [upstream]}]"`
		stateless = "id,source,anchors,assumed,observed_at\na,configuration,K1 K2,updates,"
	)
	for _, doubt := range [][]string{{copied + "automatic,", copied + "opaque,"}, {forwards}} {
		for first, want := range map[string]string{"110d": "unknown validates", "70d": healthy} {
			pop := after(t, unbound, slices.Concat(doubt, []string{stateless + first, stateless + "250d"})...)
			if got := verdicts(t, pop); got != want {
				t.Errorf("after %q and a copy at %s it %s, as\n%s", doubt, first, got, written(t, pop))
			}
		}
	}
}

func TestALaterCopyClearsNoTimeOfAnUnreadFirstOne(t *testing.T) {
	t.Parallel()
	const copied = "id,source,learned,observed_at,updates\na,files,K1 K2,"
	if got := verdicts(t, after(t, unbound, copied+"60d,opaque", copied+"110d,automatic")); got != "unknown validates" {
		t.Errorf("it %s", got)
	}
}
