package console

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

// The tests in this file hold what the pages state to what is so.

// within returns the text of all that a selector finds.
func (b tab) within(selector string) string {
	b.t.Helper()
	return strings.Join(strings.Fields(strings.Join(b.texts(selector), " | ")), " ")
}

func forbid(t *testing.T, where, text string, unwanted ...string) {
	t.Helper()
	for _, words := range unwanted {
		if strings.Contains(text, words) {
			t.Errorf("%s says %q", where, words)
		}
	}
}

// recordReal registers a real rollover of the limited plan, of which no step has been taken.
func recordReal(t *testing.T, cluster *servicetest.Cluster, population string) {
	t.Helper()
	register(t, cluster, service.RehearseRequest{Run: "real", Actual: true}, limited, population)
	cluster.Compute(t, "real")
}

// Nobody is in trouble yet, and the bank's resolvers will fail at the switch.
func forecastIsMarked(t *testing.T, b tab, cluster *servicetest.Cluster) {
	recordReal(t, cluster, servicetest.Population)
	address := serve(t, cluster)
	overview := func(where string) {
		demand(t, where, b.texts(".banner")[0], "Forecast: No-go at switch")
		demand(t, where, b.within(".tiles"), "highest in switch (forecast)")
		demand(t, where, b.within("#causes thead"), "switchforecast")
		demand(t, where, b.within("#timeline:has(.box.forecast) span:has(.key.forecast)"), "forecast")
	}
	story := func(where string) {
		demand(t, where, b.within(".story .lead"), "It is forecast to fail of stale-anchor")
		demand(t, where, b.within(".story tbody th"), "baseline | publish forecast | switch forecast")
		demand(t, where, b.within(".story"), "What would save it", "Step switch (forecast)")
	}
	owners := func(where string) {
		demand(t, where, b.within("#owners"), "is a forecast from publish on", "bank", "stale-anchor")
		demand(t, where, b.within("#owners .ids .tag"), "forecast")
		forbid(t, where, b.text(), "No resolver is known to be in trouble")
	}
	b.do(chromedp.Navigate(address + "run?run=real"))
	overview("the overview")
	b.do(chromedp.Navigate(address + "owners?run=real"))
	owners("the owners")
	b.do(chromedp.Navigate(address + "search?run=real"))
	demand(t, "the resolvers", b.within("tbody tr:first-child td"), "broken | stale-anchor | switch forecast")
	b.do(chromedp.Navigate(address + "resolver?run=real&id=stuck-3"))
	story("the story")
	b.fits("the story")
	b.do(chromedp.Navigate(address + "resolver?run=real&id=modern-3"))
	demand(t, "a sound resolver's story", b.within(".lead"), "so far, and in the forecast")
	b.openRecord(cluster, "real")
	overview("the record")
	owners("the record")
	story("the record")
	demand(t, "the record", b.text(), "Close-up: switch (forecast)")
	b.fits("the record")
}

// The box loses its cache for 93 minutes, and weeks later fails for good.
const briefThenLasting = `groups:
  - {name: box, count: 4, owner: maker, updates: manual, upstream: cache}
  - {name: sound, count: 40, owner: maker, upstream: cache}
  - {name: cache, count: 1, owner: isp, offline: {at: 20d, for: 93m}}`

func lastingCauseLeads(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "first", limited, briefThenLasting)
	check := func(where string) {
		summary := b.texts(".story .lead")[0]
		if !strings.HasPrefix(summary, "It fails of stale-anchor for ") {
			t.Errorf("%s begins %q", where, summary)
		}
		demand(t, where, summary, "also fails of upstream-down for 1h 33m")
		demand(t, where, b.texts(".story .banner p")[0], "Put K2 in its image")
	}
	b.do(chromedp.Navigate(serve(t, cluster) + "resolver?run=first&id=box-1"))
	check("the story")
	b.openRecord(cluster, "first")
	demand(t, "the first of the causes", b.texts("#causes tbody th")[0], "stale-anchor")
	check("the record's story")
}

