package console

import (
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

func TestOnlyTheSecretAddressAnswers(t *testing.T) {
	cluster := servicetest.New()
	rehearse(t, cluster, "confidential", limited, servicetest.Population)
	address := serve(t, cluster)
	parsed, err := url.Parse(address)
	if err != nil || parsed.Hostname() != "127.0.0.1" {
		t.Fatalf("the console is at %s (%v), want loopback", address, err)
	}
	origin := "http://" + parsed.Host
	another := strings.SplitN(serve(t, cluster), "/", 4)[3]
	for _, c := range []struct {
		name, method, address, host string
		status                      int
	}{
		{"as printed", "GET", address, "", 200},
		{"without the last slash", "GET", strings.TrimSuffix(address, "/"), "", 200},
		{"through a tunnel", "GET", address, "localhost:9000", 200},
		{"no secret", "GET", origin + "/", "", 403},
		{"no secret, but a page", "GET", origin + "/record?run=confidential", "", 403},
		{"most of the secret", "GET", address[:len(address)-2] + "/", "", 403},
		{"another console's secret", "GET", origin + "/" + another, "", 403},
		{"another site's name", "GET", address, "localhost.example", 403},
		{"a write", "POST", address + "run?run=confidential", "", 405},
	} {
		got := ask(t, c.method, c.address, c.host)
		shown := strings.Contains(got.body, "confidential")
		if got.status != c.status || shown != (c.status == http.StatusOK) {
			t.Errorf("%s: status %d, want %d; the run is shown: %v", c.name, got.status, c.status, shown)
		}
		demand(t, c.name, got.header.Get("Content-Security-Policy"), "default-src 'none'", "frame-ancestors 'none'")
		demand(t, c.name, got.header.Get("Referrer-Policy"), "no-referrer")
	}
}

func TestPages(t *testing.T) {
	cluster := servicetest.New()
	run := rehearse(t, cluster, "first", limited, servicetest.Population)
	rehearse(t, cluster, "storm", stormPlan, stormPopulation)
	register(t, cluster, service.RehearseRequest{Run: "halfway", Through: "publish"}, limited, servicetest.Population)
	cluster.Compute(t, "halfway")
	swept := service.RehearseRequest{Run: "swept", Background: true, Sweep: "dates"}
	register(t, cluster, swept, limited, servicetest.Population)
	address := serve(t, cluster)

	for _, c := range []struct {
		page   string
		status int
		want   []string
	}{
		{"", 200, []string{"first", "no-go", "no limits", "go so far", "1 run that other commands made"}},
		{"?all", 200, []string{"swept", "computing"}},
		{"run?run=first", 200, []string{
			"No-go at switch", "10 users are failing", "users_failing allows 3", "stale-anchor",
			"Update its package", "step irreversible safe",
		}},
		{"run?run=first&phase=switch", 200, []string{"Close-up: switch", "<th>stuck</th>"}},
		{"run?run=storm", 200, []string{
			"No limits set", "<dd>1 of 1</dd>", "Peak at 2027-06-30 00:00:00", "60 offered",
		}},
		{"run?run=halfway", 200, []string{
			"Go so far", "no report yet", "step irreversible planned", `"quiet"><dt>Users affected`, "none so far",
		}},
		{"run?run=halfway&phase=revoke", 200, []string{"Close-up: revoke", "no report yet"}},
		{"run?run=swept", 200, []string{"Computing", "no report yet"}},
		{"owners?run=first", 200, []string{"bank", "10 broken", "stuck-1"}},
		{"owners?run=swept", 200, []string{"No report is complete yet"}},
		{"search?run=first&q=BAN", 200, []string{"1 to 10 of 10", "stuck-10"}},
		{"search?run=first&q=modern-1", 200, []string{"The hold-down is over"}},
		{"search?run=first&owner=isp", 200, []string{"Resolvers of isp", "1 to 30 of 30"}},
		{"search?run=first&owner=is", 200, []string{"No id, group or owner"}},
		{"search?run=first&q=nobody", 200, []string{"No id, group or owner contains"}},
		{"resolver?run=first&id=stuck-2", 200, []string{
			"It starts failing (stale-anchor)", "What would have saved it",
		}},
		{"journal?run=first", 200, []string{run.Head, run.Plan, "before revoke", "safe-point"}},
		{"record?run=first", 200, []string{run.Head, "by Rollcall test"}},
		{"record?run=swept", 200, []string{"Incomplete", "not sealed"}},
		{"search?run=first&owner=isp&page=7", 200, []string{"page=1&amp;"}},
		{"search?run=first&page=0", 404, []string{"no such page"}},
		{"remedy?run=first", 200, []string{"rollcall remedy first --output"}},
		{"sensitivity?run=first", 200, []string{"rollcall sensitivity first"}},
		{"run?run=last", 404, []string{"last"}},
		{"run?run=first&phase=swich", 400, []string{"did you mean"}},
		{"resolver?run=first&id=stuck-11", 404, []string{"has no resolver", "owners?run=first"}},
		{"elsewhere", 404, []string{"no such page"}},
	} {
		got := ask(t, "GET", address+c.page, "")
		if got.status != c.status {
			t.Errorf("%s: status %d, want %d", c.page, got.status, c.status)
		}
		demand(t, c.page, got.body, c.want...)
		for _, slip := range []string{"NaN", "Inf%", "ZgotmplZ", "%!"} {
			if strings.Contains(got.body, slip) {
				t.Errorf("%s holds %q", c.page, slip)
			}
		}
	}
}

func TestNodesShowWithoutQuorum(t *testing.T) {
	address := serve(t, stagedService{ready: fault.Unavailablef("no quorum"), nodes: []service.Node{
		{Name: "replica-1", Role: "journal", Up: true},
		{Name: "replica-2", Role: "journal", Detail: "no answer"},
		{Name: "replica-3", Role: "journal"},
		{Name: "worker-1", Role: "worker", Up: true},
	}})
	demand(t, "the runs", ask(t, "GET", address, "").body, "no quorum", "keeps trying")
	demand(t, "the nodes", ask(t, "GET", address+"nodes", "").body, "1 of 3 up", "1 of 1 up", "no answer")
}

func TestRecordIsOfOneMoment(t *testing.T) {
	cluster := servicetest.New()
	register(t, cluster, service.RehearseRequest{Run: "moving"}, limited, servicetest.Population)
	sealMeanwhile := sync.OnceFunc(func() { cluster.Compute(t, "moving") })
	html, err := Record(t.Context(), stagedService{Service: cluster, beforeReport: sealMeanwhile}, "moving", "test")
	if err != nil {
		t.Fatal(err)
	}
	if strings.Contains(string(html), "Incomplete") {
		t.Error("the record mixes the run's state before its reports were sealed with the journal after")
	}
	demand(t, "the record", string(html), "No-go at switch")
}

func TestSealsOfTheEarlierRuleSaySo(t *testing.T) {
	cluster := servicetest.New()
	rehearse(t, cluster, "old", limited, servicetest.Population)
	address := serve(t, stagedService{Service: cluster, earlierRule: true})
	for _, page := range []string{"run?run=old", "record?run=old"} {
		demand(t, page, ask(t, "GET", address+page, "").body,
			"sealed by model 1", "<small>in one second only</small>", "<code>rollcall amend old --new-model</code>")
	}
}
