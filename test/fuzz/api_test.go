package fuzz

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// FuzzRequest posts a body to each of the public routes in turn, in a cluster that has one run.
func FuzzRequest(f *testing.F) {
	run := service.RehearseRequest{
		Run: "r", Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
		Through: "publish",
	}
	another := run
	another.Run = "another"
	for _, request := range []any{
		another, service.AmendRequest{Plan: run.Plan, Population: run.Population},
		service.BranchRequest{Name: "b", At: "publish", Plan: run.Plan}, service.StepRequest{Step: "switch", Note: "n"},
		map[string]any{"hashes": []string{strings.Repeat("0", 64)}},
		map[string]any{
			"plan": servicetest.Plan + "limits: {users_failing: 20%}", "population": run.Population, "draws": 3,
			"seeds": []int{1, 2}, "at": []string{"switch=-9d..+9d"}, "vary": []string{"groups.stuck.count=1..20"},
		},
		map[string]any{"totals": "date,key,unit,with,of\n2027-04-05,K2,users,7,10\n"},
	} {
		f.Add(string(must.Have(json.Marshal(request))), false)
	}
	f.Add("\x00\x00\x00\x02ab", false)
	f.Add("--b\r\nContent-Disposition: form-data; name=\"population\"; filename=\"i.csv\"\r\n\r\nid\nx\r\n--b--\r\n",
		true)
	f.Fuzz(func(t *testing.T, body string, form bool) {
		bounded(t)
		ctx := wire.WithCaller(service.WithActor(t.Context(), "ann"), pki.Peer{Name: "ann", Role: pki.Operator})
		cluster, mux := servicetest.New(), wire.NewMux()
		cluster.Follow(t)
		api.Mount(mux, cluster)
		api.MountQuestions(mux, cluster, api.AnswerFrom(cluster, cluster.Coordinator()))
		must.Have(service.Await(ctx, cluster, must.Have(cluster.Rehearse(ctx, run)), service.Wait{}))
		for _, pattern := range slices.Sorted(slices.Values(mux.Patterns())) {
			path, isPost := strings.CutPrefix(strings.NewReplacer("{run}", "r", "{id}", "x").Replace(pattern), "POST ")
			if !isPost || strings.HasSuffix(path, "/deletion") { // That would leave nothing for the later routes.
				continue
			}
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, path, strings.NewReader(body))
			response := httptest.NewRecorder()
			if form {
				request.Header.Set("Content-Type", "multipart/form-data; boundary=b")
			}
			mux.ServeHTTP(response, request)
			if response.Code >= http.StatusInternalServerError {
				t.Fatalf("%s answers %d: %s", path, response.Code, response.Body)
			}
		}
		must.Have(cluster.Report(ctx, "r"))
	})
}
