package console

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/plan"
)

// slowBank gets the new key ten days after the switch of the plan limited.
const slowBank = `groups:
  - {name: modern, count: 1, users: 70}
  - {name: slow, count: 30, owner: bank, updates: manual, installs: {at: 70d, anchors: [K1, K2]}}`

// TestTheLoopOnRunningNodes has a real replica, coordinator and worker behind the console.
func TestTheLoopOnRunningNodes(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	for name, test := range map[string]func(*testing.T, tab, service.Service){
		"move a step":              stepIsMovedAndRehearsed,
		"the deciding seed":        everyPageShowsTheDecidingSeed,
		"narrowed owners":          ownersAreNarrowed,
		"two runs":                 runsAreCompared,
		"focus":                    listKeepsFocus,
		"from the runs to a story": fromRunsToStory,
		"the brief":                briefIsOnePage,
		"contrast":                 badgesHaveContrast,
		"no limits":                limitsAreAskedFor,
		"another origin":           formOfAnotherOriginIsRefused,
		"watch and approvals":      watchAndApprovalsAreShown,
		"a mistake":                mistakeStandsAtItsField,
		"take a remedy":            remedyIsFoundAndTaken,
		"size the sites":           sitesAreSized,
		"a sweep":                  sweepIsStartedAndDeleted,
		"trials":                   trialsLeaveThePastOut,
		"a real rollover":          realRolloverIsLeftAlone,
	} {
		t.Run(name, func(t *testing.T) {
			home := must.Have(folder.OpenOrCreate(t.TempDir(), 1, 1))
			must.Have(0, embedded.With(t.Context(), home, func(_ context.Context, svc service.Service) error {
				b, closeTab := openTab(browser, t)
				defer closeTab()
				test(t, b, svc)
				return nil
			}))
		})
	}
}

// openRun rehearses the run first, by default of the slow bank, opens a page, and returns the console's address.
func (b tab) openRun(svc service.Service, request service.RehearseRequest, page string) string {
	b.t.Helper()
	request.Run = "first"
	if request.Plan == nil {
		request.Plan, request.Population = servicetest.Text(limited), servicetest.Text(slowBank)
	}
	must.Have(service.Await(b.t.Context(), svc, must.Have(svc.Rehearse(b.t.Context(), request)), service.Wait{}))
	address := serve(b.t, svc)
	b.do(chromedp.Navigate(address + "run?run=first"))
	b.click(fmt.Sprintf(`.tabs a[href^=%q]`, page))
	return address
}

