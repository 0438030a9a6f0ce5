package remedy

import (
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population/populationtest"
	"halvard.example/rollcall/report"
)

func summaries(r *Result) string {
	var lines []string
	for _, o := range r.Options {
		lines = append(lines, string(o.Lever)+": "+o.Summary)
	}
	return strings.Join(lines, "\n")
}

const (
	starved = "sites: [{name: islands, udp_per_second: 2}]\n"
	// Of 100 users, 60 restart together on day 30, and 40 never get the new key.
	stormAndStale = `groups:
  - {name: fleet, count: 60, owner: maker, restarts: {at: 30d}}
  - {name: stuck, count: 1, owner: bank, users: 38, updates: manual}
  - {name: few, count: 1, owner: shop, users: 2, updates: manual}`
)

func TestOptions(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, plan, population, want, owners string }{
		{"a go needs none", limited, "groups: [{name: sound, count: 3}]", "", ""},
		{"a cache's owner answers for its clients", limited, `groups:
  - {name: cache, count: 1, owner: isp, users: 0, updates: manual, forwarding: strict}
  - {name: client, count: 9, owner: {zipf: {among: 9, exponent: 0}}, upstream: cache}`,
			"owners: Mend the resolvers of 1 owner by 2027-05-31.", "isp"},
		{"a group stands in for an owner", limited, "groups: [{name: stuck, count: 3, updates: manual}]",
			"owners: Mend the resolvers of 1 owner by 2027-05-31.", "stuck"},
		{"a key in the image settles a maker's candidates", limited,
			"groups: [{name: box, count: 3, owner: maker, updates: opaque, candidates: [{updates: automatic}, {updates: manual}]}]",
			"owners: Mend the resolvers of 1 owner by 2027-05-31.", "maker"},
		{"only time mends a timing rule", strings.Replace(limited, "at: 60d", "at: 40d", 1), "groups: [{name: ready, count: 3, anchors: [K1, K2]}]",
			"later: Take switch and what follows 2 days later.", ""},
		{"a timing rule and a stale key", strings.Replace(limited, "at: 60d", "at: 40d", 1), "groups: [{name: stuck, count: 3, updates: manual}]",
			"mixture: Mend the resolvers of 1 owner by 2027-05-13, and take switch and what follows 2 days later.", "stuck"},
		{"no one lever is enough", limited + starved, stormAndStale,
			"mixture: Mend the resolvers of 1 owner by 2027-05-31, and add 17 a second to the capacity of 1 site.", "bank"},
	} {
		result := find(t, c.plan, groups(c.population))
		if got := summaries(result); got != c.want {
			t.Errorf("%s:\n got %s\nwant %s", c.name, got, c.want)
		} else if got != "" && strings.Join(names(result.Options[0].Owners), " ") != c.owners {
			t.Errorf("%s: the owners are %q, want %s", c.name, names(result.Options[0].Owners), c.owners)
		}
	}
}

func TestOwnersAreAskedOnlyForWhatTheirTroublesNeed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ limits, fields, want string }{
		{"", "updates: manual", "By 2027-05-31: Install K1 and K2."},
		{"", "tcp: false", "By 2027-06-20: Allow TCP to port 53."},
		{"", "clock_offset: 30d", "By 2027-04-01: Set the clocks."},
		{"except: [clock-error], ", "clock_offset: {mix: [{share: 50%, value: 30d}, {share: 50%}]}, updates: manual", "By 2027-05-31: Install K1 and K2."},
		{"", "updates: manual, anchors: [other]", "By 2027-04-01: Install K1. By 2027-05-31: Install K1 and K2."},
		{"", "validation: permissive, updates: manual", "By 2027-05-31: Install K1 and K2."},
		{"", "validation: off", "By 2027-04-01: Enforce validation."},
		// Unbound ignores an installed key while it has a state of its own.
		{"", "software: unbound, offline: {at: 5d, for: 50d}", "By 2027-05-31: Replace the stored keys of any resolver that fails for want of one, within a day."},
	} {
		text := strings.Replace(limited, "limits: {", "limits: {"+c.limits, 1)
		var got []string
		if o := find(t, text, groups("groups: [{name: g, count: 8, "+c.fields+"}]")).option(Owners); o != nil {
			for _, ask := range o.Asks {
				got = append(got, ask.String())
			}
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s:\n got %q\nwant %s", c.fields, got, c.want)
		}
	}
}

