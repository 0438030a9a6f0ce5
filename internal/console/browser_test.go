package console

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

// A tab is a page of headless Chromium. Anything that it logs but an error page's status, such as a
// breach of the content policy, fails the test.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) context.Context {
	t.Helper()
	testsize.Long(t)
	program, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("ROLLCALL_BROWSER_REQUIRED") != "" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU,
		chromedp.WSURLReadTimeout(2*time.Minute), chromedp.Flag("disable-quic", true),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stop := context.WithTimeout(context.WithoutCancel(t.Context()), 9*time.Minute)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	tab{t, ctx}.do()
	return ctx
}

// openTab returns a tab, and a function that closes it.
func openTab(browser context.Context, t *testing.T) (tab, func()) {
	t.Helper()
	ctx, stop := chromedp.NewContext(browser)
	b := tab{t, ctx}
	b.do(chromedp.EmulateViewport(1280, 900))
	messages, drained := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(drained)
		for message, err := range messages {
			if err != nil {
				return
			}
			if text := fmt.Sprint(message); !strings.Contains(text, "Failed to load resource: the server responded") {
				t.Errorf("the browser logged: %v", text)
			}
		}
	}()
	return b, func() { stop(); <-drained }
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func run[T any](b tab, action chromedp.Action[T]) T {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, action)
	if err != nil {
		b.t.Fatal(err)
	}
	return result
}

// follow waits for the page to which a step leads.
func (b tab) follow(step chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if _, err := chromedp.RunResponse(b.ctx, step); err != nil {
		b.t.Fatal(err)
	}
}

func (b tab) text() string {
	b.t.Helper()
	return run(b, chromedp.Evaluate[string](`document.body.innerText`))
}

// hover points at a share of an element's width, and returns the tip.
func (b tab) hover(selector string, share float64) string {
	b.t.Helper()
	at := run(b, chromedp.Evaluate[[2]float64](fmt.Sprintf(`{
		const element = document.querySelector(%q);
		element.scrollIntoView({block: "center"});
		const box = element.getBoundingClientRect();
		new Promise(done => requestAnimationFrame(() => done([box.left + %g * box.width, box.top + box.height / 2])));
	}`, selector, share), chromedp.EvalAwaitPromise))
	b.do(chromedp.MouseEvent("mouseMoved", at[0], at[1]), chromedp.WaitVisible(chromedp.CSS("#tip")))
	return run(b, chromedp.TextContent(chromedp.CSS("#tip")))
}

func (b tab) openRecord(svc service.Service, name string) {
	b.t.Helper()
	b.openFile(Record(b.t.Context(), svc, name, "test"))
}

func (b tab) openFile(html []byte, err error) {
	b.t.Helper()
	path := filepath.Join(b.t.TempDir(), "record.html")
	if err == nil {
		err = os.WriteFile(path, html, 0o600)
	}
	if err != nil {
		b.t.Fatal(err)
	}
	b.do(chromedp.Navigate("file://" + path))
}

func TestInBrowser(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	browser := startBrowser(t)
	for name, test := range map[string]func(*testing.T, tab, *servicetest.Cluster){
		"live progress":              liveProgress,
		"a certain no-go":            certainNoGoIsAnnounced,
		"a slow replay":              signalsFillIn,
		"record without script":      recordWithoutScript,
		"text stays text":            textStaysText,
		"everything fits":            everythingFits,
		"sites":                      sitesSayWhatIsKnown,
		"waves":                      everyWaveIsCounted,
		"search by pages":            searchByPages,
		"a typical resolver":         typicalResolver,
		"a story that fails":         storyThatFails,
		"the decision leads":         decisionLeads,
		"remedies":                   remediesAppear,
		"a comparison waits":         comparisonWaitsForBothRuns,
		"sensitivity":                tornadoAppears,
		"a forecast is marked":       forecastIsMarked,
		"the cause that lasts":       lastingCauseLeads,
		"the list of runs":           runsNameTheDecidingStep,
		"a peak of load":             peakIsDrawnWhenItHappened,
		"load not played":            unplayedLoadIsPlaced,
		"one name, one meaning":      figuresHaveOneName,
		"a deleted run":              deletedRunSaysSo,
		"a cancelled run":            cancelledRunSaysSo,
		"asks and commands":          remediesSayWhoAndHow,
		"a step that needs a reason": gateIsAnnounced,
		"a breach":                   breachIsDrawnWhole,
		"an owner's row":             ownersRowAgreesWithItsStory,
		"an unknown resolver":        unknownIsNotSound,
		"studies on several seeds":   studiesHoldOnEverySeed,
		"progress on several seeds":  oneBarForAllSeeds,
		"a long journal":             longJournalHasPages,
		"long names":                 longNamesFit,
		"doubt is no recovery":       doubtIsNoRecovery,
		"the margin":                 marginHasOneArithmetic,
		"promises and assumptions":   basisStandsByTheDecision,
	} {
		t.Run(name, func(t *testing.T) {
			b, closeTab := openTab(browser, t)
			defer closeTab()
			test(t, b, servicetest.New())
		})
	}
}

