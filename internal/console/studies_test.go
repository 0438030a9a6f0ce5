package console

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/remedy"
	"halvard.example/rollcall/internal/study/sensitivity"
	"halvard.example/rollcall/internal/study/sweep"
)

func scratchOn(cluster *servicetest.Cluster) *sweep.Scratch {
	scratch := sweep.NewScratch("test")
	scratch.Service = servicetest.Eager{Cluster: cluster}
	return scratch
}

// keep keeps a study, and deletes the runs that it took.
func keep(t *testing.T, scratch *sweep.Scratch, run journal.Run, kind string, result any) {
	t.Helper()
	if err := service.KeepResult(t.Context(), scratch.Service, run, kind, result); err != nil {
		t.Fatal(err)
	}
	if err := scratch.Discard(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func remediesAppear(t *testing.T, b tab, cluster *servicetest.Cluster) {
	run := rehearse(t, cluster, "first", limited, `groups:
  - {name: modern, count: 1, users: 70}
  - {name: slow, count: 30, owner: "<u>bank</u>", updates: manual, installs: {at: 70d, anchors: [K1, K2]}}`)
	address := serve(t, cluster)
	b.do(chromedp.Navigate(address + "run?run=first"))
	b.follow(chromedp.Click(chromedp.CSS(`.tabs a[href^="remedy"]`)))
	demand(t, "before the search", b.text(), "rollcall remedy first")

	scratch := scratchOn(cluster)
	keep(t, scratch, run, remedy.Study, must.Have(remedy.Find(t.Context(), scratch, run, remedy.Query{})))
	wanted := []string{
		"Fix the resolvers of 1 owner by 2027-05-30", "<u>bank</u>", "margin of 5 users",
		"switch and what follows 7 days later",
	}
	b.do(chromedp.WaitReady(chromedp.CSS(".option")))
	demand(t, "the open page", b.text(), wanted...)
	b.fits("the remedies")
	b.openRecord(cluster, "first")
	demand(t, "the record", b.text(), wanted...)

	must.Have(cluster.Amend(t.Context(), service.AmendRequest{
		Run: "first", Plan: servicetest.Text(strings.Replace(limited, "5%", "4%", 1)),
	}))
	b.do(chromedp.Navigate(address + "remedy?run=first"))
	demand(t, "after an amendment", b.text(), "None have been sought for the run as it stands")
}

// The bank must add the new key, and the cloud must let TCP through.
func remediesSayWhoAndHow(t *testing.T, b tab, cluster *servicetest.Cluster) {
	const population = `groups:
  - {name: modern, count: 1, users: 70}
  - {name: stuck, count: 15, owner: bank, updates: manual}
  - {name: walled, count: 15, owner: cloud, tcp: false}`
	rehearse(t, cluster, "first", limited, population)
	recordReal(t, cluster, population)
	address := serve(t, cluster)
	for name, want := range map[string]string{
		"first": "rollcall rehearse 'my options/1/plan.yaml' --population 'my options/1/population.yaml' --seed 4711",
		"real":  "rollcall amend real 'my options/1/plan.yaml' --add-population 'my options/1/mends.yaml'",
	} {
		studied, scratch := must.Have(cluster.Run(t.Context(), name)), scratchOn(cluster)
		result := must.Have(remedy.Find(t.Context(), scratch, studied, remedy.Query{}))
		result.Output = "my options"
		keep(t, scratch, studied, remedy.Study, result)
		b.do(chromedp.Navigate(address + link("remedy", "run", name)))
		demand(t, name, b.texts(".next")[0], want)
		for _, row := range b.texts(".option:first-of-type .asked tbody tr") {
			bank := strings.HasPrefix(row, "bank")
			if strings.Contains(row, "K2") != bank || strings.Contains(row, "TCP") == bank {
				t.Errorf("%s has the row %q, want the key for the bank alone and TCP for the cloud alone", name, row)
			}
		}
		demand(t, name, b.within(".option:first-of-type .asked tbody th"), "bank", "cloud")
		b.fits(name)
	}
}

func tornadoAppears(t *testing.T, b tab, cluster *servicetest.Cluster) {
	first := rehearse(t, cluster, "first", limited,
		"groups: [{name: router, count: 500, updates: package, loss: 0.1%, installs: {at: 5d, anchors: [K1, K2], "+
			"share: 93%}}]")
	scratch := scratchOn(cluster)
	keep(t, scratch, first, sensitivity.Study,
		must.Have(sensitivity.Find(t.Context(), scratch, first, sensitivity.Query{Factor: 2, Seeds: 3})))
	b.do(chromedp.Navigate(serve(t, cluster) + "sensitivity?run=first"))
	demand(t, "the first row", b.texts(".tornado tbody tr")[0], "router.installs.share", "now 93%", "go at 9")
	demand(t, "the longest bar", b.hover(".tornado rect.down", 0.5), "At 86.9%", "no-go")
	if edges := firstBars(b); edges[0] >= edges[1] || edges[1] != edges[2] || edges[2] >= edges[3] {
		t.Errorf("the bars have the edges %v, want the higher share's to end where the lower's begins", edges)
	}
	demand(t, "the legend", b.within(".allows"), "users_failing allows 25 |", "peak allows 250, off the scale")
	// The higher share leaves fewer than the limit failing, and the run as it stands has more.
	limit := run(b, chromedp.Evaluate[float64](
		`document.querySelector("line.users_failing").getBoundingClientRect().left`))
	if edges := firstBars(b); limit <= edges[0] || limit >= edges[1] {
		t.Errorf("the limit is drawn at %v, outside the higher share's bar in %v", limit, edges)
	}
	demand(t, "what is folded away", b.within("#idle:not([open])"), "2 assumptions with no effect", "router.loss")
	forbid(t, "the visible page", b.text(), "router.loss")
	b.fits("the tornado")
	b.openRecord(cluster, "first")
	demand(t, "the record", b.text(), "What the decision rests on", "router.installs.share", "On 3 seeds")
	b.fits("the record")
}

// firstBars returns the left and right edges of the first row's bar for the higher value, and then for the lower.
func firstBars(b tab) [4]float64 {
	return run(b, chromedp.Evaluate[[4]float64](`["up", "down"].map(side => document.querySelector(".tornado rect." + side).getBoundingClientRect())
		.flatMap(box => [Math.round(box.left), Math.round(box.right)])`))
}

// A storm at day 30 hurts more resolvers, but only the switch breaks the limit.
func decisionLeads(t *testing.T, b tab, cluster *servicetest.Cluster) {
	const (
		sites = "sites: [{name: islands, udp_per_second: 2}]\n"
		fleet = "groups: [{name: fleet, count: 60, restarts: {at: 30d}}, {name: stuck, count: 1, users: 40, " +
			"updates: manual}]"
	)
	lenient := servicetest.Plan + sites + "limits: {users_failing: 5%, peak: 100%, for: 1d}\n"
	rehearse(t, cluster, "switch", lenient, fleet)
	rehearse(t, cluster, "unlimited", stormPlan, stormPopulation)
	rehearse(t, cluster, "amended", lenient, fleet)
	must.Have(cluster.Amend(service.WithActor(t.Context(), "ada"),
		service.AmendRequest{Run: "amended", Plan: servicetest.Text(strings.Replace(lenient, "5%", "50%", 1))}))
	cluster.Compute(t, "amended")
	register(t, cluster, service.RehearseRequest{Run: "real", Actual: true}, lenient, fleet)
	cluster.Compute(t, "real")
	address := serve(t, cluster)
	for _, c := range []struct{ run, banner, want string }{
		{"switch", "#decision.bad", "No-go at switch"},
		{"switch", "#decision.bad", "mainly of stale-anchor"},
		{"unlimited", "#decision.warn", "lost to overload"},
		{"amended", "#decision.good", "The margin in switch is 10 users"},
		{"amended", "#decision + .amendment", "from 5% to 50%"},
		{"amended", "#decision + .amendment", "into a go"},
		{"real", "#decision.good", "Go so far"},
		{"real", "#forecast.bad", "Forecast: No-go at switch"},
	} {
		b.do(chromedp.Navigate(address + link("run", "run", c.run)))
		demand(t, c.run, strings.Join(b.texts(c.banner), ""), c.want)
		b.openRecord(cluster, c.run)
		demand(t, "the record of "+c.run, strings.Join(b.texts(c.banner), ""), c.want)
	}
}
