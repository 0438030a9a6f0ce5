package api_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

func mounted() (*servicetest.Cluster, *wire.Mux) {
	cluster := servicetest.New()
	return cluster, mountedOn(cluster)
}

func mountedOn(cluster *servicetest.Cluster) *wire.Mux {
	mux := wire.NewMux()
	api.Mount(mux, cluster)
	api.MountQuestions(mux, cluster, api.AnswerFrom(cluster, cluster.Coordinator()))
	api.MountJournal(mux, cluster.Store)
	return mux
}

func ask(mux *wire.Mux, role pki.Role, request *http.Request) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	mux.ServeHTTP(response, request.WithContext(wire.WithCaller(request.Context(), pki.Peer{Name: "ann", Role: role})))
	return response
}

func rehearsal(name string) service.RehearseRequest {
	return service.RehearseRequest{
		Run: name, Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
		Through: "switch",
	}
}

func TestEachRouteAdmitsOnlyItsRoles(t *testing.T) {
	_, mux := mounted()
	api.MountCompute(mux, api.NewComputeClient(nil, nil))
	api.MountAnswers(mux, nil)
	for _, pattern := range mux.Patterns() {
		method, path, _ := strings.Cut(pattern, " ")
		public := strings.HasPrefix(path, "/v1/")
		allowed := map[pki.Role]bool{
			pki.Operator:    public,
			pki.Planner:     public && path != "/v1/backup",
			pki.Viewer:      public && method == http.MethodGet && path != "/v1/backup",
			pki.Coordinator: strings.HasPrefix(path, "/internal/journal/"),
			pki.Replica:     strings.HasPrefix(path, "/internal/compute/"),
		}
		for _, role := range pki.Roles() {
			status := ask(mux, role, httptest.NewRequestWithContext(t.Context(), method, path, nil)).Code
			if admitted := status != http.StatusForbidden; admitted != allowed[role] {
				t.Errorf("%s answers a %s with %d", pattern, role, status)
			}
		}
	}
}

func TestClientsOverTLS(t *testing.T) {
	const name = "über 50%?"
	cluster, mux := mounted()
	network, ctx := wiretest.New(t), t.Context()
	replicas := []string{network.Serve("replica-1", pki.Replica, mux)}
	operator := api.NewClient(network.Client("ann", pki.Operator, pki.Replica), replicas)
	coordinator := api.NewJournalClient(network.Client("coordinator-2", pki.Coordinator, pki.Replica), replicas)

	run := must.Have(operator.Rehearse(service.WithActor(ctx, "somebody-else"), rehearsal(name)))
	if pending := must.Have(coordinator.Changes(ctx, 0)).Runs; len(pending) != 1 || pending[0].CreatedBy != "ann" {
		t.Errorf("the pending runs are %+v, want ann's", pending)
	}
	if _, err := coordinator.Claim(ctx,
		journal.Claim{Run: name, Coordinator: "coordinator-1"}); fault.KindOf(err) != fault.Forbidden {
		t.Errorf("a claim in another's name gave %v", err)
	}
	epoch := must.Have(coordinator.Claim(ctx, journal.Claim{Run: name, Coordinator: "coordinator-2"})).Epoch
	cluster.Compute(t, name)
	if _, err := coordinator.Seal(ctx, journal.Sealing{Run: name, Epoch: epoch}); fault.KindOf(err) != fault.Refused {
		t.Errorf("a deposed coordinator's seal gave %v", err)
	}

	run = must.Have(service.Await(ctx, operator, run, service.Wait{}))
	if phases := must.Have(operator.Report(ctx, name)).Phases; len(phases) != 3 || phases[2].Fails != 10 {
		t.Errorf("the report has the phases %+v", phases)
	}
	if blocks := must.Have(operator.Blocks(ctx, name, "switch", run.Phases[2].Seal.Digest)); len(blocks) == 0 {
		t.Error("no verdict blocks")
	}
	if err := must.Have(operator.Journal(ctx, name)).Verify(); err != nil {
		t.Error(err)
	}
	if _, err := operator.Run(ctx, "other"); fault.KindOf(err) != fault.NotFound {
		t.Errorf("an unknown run gave %v", err)
	}
}

