package console

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

func watchAndApprovalsAreShown(t *testing.T, b tab, cluster service.Service) {
	register(t, cluster, service.RehearseRequest{Run: "real", Actual: true, Approvals: 2}, limited, slowBank)
	var at time.Time
	for i, step := range []string{"publish", "switch"} {
		at = time.Date(2027, 4, 11+50*i, 0, 0, 0, 0, time.UTC)
		must.Have(cluster.Step(t.Context(), service.StepRequest{Run: "real", Step: step, Note: "done", PerformedAt: at}))
	}
	position := finish(t, cluster, "real").Position()
	b.do(chromedp.Navigate(serve(t, cluster) + "run?run=real"))
	demand(t, "the record at first", b.text(), "Nobody has approved it", "No look has been saved")

	watched := must.Have(cluster.SaveWatch(t.Context(), service.WatchRequest{Run: "real", Of: position, Looks: report.Watch{
		{At: at, Sources: 9, Departures: []report.Departure{{Kind: "jump", Message: "<u>tenfold</u>"}}},
	}}))
	must.Have(cluster.Approve(t.Context(), service.ApproveRequest{
		Run: "real", Step: "revoke", Seal: watched.Approval, Reason: "the bank is mended",
	}))
	b.await("#approvals", watched.CreatedBy+" for the reason: the bank is mended")
	demand(t, "the root", b.textOf("#watch"), "departs the traffic <u>tenfold</u> 2027-05-31 00:00:00 UTC · 9 sources")
	b.fits("a real rollover")
}

func longJournalHasPages(t *testing.T, b tab, cluster *servicetest.Cluster) {
	head := rehearse(t, cluster, "crowded", crowded(), servicetest.Population).Head
	entries := must.Have(cluster.Journal(t.Context(), "crowded")).Entries
	b.do(chromedp.Navigate(serve(t, cluster) + "journal?run=crowded"))
	demand(t, "the first row", b.textOf("#journal tbody tr"), head[:12])
	b.click("[rel=next]")
	demand(t, "the last page", b.textOf("#journal"), fmt.Sprint("101 to ", len(entries)), entries[0].Hash[:12])
}
