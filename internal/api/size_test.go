package api_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/remedy"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

func TestSizeAnswersWithAPlanAndLeavesOnlyAStudy(t *testing.T) {
	svc, mux := servicetest.Eager{Cluster: servicetest.New()}, wire.NewMux()
	api.Mount(mux, svc)
	svc.Start(t, service.RehearseRequest{Run: "first"}, servicetest.Plan+"limits: {users_failing: 1%}",
		servicetest.Groups("groups: [{name: fleet, count: 20, restarts: {at: 119d}}]"))
	post := func(body string) *httptest.ResponseRecorder {
		return ask(mux, pki.Operator,
			httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/runs/first/size", strings.NewReader(body)))
	}
	if response := post(`{"seed": 2}`); response.Code != http.StatusBadRequest {
		t.Errorf("an unknown field gets %d", response.Code)
	}
	var result remedy.Sizing
	response := post("")
	if err := json.Unmarshal(response.Body.Bytes(), &result); err != nil || !strings.Contains(result.Plan, "udp_per") {
		t.Fatalf("%v, in %s", err, response.Body)
	}
	if runs := must.Have(svc.Runs(t.Context())); len(runs) != 1 || runs[0].Studies[remedy.SizeStudy].Document == "" {
		t.Errorf("the runs are %+v", runs)
	}
}