func fromRunsToStory(t *testing.T, b tab, cluster service.Service) {
	rehearse(t, cluster, "first", limited, servicetest.Population)
	b.do(chromedp.Navigate(serve(t, cluster)))
	b.follow(chromedp.Click(chromedp.CSS("tbody a")))
	demand(t, "the overview", b.text(), "No-go at switch")
	demand(t, "the curve's tip", b.hover(`[aria-label="The users failing over time"] .paper`, 0.9),
		"10 users (14.3%) failing at once")
	demand(t, "the step's tip", b.hover(".flag.safe .pin", 0.5), "revoke K1", "holds a safe point")

	b.follow(chromedp.Click(chromedp.CSS(`.tabs a[href^="owners"]`)))
	b.follow(chromedp.Click(chromedp.CSS(".ids a")))
	demand(t, "the owner's resolver", b.text(), "stuck-1", "It starts failing")
	b.follow(chromedp.SendKeys(chromedp.CSS("input[type=search]"), "modern-7\r"))
	demand(t, "the resolver searched for", b.text(), "modern-7", "The hold-down is over")
}

func liveProgress(t *testing.T, b tab, cluster *servicetest.Cluster) {
	register(t, cluster, service.RehearseRequest{Run: "live"}, limited, servicetest.Population)
	b.do(chromedp.Navigate(serve(t, stagedService{Service: cluster, fraction: 0.25})+"run?run=live"),
		chromedp.WaitReady(chromedp.CSS(`progress[value="0.25"]`)))
	cluster.Compute(t, "live")
	b.do(chromedp.WaitReady(chromedp.CSS(".banner.bad")))
	demand(t, "the page", b.text(), "No-go at switch")
}

// The journal does not move when a no-go becomes certain, so an open page must learn of it from the progress.
func certainNoGoIsAnnounced(t *testing.T, b tab, cluster *servicetest.Cluster) {
	register(t, cluster, service.RehearseRequest{Run: "live"}, limited, servicetest.Population)
	var outlook atomic.Pointer[report.Outlook]
	address := serve(t, stagedService{Service: cluster, fraction: 0.25, outlook: &outlook})
	for _, page := range []string{"owners", "run"} {
		outlook.Store(nil)
		b.do(chromedp.Navigate(address+page+"?run=live"), chromedp.WaitReady(chromedp.CSS(`progress[value="0.25"]`)))
		forbid(t, page, b.text(), "is certain")
		outlook.Store(&report.Outlook{Step: "switch", Reason: "So far 10 users are failing."})
		b.await("#outlook", "No-go is certain in switch")
		if text := b.text(); strings.Count(text, "So far 10 users") != 1 || !strings.Contains(text, "Computing") {
			t.Errorf("%s should give the reason once, beside the progress: %s", page, text)
		}
	}
	b.fits("a certain no-go")
	outlook.Store(nil)
	cluster.Compute(t, "live")
	b.await("#decision", "No-go at switch")
	forbid(t, "the finished run", b.text(), "is certain")
}

func recordWithoutScript(t *testing.T, b tab, cluster *servicetest.Cluster) {
	sealed := rehearse(t, cluster, "first", limited, servicetest.Population)
	if _, err := chromedp.Call(b.ctx, emulation.SetScriptExecutionDisabled,
		emulation.SetScriptExecutionDisabledParams{Value: true}); err != nil {
		t.Fatal(err)
	}
	b.openRecord(cluster, "first")
	text := b.text()
	demand(t, "the record", text, sealed.Plan, sealed.Population, sealed.Head, "seed 4711",
		"Model version\n"+sealed.Model,
		"No-go at switch", "bank", "stuck-1", "It starts failing")
	for _, phase := range sealed.Phases {
		demand(t, "the record", text, phase.Seal.Digest)
	}
	outside := run(b, chromedp.Evaluate[[]string](`[...document.querySelectorAll("[href], [src], [action]")]
		.filter(e => !e.href?.startsWith("data:") && !document.getElementById(e.getAttribute("href")?.slice(1))).map(e => e.outerHTML)`))
	if len(outside) > 0 {
		t.Errorf("the record refers to things outside it: %q", outside)
	}
}

func textStaysText(t *testing.T, b tab, cluster *servicetest.Cluster) {
	const (
		markup = `x"'><u id=injected>&amp;{{.}}?a=1#%`
		closer = markup + `</script></svg><u id=injected>`
	)
	quoted := func(text string) string { return fmt.Sprintf("%q", text) }
	plan := strings.NewReplacer("id: switch", "id: "+quoted(markup)).
		Replace(limited) + "sites: [{share: 100%, name: " + quoted(markup) + "}]\n"
	population := "groups: [{count: 3, updates: manual, name: " + quoted(markup) + ", owner: " + quoted(closer) + "}]\n"
	register(t, cluster, service.RehearseRequest{Run: markup, Note: closer + "\u202e"}, plan, population)
	cluster.Compute(t, markup)
	address := serve(t, cluster)

	inspect := func(page string, wanted ...string) {
		demand(t, page, b.text(), wanted...)
		if run(b, chromedp.Evaluate[bool](`document.querySelector("u") !== null`)) {
			t.Errorf("%s: text became an element", page)
		}
	}
	for page, want := range map[string]string{
		"":                            markup,
		link("run", "run", markup):    "No-go at " + markup,
		link("owners", "run", markup): closer,
		link("run", "run", markup, "phase", markup):        "Groups in " + markup,
		link("search", "run", markup, "q", closer):         markup + "-3",
		link("resolver", "run", markup, "id", markup+"-2"): closer,
		link("journal", "run", markup):                     closer + `\u202e`,
	} {
		b.do(chromedp.Navigate(address + page))
		inspect(page, want)
	}
	b.do(chromedp.Navigate(address + link("owners", "run", markup)))
	b.follow(chromedp.Click(chromedp.CSS(".ids a")))
	inspect("the link to a story", markup+"-1", "It starts failing")

	b.openRecord(cluster, markup)
	demand(t, "the tip", b.hover(".matrix td[data-tip]", 0.5), "stale-anchor in "+markup)
	inspect("the record", closer, closer+`\u202e`)
}