// form builds what `curl -F` sends. A field "name=@file" is a file with the value as its content.
func form(t *testing.T, fields map[string]string) *http.Request {
	t.Helper()
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	for name, value := range fields {
		if name, file, isFile := strings.Cut(name, "=@"); isFile {
			must.Have(io.WriteString(must.Have(writer.CreateFormFile(name, file)), value))
		} else {
			must.Have(io.WriteString(must.Have(writer.CreateFormField(name)), value))
		}
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/runs", &body)
	request.Header.Set("Content-Type", writer.FormDataContentType())
	return request
}

func TestTextThatIsNotUTF8IsRefused(t *testing.T) {
	_, mux := mounted()
	for owner, want := range map[string]int{"M\xfcller": http.StatusBadRequest, "Müller": http.StatusOK} {
		groups := "groups: [{name: a, count: 1, owner: " + owner + "}]"
		plan := string(servicetest.Text(servicetest.Plan))
		for _, r := range []*http.Request{
			form(t, map[string]string{"run": "form", "plan": servicetest.Plan, "population": groups}),
			postText(t.Context(), "/v1/runs",
				`{"run": "json", "plan": `+plan+`, "population": "`+groups+`"}`),
		} {
			if got := ask(mux, pki.Operator, r); got.Code != want {
				t.Errorf("%q gets %d %.200s", owner, got.Code, got.Body)
			}
		}
	}
}

func TestAnEscapeThatIsNoCharacterIsRefused(t *testing.T) {
	_, mux := mounted()
	body := strings.Replace(rehearsalOf("r", 1), "{", `{"note": "M\udcfcller",`, 1)
	if got := ask(mux, pki.Operator, postText(t.Context(), "/v1/runs", body)); got.Code != http.StatusBadRequest {
		t.Errorf("got %d %.200s", got.Code, got.Body)
	}
}

func TestRehearseFromAForm(t *testing.T) {
	_, mux := mounted()
	fields := map[string]string{
		"run": "7", "seed": "42", "plan=@plan.yaml": servicetest.Plan, "population=@fleet.csv": "id,users\na,2\nb,3\n",
	}
	var run journal.Run
	response := ask(mux, pki.Operator, form(t, fields))
	if err := json.Unmarshal(response.Body.Bytes(), &run); err != nil || run.Name != "7" || run.Seed != 42 ||
		run.Users != 5 {
		t.Errorf("got %d %s", response.Code, response.Body)
	}

	twice := maps.Clone(fields)
	twice["run"], twice["Population=@more.csv"] = "8", "id\nc\n"
	if response := ask(mux, pki.Operator, form(t, twice)); response.Code != http.StatusBadRequest {
		t.Errorf("a field in two letter cases gets %d %s", response.Code, response.Body)
	}

	forged := form(t, fields)
	forged.Header.Set("Sec-Fetch-Site", "cross-site")
	if response := ask(mux, pki.Operator, forged); response.Code != http.StatusForbidden {
		t.Errorf("a form from another site got %d", response.Code)
	}

	fields["population=@fleet.csv"] = "id,users\na,2\na,3\n"
	var failure struct{ Error fault.Error }
	response = ask(mux, pki.Operator, form(t, fields))
	if err := json.Unmarshal(response.Body.Bytes(), &failure); err != nil || failure.Error.File != "fleet.csv" ||
		failure.Error.Line != 3 {
		t.Errorf("a repeated id got %d %s", response.Code, response.Body)
	}
}

func TestAnswers(t *testing.T) {
	cluster, mux := mounted()
	_, err := cluster.Rehearse(t.Context(), rehearsal("r"))
	err = errors.Join(err, cluster.Compute(t, "r").Stopped())
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		request, body string
		status        int
		want          string
	}{
		{"GET /v1/runs/r/progress?after=0", "", 200, `"fraction":1`},
		{"GET /v1/runs/r/progress?after=soon", "", 400, "whole number"},
		{"GET /v1/runs/r/explain?resolver=stuck-3", "", 200, "stale-anchor"},
		{"GET /v1/runs/r/verdicts?phase=switch&verdict=fails", "", 200,
			"stuck-10,stuck,bank,switch,fails,stale-anchor"},
		{"GET /v1/runs/r/verdicts?format=jsonl&group=modern", "", 200, `{"resolver":"modern-1"`},
		{"GET /v1/runs/r/verdicts?format=parquet", "", 200, "PAR1"},
		{"GET /v1/runs/r/verdicts?verdikt=fails", "", 400, `did you mean \"verdict\"`},
		{"GET /v1/runs/r/owners", "", 200, `"bank"`},
		{"GET /v1/runs/r/diff/r", "", 200, `"before":"r"`},
		{"GET /v1/reports/abc", "", 404, "holds nothing"},
		{"POST /v1/runs/r/steps", `{"step": "revoke", "force": true}`, 400, "force"},
		{"POST /v1/runs/r/steps", `{"step": "remove"}`, 409, "the next step is revoke"},
		{"POST /v1/runs/r/branches", `{"at": "switch", "name": "b"}`, 200, `"parent":"r"`},
		{"POST /v1/runs/r/amendments", `{}`, 400, "needs a plan"},
		{"POST /v1/blobs", "\x05abc", 400, "cut short"},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		response := ask(mux, pki.Operator,
			httptest.NewRequestWithContext(t.Context(), method, target, strings.NewReader(test.body)))
		if response.Code != test.status || !strings.Contains(response.Body.String(), test.want) {
			t.Errorf("%s: got %d %.300s, want %d with %s",
				test.request, response.Code, response.Body, test.status, test.want)
		}
	}
}

func TestRefusedStepIsNotSavedByALateCopy(t *testing.T) {
	cluster, mux := mounted()
	ctx := t.Context()
	must.Have(cluster.Rehearse(ctx, rehearsal("r")))
	must.Have(cluster.Step(ctx, service.StepRequest{Run: "r", Step: "publish"}))
	must.Have(cluster.Step(ctx, service.StepRequest{Run: "r", Step: "switch"}))

	// This replica loses touch with its client over the first request, but keeps that.
	kept := make(chan []byte, 1)
	network := wiretest.New(t)
	replica := network.Serve("replica-1", pki.Replica, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && len(kept) == 0 {
			kept <- must.Have(io.ReadAll(r.Body))
			panic(http.ErrAbortHandler)
		}
		mux.ServeHTTP(w, r)
	}))
	operator := api.NewClient(network.Client("ann", pki.Operator, pki.Replica), []string{replica})
	if _, err := operator.Step(ctx, service.StepRequest{Run: "r", Step: "revoke"}); fault.KindOf(err) != fault.Refused {
		t.Fatalf("the closed gate gave %v", err)
	}

	cluster.Compute(t, "r")
	late := ask(mux, pki.Operator,
		httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/runs/r/steps", bytes.NewReader(<-kept)))
	if saved := must.Have(operator.Run(ctx, "r")).Saved; saved != 2 {
		t.Errorf("the operator was refused, yet the late copy got %d and %d steps are saved", late.Code, saved)
	}
}
