package console

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"halvard.example/rollcall/internal/service/servicetest"
)

// layoutFaults is a script that lists what does not fit.
const layoutFaults = `{
	const faults = [], root = document.documentElement;
	if (root.scrollWidth > root.clientWidth) faults.push("the page is wider than the window");
	for (const box of document.querySelectorAll(".table, td, .tiles > div")) {
		if (box.scrollWidth > box.clientWidth + 1) faults.push("this overflows: " + box.innerText.slice(0, 40));
	}
	for (const plot of document.querySelectorAll(".plot")) {
		const labels = [...plot.querySelectorAll(".flag text, .time")].filter(e => e.textContent && e.getBoundingClientRect().width);
		labels.forEach((label, i) => labels.slice(0, i).forEach(other => {
			const a = label.getBoundingClientRect(), b = other.getBoundingClientRect();
			if (a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom) faults.push(label.textContent + " covers " + other.textContent);
		}));
	}
	for (const figure of document.querySelectorAll("figure:has(.flag)")) {
		const names = [...figure.querySelectorAll(".flag text")].filter(e => e.textContent);
		if (names.length && !names.some(e => e.getBoundingClientRect().width)) faults.push("a chart does not name its steps");
	}
	const texts = document.createTreeWalker(document.querySelector("main"), NodeFilter.SHOW_TEXT), range = new Range();
	while (texts.nextNode()) {
		for (const number of texts.currentNode.data.matchAll(/\d+(,\d{3})+/g)) {
			range.setStart(texts.currentNode, number.index);
			range.setEnd(texts.currentNode, number.index + number[0].length);
			if (new Set([...range.getClientRects()].map(line => line.top)).size > 1) faults.push(number[0] + " breaks across lines");
		}
	}
	faults;
}`

// a4Pixels is the width of a sheet of A4 within its margins.
const a4Pixels = 718

// fits checks the page at the widths of a phone, a tablet and a desk, and on paper. It
// does so in the machine's own font and in a monospaced one, whose letters are wider.
func (b tab) fits(name string) {
	b.t.Helper()
	for _, font := range []string{"", "monospace"} {
		run(b, chromedp.Evaluate[string](fmt.Sprintf("document.body.style.fontFamily = %q", font)))
		for _, width := range []int64{360, 380, a4Pixels, 900, 1000, 1400} {
			media := emulation.SetEmulatedMediaParams{Media: "screen"}
			if width == a4Pixels {
				media.Media = "print"
			}
			if _, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, media); err != nil {
				b.t.Fatal(err)
			}
			b.do(chromedp.EmulateViewport(width, 900))
			for _, fault := range run(b, chromedp.Evaluate[[]string](layoutFaults)) {
				b.t.Errorf("%s at %d pixels in %q: %s", name, width, font, fault)
			}
		}
	}
}

func everythingFits(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "crowded", crowded(), servicetest.Population)
	rehearse(t, cluster, "storm", stormPlan, stormPopulation)
	rehearse(t, cluster, "one-step", stepless+"steps: [{id: publish, at: 10d, publish: [K2]}]\n",
		servicetest.Population)
	rehearse(t, cluster, "billions", limited,
		strings.ReplaceAll(servicetest.Population, "manual", "manual, users: 812345678"))
	for _, name := range []string{"crowded", "storm", "one-step", "billions"} {
		b.openRecord(cluster, name)
		b.fits(name)
	}
	address := serve(t, cluster)
	for _, page := range []string{"", "search?run=billions", "owners?run=billions"} {
		b.do(chromedp.Navigate(address + page))
		b.fits("/" + page)
	}
}
