package console

import (
	"fmt"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/remedy"
	"halvard.example/rollcall/internal/study/sensitivity"
	"halvard.example/rollcall/report"
)

// On some seeds the telecom's resolver is stuck, and on others the cable company's.
const chancyPopulation = `groups:
  - {name: modern, count: 30, owner: isp, users: 2}
  - {name: big, count: 1, owner: Big Telecom, users: 50, updates: ` + chancyUpdates + `}
  - {name: cable, count: 1, owner: Cable, users: 20, updates: ` + chancyUpdates + "}\n"

const chancyUpdates = "{mix: [{share: 70%, value: automatic}, {share: 30%, value: manual}]}"

var chancySeeds = []uint64{1, 2, 3, 5, 7}

func rehearseOnSeeds(t *testing.T, c service.Service, name, plan, population string) journal.Run {
	t.Helper()
	register(t, c, service.RehearseRequest{Run: name, Seeds: chancySeeds}, plan, population)
	return finish(t, c, name)
}

func (b tab) click(selector string) {
	b.t.Helper()
	// A redraw could replace the element between the steps of chromedp.Click.
	b.follow(chromedp.Evaluate[chromedp.Void](fmt.Sprintf(`document.querySelector(%q).click(), ({})`, selector)))
}

// With the shop, the first seed is a no-go too, but not the worst.
func everyPageShowsTheDecidingSeed(t *testing.T, b tab, cluster service.Service) {
	address := serve(t, cluster)
	for name, shop := range map[string]string{
		"plain": "", "shop": "  - {name: shop, count: 1, owner: Small Shop, users: 9, updates: manual}\n",
	} {
		rehearseOnSeeds(t, cluster, name, limited, chancyPopulation+shop)
		worst := must.Have(cluster.Report(t.Context(), name)).Ruling().Seed
		if worst == chancySeeds[0] {
			t.Fatal("the first seed decides")
		}
		seed := fmt.Sprint("seed ", worst)
		b.do(chromedp.Navigate(address + link("run", "run", name)))
		demand(t, "the overview", b.text(), "No-go at switch", seed+" is the worst", seed+", one of 5")
		forbid(t, "the overview", b.text(), "no-go on seed", "The figures below")
		demand(t, "the tiles", run(b, chromedp.TextContent(chromedp.CSS(".tiles .bad"))), "Resolvers affected")
		b.fits("the seeds")
		b.click(`.tabs a[href^="search"]`)
		demand(t, "the resolvers", run(b, chromedp.TextContent(chromedp.CSS("tbody tr"))), "big-1", "broken")
		b.click(`.tabs a[href^="owners"]`)
		demand(t, "the owners", b.text(), "Big Telecom", "on "+seed)
		b.click(".ids a")
		demand(t, "the story", b.text(), "big-1", "It starts failing")

		b.click(".seeds a")
		forbid(t, "the story on the first seed", b.text(), "It starts failing")
		b.click(`.tabs a[href^="owners"]`)
		forbid(t, "the owners on the first seed", b.textOf("#owners"), "Big Telecom")
		if shop == "" { // Otherwise this seed shows a no-go too.
			demand(t, "the owners of the deciding seed", b.textOf(".aside"), "makes switch a no-go", "Big Telecom")
		}
		b.follow(chromedp.SendKeys(chromedp.CSS("input[type=search]"), "big\r"))
		forbid(t, "a search on the first seed", b.text(), "broken")
		b.click(`.tabs a[href^="run"]`)
		demand(t, "the first seed", b.text(), "No-go at switch", "The decision is that of "+seed)

		b.openRecord(cluster, name)
		demand(t, "the record", b.text(), "Big Telecom", "It starts failing", fmt.Sprint("sealed in run ", name, "-seed-", worst))
	}
	b.do(chromedp.Navigate(address + link("run", "run", "plain", "seed", "99")))
	demand(t, "a seed that it lacks", b.text(), `has no seed "99"`)
}

func studiesHoldOnEverySeed(t *testing.T, b tab, cluster *servicetest.Cluster) {
	whole, scratch := rehearseOnSeeds(t, cluster, "first", limited, chancyPopulation), scratchOn(cluster)
	found := must.Have(remedy.Find(t.Context(), scratch, whole, remedy.Query{}))
	found.Output = "options"
	keep(t, scratch, whole, remedy.Study, found)
	if len(found.Options) == 0 {
		t.Fatal(found.Outcome())
	}
	option := found.Options[0]
	taken := rehearseOnSeeds(t, cluster, "taken", string(option.Files[0].Data), string(option.Files[1].Data))
	uncounted := func(o remedy.Owner) bool { return o.Users == 0 }
	if taken.Ruling().Decision != report.Go || slices.ContainsFunc(option.Owners, uncounted) {
		t.Errorf("the option for %v is %s", option.Owners, taken.Ruling().Decision)
	}
	address := serve(t, cluster)
	b.do(chromedp.Navigate(address + "remedy?run=first"))
	demand(t, "the remedies", b.text(), "Big Telecom", "Cable", "on all 5 seeds", "--seeds")

	scratch = scratchOn(cluster)
	effects := must.Have(sensitivity.Find(t.Context(), scratch, whole, sensitivity.Query{Factor: 2, Seeds: 2}))
	keep(t, scratch, whole, sensitivity.Study, effects)
	b.click(`.tabs a[href^="sensitivity"]`)
	demand(t, "the sensitivity", b.text(), "which are 50 as it stands")
	for _, e := range effects.Effects {
		if e.Turn != nil {
			t.Errorf("%s is said to make it %s, although the other owner fails on another seed", e.Name, e.Turn.Decision)
		}
	}
}

func oneBarForAllSeeds(t *testing.T, b tab, cluster *servicetest.Cluster) {
	register(t, cluster, service.RehearseRequest{Run: "live", Seeds: chancySeeds}, limited, chancyPopulation)
	b.do(chromedp.Navigate(serve(t, cluster) + "run?run=live"))
	for i, twin := range cluster.Compute(t, "live").Seeds {
		b.do(chromedp.WaitReady(chromedp.CSS(fmt.Sprintf(`progress[value="0.%d"]`, 2*(i+1)))))
		demand(t, "the page", b.text(), "some of its 5 seeds")
		cluster.Compute(t, twin.Run)
	}
	b.do(chromedp.WaitNotPresent(chromedp.CSS("progress")))
	demand(t, "the page", b.text(), "No-go at switch")
}
