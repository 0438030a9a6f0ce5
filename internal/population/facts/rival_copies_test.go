package facts_test

import (
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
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

func TestItIsOfNoAccountWhichCopyOfADateWasRegistered(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const copied = "id,software,source,observed_at,updates,validation,anchors,learned,assumed,candidates\na,unbound,"
	copies := []string{
		"files,30d,automatic,enforcing,K1,K1 K2@11d,,",
		"files,30d,opaque,enforcing,K1,K1 K2@11d,,",
		"files,30d,automatic,off,K1,K1 K2@11d,,",
		"files,30d,manual,enforcing,K1,,,",
		"configuration,30d,opaque,enforcing,,,,",
		"configuration,30d,,enforcing,K1 K2,,updates,",
		`configuration,30d,opaque,enforcing,,,,"[{updates: automatic, observed_at: null}, {updates: manual}]"`,
		`files,30d,opaque,enforcing,K1,K1 K2@11d,,"[{updates: automatic}, {updates: manual, anchors: [K1], assumed: [upstream]}]"`,
		`files,30d,opaque,enforcing,K1,,,"[{updates: package}, {updates: package, anchors: [K1, K2]}]"`,
		"operator,30d,opaque,enforcing,,,,",
	}
	for i, one := range copies {
		alone := verdicts(t, after(t, copied+one))
		if got := verdicts(t, after(t, copied+one, strings.Replace(copied+one, "\n", ",owner\n", 1)+",Bank")); got != alone {
			t.Errorf("%s is %s alone, and %s once it is sent again with an owner", one, alone, got)
		}
		for _, other := range copies[:i] {
			a, b := verdicts(t, after(t, copied+one, copied+other)), verdicts(t, after(t, copied+other, copied+one))
			if a != b {
				t.Errorf("%s and then %s give %s, and the other way round %s", one, other, a, b)
			}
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
