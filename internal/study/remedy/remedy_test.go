package remedy

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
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
	testsize.Long(t)
	t.Parallel()
	for _, c := range []struct{ name, plan, population, want, owners string }{
		{"a go needs none", limited, "groups: [{name: sound, count: 3}]", "", ""},
		{"a cache's owner answers for its clients", limited, `groups:
  - {name: cache, count: 1, owner: isp, users: 0, updates: manual, forwarding: strict}
  - {name: client, count: 9, owner: {zipf: {among: 9, exponent: 0}}, upstream: cache}`,
			"owners: Fix the resolvers of 1 owner by 2027-05-30.", "isp"},
		{"a group stands in for an owner", limited, "groups: [{name: stuck, count: 3, updates: manual}]",
			"owners: Fix the resolvers of 1 owner by 2027-05-30.", "stuck"},
		{"a key in the image settles a maker's candidates", limited,
			"groups: [{name: box, count: 3, owner: maker, updates: opaque, candidates: [{updates: automatic}, " +
				"{updates: manual}]}]",
			"owners: Fix the resolvers of 1 owner by 2027-05-30.", "maker"},
		{"only time mends a timing rule", strings.Replace(limited, "at: 60d", "at: 40d", 1),
			"groups: [{name: ready, count: 3, anchors: [K1, K2]}]",
			"later: Take switch and what follows 2 days later.", ""},
		{"a timing rule and a stale key", strings.Replace(limited, "at: 60d", "at: 40d", 1),
			"groups: [{name: stuck, count: 3, updates: manual}]",
			"mixture: Fix the resolvers of 1 owner by 2027-05-12, and take switch and what follows 2 days later.",
			"stuck"},
		{"a plan that ends too soon", strings.Replace(limited, "end: 120d", "end: 81d", 1),
			"groups: [{name: sound, count: 3}]",
			"mixture: Let the plan run until 2027-06-22.", ""},
		// Each of the 60 has three tries, so it takes about 20 a second.
		{"no one lever is enough", brief + starved, strings.Replace(stormAndStale, "30d", "59d", 1),
			"mixture: Fix the resolvers of 1 owner by 2027-05-30, " +
				"and add (1[89]|2[0-4]) a second to the capacity of 1 site.", "bank"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			result := find(t, c.plan, groups(c.population))
			if got := summaries(result); !regexp.MustCompile("^" + c.want + "$").MatchString(got) {
				t.Errorf("got %s\nwant %s", got, c.want)
			} else if got != "" && strings.Join(names(result.Options[0].Owners), " ") != c.owners {
				t.Errorf("the owners are %q, want %s", names(result.Options[0].Owners), c.owners)
			}
		})
	}
}

// asksOf writes the date and the first two words of each.
func asksOf(o *Option, owner string) string {
	var asks []string
	for _, ask := range o.AsksOf(owner) {
		asks = append(asks, ask.By.Format("01-02 ")+strings.Join(strings.Fields(ask.What)[:2], " "))
	}
	return strings.Join(asks, "; ")
}

func TestEachOwnerIsAskedOnlyForWhatTheirTroublesNeed(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	owners := []struct{ name, fields, want string }{
		{"static", "updates: manual", "05-30 Add K2"},
		{"firewall", "tcp: false", "06-19 Allow TCP"},
		{"clock", "clock_offset: 30d", "03-31 Set the"},
		{"both", "updates: manual, tcp: false", "05-30 Add K2; 06-19 Allow TCP"},
		{"wrong-key", "updates: manual, anchors: [other]", "03-31 Add K1; 05-30 Add K2"},
		{"permissive", "validation: permissive, updates: manual", "05-30 Add K2"},
		{"off", "validation: off", "03-31 Enforce validation,"},
		{"disk", "software: unbound, state: read-only", "03-31 Keep the"},
		{"stored-state", "software: unbound, offline: {at: 5d, for: 50d}", "05-30 Add K2"},
		{"old-package", "updates: package, installs: [{at: 70d, anchors: [K1]}]", "05-30 From then"},
	}
	population := "groups:\n"
	for _, o := range owners {
		population += "  - {name: " + o.name + ", count: 2, " + o.fields + "}\n"
	}
	text := strings.Replace(limited, "5%, after: 72h", "5%, after: 72h, for: 30h", 1)
	option := find(t, text, groups(population)).option(Owners)
	if option == nil {
		t.Fatal("there is no option")
	}
	for _, o := range owners {
		if got := asksOf(option, o.name); got != o.want {
			t.Errorf("%s is asked for %q, want %q", o.name, got, o.want)
		}
	}
}

