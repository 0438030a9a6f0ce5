package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/transport/pki"
)

func postText(ctx context.Context, path, body string) *http.Request {
	return httptest.NewRequestWithContext(ctx, http.MethodPost, path, strings.NewReader(body))
}

func myRehearsal() string {
	request := rehearsal("a")
	request.RequestID = "mine"
	return string(must.Have(json.Marshal(request)))
}

func TestNoRouteTakesAPostFromAnotherSite(t *testing.T) {
	_, mux := mounted()
	for _, pattern := range mux.Patterns() {
		if path, ok := strings.CutPrefix(pattern, "POST /v1/"); ok {
			request := postText(t.Context(), "/v1/"+path, "")
			request.Header.Set("Sec-Fetch-Site", "cross-site")
			if status := ask(mux, pki.Operator, request).Code; status != http.StatusForbidden {
				t.Errorf("%s answers %d", pattern, status)
			}
		}
	}
}

func TestAMalformedWriteUsesUpItsID(t *testing.T) {
	ctx := t.Context()
	for name, malformed := range map[string]*http.Request{
		"an unknown field": postText(ctx, "/v1/runs", `{"sed": 1, "request_id": "mine"}`),
		"a wrong type":     postText(ctx, "/v1/runs", `{"seed": "a\\\"", "request_id": "\u006dine"}`),
		"no JSON":          postText(ctx, "/v1/runs", `{"request_id": "mine", "plan": {"request_id": "inner"},,`),
		"a wrong query":    postText(ctx, "/v1/runs?since=then", myRehearsal()),
		"a form":           form(t, map[string]string{"sed": "1", "request_id": "mine"}),
		"a date past 9999": postText(ctx, "/v1/runs/a/steps",
			`{"step": "publish", "performed_at": "9999-12-31T23:59:59-01:00", "request_id": "mine"}`),
	} {
		_, mux := mounted()
		first := ask(mux, pki.Operator, malformed).Code
		then := ask(mux, pki.Operator, postText(ctx, "/v1/runs", myRehearsal())).Code
		if first != http.StatusBadRequest || then != http.StatusConflict {
			t.Errorf("%s gets %d, and the corrected request %d", name, first, then)
		}
	}
}

func TestADryRunRefusesADateThatCannotBeSaved(t *testing.T) {
	cluster, mux := mounted()
	request := rehearsal("a")
	request.Through = "baseline"
	must.Have(cluster.Rehearse(t.Context(), request))
	response := ask(mux, pki.Operator, postText(t.Context(), "/v1/runs/a/dry-runs",
		`{"step": "publish", "performed_at": "9999-12-31T23:59:59-01:00"}`))
	if response.Code != http.StatusBadRequest {
		t.Errorf("got %d %s", response.Code, response.Body)
	}
}

func TestAStudyIsKeptFromAForm(t *testing.T) {
	cluster, mux := mounted()
	run := must.Have(cluster.Rehearse(t.Context(), rehearsal("a")))
	request := form(t, map[string]string{
		"kind": "remedy", "of": string(must.Have(json.Marshal(run.Position()))), "result": "{}", "note": "7",
	})
	request.URL.Path += "/a/studies"
	if response := ask(mux, pki.Operator, request); response.Code != http.StatusOK {
		t.Errorf("got %d %s", response.Code, response.Body)
	}
}

// In the journal of these tests, a context that has ended stands for a lost quorum.
func TestARepeatIsAnsweredOnlyWithAQuorum(t *testing.T) {
	_, mux := mounted()
	cutOff, cut := context.WithCancel(t.Context())
	cut()
	for _, c := range []struct {
		ctx  context.Context
		want int
	}{{t.Context(), http.StatusOK}, {cutOff, http.StatusServiceUnavailable}, {t.Context(), http.StatusOK}} {
		response := ask(mux, pki.Operator, postText(c.ctx, "/v1/runs?since=1", myRehearsal()))
		if response.Code != c.want {
			t.Errorf("got %d, want %d", response.Code, c.want)
		}
	}
}

