package console

import (
	"html"
	"regexp"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/sweep"
)

var markup = regexp.MustCompile(`(?s)<(style|script).*?</(style|script)>|<[^>]*>`)

// wordsOf returns what a page says, with single spaces.
func wordsOf(page string) string {
	return strings.Join(strings.Fields(html.UnescapeString(markup.ReplaceAllString(page, " "))), " ")
}

// swept starts a sweep, and returns what its page says once it is over.
func swept(t *testing.T, address, form string) string {
	t.Helper()
	page := submit(t, address+"new-sweep", form, "").body
	for name := found(t, `<h1>(.+?)</h1>`, page); strings.Contains(page, `name="stop"`); {
		page = get(t, address+link("sweep", "name", name))
	}
	return wordsOf(page)
}

func TestEachSweepHasItsOwnLabelForARunThatTheyShare(t *testing.T) {
	cluster := servicetest.Eager{Cluster: servicetest.New()}
	address := serve(t, cluster)
	rehearse(t, cluster.Cluster, "first", limited, slowBank)
	submit(t, address+"what-if", "run=first&name=later&at-1=%2B15d", "")
	demand(t, "the trial's sweep", swept(t, address, "run=later&dates=&seeds=1"), "sweep of later", "as planned go")
	for _, dates := range []string{"%2B0d,%2B15d", "%2B15d"} {
		page := swept(t, address, "run=first&step=switch&seeds=1&dates="+dates)
		demand(t, "the run's sweep", page, "sweep of first", "switch=2027-06-15 go")
		forbid(t, "the run's sweep", page, "as planned")
	}
	demand(t, "the trial's again", swept(t, address, "run=later&dates=&seeds=1"), "as planned go")

	page := swept(t, address, "run=first&dates=&seeds=1&vary=zone.dnskey_ttl%3D24h,1d")
	demand(t, "two spellings", page, "1 variant")
	forbid(t, "two spellings", page, "Only")
}

// An earlier release kept the settings in a note, and the searches keep none.
func TestARunThatDoesNotSayWhatItStandsForGetsNoLabel(t *testing.T) {
	cluster := servicetest.New()
	const name = "sweep-abcdef-3x1-after-1"
	for run, note := range map[string]string{"a": "", "b": "switch=2027-06-15"} {
		register(t, cluster, service.RehearseRequest{Run: run, Note: note, Sweep: name, Background: true},
			strings.Replace(limited, "60d", map[string]string{"a": "75d", "b": "76d"}[run], 1), slowBank)
	}
	finish(t, cluster, "a")
	page := wordsOf(get(t, serve(t, cluster)+link("sweep", "name", name)))
	demand(t, "the sweep", page, "a its settings were not recorded go", "b its settings were not recorded unfinished")
	forbid(t, "the sweep", page, "as planned", "switch=", "computing")
}

func TestAScreenIsNoGoAndAnAmendedRunLosesItsLabel(t *testing.T) {
	cluster := servicetest.Eager{Cluster: servicetest.New()}
	run := rehearse(t, cluster.Cluster, "first", stormPlan+"limits: {users_failing: 1%}", stormPopulation)
	base := must.Have(sweep.BaseOf(t.Context(), must.Have(jobs.Plan(t.Context(), cluster, run.Plan)),
		must.Have(jobs.Manifest(t.Context(), cluster, run.Population)), 0))
	runner := &sweep.Runner{Service: cluster, Name: "s", Seeds: []uint64{1}, InFlight: 1}
	outcomes := must.Have(runner.Screen(t.Context(), must.Have(base.Variants(sweep.Grid{}, 1))))
	address := serve(t, cluster) + "sweep?name=s"
	demand(t, "the sweep", wordsOf(get(t, address)),
		"as planned against a root that drops nothing passed the screen", "as planned no-go")

	must.Have(cluster.Amend(t.Context(), service.AmendRequest{
		Run: outcomes[0].Runs[0].Run, Plan: servicetest.Text(stormPlan + "limits: {users_failing: 100%}"),
	}))
	demand(t, "the amended run", get(t, address), "its settings were not recorded")
}

// The bank fails the switch, and has its key before the review.
func TestATrialKeepsItsPastWhateverBecomesOfItsOrigin(t *testing.T) {
	for _, seeds := range [][]uint64{{1}, {1, 2}} { // Only a run with one seed has branches for trials.
		cluster := servicetest.New()
		address := serve(t, cluster)
		register(t, cluster, service.RehearseRequest{Run: "real", Actual: true, Seeds: seeds},
			strings.Replace(limited, "  - {id: revoke", "  - {id: review, at: 75d}\n  - {id: revoke", 1), slowBank)
		day := func(n int) time.Time { return time.Date(2027, 4, 1+n, 0, 0, 0, 0, time.UTC) }
		for i, step := range []string{"publish", "switch", "review"} {
			must.Have(cluster.Step(t.Context(),
				service.StepRequest{Run: "real", Step: step, Note: "done", PerformedAt: day([]int{10, 60, 75}[i])}))
		}
		finish(t, cluster, "real")
		for _, pair := range [][2]string{{"real", "x"}, {"x", "y"}} {
			submit(t, address+"what-if", "at-3=%2B1d&run="+pair[0]+"&name="+pair[1], "")
			finish(t, cluster, pair[1])
		}
		demand(t, "the legend", wordsOf(get(t, address+"compare?run=real&with=x")),
			"real no-go at switch", "x go from review on")
		demand(t, "the trial", get(t, address+"run?run=y"), "compared with x")

		must.Have(cluster.Delete(t.Context(), service.RunRequest{Run: "x"}))
		rehearse(t, cluster, "x", limited, slowBank)
		must.Have(cluster.Step(t.Context(), service.StepRequest{
			Run: "real", Step: "publish", Correct: true, PerformedAt: day(11), Reason: "a slip of the pen",
		}))
		page := get(t, address+"run?run=y")
		demand(t, "the trial", page, "From review on: Go", "In the past: No-go at switch")
		forbid(t, "the trial", page, "compared with")
		demand(t, "the switch", found(t, `(<input id="at-1".*>)`, get(t, address+"what-if?run=y")), "disabled")
		demand(t, "the list", wordsOf(get(t, address)), "go from review on")
		demand(t, "the namesake", submit(t, address+"what-if", "run=y&name=x", "").body, "already exists")
	}
}

func TestAnOriginMustFitItsRun(t *testing.T) {
	cluster := servicetest.New()
	for _, request := range []service.RehearseRequest{
		{Origin: journal.Origin{Past: -1}}, {Origin: journal.Origin{Past: 9}},
		{Origin: journal.Origin{Run: "other"}, Actual: true},
	} {
		request.Plan, request.Population = servicetest.Text(limited), servicetest.Text(slowBank)
		if _, err := cluster.Rehearse(t.Context(), request); err == nil || !strings.Contains(err.Error(), "origin") {
			t.Errorf("%+v: %v", request.Origin, err)
		}
	}
}

func TestAListedDecisionNamesAnEarlierModel(t *testing.T) {
	cluster := servicetest.New()
	run := rehearse(t, cluster, "first", limited, slowBank)
	planned := must.Have(jobs.Plan(t.Context(), cluster, run.Plan))
	run.Model = "6"
	demand(t, "its standing", runStanding(run, planned).Where, "at switch (model 6)")
}
