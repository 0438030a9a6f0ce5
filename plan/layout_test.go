package plan

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
)

func withSites(t *testing.T, sites string) (*Plan, error) {
	t.Helper()
	return edited(t, "steps:", "sites: "+sites+"\nsteps:")
}

func TestADatedShareIsTakenFromTheOthersInProportion(t *testing.T) {
	p := must.Have(withSites(t, `[{name: a, share: 60%}, {name: b, changes: [{at: 30d, share: 0%, max_reply: 900}]},
  {name: c, from: 10d, share: 50%}, {name: d, from: 20d}]`))
	var got []string
	for _, layout := range must.Have(p.Validated()).Layouts() {
		for _, site := range layout.Sites {
			got = append(got, fmt.Sprint(site.Name, (site.Share+500)/(input.Whole/1000)))
		}
	}
	const want = "a600 b400 a300 b200 c500 a225 b150 c375 d250 a264 b0 c441 d294"
	if strings.Join(got, " ") != want {
		t.Errorf("got %v, want %s", got, want)
	}
	if before, after := p.SitesAt(30*input.Day - 1)[1], p.SitesAt(30 * input.Day)[1]; before.MaxReply != DefaultMaxReply ||
		after.MaxReply != 900 {
		t.Errorf("max_reply goes from %d to %d", before.MaxReply, after.MaxReply)
	}
}

func TestBadArrivalsAndChangesNameTheirCause(t *testing.T) {
	for sites, want := range map[string]string{
		"[{name: a, from: 1d}]":                                               "begin with a site that has no from",
		"[{name: a}, {name: b, from: 2d}, {name: c, from: 1d}]":               "the site c is out of order",
		"[{name: a}, {name: b, from: 2d, outages: [{from: 1d, for: 2d}]}]":    "before it is in service",
		"[{name: a, share: 50%}, {name: b, from: 2d, share: 50%}]":            "apart from those of sites with a from",
		"[{name: a, changes: [{at: 1d, share: 50%}]}]":                        "the shares cannot add up on",
		"[{name: a}, {name: b, share: 0%, changes: [{at: 1d, share: 50%}]}]":  "begins without a share",
		"[{name: a, changes: [{at: 1d}]}]":                                    "gives no setting",
		"[{name: a, changes: [{at: 1d, tcp_idle: 5s}]}]":                      "no effect without tcp_connections",
		"[{name: a, tcp_connections: 40, changes: [{at: 1d, tcp_idle: 1m}]}]": "under one query a second",
	} {
		if _, err := withSites(t, sites); fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", sites, err, want)
		}
	}
}

func TestSitesMayArriveAndChangeOnlyFromTheLastSavedStep(t *testing.T) {
	old := must.Have(edited(t, "", ""))
	for _, sites := range []string{
		"[{name: root}, {name: new, from: %s, propagation: 1h}]", "[{name: root, changes: [{at: %s, cookies: false}]}]",
	} {
		present := old.Steps[0].At
		timely := must.Have(withSites(t, fmt.Sprintf(sites, old.Date(present))))
		if err := CheckAmendment(old, timely, 1); err != nil || timely.HashBefore(present) != old.HashBefore(present) {
			t.Errorf("%s changes the past: %v", sites, err)
		}
		early := must.Have(withSites(t, fmt.Sprintf(sites, old.Date(present-1))))
		if err := CheckAmendment(old, early, 1); fault.KindOf(err) != fault.Refused {
			t.Errorf("%s a second earlier: got %v", sites, err)
		}
	}
}