func TestOneRevokedKeyCannotHoldUpTheAnswerToAnother(t *testing.T) {
	cluster, ctx := servicetest.New(), t.Context()
	request := rehearsal("a")
	request.RequestID = "mine"
	must.Have(cluster.Rehearse(ctx, request))
	lastWord := api.AnswerRevoked(cluster.Store)

	endless, stalled := io.Pipe()
	defer stalled.Close()
	go lastWord(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/runs", endless))
	must.Have(fmt.Fprint(stalled, "{"))
	answered := make(chan bool, 1)
	go func() {
		answered <- lastWord(httptest.NewRecorder(), postText(ctx, "/v1/runs", myRehearsal()))
	}()
	select {
	case saved := <-answered:
		if !saved {
			t.Error("the repeat was refused")
		}
	case <-time.After(20 * time.Second):
		t.Error("the repeat got no answer")
	}
}

func TestNoPartOfARequestIsIgnored(t *testing.T) {
	cluster, mux := mounted()
	request, ctx := rehearsal("a"), t.Context()
	request.Through = "baseline"
	must.Have(cluster.Rehearse(ctx, request))
	before := cluster.Compute(t, "a").Head
	inputs := `{"run": "b", "plan": ` + string(request.Plan) + `, "population": `
	for _, c := range []struct {
		route, body string
		want        int
	}{
		{"POST /v1/runs", inputs + `{"format": 1, "groups": [{"name": "g", "count": 9, "software": "dnsmasq"}]}}`, 400},
		{"POST /v1/runs/a/steps?dry_run=true", `{"step": "publish"}`, 400},
		{"POST /v1/runs/a/deletion", `{"run": "b"}`, 400},
		{"POST /v1/runs", inputs + `"groups: []", "population": ` + string(request.Population) + "}", 400},
		{"POST /v1/runs", inputs + `{"file": "a.csv", "data": "aWQKYQo=", "Data": "aWQKYgo="}}`, 400},
		{"POST /v1/runs/a/steps", `{"step": "switch", "Step": "publish"}`, 400},
		{"POST /v1/runs/a/steps", `{"step": "publish"} {"step": "switch"}`, 400},
		{"GET /v1/runs/a/verdicts?owner=100%Net", "", 400},
		{"GET /v1/runs/a/verdicts?owner=x&owner=y", "", 400},
		{"GET /v1/runs/a/report?phase=switch", "", 400},
		{"GET /v1/nothing", "", 404},
		{"DELETE /v1/runs/a", "", 405},
	} {
		method, path, _ := strings.Cut(c.route, " ")
		response := ask(mux, pki.Operator, httptest.NewRequestWithContext(ctx, method, path, strings.NewReader(c.body)))
		var failure struct{ Error struct{ Kind string } }
		_ = json.Unmarshal(response.Body.Bytes(), &failure)
		if response.Code != c.want || failure.Error.Kind == "" {
			t.Errorf("%s gets %d %.80s", c.route, response.Code, response.Body)
		}
	}
	if run, err := cluster.Run(ctx, "a"); err != nil || run.Head != before {
		t.Errorf("the run was changed: %v", err)
	}
	if response := ask(mux, pki.Operator, postText(ctx, "/v1/runs/a/cancellation", "")); response.Code != http.StatusOK {
		t.Errorf("a write that needs no field gets %d %s", response.Code, response.Body)
	}
}

func TestARequestWithAStrayPartIsACopyOfItsWrite(t *testing.T) {
	const steps = "/v1/runs/a/steps?since="
	for _, stray := range []struct{ query, field string }{{"&trace=7", ""}, {"", `, "run": "template"`}} {
		cluster, mux := mounted()
		request, ctx := rehearsal("a"), t.Context()
		request.Through = "baseline"
		must.Have(cluster.Rehearse(ctx, request))
		began := fmt.Sprint(steps, must.Have(cluster.Version(ctx)))
		for _, c := range []struct {
			what, path, step, id, field string
			want                        int
		}{
			{"a repeat under another id", steps + stray.query, "publish", "2", stray.field, 400},
			{"its earlier copy", began, "publish", "1", "", 409},
			{"a new request", steps, "publish", "3", "", 200},
			{"its repeat", steps + stray.query, "publish", "3", stray.field, 200},
			{"another write under its id", steps + stray.query, "switch", "3", stray.field, 400},
		} {
			body := fmt.Sprintf(`{"step": %q, "request_id": %q%s}`, c.step, c.id, c.field)
			if got := ask(mux, pki.Operator, postText(ctx, c.path, body)); got.Code != c.want {
				t.Errorf("%v: %s gets %d %.80s", stray, c.what, got.Code, got.Body)
			}
		}
	}
}