// The cloud has ten times the maker's users, and loses them for an hour. Most of the maker's are away as briefly.
func ownersRowAgreesWithItsStory(t *testing.T, b tab, cluster *servicetest.Cluster) {
	const briefly = "clock_offset: -90d, clock_set_after: 1h, restarts: {at: 30d}"
	rehearse(t, cluster, "first", limited, `groups:
  - {name: pod, count: 10, users: 100, owner: cloud, `+briefly+`}
  - {name: phone, count: 90, owner: maker, `+briefly+`}
  - {name: box, count: 10, owner: maker, updates: manual}`)
	b.do(chromedp.Navigate(serve(t, cluster) + "owners?run=first"))
	if got := b.texts("tbody th a"); !slices.Equal(got, []string{"maker", "cloud"}) {
		t.Errorf("the owners are %q, want the one whose users fail for months first", got)
	}
	cause, typical := b.within("tbody tr:first-child .prose"), b.within("tbody tr:first-child .ids")
	remedy := b.within("tbody tr:first-child .prose small")
	b.follow(chromedp.Click(chromedp.CSS("tbody tr:first-child .ids a")))
	length, _, _ := strings.Cut(strings.TrimPrefix(b.within(".lead"), "It fails of stale-anchor for "), ",")
	demand(t, "the row's cause", cause, "stale-anchor")
	demand(t, "the row's resolver", typical, "box-", "failing for "+length+" in all")
	demand(t, "the story's remedies", b.within(".story .banner"), remedy)
}

func unknownIsNotSound(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "first", limited,
		"groups: [{name: modern, count: 1}, {name: sealed, count: 1, users: 7, updates: opaque}]")
	address := serve(t, cluster)
	b.do(chromedp.Navigate(address + "search?run=first"))
	if got, want := b.within("tbody th, tbody .badge"), "sealed-1 | unknown | modern-1 | none"; got != want {
		t.Errorf("the resolvers are %s, want %s", got, want)
	}
	colours := run(b, chromedp.Evaluate[[]string](
		`[...document.querySelectorAll("tbody .badge")].map(e => getComputedStyle(e).color)`))
	if colours[0] == colours[1] {
		t.Errorf("both are drawn in %s", colours[0])
	}
	b.do(chromedp.Navigate(address + "owners?run=first"))
	demand(t, "the owners", b.within("#owners"), "leaves out 1 other resolver with 7 users whose verdict is unknown")
}

func runsNameTheDecidingStep(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "early", limited, servicetest.Population)
	rehearse(t, cluster, "unlimited", servicetest.Plan, servicetest.Population)
	recordReal(t, cluster, servicetest.Population)
	for _, name := range []string{"real-forecast-0a1b2c3d", "real-forecast"} {
		must.Have(cluster.Branch(t.Context(),
			service.BranchRequest{Run: "real", At: "publish", Name: name, Rehearse: true}))
		cluster.Compute(t, name)
	}
	b.do(chromedp.Navigate(serve(t, cluster)))
	if got, want := b.within("tbody th a"), "real-forecast | real | unlimited | early"; got != want {
		t.Errorf("the runs are %q, want %q", got, want)
	}
	got := b.texts(`[data-label="Decision"]`)
	want := []string{"no-go at switch", "no-go at switch (forecast)", "no limits", "no-go at switch"}
	if !slices.Equal(got, want) {
		t.Errorf("the decisions are %q, want %q", got, want)
	}
	forbid(t, "the list", b.text(), "at revoke")
}

// Of 100 users, 5 may fail and 3 are always unknown. Another 10 fail from the switch on.
func marginHasOneArithmetic(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "first", limited, `groups:
  - {name: modern, count: 87}
  - {name: sealed, count: 3, updates: opaque}
  - {name: stuck, count: 10, updates: manual}`)
	check := func(where string) {
		if got, want := b.within(`[data-label="Margin"]`), "2 | 2 | -8 | -8"; got != want {
			t.Errorf("%s has the margins %s, want %s", where, got, want)
		}
		for _, row := range b.texts(`tr:has([data-label="Margin"])`) {
			demand(t, where, strings.Join(strings.Fields(row), " "), " 3 5 ")
		}
	}
	b.do(chromedp.Navigate(serve(t, cluster) + "run?run=first"))
	check("the overview")
	b.openRecord(cluster, "first")
	check("the record")
}

