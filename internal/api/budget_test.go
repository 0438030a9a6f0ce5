package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
	"halvard.example/rollcall/report"
)

// inOwnProcess reports whether the test runs alone, so that it may set the budget. Otherwise it has it run so.
func inOwnProcess(t *testing.T) bool {
	t.Helper()
	const alone = "ROLLCALL_TEST_ALONE"
	if os.Getenv(alone) != "" {
		return true
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), alone+"=1", "GOMAXPROCS=4")
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
	return false
}

func inventoryOf(rows int) []byte {
	text := []byte("id,users\n")
	for i := range rows {
		text = fmt.Appendf(text, "h%d,%d\n", i, i%97)
	}
	return text
}

func rehearsalOf(name string, rows int) string {
	request := rehearsal(name)
	request.Through, request.RequestID = "baseline", name
	request.Population = must.Have(json.Marshal(service.File{Name: "i.csv", Data: inventoryOf(rows)}))
	return string(must.Have(json.Marshal(request)))
}

func TestWritesKeepWithinTheBudget(t *testing.T) {
	testsize.Long(t)
	if !inOwnProcess(t) {
		return
	}
	ctx := t.Context()
	large := must.Have(population.Parse("i.csv", inventoryOf(600_000)))
	debug.SetMemoryLimit(64 << 20)
	cluster, mux := mounted()
	request := rehearsal("large")
	request.Through, request.Population = "baseline", must.Have(service.Upload(ctx, cluster, large))
	must.Have(cluster.Rehearse(ctx, request))
	expect := func(want int, words string, r *http.Request) {
		if got := ask(mux, pki.Operator, r); got.Code != want || !strings.Contains(got.Body.String(), words) {
			t.Errorf("%s gets %d %.200s, want %d", r.URL.Path, got.Code, got.Body, want)
		}
	}
	const budget = "budget of 64 MiB"
	update := fmt.Sprintf(`{"request_id": "update", "update": %q}`, inventoryOf(500_000))
	slow, sender := io.Pipe()
	other, ended := postText(ctx, "/v1/runs", ""), make(chan struct{})
	other.Body, other.ContentLength = slow, 1<<20
	go func() {
		defer close(ended)
		ask(mux, pki.Operator, other)
	}()
	must.Have(sender.Write(make([]byte, 1<<19)))
	expect(http.StatusServiceUnavailable, "other writes", postText(ctx, "/v1/runs/large/amendments", update))
	sender.CloseWithError(io.ErrUnexpectedEOF)
	<-ended
	expect(http.StatusConflict, budget, postText(ctx, "/v1/runs/large/amendments", update))
	expect(http.StatusConflict, budget, postText(ctx, "/v1/runs", rehearsalOf("rows", 600_000)))
	expect(http.StatusConflict, budget, postText(ctx, "/v1/runs", `{"plan": "[`+strings.Repeat("a,", 1<<20)+`]"}`))

	padded := func(id string, sized bool) *http.Request {
		body := io.MultiReader(strings.NewReader(strings.Repeat(" ", 12<<20)), strings.NewReader(rehearsalOf(id, 1)))
		r := postText(ctx, "/v1/runs", "")
		r.Body, r.ContentLength = io.NopCloser(body), -1
		if sized {
			r.ContentLength = 12<<20 + int64(len(rehearsalOf(id, 1)))
		}
		return r
	}
	expect(http.StatusConflict, budget, padded("sized", true))
	expect(http.StatusConflict, budget, padded("chunked", false))
	for _, id := range []string{"rows", "sized", "chunked"} { // The refusals are final.
		expect(http.StatusConflict, "", postText(ctx, "/v1/runs", rehearsalOf(id, 1)))
	}

	var writers sync.WaitGroup
	for i := range 8 {
		writers.Go(func() { expect(http.StatusOK, "", postText(ctx, "/v1/runs", rehearsalOf(fmt.Sprint("r", i), 40_000))) })
	}
	writers.Wait()
	expect(http.StatusOK, "", postText(ctx, "/v1/runs", rehearsalOf("r0", 40_000)))
	expect(http.StatusOK, "", postText(ctx, "/v1/runs/r1/amendments", `{"update": "id,users\nh6,7\n"}`))
	expect(http.StatusServiceUnavailable, "was saved", padded("r0", true))
}

