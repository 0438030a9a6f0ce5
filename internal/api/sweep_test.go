package api_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// With 60 users who follow this plan, it is a go for up to 15 who are stuck.
const sweptPlan = servicetest.Plan + "limits: {users_failing: 20%}\n"

type fields = map[string]any

func postSweep(t *testing.T, mux *wire.Mux, given fields) *httptest.ResponseRecorder {
	t.Helper()
	request := fields{"plan": sweptPlan, "population": servicetest.Population}
	maps.Copy(request, given)
	return ask(mux, pki.Planner, postText(t.Context(), "/v1/sweeps", string(must.Have(json.Marshal(request)))))
}

func TestASweepAnswersAsThatOfItsFilesAndSharesItsRuns(t *testing.T) {
	const vary = "groups.stuck.count=1..20"
	cluster, mux := mounted()
	cluster.Follow(t)
	posted := form(t, map[string]string{
		"plan=@plan.yaml": sweptPlan, "population=@groups.yml": servicetest.Population,
		"vary": `["` + vary + `"]`, "draws": "20",
	})
	posted.URL.Path = "/v1/sweeps"
	response := ask(mux, pki.Planner, posted)
	var got sweep.Table
	if err := json.Unmarshal(response.Body.Bytes(), &got); err != nil || got.Draws == nil {
		t.Fatalf("%v, in %s", err, response.Body)
	}
	if d := got.Draws; d.Count != 20 || d.Go != 15 || d.MedianUsers != 11 || d.HighUsers != 19 ||
		d.Low > 0.6 || d.High < 0.85 || d.Mildest.Settings[0].Value != "16" {
		t.Errorf("the draws are %+v, and the mildest %+v", d.Chances, d.Mildest)
	}

	t.Chdir(t.TempDir())
	for name, text := range map[string]string{"p.yaml": sweptPlan, "g.yaml": servicetest.Population} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	runner := sweep.Runner{Service: cluster, Seeds: []uint64{1}}
	request := sweep.Request{Grid: sweep.Grid{Fields: []sweep.Axis{must.Have(sweep.ParseAxis(vary))}}, Draws: new(20)}
	variants := must.Have(runner.Prepare(must.Have(sweep.ReadBase("p.yaml", []string{"g.yaml"})), request))
	runs := must.Have(cluster.Runs(t.Context()))
	want := must.Have(json.Marshal(must.Have(runner.Tabulate(t.Context(), request, variants))))
	if string(must.Have(json.Marshal(got))) != string(want) {
		t.Errorf("the answer is\n%s\nand that of the files\n%s", response.Body, want)
	}
	if len(runs) != 20 || len(must.Have(cluster.Runs(t.Context()))) != 20 || runs[0].CreatedBy != "ann" {
		t.Errorf("the runs are %+v", runs)
	}
}

func TestASweepTakesAnInventoryThatWasUploaded(t *testing.T) {
	cluster, mux := mounted()
	cluster.Follow(t)
	manifest := must.Have(service.Upload(t.Context(), cluster, must.Have(population.Parse("i.csv", inventoryOf(9)))))
	response := postSweep(t, mux,
		fields{"population": manifest, "seeds": []int{4, 2}, "at": []string{"switch=20d,60d"}})
	var got sweep.Table
	if err := json.Unmarshal(response.Body.Bytes(), &got); err != nil || len(got.Outcomes) != 2 ||
		got.Outcomes[0].SeedsGo != 0 || got.Outcomes[1].SeedsGo != 2 || got.Draws != nil {
		t.Errorf("%v, in %s", err, response.Body)
	}
}

func TestASweepVariesGroupsBesideAnInventory(t *testing.T) {
	cluster, mux := mounted()
	cluster.Follow(t)
	inventory := service.File{Name: "i.csv", Data: []byte("id,users\nisp,340\n")} // It makes room for 100.
	response := postSweep(t, mux,
		fields{"population": []any{servicetest.Population, inventory}, "vary": []string{"groups.stuck.count=100,101"}})
	var got sweep.Table
	if err := json.Unmarshal(response.Body.Bytes(), &got); err != nil || len(got.Outcomes) != 2 ||
		got.Outcomes[0].SeedsGo != 1 || got.Outcomes[1].SeedsGo != 0 {
		t.Errorf("%v, in %s", err, response.Body)
	}
}

func TestABadSweepIsRefusedWithItsCauseAndSavesNothing(t *testing.T) {
	cluster, mux := mounted()
	local := filepath.Join(t.TempDir(), "local.yaml")
	if err := os.WriteFile(local, []byte("groups: [{name: local, count: 1}]"), 0o600); err != nil {
		t.Fatal(err)
	}
	vary := func(axes ...string) fields { return fields{"vary": axes, "draws": 5} }
	namesake := vary("groups.local.count=1..9")
	namesake["population"] = service.File{Name: local, Data: []byte(servicetest.Population)}
	for cause, request := range map[string]fields{
		"needs a plan and a population": {"population": nil},
		"ends before it begins":         vary("groups.stuck.count=9..1"),
		"is not NAME=VALUES":            vary("groups.stuck.count"),
		"no range to draw from":         vary(),
		"over 4000 bytes":               vary("zone.dnskey_ttl=" + strings.Repeat("1h,", 2000)),
		`unknown item \"local\"`:        namesake,
		"cannot name":                   {"plan": strings.Replace(sweptPlan, "K1: {", "K1: {file: k.key}\n  K3: {", 1)},
		"at least one draw":             {"vary": []string{"groups.stuck.count=1..9"}, "draws": 0},
		"at most 1000 rehearsals":       {"vary": []string{"groups.stuck.count=1..9"}, "draws": 1001},
		"all its phases":                {"vary": []string{"groups.stuck.count=1..9"}, "draws": 5, "phase": "switch"},
		"over 64 files":                 {"population": make([]string, 65)},
		"given twice":                   {"seeds": []int{1, 1, 3}},
		`unknown step \"swap\"`:         {"phase": "swap"},
		`\"draw\"`:                      {"draw": 5},
	} {
		got := postSweep(t, mux, request)
		if got.Code != http.StatusBadRequest || !strings.Contains(got.Body.String(), cause) {
			t.Errorf("status %d with %.300s, want %s", got.Code, got.Body, cause)
		}
	}
	if runs := must.Have(cluster.Runs(t.Context())); len(runs) > 0 {
		t.Errorf("%d runs were saved", len(runs))
	}
}

func TestASweepsVariantsKeepToTheBudget(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	debug.SetMemoryLimit(32 << 20)
	_, mux := mounted()
	groups := []byte("groups:\n")
	for i := range 900 {
		groups = fmt.Appendf(groups, "  - {name: g%d, count: 1, owner: o%d}\n", i, i)
	}
	got := postSweep(t, mux, fields{"population": string(groups), "vary": []string{"groups.g1.count=1..1000"}})
	if got.Code != http.StatusConflict || !strings.Contains(got.Body.String(), "making the variants") {
		t.Errorf("status %d with %.300s", got.Code, got.Body)
	}
}
