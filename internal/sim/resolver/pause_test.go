package resolver_test

import (
	"fmt"
	"strings"
	"testing"
)

// lastVerdict returns that of one resolver from day 120 on. B is published on day 10, and signs alone from day 60.
func lastVerdict(t *testing.T, fields, mends string) string {
	t.Helper()
	text := fmt.Sprintf(propertyPlan, date(0), "140d", "{publish: [A], sign: [A]}",
		"{id: publish, at: 10d, publish: [B]}, {id: switch, at: 60d, sign: [B]}, {id: last, at: 120d}")
	mends = strings.ReplaceAll(mends, "{from:", "{owners: [g], from:")
	_, records := verdictsOf(t, text, "groups: [{name: g, count: 1, "+fields+"}]\nmends: ["+mends+"]")
	return records["last"][0].Verdict.String()
}

func TestAPauseOfValidationKeepsTheStoredState(t *testing.T) {
	const (
		stale    = ", offline: [{at: 5d, for: 60d}]"
		newImage = ", installs: [{at: 90d, anchors: [A, B]}]"
		promised = "{from: 80d, validation: 'off'}, {from: 100d, validation: enforcing}"
		seen     = ", settings_before: [{at: 79d, changed_by: 80d, validation: enforcing}, " +
			"{at: 99d, changed_by: 100d, validation: 'off'}]"
	)
	for fields, want := range map[string]string{
		"software: unbound":                                      "validates",
		"software: knot":                                         "validates",
		"software: bind-9.20":                                    "validates",
		"software: bind-9.18":                                    "fails",
		"software: bind":                                         "fails",
		"software: bind" + newImage:                              "validates",
		"software: unbound" + stale + newImage:                   "fails",
		"software: bind-9.20" + stale + newImage:                 "fails",
		"software: bind-9.18" + stale + newImage:                 "validates",
		"software: bind" + stale + newImage:                      "fails",
		"software: rfc5011" + stale + newImage:                   "validates",
		"software: unbound, state: lost":                         "fails",
		"software: bind-9.18, observed_at: 70d, learned: [A, B]": "fails",
		"software: unbound, observed_at: 10d, learned: [A]":      "validates",
		"software: unbound, observed_at: 15d, learned: [A]":      "unknown",
		"software: dnsmasq, observed_at: 15d" + newImage:         "validates",
	} {
		if got := lastVerdict(t, fields, promised); got != want {
			t.Errorf("with %s and a promised pause, the verdict is %s", fields, got)
		}
		if got := lastVerdict(t, fields+seen, ""); got != want {
			t.Errorf("with %s and a pause that was seen, the verdict is %s", fields, got)
		}
	}
}

func TestWhatHappensInAPauseReachesTheStoredState(t *testing.T) {
	const off, on = "{from: 80d, validation: 'off'}, ", "{from: 100d, validation: enforcing}"
	for _, c := range []struct{ fields, mends, want string }{
		{"software: unbound, offline: [{at: 5d, for: 60d}]", off + "{from: 90d, add_keys: [B]}, " + on, "validates"},
		{"software: bind", "{from: 45d, validation: 'off'}, {from: 55d, validation: enforcing}", "validates"},
		{"software: bind, offline: [{at: 54d, for: 9d}]",
			"{from: 45d, validation: 'off'}, {from: 55d, validation: enforcing}", "unknown"},
		{"software: unbound, state: kept", off + "{from: 85d, state: lost}, {from: 90d, state: kept}, " + on, "fails"},
		{"software: unbound, validation: 'off', anchors: [A, B]", on, "validates"},
		{"software: unbound, validation: 'off', anchors: [A, B], learned: [A], observed_at: 90d", on, "fails"},
		{"software: unbound, validation: 'off', learned: [A], observed_at: 90d",
			"{from: 95d, add_keys: [B]}, " + on, "validates"},
	} {
		if got := lastVerdict(t, c.fields, c.mends); got != c.want {
			t.Errorf("with %s and %s, the verdict is %s", c.fields, c.mends, got)
		}
	}
}

func TestOnlyABINDThatRunsInAPauseDiscardsItsState(t *testing.T) {
	const (
		pause    = "{from: 40d, validation: 'off'}, {from: 50d, validation: enforcing}"
		newImage = ", installs: [{at: 30d, anchors: [A, B]}]"
	)
	for _, c := range []struct{ fields, mends, want string }{
		{"bind-9.18, offline: [{at: 5d, for: 60d}]" + newImage, pause, "fails"},
		{"bind-9.18, offline: [{at: 5d, for: 40d}]" + newImage, pause, "validates"},
		{"bind-9.18, offline: [{at: 5d, for: 45d}]" + newImage, pause, "fails"},
		{"bind-9.18, state: read-only, read_only_from: 3d" + newImage, pause + ", {from: 70d, state: kept}", "fails"},
		{"bind-9.18, offline: [{at: 69d, for: 22d}]",
			"{from: 70d, validation: 'off'}, {from: 90d, validation: enforcing}", "validates"},
		{"bind, offline: [{at: 69d, for: 22d}]",
			"{from: 70d, validation: 'off'}, {from: 90d, validation: enforcing}", "validates"},
		{"bind-9.18, validation: 'off', observed_at: 80d, learned: [A, B]", "{from: 90d, validation: enforcing}", "fails"},
		{"bind, anchors: [A, B], installs: [{at: 17d, anchors: [B]}]",
			"{from: 9d, validation: 'off'}, {from: 34d, validation: enforcing}", "fails"},
		{"bind, anchors: [A, B], offline: [{at: 48d, for: 61d}], installs: [{at: 79d, anchors: [A]}]",
			"{from: 45d, validation: 'off'}, {from: 62d, validation: enforcing}", "fails"},
		{"bind-9.20, validation: 'off', observed_at: 80d, learned: [A, B]",
			"{from: 90d, validation: enforcing}", "validates"},
	} {
		if got := lastVerdict(t, "software: "+c.fields, c.mends); got != c.want {
			t.Errorf("with %s and %s, the verdict is %s", c.fields, c.mends, got)
		}
	}
}