// Of 100 users 5 may fail. Nothing is known of 13, and 10 never get the new key.
const unknowns = `groups:
  - {name: sound, count: 1, users: 77}
  - {name: big, count: 2, owner: big-maker, users: 5, updates: opaque}
  - {name: small, count: 3, owner: small-maker, updates: opaque}
  - {name: stuck, count: 10, owner: bank, updates: manual}`

func TestWhereNothingHelpsItShowsTheClosestAndWhomToTest(t *testing.T) {
	t.Parallel()
	result := find(t, limited, groups(unknowns))
	if len(result.Options) > 0 || result.Closest == nil || result.Closest.Decision != report.Undecided || result.Closest.Margin != -8 {
		t.Fatalf("got %d options, and the closest is %+v", len(result.Options), result.Closest)
	}
	if got := names(result.Closest.Owners); !slices.Equal(got, []string{"bank"}) {
		t.Errorf("the closest has %q mend, want the bank", got)
	}
	if got := result.TestFirst; len(got) != 1 || got[0].Name != "big-maker" || got[0].Resolvers != 2 || got[0].Users != 10 {
		t.Errorf("test first: %+v, want the 10 users of big-maker", got)
	}
}

func TestARealRolloverKeepsItsPast(t *testing.T) {
	t.Parallel()
	const fleet = `groups:
  - {name: fleet, count: 60, restarts: {at: 70d}, anchors: [K1, K2]}
  - {name: slow, count: 1, users: 40, updates: manual, installs: [{at: 64d, anchors: [K1, K2]}]}`
	for _, c := range []struct {
		sites string
		steps []string
		want  string
	}{
		{"", []string{"publish"}, "owners: Mend the resolvers of 1 owner by 2027-05-31.\nlater: Take switch and what follows 1 day later."},
		{starved, []string{"publish"}, "mixture"},
		{"", []string{"publish", "switch"}, "owners: Mend the resolvers of 1 owner by 2027-06-01."},
		{"", []string{"publish", "switch", "revoke"}, ""},
	} {
		svc, p := servicetest.Eager{Cluster: servicetest.New()}, parse(limited+c.sites)
		run := svc.Start(t, service.RehearseRequest{Run: "real", Seed: seed, Actual: true}, limited+c.sites, groups(fleet))
		for i, step := range c.steps {
			must.Have(svc.Step(t.Context(), stepRequest(run, step, p.Time(p.Steps[i].At))))
			run = svc.Compute(t, "real")
		}
		result := findFor(t, svc, run, p)
		if got := summaries(result); !strings.HasPrefix(got, c.want) || c.want == "" && result.Past != "switch" {
			t.Errorf("after %s:\n got %s\nwant %s", c.steps, got, c.want)
		}
		for _, o := range result.Options {
			if err := plan.CheckAmendment(p, planOf(o), len(c.steps)); err != nil {
				t.Errorf("after %s: %s %v", c.steps, o.Summary, err)
			}
		}
	}
}

func stepRequest(run journal.Run, step string, at time.Time) service.StepRequest {
	return service.StepRequest{Run: run.Name, Step: step, PerformedAt: at, Note: "done", Reason: "a test", Seal: run.Seal}
}

func TestRandomRunsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	options := 0
	for number := range uint64(12) {
		c := populationtest.Sized(number, 12)
		p, _ := c.Load(t)
		for _, finding := range must.Have(check.Plan(p)).Findings {
			if finding.Rule == "ends-too-soon" { // No option could be a go.
				p.End = finding.Earliest.Unix() - p.Start.Unix()
			}
		}
		p.Limits = &plan.Limits{UsersFailingPPB: int64(3+number%6) * input.Whole / 10, After: input.Hour}
		options += len(find(t, string(must.Have(p.YAML())), groups(c.Groups), rows(c.Inventory)).Options)
	}
	if options == 0 {
		t.Error("no case has an option")
	}
}