func basisStandsByTheDecision(t *testing.T, b tab, cluster *servicetest.Cluster) {
	const mends = "mends: [{owners: [bank], from: 30d, add_keys: [K2]}]"
	rehearse(t, cluster, "mended", limited, servicetest.Population+mends)
	b.do(chromedp.Navigate(serve(t, cluster)))
	demand(t, "the list", b.within(`[data-label="Decision"]`), "go", "rests on promises")
	b.follow(chromedp.Click(chromedp.CSS("tbody a")))
	demand(t, "the mended run", b.within("#decision.good + #caveats"), "promise")

	rehearse(t, cluster, "first", limited, "groups: [{name: modern, count: 5}]")
	basis := report.Basis{Promised: true, Assumptions: []string{"5 hosts are taken to have <u>one</u> user each."}}
	staged := stagedService{Service: cluster, basis: basis}
	b.do(chromedp.Navigate(serve(t, staged) + "run?run=first"))
	demand(t, "the overview", b.within("#decision.good + #caveats"), "promise", basis.Assumptions[0])
	b.openRecord(staged, "first")
	demand(t, "the record", b.within("#decision.good + #caveats"), "promise", basis.Assumptions[0])
}

func gateIsAnnounced(t *testing.T, b tab, cluster *servicetest.Cluster) {
	recordReal(t, cluster, servicetest.Population)
	address := serve(t, cluster)
	for i, step := range []string{"publish", "switch"} {
		b.do(chromedp.Navigate(address + "run?run=real"))
		forbid(t, "the page before "+step, b.text(), "--reason")
		performed := time.Date(2027, 4, 11+50*i, 0, 0, 0, 0, time.UTC)
		must.Have(cluster.Step(t.Context(),
			service.StepRequest{Run: "real", Step: step, PerformedAt: performed, Note: "done"}))
		cluster.Compute(t, "real")
	}
	b.do(chromedp.Navigate(address + "run?run=real"))
	demand(t, "the page", b.within("#gate"),
		"revoke, is irreversible", "--reason, because the decision for switch is no-go")
}

// Ten users fail from the switch on, and twenty more from a fortnight later. The breach begins with the ten.
func breachIsDrawnWhole(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "first", limited, servicetest.Population+
		"  - {name: reborn, count: 20, updates: manual, born: 74d, installs: {at: 77d, anchors: [K2]}}\n")
	b.do(chromedp.Navigate(serve(t, cluster) + "run?run=first&phase=switch"))
	const plot = `[aria-label="The users failing over time"]`
	demand(t, "the breach", b.hover(plot+" .breach rect", 0.1), "at some time in the 17d from 2027-06-03", "30 users")
	if dots := b.texts(plot + " .dot.bad"); len(dots) > 0 {
		t.Error("the breach's highest level is drawn at its start")
	}
}

// stageLoad replaces the UDP load of one phase at the only site.
func stageLoad(cluster *servicetest.Cluster, step string, change func(*report.Load)) stagedService {
	return stagedService{Service: cluster, amend: func(p *report.Phase) {
		if p.Step == step {
			p.Sites = slices.Clone(p.Sites)
			change(&p.Sites[0].UDP)
		}
	}}
}

// A burst begins on day 80 of 120, and lasts to the end. Its busiest second is on day 108.
func peakIsDrawnWhenItHappened(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "storm", stormPlan, stormPopulation)
	day := func(n int) time.Time { return time.Date(2027, 4, 1+n, 0, 0, 0, 0, time.UTC) }
	for model, own := range map[string]time.Time{"this model": day(108), "an earlier model": {}} {
		staged := stageLoad(cluster, "revoke", func(l *report.Load) {
			l.Peak, l.PeakAt = 900, day(108)
			l.Bursts = []report.Burst{{From: day(80), Seconds: 40 * 86400, Peak: 900, PeakAt: own, Dropped: 5}}
		})
		b.openRecord(staged, "storm")
		const plot = `[aria-label="UDP queries a second at islands"]`
		place := run(b, chromedp.Evaluate[float64](`{
			const [plot, dot] = [".paper", ".dot.bad"]
				.map(e => document.querySelector('`+plot+` ' + e).getBoundingClientRect());
			120 * (dot.left + dot.width / 2 - plot.left) / plot.width;
		}`))
		if math.Abs(place-108) > 1 {
			t.Errorf("under %s the peak is drawn on day %.1f, want 108", model, place)
		}
		demand(t, model, b.hover(plot+" .dot.bad", 0.5), "Peak at 2027-07-18 00:00:00", "40d from 2027-06-20")
	}
}