func TestAWriteIsNotBlamedForTheMemoryOfOthers(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	ctx := t.Context()
	stored := must.Have(population.Parse("i.csv", inventoryOf(100_000)))
	debug.SetMemoryLimit(64 << 20)
	cluster, mux := mounted()
	request := rehearsal("stored")
	request.Through, request.Population = "baseline", must.Have(service.Upload(ctx, cluster, stored))
	others := make([]byte, 56<<20)
	if _, err := cluster.Rehearse(ctx, request); err != nil {
		t.Errorf("a population that was uploaded gives %v", err)
	}
	posted := rehearsalOf("posted", 40_000)
	if got := ask(mux, pki.Operator, postText(ctx, "/v1/runs", posted)); got.Code != http.StatusServiceUnavailable {
		t.Errorf("a posted one gets %d %.200s", got.Code, got.Body)
	}
	runtime.KeepAlive(others)
	if got := ask(mux, pki.Operator, postText(ctx, "/v1/runs", posted)); got.Code != http.StatusOK {
		t.Errorf("its repeat gets %d %.200s", got.Code, got.Body)
	}
}

func TestABodyOfUnknownLengthTakesOnlyTheRoomThatItFills(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	debug.SetMemoryLimit(64 << 20)
	_, mux := mounted()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	slow, sender := io.Pipe()
	defer sender.Close()
	other := postText(ctx, "/v1/runs", "")
	other.Body, other.ContentLength = slow, -1
	go ask(mux, pki.Operator, other)
	must.Have(sender.Write(make([]byte, 1<<19)))
	if got := ask(mux, pki.Operator, postText(ctx, "/v1/runs", rehearsalOf("r", 20_000))); got.Code != http.StatusOK {
		t.Errorf("another write gets %d %.200s", got.Code, got.Body)
	}

	// One that holds room does not wait for more, since the other may be waiting for what it holds.
	growing := postText(ctx, "/v1/runs", "")
	growing.Body, growing.ContentLength = io.NopCloser(strings.NewReader(strings.Repeat(" ", 10<<20))), -1
	if got := ask(mux, pki.Operator, growing); got.Code != http.StatusServiceUnavailable || ctx.Err() != nil {
		t.Errorf("a growing one gets %d, with the context %v", got.Code, ctx.Err())
	}
}

