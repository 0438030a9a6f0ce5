package console

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/observe"
)

func TestSignalsShowInTheConsoleAndItsRecord(t *testing.T) {
	cluster := servicetest.New()
	rehearse(t, cluster, "first", limited, servicetest.Population)
	const lines = "2027-05-21 modern-1 1\n2027-05-22 <b> 1,2\n2027-05-22 stray 77\n2031-01-01 late 1"
	log, err := signals.Parse("log", strings.NewReader(lines))
	if err != nil {
		t.Fatal(err)
	}
	get := func(given observe.Signals, page string) string {
		address := serveWith(t, cluster, Config{Patience: time.Minute, Signals: given})
		for {
			if body := ask(t, http.MethodGet, address+page+"?run=first", "").body; !strings.Contains(body, `"replaying"`) {
				return body
			}
		}
	}
	for _, page := range []string{"signals", "record"} {
		demand(t, page, get(observe.Signals{Log: log, Tags: map[string]string{"1": "K1", "2": "K2"}}, page),
			"The share that holds K2", "forecast 75.0%", "lacks K2 on 2027-05-21", "not a random sample",
			"signals of 1 day outside", "Up to 1 source a day that signalled no key")
	}
	demand(t, "without signals", get(observe.Signals{}, "signals"), "rollcall console --signals FILE")
	demand(t, "unnamed keys", get(observe.Signals{Log: log}, "signals"), "--key 1=K1")
	demand(t, "a record that they do not fit", get(observe.Signals{Log: log}, "record"), "Timeline", "Left out: ")
}

func signalsFillIn(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "first", limited, servicetest.Population)
	log := must.Have(signals.Parse("log", strings.NewReader("2027-05-21 modern-1 1")))
	proceed := make(chan struct{})
	address := serveWith(t, stagedService{Service: cluster, beforeShares: func() { <-proceed }}, Config{
		Patience: time.Minute, Signals: observe.Signals{Log: log, Tags: map[string]string{"1": "K1", "2": "K2"}},
	})
	b.do(chromedp.Navigate(address + "signals?run=first"))
	demand(t, "the page that waits", b.text(), "Replaying")
	close(proceed)
	b.await("#signals", "The share that holds K2")
}
