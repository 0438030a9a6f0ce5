package console

import (
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"halvard.example/rollcall/internal/service/servicetest"
)

func TestPagesShowFailuresWithoutUsers(t *testing.T) {
	cluster := servicetest.New()
	const cache = "groups: [{name: cache, count: 1, owner: isp, users: 0, updates: manual}]"
	rehearse(t, cluster, "open", servicetest.Plan, cache)
	rehearse(t, cluster, "limited", limited, cache)
	address := serve(t, cluster)
	for _, name := range []string{"open", "limited"} {
		for _, page := range []string{"run", "owners", "search", "resolver", "record"} {
			if got := ask(t, http.MethodGet, address+link(page, "run", name, "id", "cache-1"), ""); got.status != 200 {
				t.Errorf("%s of %s has the status %d", page, name, got.status)
			}
		}
	}
	demand(t, "the overview", ask(t, http.MethodGet, address+"run?run=open", "").body,
		"In switch, only resolvers without users fail. The main cause is stale-anchor.")
}

func TestAPagePastTheEndSaysSo(t *testing.T) {
	cluster := servicetest.New()
	rehearse(t, cluster, "r", limited, "groups: [{name: stuck, count: 200, owner: bank, updates: manual}]")
	address := serve(t, cluster)
	for page, want := range map[string]string{
		"search?run=r&page=2": "101 to 200 of 200", "search?run=r&page=3": "This page is past the last of 200",
		"owners?run=r&page=1": "1 to 1 of 1 owner", "owners?run=r&page=2": "This page is past the last of 1 owner",
	} {
		demand(t, page, ask(t, http.MethodGet, address+page, "").body, want)
	}
}

func longNamesFit(t *testing.T, b tab, cluster *servicetest.Cluster) {
	owner, group := strings.Repeat("W", 150), strings.Repeat("M", 60)
	rehearse(t, cluster, "r", limited, "groups: [{name: "+group+", count: 2, updates: manual, owner: "+owner+"}]")
	address := serve(t, cluster)
	for _, page := range []string{"run", "owners", "search", "resolver"} {
		b.do(chromedp.Navigate(address + link(page, "run", "r", "id", group+"-1", "owner", owner)))
		b.fits(page)
	}
	b.openRecord(cluster, "r")
	b.fits("the record")
}

// The bank is seen without the key after the switch, and with it much later.
func doubtIsNoRecovery(t *testing.T, b tab, cluster *servicetest.Cluster) {
	rehearse(t, cluster, "r", limited, `groups:
  - {name: bank, count: 1, updates: manual, anchors: [K1, K2], observed_at: 100d,
     seen_before: [{at: 63d, anchors: [K1]}]}`)
	b.do(chromedp.Navigate(serve(t, cluster) + "resolver?run=r&id=bank-1"))
	demand(t, "the story", b.within(".story tbody"), "then unknown")
	forbid(t, "the story", b.within(".story tbody"), "recovers")
}