func TestBodiesThatWaitDoNotStallTheirConnection(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	const blobBytes = 5 << 20
	debug.SetMemoryLimit(48 << 20) // It has room for one at a time.
	mux := wire.NewMux()
	api.Mount(mux, servicetest.New())
	debug.SetMemoryLimit(1 << 30)
	nodes := wiretest.New(t)
	address := nodes.Serve("replica", pki.Replica, mux)
	client := api.NewClient(nodes.Client("ann", pki.Operator, pki.Replica), []string{address})
	must.Have(client.Version(t.Context()))
	var writers sync.WaitGroup
	for range 6 {
		writers.Go(func() {
			if err := client.PutBlobs(t.Context(), [][]byte{make([]byte, blobBytes)}); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
}

func TestAReviewAtTheGateKeepsToTheBudget(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	debug.SetMemoryLimit(64 << 20)
	ctx, cluster := t.Context(), servicetest.Eager{Cluster: servicetest.New()}
	run := cluster.Start(t, service.RehearseRequest{Run: "real", Actual: true}, servicetest.Plan,
		servicetest.Groups(servicetest.Population))
	for _, phase := range run.Phases[1:3] {
		run = must.Have(cluster.Step(ctx,
			service.StepRequest{Run: "real", Step: phase.Step, PerformedAt: phase.From, Note: "done"}))
	}
	cluster.Compute(t, "real")
	looks := report.Watch{{At: time.Unix(1e9, 0), Sources: 9}}
	hungry := func(ctx context.Context, _ service.Service, _ service.Reviewed, _ *journal.Review) error {
		defer runtime.KeepAlive(make([]byte, 80<<20))
		select {
		case <-ctx.Done():
		case <-time.After(time.Minute):
		}
		return ctx.Err()
	}
	replica := service.NewLocal(service.Config{Store: cluster.Store, Compute: cluster.Coordinator(), ReviewJumps: hungry})
	must.Have(replica.SaveWatch(ctx, service.WatchRequest{Run: "real", Of: run.Position(), Looks: looks}))
	if got := must.Have(replica.Report(ctx, "real")).Objections.String(); !strings.Contains(got, "memory") {
		t.Errorf("the objections are %q", got)
	}
}

func TestARouteWithoutAGuardOfItsOwnIsConfined(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	debug.SetMemoryLimit(64 << 20)
	_, mux := mounted()
	mux.Handle("GET /v1/new", wire.Allow(pki.Operator), func(_ http.ResponseWriter, r *http.Request) error {
		defer runtime.KeepAlive(make([]byte, 80<<20))
		runtime.GC()
		<-r.Context().Done()
		return r.Context().Err()
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	got := ask(mux, pki.Operator, httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/new", nil))
	if got.Code != http.StatusServiceUnavailable || !strings.Contains(got.Body.String(), "budget of 64 MiB") {
		t.Errorf("got %d %s", got.Code, got.Body)
	}
}

func TestASweepIsRefusedForGoodOnlyIfItIsAlone(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	debug.SetMemoryLimit(64 << 20)
	_, mux := mounted()
	sweep := fmt.Sprintf(`{"plan": %q, "population": %q}`, servicetest.Plan, groupsOf(60_000, 1))
	slow, sender := io.Pipe()
	other, ended := postText(t.Context(), "/v1/sweeps", ""), make(chan struct{})
	other.Body, other.ContentLength = slow, 1<<10
	go func() {
		defer close(ended)
		ask(mux, pki.Operator, other)
	}()
	must.Have(sender.Write([]byte("{")))
	for _, want := range []int{http.StatusServiceUnavailable, http.StatusConflict} {
		if got := ask(mux, pki.Operator, postText(t.Context(), "/v1/sweeps", sweep)); got.Code != want {
			t.Errorf("got %d %.300s, want %d", got.Code, got.Body, want)
		}
		sender.CloseWithError(io.ErrUnexpectedEOF)
		<-ended
	}
}

func TestADryRunComparesOnlyTheGroupsThatDiffer(t *testing.T) {
	testsize.Timed(t)
	if !inOwnProcess(t) {
		return
	}
	ctx, cluster := t.Context(), servicetest.Eager{Cluster: servicetest.New()}
	upload := func(groups []byte) service.Document {
		return must.Have(service.Upload(ctx, cluster, must.Have(population.Parse("g.yaml", groups))))
	}
	groups, request := groupsOf(20_000, 1), rehearsal("r")
	request.Through, request.Population = "baseline", upload(groups)
	one, all := upload(bytes.Replace(groups, []byte("o7,"), []byte("p7,"), 1)), upload(groupsOf(20_000, 2))
	debug.SetMemoryLimit(96 << 20)
	must.Have(cluster.Rehearse(ctx, request))
	cluster.Follow(t)
	preview, err := cluster.TryAmend(ctx, service.AmendRequest{Run: "r", Population: one})
	if err != nil || preview.Values.Count != 1 || preview.Values.First[0].Path != "groups.as7.owner" {
		t.Errorf("got %+v and %v", preview.Values, err)
	}
	_, err = cluster.TryAmend(ctx, service.AmendRequest{Run: "r", Population: all})
	if !errors.Is(err, memory.ErrTooLarge) {
		t.Errorf("a change of all gives %v", err)
	}
}

func TestAPlanWhoseOutagesNeverFitIsRefused(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	debug.SetMemoryLimit(64 << 20)
	text := servicetest.Plan + "sites:\n"
	for site := range 64 {
		text += fmt.Sprintf("- name: s%d\n  outages:\n", site)
		for i := range 150 {
			text += fmt.Sprintf("  - {from: %ds, for: 1s}\n", 9000*i+2*site)
		}
	}
	request := rehearsal("r")
	request.Plan = servicetest.Text(text)
	_, mux := mounted()
	got := ask(mux, pki.Operator, postText(t.Context(), "/v1/runs", string(must.Have(json.Marshal(request)))))
	if got.Code != http.StatusConflict || !strings.Contains(got.Body.String(), "budget of 64 MiB") {
		t.Errorf("got %d %.300s", got.Code, got.Body)
	}
}
