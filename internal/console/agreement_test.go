package console

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/remedy"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
)

func TestWhatWasNotPlayedIsNotKnown(t *testing.T) {
	cluster := servicetest.New()
	run := rehearse(t, cluster, "first", stormPlan, stormPopulation)
	at := time.Date(2027, 4, 2, 0, 0, 0, 0, time.UTC)
	staged := stagedService{Service: cluster, amend: func(p *report.Phase) { p.PlayedUntil = at }}
	page := get(t, serve(t, staged)+"run?run=first&phase=switch")
	forbid(t, "the phase", page, `class="good"><dt>Users affected`)
	demand(t, "the phase", page, `data-label="Dropped" class="n">not known`)
	if curve := must.Have(load(t.Context(), staged, run, "")).Steps[2].playedCurve(); len(curve) > 0 {
		t.Errorf("the curve goes on: %v", curve)
	}
}

func TestOwnersAreRankedAsByTheCommandAndFoundByAnySpelling(t *testing.T) {
	cluster := servicetest.New()
	register(t, cluster, service.RehearseRequest{Run: "first", Through: "publish"}, limited, `groups:
  - {name: big, count: 1, owner: "Cafe\u0301", users: 400000, updates: manual}
  - {name: "two  spaces", count: 1, users: 7}
  - {name: small, count: 1, owner: Kiosk, users: 3, clock_offset: 40d}`)
	finish(t, cluster, "first")
	address := serve(t, cluster)
	demand(t, "the first owner", found(t, `owner=(\w+)`, get(t, address+"owners?run=first")), "Caf")
	for _, text := range []string{"Caf\u00e9", "cafe\u0301", "big-1."} {
		demand(t, text, get(t, address+"search?run=first&q="+url.QueryEscape(text)), "400,000")
	}
	demand(t, "an id as it is shown", get(t, address+"search?run=first&q=two+spaces-1"), "two  spaces-1</a>")
}

func TestEachPhaseLeadsToASeedThatDecidedIt(t *testing.T) {
	cluster := servicetest.New()
	rehearseOnSeeds(t, cluster, "first", limited, chancyPopulation)
	address := serve(t, cluster)
	for _, seed := range []string{"1", "2", "3", "5", "7"} {
		page := get(t, address+"run?run=first&seed="+seed)
		demand(t, seed, get(t, address+found(t, `href="([^"]+cause=[^"]+)">See whose`, page)), "owner=")
		demand(t, seed, get(t, address+found(t, `href="(run[^"]+phase=switch)"`, page)), `"bad"><dt>Users affected`)
	}
}

func TestAShareIsOfTheUsersOnTheSeedInView(t *testing.T) {
	cluster := servicetest.New()
	rehearseOnSeeds(t, cluster, "first", limited,
		"groups: [{name: stuck, count: 3, updates: manual, users: {uniform: [10, 9000]}}]")
	address := serve(t, cluster)
	page := get(t, address+"run?run=first&seed=5")
	demand(t, "the steps", found(t, `"Users affected" class="n">[\d,]+<small>(.+?)<`, page), "100%")
	demand(t, "the journal", get(t, address+"journal?run=first&seed=5"), "those of seed 1")
}

func TestTheExposedAreShownAsExposed(t *testing.T) {
	cluster := servicetest.New()
	rehearse(t, cluster, "first", stepless+"steps: [{id: theft, at: 9d, compromise: [K1]}]\nlimits: {users_failing: 1%}",
		stormPopulation)
	address := serve(t, cluster)
	demand(t, "the run", get(t, address+"run?run=first"), `"bad"><dt>Users exposed`, "exposed, not failing")
	demand(t, "the story", get(t, address+"resolver?run=first&id=fleet-1"), "Take that key out")
	demand(t, "the one page", get(t, address+"brief?run=first"), "deceive at least 100% of all users")
}

func TestAMistypedPhaseIsOfferedThoseToCome(t *testing.T) {
	cluster := servicetest.New()
	recordReal(t, cluster, servicetest.Population)
	address := serve(t, cluster)
	for _, page := range []string{"run", "owners"} {
		demand(t, page, wordsOf(ask(t, "GET", address+page+"?run=real&phase=swich", "").body), "switch")
	}
}

func comparisonWaitsForBothRuns(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "first", limited, servicetest.Population)
	register(t, cluster, service.RehearseRequest{Run: "early", Seed: 4711, Through: "baseline"},
		strings.Replace(limited, "60d", "20d", 1), servicetest.Population)
	finish(t, cluster, "early")
	b.do(chromedp.Navigate(serve(t, cluster) + "compare?run=first&with=early"))
	demand(t, "at first", b.textOf("#who"), "not known for publish, switch")
	forbid(t, "at first", b.textOf("#who"), "Nobody")
	rehearse(t, cluster, "early", strings.Replace(limited, "60d", "20d", 1), servicetest.Population)
	b.await("#who", "short-overlap")
	must.Have(cluster.Delete(t.Context(), service.RunRequest{Run: "early"}))
	b.await("main", "cannot be shown")
}

// The bank fails the switch, and has its key before the revocation.
func trialsLeaveThePastOut(t *testing.T, b tab, svc service.Service) {
	register(t, svc, service.RehearseRequest{Run: "real", Actual: true},
		strings.Replace(limited, "  - {id: revoke", "  - {id: review, at: 75d}\n  - {id: revoke", 1), slowBank)
	address := serve(t, svc)
	b.do(chromedp.Navigate(address + "what-if?run=real"))
	for i, step := range []string{"publish", "switch", "review"} {
		at := time.Date(2027, 4, 1+[]int{10, 60, 75}[i], 0, 0, 0, 0, time.UTC)
		must.Have(svc.Step(t.Context(), service.StepRequest{Run: "real", Step: step, Note: "done", PerformedAt: at}))
	}
	finish(t, svc, "real")
	b.retype("#name", "x")
	b.await("#refusal", "the run has changed")
	b.click("#rehearse")
	b.await("#decision.good", "From review on: Go")
	demand(t, "the past", b.textOf("#past"), "No-go at switch")
	b.do(chromedp.Navigate(address + "run?run=real")) // The rollover itself is no trial.
	b.await("#forecast.good", "Forecast: Go")
	b.do(chromedp.Navigate(address + "new-sweep?run=real&step=revoke&dates=81d"))
	b.click("#start")
	b.await("#variants", "a go on 1 of 1")

	b.do(chromedp.Navigate(address + "what-if?run=real-if-1&name=y&at-1=61d&at-3=82d")) // The switch is locked.
	b.click("#rehearse")
	b.await("#decision.good", "From review on: Go")
	b.do(chromedp.Navigate(address + "new-sweep?run=y&step=revoke&dates=83d"))
	b.click("#start")
	b.await("#variants", "a go on 1 of 1")
	scratch := sweep.NewScratch(remedy.Study)
	scratch.Service = svc
	result := must.Have(remedy.Find(t.Context(), scratch, must.Have(svc.Run(t.Context(), "y")), remedy.Query{}))
	if result.Decision != report.Go || result.Past != "switch" {
		t.Errorf("the remedies begin with %s, after %q", result.Decision, result.Past)
	}
}
