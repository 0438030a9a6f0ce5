package api_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/transport/pki"
)

func TestARealRolloverIsKeptWithForms(t *testing.T) {
	cluster, mux := mounted()
	post := func(path string, status int, fields map[string]string) {
		t.Helper()
		request := form(t, fields)
		request.URL.Path += path
		if response := ask(mux, pki.Operator, request); response.Code != status {
			t.Fatalf("%s gave %d %s", path, response.Code, response.Body)
		}
	}
	post("", http.StatusOK, map[string]string{
		"run": "real", "actual": "true", "seeds": "[4, 5]",
		"plan=@plan.yaml": servicetest.Plan, "population=@fleet.csv": "id,users\na,2\nb,3\n",
	})
	cluster.Compute(t, "real-seed-5")
	first := cluster.Compute(t, "real")

	step := map[string]string{"step": "publish", "performed_at": "2027-04-11T00:00:00Z", "note": "done"}
	post("/real/dry-runs", http.StatusOK, step)
	post("/real/dry-runs", http.StatusBadRequest, map[string]string{"step": "publish"})
	post("/real/amendments/dry-runs", http.StatusOK, map[string]string{"plan=@plan.yaml": servicetest.Plan})
	post("/real/amendments/dry-runs", http.StatusBadRequest, map[string]string{"note": "nothing"})
	if must.Have(cluster.Run(t.Context(), "real")).Version != first.Version {
		t.Error("a dry run changed the run")
	}
	post("/real/steps", http.StatusOK, step)

	signals := map[string]string{
		"inputs": string(must.Have(json.Marshal(first.Inputs))), "request_id": "signals",
		"signals": `{"day": "2027-05-20T00:00:00Z", "sources": 40, "keys": ["K1", "K2"], "lagging": ["K2"]}`,
	}
	correction := func(id, date string) map[string]string {
		return map[string]string{
			"step": "publish", "correct": "true", "performed_at": date + "T00:00:00Z", "reason": "typo",
			"request_id": id,
		}
	}
	update := func(id, rows string) map[string]string {
		return map[string]string{"update=@news.csv": "id,users\n" + rows, "request_id": id}
	}
	for range 2 { // A late copy of each undoes nothing that came after it.
		post("/real/signals", http.StatusOK, signals)
		post("/real/steps", http.StatusOK, correction("first", "2027-04-12"))
		post("/real/steps", http.StatusOK, correction("second", "2027-04-13"))
		post("/real/amendments", http.StatusOK, update("third", "a,10\nc,100"))
		post("/real/amendments", http.StatusOK, update("fourth", "a,20"))
	}
	signals["request_id"] = "a repeat of what is saved"
	post("/real/signals", http.StatusOK, signals)
	signals["request_id"], signals["note"] = "of another forecast", "not yet saved"
	post("/real/signals", http.StatusConflict, signals)

	var kinds []journal.Kind
	for _, entry := range must.Have(cluster.Journal(t.Context(), "real")).Entries {
		kinds = append(kinds, entry.Kind)
	}
	want := []journal.Kind{"step", "signals", "correction", "correction", "amend", "amend"}
	if got := kinds[slices.Index(kinds, journal.KindStep):]; !slices.Equal(got, want) {
		t.Errorf("the journal has %v", got)
	}
	if run := must.Have(cluster.Run(t.Context(), "real")); run.Users != 123 || !run.Signals.Lags() {
		t.Errorf("the run has %d users, and the signals %v", run.Users, run.Signals)
	}
}
