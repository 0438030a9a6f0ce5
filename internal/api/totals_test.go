package api_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/transport/pki"
)

func TestTotalsAreComparedAndNotSaved(t *testing.T) {
	cluster, mux := mounted()
	must.Have(cluster.Rehearse(t.Context(), rehearsal("first")))
	demand := func(table, want string) {
		t.Helper()
		body := must.Have(json.Marshal(map[string]any{"totals": table, "tags": map[string]string{"2222": "K2"}}))
		got := ask(mux, pki.Planner, httptest.NewRequestWithContext(t.Context(), http.MethodPost,
			"/v1/runs/first/totals", strings.NewReader(string(body))))
		if !strings.Contains(got.Body.String(), want) {
			t.Errorf("%q: status %d with %s, want %s", table, got.Code, got.Body, want)
		}
	}
	const headings = "date,key,unit,with,of\n"
	demand(headings+"2027-05-20,K2,sources,7,10", "has no report yet")

	before := cluster.Compute(t, "first")
	// The 30 modern resolvers of 40 have 60 of the 70 users.
	demand(headings+"2027-05-20,2222,sources,7,10", `"forecast_low_share":0.75,"forecast_high_share":0.75,"points":-5}`)
	demand(headings+"2027-05-20,K2,users,90%,", `"forecast_low_share":0.857`)
	demand(headings+"2027-05-20,K2,hosts,7,10", `"message":"unknown unit \"hosts\"","file":"totals.csv","line":2`)
	demand(headings+"2027-05-20,K2,users,99.93,100", "or a share like 99.93%")
	demand(headings+"2027-05-20,K2,users,0,0", "is too small")
	demand("2027-05-20,K2,users,1,2\n"+headings, "no row of headings")
	demand("date,key,unit,with,of,With\n", "two columns have the same heading")
	if after := must.Have(cluster.Run(t.Context(), "first")); after.Version != before.Version {
		t.Errorf("the run has gone from version %d to %d", before.Version, after.Version)
	}
}
