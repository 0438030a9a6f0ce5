package console

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

// texts returns the text of each element that a selector finds.
func (b tab) texts(selector string) []string {
	b.t.Helper()
	return run(b,
		chromedp.Evaluate[[]string]("[...document.querySelectorAll(`"+selector+"`)].map(e => e.textContent.trim())"))
}

func sitesSayWhatIsKnown(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "unlimited", limited, servicetest.Population)
	rehearse(t, cluster, "ample", strings.ReplaceAll(stormPlan, "second: 2", "second: 999"), stormPopulation)
	rehearse(t, cluster, "storm", stormPlan, stormPopulation)
	address := serve(t, cluster)
	for name, want := range map[string][2]string{
		"unlimited": {"quiet", "no capacity is set"}, "ample": {"good", "all within capacity"},
		"storm": {"bad", "for up to"},
	} {
		b.do(chromedp.Navigate(address + link("run", "run", name)))
		demand(t, name, strings.Join(b.texts(".tiles > :last-child."+want[0]), ""), want[1])
		headings := b.texts("thead th")
		if slices.Contains(headings, "Over") || name == "storm" && !slices.Contains(headings, "Transport") {
			t.Errorf("%s has the headings %q", name, headings)
		}
	}
}

// Sixty resolvers restart together every day for 120 days, and the site serves 50 a second.
func everyWaveIsCounted(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "waves",
		servicetest.Plan+"sites: [{name: islands, udp_per_second: 50, tcp_per_second: 999}]\n",
		"groups: [{name: fleet, count: 60, updates: manual, anchors: [K1, K2], restarts: {every: 1d, offset: 1h}}]")
	b.openRecord(cluster, "waves")
	var bursts, dropped, needed int64
	for _, phase := range must.Have(cluster.Report(t.Context(), "waves")).Phases {
		for _, load := range []report.Load{phase.Sites[0].UDP, phase.Sites[0].TCP} {
			bursts += int64(len(load.Bursts))
			if load.MoreBursts != nil {
				bursts += load.MoreBursts.Count
			}
			dropped, needed = dropped+load.Dropped, max(needed, load.Needed)
		}
	}
	if bursts < 120 || dropped != 120*10 {
		t.Fatalf("the report has %d bursts and %d drops, want ten drops on each of 120 days", bursts, dropped)
	}
	demand(t, "the site's UDP", strings.Join(b.texts("#capacity tbody tr:first-child td"), "|"),
		fmt.Sprintf("|50|%d%d short in", needed, needed-50), "|1,200")
	demand(t, "the other waves", b.texts("#bursts .others")[0], fmt.Sprint(bursts-burstsShown, " more bursts"), "1,120")
	b.fits("the waves")
}

func searchByPages(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "first", limited, `groups:
  - {name: large, count: 150, owner: bank-of-the-north, users: 50, updates: manual}
  - {name: small, count: 2, owner: Bank}`)
	b.do(chromedp.Navigate(serve(t, cluster) + "search?run=first&q=bank"))
	first := b.texts("tbody th")
	b.follow(chromedp.Click(chromedp.CSS("a[rel=next]")))
	second := b.texts("tbody th")
	if got, want := slices.Concat(first[:3], first[99:], second[:1], second[51:]),
		[]string{"small-1", "small-2", "large-1", "large-98", "large-99", "large-150"}; !slices.Equal(got, want) {
		t.Errorf("the pages begin and end with %q, want %q", got, want)
	}
	demand(t, "the last page", strings.Join(b.texts("h2 + p, .pager"), "|")+"|", "101 to 152 of 152", "|Previous|")
}

// The owner's largest resolver is out for an hour, and of the broken ones the largest is mended after two days.
func typicalResolver(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "first", limited, `groups:
  - {name: barely, count: 1, owner: bank, users: 900, updates: manual, restarts: {at: 60d}, installs: {at: 60d1h, anchors: [K2]}}
  - {name: briefly, count: 1, owner: bank, users: 20, updates: manual, installs: {at: 64d, anchors: [K2]}}
  - {name: stuck, count: 5, owner: bank, updates: manual}`)
	b.do(chromedp.Navigate(serve(t, cluster) + "owners?run=first"))
	if got := b.texts(".ids a"); !slices.Equal(got, []string{"stuck-1"}) {
		t.Errorf("the example is %q, want stuck-1", got)
	}
}

func storyThatFails(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "first", limited, servicetest.Population)
	for want, failure := range map[string]func(context.Context) error{
		"the disk is on fire": func(context.Context) error { return errors.New("the disk is on fire") },
		"No answer yet":       func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		mended, mend := context.WithCancel(t.Context())
		staged := stagedService{Service: cluster, beforeExplain: func(ctx context.Context) error {
			if mended.Err() != nil {
				return nil
			}
			return failure(ctx)
		}, nodes: oneCoordinator}
		patience := time.Minute
		if want == "No answer yet" {
			patience = 500 * time.Millisecond
		}
		b.do(chromedp.Navigate(serveWith(t, staged, Config{Patience: patience}) + "resolver?run=first&id=stuck-1"))
		demand(t, "the failed story", b.text(), want)
		// A refresh that is under way would take the link away, but it replaces only the element that it began with.
		run(b, chromedp.Evaluate[bool](`{
			const main = document.querySelector("main"), still = main.cloneNode(true);
			main.replaceWith(still);
			still.toggleAttribute("data-refresh", false);
		}`))
		mend()
		b.follow(chromedp.Click(chromedp.CSS("#retry")))
		for patience < time.Minute && strings.Contains(b.text(), want) { // A busy machine may be too slow as well.
			b.follow(chromedp.Reload())
		}
		demand(t, "the second try", b.text(), "It starts failing")
	}
}