func TestNobodyIsAskedForWhatTheLimitsLeaveOut(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	text := strings.Replace(limited, "limits: {", "limits: {except: [clock-error], ", 1)
	fleet := groups("groups: [{name: g, count: 8, updates: manual, clock_offset: {mix: [{share: 50%, value: 30d}, " +
		"{share: 50%}]}}]")
	if got := asksOf(find(t, text, fleet).option(Owners), "g"); got != "05-30 Add K2" {
		t.Errorf("got %q", got)
	}
}

func TestTheLastSecondOfTheLastDayIsInTime(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	text := strings.NewReplacer("at: 60d", "at: 60d9h", "after: 72h, peak: 100%", "after: 0s").Replace(limited)
	const group = "groups: [{name: g, count: 4, software: knot, learned: [K1], observed_at: 50d, restarts: " +
		"{every: 1h}}]\n"
	ask := find(t, text, groups(group)).option(Owners).Asks[0]
	for lateBy, want := range map[time.Duration]report.Decision{0: report.Go, 12 * time.Hour: report.NoGo} {
		done := input.FormatDate(ask.By.Add(day - time.Second + lateBy))
		mended := groups(group + "mends: [{owners: [g], add_keys: [K2], from: " + done + "}]")
		if got := decide(t, parse(text), mended).Decision; got != want {
			t.Errorf("done on %s it is %s, want %s", done, got, want)
		}
	}
}

func TestRowsWithoutAnOwnerAreNotMended(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const inventory = "id,group,owner,users,updates\nsound,,,80,\na,scan,,10,manual\nb,scan,,10,manual\n"
	result := find(t, limited, rows(inventory))
	if len(result.Options) > 0 || result.Ownerless.Resolvers != 2 ||
		!strings.Contains(result.Outcome(), "find their owners") {
		t.Errorf("%s\n%s", result.Outcome(), summaries(result))
	}
	if o := find(t, limited, rows(strings.ReplaceAll(inventory, "scan,", "scan,mill"))).option(Owners); o == nil {
		t.Error("with an owner there is no option either")
	}
}