// await waits until an element has some text.
func (b tab) await(selector, text string) {
	b.t.Helper()
	read := fmt.Sprintf(`document.querySelector(%q)?.innerText ?? ""`, selector)
	for began := time.Now(); !strings.Contains(run(b, chromedp.Evaluate[string](read)), text); {
		if time.Since(began) > time.Minute {
			b.t.Fatalf("%s never said %q. The page has: %s", selector, text, b.text())
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (b tab) retype(selector, text string) {
	b.t.Helper()
	run(b, chromedp.Evaluate[bool](fmt.Sprintf(`document.querySelector(%q).select(), true`, selector)))
	b.do(chromedp.SendKeys(chromedp.CSS(selector), text))
}

func (b tab) valueOf(selector string) string {
	b.t.Helper()
	return run(b, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector(%q).value`, selector)))
}

// drag moves a step's pin by a share of the timeline's width.
func (b tab) drag(step int, share float64) {
	b.t.Helper()
	at := run(b, chromedp.Evaluate[struct{ X, Y, Width float64 }](fmt.Sprintf(`{
		const pin = document.querySelectorAll(".flag .pin")[%d].getBoundingClientRect();
		({X: pin.x + pin.width / 2, Y: pin.y + pin.height / 2, Width: document.querySelector(".flags svg").clientWidth});
	}`, step)))
	for _, event := range []input.DispatchMouseEventParams{
		{Type: "mousePressed"}, {Type: "mouseMoved", X: share / 2}, {Type: "mouseMoved", X: share},
		{Type: "mouseReleased", X: share},
	} {
		event.X, event.Y = at.X+event.X*at.Width, at.Y
		event.Button = "left"
		must.Have(chromedp.Call(b.ctx, input.DispatchMouseEvent, event))
	}
}

func stepIsMovedAndRehearsed(t *testing.T, b tab, svc service.Service) {
	address := b.openRun(svc, service.RehearseRequest{}, "what-if")
	b.drag(1, -40.0/120)
	b.await("#findings", "error")
	demand(t, "the dragged step", b.valueOf("#at-1"), "2027-04-21")

	b.do(chromedp.Click(chromedp.CSS(`[name=along]`)))
	b.retype("#at-1", "+30d")
	b.await("#at-2-note", "comes to 2027-07-20")
	forbid(t, "the findings", b.textOf("#findings"), "error")
	query := run(b, chromedp.Evaluate[string](`location.search`))
	file := ask(t, http.MethodGet, address+"plan"+query, "")
	demand(t, "the download", file.header.Get("Content-Disposition"), "first-if-1.yaml")

	b.click("#rehearse")
	b.await("#decision.good", "Go")
	demand(t, "the new run", b.textOf(".title"), "first-if-1 branch of first")
	branch := must.Have(svc.Run(t.Context(), "first-if-1"))
	if must.Have(plan.Parse("plan.yaml", []byte(file.body))).Hash() != branch.Plan {
		t.Errorf("the branch does not have the plan that was downloaded:\n%s", file.body)
	}
	b.click("#changes")
	demand(t, "the comparison", b.textOf("#who"), "bank saved stale-anchor 30")

	b.click(`a[href^="delete"]`)
	b.click("#confirm")
	if runs := must.Have(svc.Runs(t.Context())); len(runs) != 1 || runs[0].Name != branch.Name {
		t.Errorf("the runs are %+v", runs)
	}
}

func mistakeStandsAtItsField(t *testing.T, b tab, svc service.Service) {
	b.openRun(svc, service.RehearseRequest{}, "what-if")
	b.retype("#users_failing", "40%")
	b.retype("#dnskey_ttl", "<u>long")
	b.await("#dnskey_ttl-note", `"<u>long" is not a duration`)
	demand(t, "the focus", run(b, chromedp.Evaluate[string](`document.activeElement.id`)), "dnskey_ttl")
	b.click("#rehearse")
	demand(t, "the form", b.textOf("#refusal")+b.valueOf("#users_failing")+b.valueOf("#dnskey_ttl"),
		"nothing was started", "40%<u>long")
	b.retype("#dnskey_ttl", "1h")
	b.await("#dnskey_ttl-note", "was 2d")
	forbid(t, "the corrected form", b.text(), "nothing was started")
	b.fits("the draft")
	b.click("#rehearse")
	b.await("#decision.good", "Go")
}

func remedyIsFoundAndTaken(t *testing.T, b tab, svc service.Service) {
	b.openRun(svc, service.RehearseRequest{Seeds: []uint64{4, 5}}, "remedy")
	b.click("#start")
	b.await("main[data-run] #remedies", "Fix the resolvers of 1 owner")
	b.do(chromedp.Navigate(serve(t, svc) + "remedy?run=first")) // Another console finds it in the run.
	b.click(`[name=option]`)
	b.await("#decision.good", "2 of 2 seeds")
	demand(t, "the option's run", b.text(), "first-remedy-1", "promise")
	b.do(chromedp.Navigate(serve(t, svc) + "remedy?run=first"))
	b.click(`[name=option]`)
	if name := b.textOf("h1"); name != "first-remedy-1" {
		t.Errorf("a second click made %s", name)
	}
}

func sweepIsStartedAndDeleted(t *testing.T, b tab, svc service.Service) {
	b.openRun(svc, service.RehearseRequest{}, "new-sweep")
	b.retype("#dates", "soon")
	b.click("#start")
	demand(t, "the mistake", b.text(), "nothing was started", "soon")
	b.retype("#dates", "+0d..+20d/20d")
	forbid(t, "the corrected form", b.text(), "nothing was started", "soon")
	b.retype("#seeds", "0..1")
	b.fits("the sweep's form")
	b.click("#start")
	b.await("main:not(:has(#searching)) #variants", "a go on 2 of 2")
	demand(t, "the variants", b.textOf("#variants"),
		"switch=2027-05-31 no-go at switch 30 5 a go on 0 of 2",
		"switch=2027-06-20 with the later dates moved along go 0 5")
	demand(t, "the chart", b.hover(".dot.good", 0.5), "2027-06-20")
	b.fits("the sweep")
	b.click(".brand")
	demand(t, "the sweeps", b.textOf("#sweeps"), "switch=2027-0")
	b.click("#sweeps a")
	b.click(`a[href^="delete"]`)
	demand(t, "the question", b.text(), "sweep and its 4 runs")
	b.click("#confirm")
	forbid(t, "the runs", b.text(), "sweep-")
}

func realRolloverIsLeftAlone(t *testing.T, b tab, svc service.Service) {
	address := b.openRun(svc, service.RehearseRequest{Actual: true}, "new-sweep")
	before := must.Have(service.Await(t.Context(), svc, must.Have(svc.Step(t.Context(), service.StepRequest{
		Run: "first", Step: "publish", Note: "done", PerformedAt: time.Date(2027, 4, 11, 0, 0, 0, 0, time.UTC),
	})), service.Wait{}))
	for page, result := range map[string]string{"sensitivity": "#sensitivity", "remedy": "#remedies"} {
		b.do(chromedp.Navigate(address + page + "?run=first"))
		b.click("#start")
		b.do(chromedp.WaitReady(chromedp.CSS("main[data-run] " + result)))
	}
	b.click(`.tabs a[href^="remedy"]`)
	b.click(`[name=option]`)
	b.await("#decision.good", "Go")

	b.do(chromedp.Navigate(address + "what-if?run=first"))
	b.drag(0, 0.1)
	b.drag(1, 15.0/120)
	demand(t, "the dates", b.valueOf("#at-0")+" "+b.valueOf("#at-1"), "2027-04-11 2027-06-15")
	b.click("#rehearse")
	b.await("#decision.good", "Go")
	if after := must.Have(svc.Run(t.Context(), "first")); after.Version != before.Version {
		t.Errorf("the record was %+v, and is %+v", before, after)
	}
}

// Another program on this machine has learned the console's address, and serves a form that posts to it.
func formOfAnotherOriginIsRefused(t *testing.T, b tab, svc service.Service) {
	address := b.openRun(svc, service.RehearseRequest{}, "journal")
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, `<html><form method=post action="%sdelete"><button name=name value=first>`, address)
	}))
	defer other.Close()
	b.do(chromedp.Navigate(other.URL))
	b.click("button")
	demand(t, "the answer", b.text(), "cross-origin request")
	must.Have(svc.Run(t.Context(), "first"))
}

func limitsAreAskedFor(_ *testing.T, b tab, svc service.Service) {
	b.openRun(svc, service.RehearseRequest{
		Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(slowBank),
	}, "remedy")
	b.click(".empty a")
	b.retype("#users_failing", "5%")
	b.click("#rehearse")
	b.await("#decision.bad", "No-go at switch")
}

func sitesAreSized(t *testing.T, b tab, svc service.Service) {
	b.openRun(svc, service.RehearseRequest{
		Plan:       servicetest.Text(stormPlan + "limits: {users_failing: 1%}"),
		Population: servicetest.Text(stormPopulation),
	}, "size")
	b.click("#start")
	b.await("main[data-run] #sizing", "found the least capacity")
	demand(t, "the page", b.textOf("#sizing")+b.textOf("#harm"), "islands UDP 2", "no-go 2")
	b.fits("the capacities")
	b.click(`[name=option]`)
	b.await("#decision.good", "Go")
}
