package console

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	printing "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/remedy"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
)

func (b tab) textOf(selector string) string {
	b.t.Helper()
	text := run(b, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector(%q).innerText`, selector)))
	return strings.Join(strings.Fields(text), " ")
}

// Before the switch the bank is only at risk, and the shop's clock is known to be wrong.
func ownersAreNarrowed(t *testing.T, b tab, cluster service.Service) {
	population := servicetest.Population + "  - {name: late, count: 1, owner: shop, clock_offset: 400d}\n"
	register(t, cluster, service.RehearseRequest{Run: "early", Through: "publish"}, limited, population)
	finish(t, cluster, "early")
	address := serve(t, cluster)
	b.do(chromedp.Navigate(address + "owners?run=early"))
	b.click(`.filters a[href*="by=known"]`)
	demand(t, "the first by known harm", b.textOf("tbody tr"), "shop 1 resolver 60 0 ")
	b.click(`.filters a[href*="by=possible"]`)
	demand(t, "the first by possible harm", b.textOf("tbody tr"), "bank 10 resolvers 0 600 ")

	rehearse(t, cluster, "whole", limited, population)
	b.do(chromedp.Navigate(address + "run?run=whole"))
	b.click(`#decision a[href^="owners"]`)
	demand(t, "those behind the decision", b.textOf("#owners"), "1 to 1 of 1 owner", "bank", "only switch")
	b.fits("the narrowed owners")
	b.click(`.filters a[href*="cause=clock-error"]`)
	demand(t, "another cause", b.textOf("#owners"), "1 to 1 of 1 owner", "shop 1 resolver 20 0 ")
	b.do(chromedp.Navigate(address + "owners?run=whole&cause=clock"))
	demand(t, "a mistyped cause", b.text(), `unknown cause "clock"`)
}

// A later switch saves the bank, which installs the key late. The school has stopped tracking keys meanwhile.
func runsAreCompared(t *testing.T, b tab, cluster service.Service) {
	const population = `groups:
  - {name: modern, count: 1, users: 70}
  - {name: slow, count: 30, owner: "<u>bank</u>", updates: manual, installs: {at: 65d, anchors: [K1, K2]}}
  - {name: lab, count: 1, owner: school, users: 2, updates: %s}`
	rehearse(t, cluster, "first", limited, fmt.Sprintf(population, "automatic"))
	rehearse(t, cluster, "later", strings.Replace(limited, "at: 60d", "at: 70d", 1), fmt.Sprintf(population, "manual"))
	b.do(chromedp.Navigate(serve(t, cluster) + "run?run=first"))
	b.click(`.tabs a[href^="compare"]`)
	b.click(".chooser button")
	demand(t, "the curves", b.textOf("#curves"), "first no-go", "later go")
	demand(t, "the phases", b.textOf("#changes"), "switch no-go 2027-05-31 go 2027-06-10 30 30 users 1 2 users 0")
	demand(t, "the owners", b.textOf("#who"), "<u>bank</u> saved stale-anchor 30 30", "school broken stale-anchor 1 2")
	b.fits("the comparison")
	b.click(`.filters a[href*="at_end"]`)
	forbid(t, "the owners at each end", b.textOf("#who"), "bank")
	b.click("#who .ids a:last-child")
	demand(t, "the story afterwards", b.text(), "later", "lab-1", "It starts failing")
}

var pdfPage = regexp.MustCompile(`/Type /Page\b`)

func briefIsOnePage(t *testing.T, b tab, cluster service.Service) {
	whole, scratch := rehearse(t, cluster, "first", limited, servicetest.Population), sweep.NewScratch("test")
	scratch.Service = cluster
	keep(t, scratch, whole, remedy.Study, must.Have(remedy.Find(t.Context(), scratch, whole, remedy.Query{})))
	rehearse(t, cluster, "crowded", crowded(), servicetest.Population)
	var basis report.Basis
	for i := range 40 {
		basis.Assumptions = append(basis.Assumptions, fmt.Sprint("Assumption ", i, strings.Repeat(" is long", 30)))
	}
	for name, option := range map[string]string{"first": "The largest to ask: bank", "crowded": "None have been sought"} {
		b.openFile(Brief(t.Context(), stagedService{Service: cluster, basis: basis}, name, "test"))
		demand(t, name, b.text(), "No-go at", option, "Assumption 0", "The full record has")
		must.Have(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Media: "print"}))
		pdf := must.Have(chromedp.Call(b.ctx, printing.PrintToPDF, printing.PrintToPDFParams{}))
		if pages := len(pdfPage.FindAll(pdf.Data, -1)); pages != 1 {
			t.Errorf("%s takes %d pages", name, pages)
		}
		b.fits("the brief of " + name)
	}
}

// faintBadges is a script that lists the tones whose badges or tags have a contrast under 4.5, on either ground.
const faintBadges = `{
	const pixel = new OffscreenCanvas(1, 1).getContext("2d", {willReadFrequently: true});
	const luminance = (...layers) => {
		for (pixel.fillStyle of layers) pixel.fillRect(0, 0, 1, 1);
		const [r, g, b] = [...pixel.getImageData(0, 0, 1, 1).data].map(v => v / 255)
			.map(v => v <= 0.04045 ? v / 12.92 : ((v + 0.055) / 1.055) ** 2.4);
		return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
	};
	const faint = [];
	for (const ground of [document.body, document.querySelector(".panel")])
		for (const kind of ["badge", "tag"])
			for (const tone of ["good", "warn", "bad", "accent", "quiet", "planned", "forecast"]) {
				const badge = ground.appendChild(document.createElement("span"));
				badge.className = kind + " " + tone;
				const own = getComputedStyle(badge), behind = [getComputedStyle(ground).backgroundColor, own.backgroundColor];
				const ratio = luminance(...behind, own.color) / luminance(...behind);
				if (Math.max(ratio, 1 / ratio) < 4.5) faint.push(badge.className + " " + Math.max(ratio, 1 / ratio).toFixed(2));
			}
	faint;
}`

func badgesHaveContrast(t *testing.T, b tab, cluster service.Service) {
	b.do(chromedp.Navigate(serve(t, cluster)))
	for _, scheme := range []string{"light", "dark"} {
		must.Have(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
			Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}},
		}))
		if faint := run(b, chromedp.Evaluate[[]string](faintBadges)); len(faint) > 0 {
			t.Errorf("in %s mode these are too faint: %q", scheme, faint)
		}
	}
}

func listKeepsFocus(t *testing.T, b tab, cluster service.Service) {
	rehearse(t, cluster, "first", limited, servicetest.Population)
	b.do(chromedp.Navigate(serve(t, cluster)), chromedp.Focus(chromedp.CSS("tbody a")))
	rehearse(t, cluster, "second", limited, servicetest.Population)
	b.do(chromedp.WaitReady(chromedp.CSS(`a[href$="second"]`)))
	if focused := run(b, chromedp.Evaluate[string](`document.activeElement.textContent`)); focused != "first" {
		t.Errorf("the focus is on %.40q", focused)
	}
}
