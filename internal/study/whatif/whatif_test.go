package whatif_test

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/whatif"
	"halvard.example/rollcall/plan"
)

const (
	limits = "limits: {users_failing: 5%}\n"
	base   = servicetest.Plan + limits +
		"sites: [{name: a, share: 100%, udp_per_second: 50, changes: [{at: 70d, udp_per_second: 90}]}]\n"
)

func parse(text string) *plan.Plan { return must.Have(plan.Parse("plan.yaml", []byte(text))) }

func draft(run journal.Run, query string) *whatif.Draft {
	values := must.Have(url.ParseQuery(query))
	return must.Have(whatif.New(run, parse(base), values, values.Has("along")))
}

var published = journal.Run{Actual: true, Saved: 1}

func TestADraftIsThePlanThatAnEditedFileGives(t *testing.T) {
	for _, c := range []struct {
		run   journal.Run
		query string
		edits []string
	}{
		{query: "at-1=+65d+", edits: []string{"60d", "65d"}},
		{query: "at-1=%2B30d&along", edits: []string{"60d", "90d", "80d", "110d", "120d", "150d"}},
		{query: "at-1=130d&at-2=140d&end=%2B40d", edits: []string{"60d", "130d", "80d", "140d", "120d", "160d"}},
		{query: "dnskey_ttl=1h", edits: []string{"48h", "1h"}},
		{query: "max_ttl=48h", edits: []string{"48h", "48h\n  max_ttl: 48h"}},
		{query: "ttl-1=1h", edits: []string{"60d", "60d, dnskey_ttl: 1h"}},
		{query: "udp-0-0=&tcp-0-0=7&udp-0-1=8", edits: []string{"udp_per_second: 50", "tcp_per_second: 7", ": 90", ": 8"}},
		{query: "peak=9%25&for=1h", edits: []string{"5%}", "5%, peak: 9%, for: 1h}"}},
		{query: "users_failing=", edits: []string{limits, ""}},
		{published, "at-0=11d&dnskey_ttl=1h", nil},
		{published, "udp-0-0=60", []string{"changes: [", "changes: [{at: 10d, udp_per_second: 60}, "}},
	} {
		want := parse(strings.NewReplacer(c.edits...).Replace(base))
		if got := draft(c.run, c.query).Plan; got == nil || got.Hash() != want.Hash() {
			t.Errorf("%s gives %+v, want %+v", c.query, got, want)
		}
	}
}

func TestNewLimitsHaveTheDefaultsOfAFile(t *testing.T) {
	d := must.Have(whatif.New(journal.Run{}, parse(servicetest.Plan),
		url.Values{"users_failing": {"5%"}}, false))
	if d.Plan.Hash() != parse(servicetest.Plan+limits).Hash() {
		t.Errorf("got %+v", d.Plan.Limits)
	}
}

func TestEachMistakeStandsAtItsField(t *testing.T) {
	for query, want := range map[string]string{
		"at-0=11d&at-1=soon&dnskey_ttl=1h&tcp-0-0=many": "at-1 tcp-0-0",
		"max_ttl=0s&ttl-1=0s":                           "max_ttl ttl-1",
		"at-1=90d":                                      "at-1",
		"at-1=90d&at-2=100d&after=x":                    "after",
		"at-1=":                                         "at-1",
		"end=9y":                                        "end",
		"dnskey_ttl=-1h&udp-0-0=-1":                     "dnskey_ttl udp-0-0",
		"resign_every=1s":                               "resign_every",
		"users_failing=&peak=9%25":                      "peak",
	} {
		d := draft(journal.Run{}, query)
		var got []string
		for _, f := range d.Changes() {
			if f.Error != nil {
				got = append(got, f.Key)
			}
			if f.Error != nil && strings.Contains(f.Error.Error(), "--") {
				t.Errorf("%s: a form has no flags: %v", query, f.Error)
			}
		}
		if strings.Join(got, " ") != want || d.Plan != nil {
			t.Errorf("%s: mistakes in %q, want %q", query, got, want)
		}
	}
}

func TestATrialEqualsAFreshRehearsalOnTheSameSeeds(t *testing.T) {
	for _, seeds := range [][]uint64{{7}, {7, 9}} {
		for _, query := range []string{"at-2=90d", "dnskey_ttl=1h", "users_failing=50%25"} {
			cluster := servicetest.Eager{Cluster: servicetest.New()}
			start := func(name, text string) journal.Run {
				return cluster.Start(t, service.RehearseRequest{Run: name, Seeds: seeds}, text,
					servicetest.Groups(servicetest.Population))
			}
			d := draft(start("first", base), query)
			got := must.Have(d.Trial("trial").Start(t.Context(), cluster))
			want := start("fresh", string(must.Have(d.Plan.YAML())))
			alike := func(a, b journal.Phase) bool { return a.Seal != nil && *a.Seal == *b.Seal }
			if !slices.EqualFunc(got.Phases, want.Phases, alike) || !slices.Equal(got.AllSeeds(), seeds) {
				t.Errorf("%s on %v: got %+v, want %+v", query, seeds, got, want)
			}
		}
	}
}