func unplayedLoadIsPlaced(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "ample",
		strings.ReplaceAll(stormPlan, "second: 2", "second: 999")+"limits: {users_failing: 5%}",
		stormPopulation)
	at := time.Date(2027, 6, 2, 8, 0, 0, 0, time.UTC)
	b.openRecord(stagedService{Service: cluster, amend: func(p *report.Phase) {
		if p.To.After(at) {
			p.PlayedUntil, p.Decision = at, report.Undecided
		}
	}}, "ample")
	demand(t, "the decision", b.within("#decision"), "Undecided at switch")
	demand(t, "the banner", b.within("#caveats p"), "played until 2027-06-02 08:00", "--play-all")
	demand(t, "the chart",
		b.hover(`[aria-label="TCP queries a second at islands"] .unplayed rect`, 0.5), "Not played")
	forbid(t, "the tiles", b.within(".tiles"), "all within capacity")
}

// Each of 40 resolvers fails for an hour, on a day of its own choosing.
// So many users are affected, and few fail at once.
func figuresHaveOneName(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "first", stormPlan+"limits: {users_failing: 50%}", `groups:
  - {name: box, count: 40, anchors: [K2], clock_offset: -90d, clock_set_after: 1h, born: {uniform: [81d, 119d]}}
  - {name: large, count: 1, users: 960}`)
	b.do(chromedp.Navigate(serve(t, cluster) + "run?run=first"))
	affected, atOnce := b.texts(`#steps [data-label="Users affected"]`), b.texts(`[data-label="Failing at once"]`)
	if !strings.HasPrefix(affected[3], "40") || len(atOnce[3]) != 1 {
		t.Errorf("in revoke %q users are affected and %q fail at once, want 40 and a few", affected[3], atOnce[3])
	}
	demand(t, "the tile", b.within(".tiles"), "Users affected40")
	b.openRecord(cluster, "first")
	for _, label := range b.texts("thead th, dt, h3") {
		if label == "Users failing" || label == "Needed" {
			t.Errorf("a figure is called %q, which does not say which is meant", label)
		}
	}
}

func deletedRunSaysSo(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "first", limited, servicetest.Population)
	address := serve(t, cluster)
	b.do(chromedp.Navigate(address + "run?run=first"))
	must.Have(cluster.Delete(service.WithActor(t.Context(), "grace"),
		service.RunRequest{Run: "first", Note: "wrong inventory"}))
	b.do(chromedp.WaitReady(chromedp.CSS("#deleted")))
	demand(t, "the open page", b.text(), "grace deleted this run on", "wrong inventory")
	forbid(t, "the open page", b.text(), "No-go", "not updating")
	b.do(chromedp.Navigate(address + "resolver?run=first&id=stuck-1"))
	demand(t, "an old link", b.text(), "grace deleted this run on")
}

func cancelledRunSaysSo(t *testing.T, b tab, cluster *servicetest.Cluster) {
	register(t, cluster, service.RehearseRequest{Run: "first"}, limited, servicetest.Population)
	address := serve(t, cluster)
	b.do(chromedp.Navigate(address + "search?run=first"))
	must.Have(cluster.Cancel(service.WithActor(t.Context(), "grace"), service.RunRequest{Run: "first"}))
	b.do(chromedp.WaitReady(chromedp.CSS(".banner.warn")))
	check := func(where string) {
		demand(t, where, b.text(), "Cancelled", "cancelled by grace")
		forbid(t, where, strings.ToLower(b.text()),
			"being computed", "computing", "report yet", "complete yet", "keeps trying")
	}
	check("the open page")
	for _, page := range []string{"run", "owners", "search", "resolver", "signals", "journal"} {
		b.do(chromedp.Navigate(address + link(page, "run", "first", "id", "stuck-1")))
		check(page)
	}
	b.openRecord(cluster, "first")
	check("the record")
	b.do(chromedp.Navigate(address))
	demand(t, "the list", b.within(`[data-label="Decision"]`), "cancelled")
}