func TestOptionsHoldWithSeedsThatTheSearchNeverSaw(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for lever, fleet := range map[Lever]string{
		Later: "owner: maker, updates: package, installs: [{at: {lognormal: {median: 45d, sigma: 0.4}}, anchors: " +
			"[K1, K2]}]",
		Owners: "owner: {zipf: {among: 25, exponent: 0.6}}, updates: {mix: [{share: 12%, value: manual}, " +
			"{share: 88%}]}",
	} {
		o := find(t, limited, groups("groups: [{name: g, count: 120, "+fleet+"}]")).option(lever)
		if o == nil {
			t.Fatalf("there is no option %s", lever)
		}
		if o.Goes < enoughSeeds || goes(t, o) < enoughSeeds {
			t.Errorf("%s: %s %s It is a go with %d new seeds.", lever, o.Summary, o.Outcome(), goes(t, o))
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
	if len(result.Options) > 0 || result.Closest == nil || result.Closest.Decision != report.Undecided ||
		result.Closest.Margin != -8 {
		t.Fatalf("got %d options, and the closest is %+v", len(result.Options), result.Closest)
	}
	if got := names(result.Closest.Owners); !slices.Equal(got, []string{"bank"}) {
		t.Errorf("the closest has %q mend, want the bank", got)
	}
	if got := result.TestFirst; len(got) != 1 || got[0].Name != "big-maker" || got[0].Resolvers != 2 ||
		got[0].Users != 10 {
		t.Errorf("test first: %+v, want the 10 users of big-maker", got)
	}
}

func TestARealRolloverKeepsItsPast(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const fleet = `groups:
  - {name: fleet, count: 60, restarts: {at: 59d}, anchors: [K1, K2]}
  - {name: slow, count: 1, users: 40, updates: manual, installs: [{at: 64d, anchors: [K1, K2]}]}`
	for _, c := range []struct {
		sites string
		steps []string
		want  string
	}{
		{"", []string{"publish"},
			"owners: Fix the resolvers of 1 owner by 2027-05-30.\nlater: Take switch and what follows 1 day later."},
		{starved, []string{"publish"}, "mixture"},
		{"", []string{"publish", "switch"}, "owners: Fix the resolvers of 1 owner by 2027-05-31."},
		{"", []string{"publish", "switch", "revoke"}, ""},
	} {
		svc, p := servicetest.Eager{Cluster: servicetest.New()}, parse(brief+c.sites)
		run := svc.Start(t, service.RehearseRequest{Run: "real", Seed: seed, Actual: true}, brief+c.sites,
			groups(fleet))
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

func TestARemedyBeginsAtTheLatestObservation(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	// The switch was on day 60 and the mill has failed since. Somebody else's resolver was looked at on day 70.
	const inventory = "id,owner,users,updates,learned,observed_at\nsound,,89,,,\nm,mill,10,manual,,\n" +
		"seen,,1,,K1 K2,70d5h\n"
	svc, p := servicetest.Eager{Cluster: servicetest.New()}, parse(limited)
	run := svc.Start(t, service.RehearseRequest{Run: "real", Seed: seed, Actual: true}, limited, rows(inventory))
	for _, step := range p.Steps[:2] {
		must.Have(svc.Step(t.Context(), stepRequest(run, step.ID, p.Time(step.At))))
		run = svc.Compute(t, "real")
	}
	const want = "owners: Fix the resolvers of 1 owner by 2027-06-11, and take a checkpoint, recovered, on 2027-06-12."
	if got := summaries(findFor(t, svc, run, p)); got != want {
		t.Errorf("got %s", got)
	}
}

func TestAPastNoGoLeavesTheRestToRemedy(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	text := strings.Replace(limited, "  - {id: revoke, at: 80d, revoke: [K1]}",
		"  - {id: undo, at: 66d, sign: [K1]}\n  - {id: redo, at: 90d, sign: [K2]}", 1)
	svc, p := servicetest.Eager{Cluster: servicetest.New()}, parse(text)
	run := svc.Start(t, service.RehearseRequest{Run: "real", Seed: seed, Actual: true}, text,
		groups(servicetest.Population))
	for _, step := range p.Steps[:3] {
		must.Have(svc.Step(t.Context(), stepRequest(run, step.ID, p.Time(step.At))))
		run = svc.Compute(t, "real")
	}
	result := findFor(t, svc, run, p)
	got := summaries(result)
	if got != "owners: Fix the resolvers of 1 owner by 2027-06-29." || result.Past != "switch" {
		t.Errorf("past %q, and %s", result.Past, got)
	}
}

func stepRequest(run journal.Run, step string, at time.Time) service.StepRequest {
	return service.StepRequest{
		Run: run.Name, Step: step, PerformedAt: at, Note: "done", Reason: "a test", Approval: run.Approval,
	}
}

func TestRandomRunsKeepEveryPromise(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	var options, searched atomic.Int64
	t.Cleanup(func() { // The cases have ended by then. -run may have left some out.
		if uint64(searched.Load()) == count(2, 6) && options.Load() == 0 {
			t.Error("no case has an option")
		}
	})
	for number, sound := uint64(0), uint64(0); sound < count(2, 6); number++ {
		c := populationtest.Sized(number, 12)
		p, _ := c.Load(t)
		for _, finding := range must.Have(check.Plan(p)).Findings {
			if finding.Rule == "ends-too-soon" { // No option could be a go.
				p.End = finding.Earliest.Unix() - p.Start.Unix()
			}
		}
		p.Limits = &plan.Limits{UsersFailingPPB: int64(3+number%6) * input.Whole / 10, After: input.Hour}
		text, files := string(must.Have(p.YAML())), []population.Source{groups(c.Groups), rows(c.Inventory)}
		if number < count(3, 12) {
			t.Run(fmt.Sprint(number, " as drawn"), func(t *testing.T) {
				t.Parallel()
				find(t, text, files...)
			})
		}
		if !must.Have(check.Plan(p)).OK {
			continue
		}
		// Few of these have a remedy. So a larger owner joins, whose trouble has one, and comes after all evidence.
		t.Run(fmt.Sprint(number, " with a larger owner"), func(t *testing.T) {
			t.Parallel()
			p := sweep.Unlimited(p)
			p.End += 4 * input.Day
			large := fmt.Appendf(nil, "groups: [{name: large, count: 9, users: %d, restarts: {at: %ds}, "+
				"clock_offset: -400d, clock_set_after: 6h}]", decide(t, p, files...).Users, p.End-input.Day)
			joined := append(slices.Clone(files), population.Source{Name: "l.yaml", Data: large})
			result := find(t, string(must.Have(p.YAML())), joined...)
			t.Logf("case %d: %s", number, result.Outcome())
			options.Add(int64(len(result.Options)))
			searched.Add(1)
		})
		sound++
	}
}
