package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

func groupsOf(n, users int) []byte {
	text := []byte("groups:\n")
	for i := range n {
		text = fmt.Appendf(text, "- {name: as%d, count: 2, owner: o%d, users: %d, updates: manual}\n", i, i, users)
	}
	return text
}

// largeRequests has a file with the query or the body with which a route has most to do. Other reads need only the
// large run.
func largeRequests(t *testing.T, cluster *servicetest.Cluster) map[string]string {
	t.Helper()
	ctx := t.Context()
	upload := func(users int) service.Document {
		return must.Have(service.Upload(ctx, cluster, must.Have(population.Combine(
			population.Source{Name: "i.csv", Data: inventoryOf(50_000)},
			population.Source{Name: "g.yaml", Data: groupsOf(10_000, users)}))))
	}
	request := rehearsal("large")
	request.Plan, request.Population = servicetest.Text(servicetest.Plan+"limits: {users_failing: 1%}"), upload(1)
	must.Have(cluster.Rehearse(ctx, request))
	run := cluster.Compute(t, "large")
	report := must.Have(cluster.Report(ctx, "large"))
	body := func(fields map[string]any) string { return string(must.Have(json.Marshal(fields))) }
	many := func(item string, n int) string { return "[" + strings.Repeat(item+",", n) + item + "]" }
	totals := "date,key,unit,with,of\n"
	for day := range 70 {
		totals += time.Date(2027, time.April, 1+day, 0, 0, 0, 0, time.UTC).Format(time.DateOnly) + ",K2,users,99%,\n"
	}
	files := []service.File{{Name: "i.csv", Data: inventoryOf(100_000)}, {Name: "g.yaml", Data: groupsOf(1, 1)}}
	requests := map[string]string{
		"GET /v1/blobs":              "?hashes=" + strings.Repeat(run.Population+"+", 60),
		"GET /v1/runs/{run}/blocks":  "?phase=switch&digest=" + report.Phases[2].Digest,
		"GET /v1/runs/{run}/explain": "?resolver=h7",
		"POST /v1/runs":              rehearsalOf("rows", 600_000),
		"POST /v1/blobs":             strings.Repeat("\x01a", 4<<20),
		"POST /v1/blobs/missing":     `{"hashes": ` + many(`"`+run.Plan+`"`, 100_000) + "}",
		"POST /v1/sweeps": body(map[string]any{
			"plan":       servicetest.Plan + "limits: {users_failing: 1%}",
			"population": files, "vary": []string{"groups.as0.users=1..1000"}, "draws": 1000,
		}),
		"POST /v1/requests/{id}/withdrawal":       "",
		"POST /v1/runs/{run}/size":                "",
		"POST /v1/runs/{run}/cancellation":        "{}",
		"POST /v1/runs/{run}/deletion":            "{}",
		"POST /v1/runs/{run}/steps":               `{"step": "revoke"}`,
		"POST /v1/runs/{run}/dry-runs":            `{"step": "revoke"}`,
		"POST /v1/runs/{run}/approvals":           `{"step": "revoke", "take_back": true}`,
		"POST /v1/runs/{run}/branches":            `{"at": "switch", "name": "other"}`,
		"POST /v1/runs/{run}/totals":              body(map[string]any{"totals": totals}),
		"POST /v1/runs/{run}/amendments":          body(map[string]any{"update": string(inventoryOf(500_000))}),
		"POST /v1/runs/{run}/amendments/dry-runs": body(map[string]any{"population": upload(2)}),
		"POST /v1/runs/{run}/looks":               `{"looks": ` + many("{}", 3<<20) + "}",
		"POST /v1/runs/{run}/signals":             `{"logs": ` + many("{}", 3<<20) + "}",
		"POST /v1/runs/{run}/studies":             `{"kind": "size", "result": ` + many("{}", 1<<20) + "}",
	}
	for pattern, text := range requests {
		requests[pattern] = filepath.Join(t.TempDir(), "request")
		must.Have(0, os.WriteFile(requests[pattern], []byte(text), 0o600))
	}
	return requests
}

// A drain is a client that keeps only the beginning of its answer.
type drain struct{ *httptest.ResponseRecorder }

func (d drain) Write(data []byte) (int, error) {
	if d.Body.Len() == 0 {
		d.Body.Write(data[:min(len(data), 300)])
	}
	return len(data), nil
}

// A request has one thread, so its processor time is at most the time that it took, however busy the machine is.
func TestEveryRouteKeepsToItsTimeoutAndBudget(t *testing.T) {
	testsize.Timed(t)
	if !inOwnProcess(t) {
		return
	}
	const budget, timeout = 64 << 20, 300 * time.Millisecond
	cluster, _ := mounted()
	requests, run := largeRequests(t, cluster), must.Have(cluster.Run(t.Context(), "large"))
	debug.SetMemoryLimit(budget)
	runtime.GOMAXPROCS(1)
	mux := mountedOn(cluster)
	names := strings.NewReplacer("{run}", "large", "{other}", "large", "{hash}", run.Population, "{id}", "id")
	// Those that change the large run come last.
	last := []string{"amendments", "steps", "cancellation", "deletion"}
	patterns := mux.Patterns()
	slices.SortStableFunc(patterns, func(a, b string) int {
		return slices.Index(last, filepath.Base(a)) - slices.Index(last, filepath.Base(b))
	})
	for _, pattern := range patterns {
		method, path, _ := strings.Cut(names.Replace(pattern), " ")
		given, known := requests[pattern]
		var body io.Reader
		switch {
		case !strings.HasPrefix(path, "/v1/"):
			continue
		case method == http.MethodGet && known:
			path += string(must.Have(os.ReadFile(given)))
		case known:
			body = bytes.NewReader(must.Have(os.ReadFile(given)))
		case method != http.MethodGet:
			t.Errorf("%s has no large request", pattern)
		}
		runtime.GC()
		ctx, cancel := context.WithTimeout(wire.WithCaller(t.Context(), pki.Peer{Name: "ann", Role: pki.Operator}), timeout)
		answer := drain{httptest.NewRecorder()}
		took, peak := measure(func() {
			// An answer that is cut off ends in a panic.
			_ = parallel.Catch(func() error {
				mux.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, method, path, body))
				return nil
			})
		})
		cancel()
		t.Logf("%s: %v, %d MiB: %d %s", pattern, took, peak>>20, answer.Code, answer.Body)
		if took > timeout+2*time.Second || peak > 3*budget {
			t.Errorf("%s took %v and %d MiB: %d %s", pattern, took, peak>>20, answer.Code, answer.Body)
		}
	}
}

// measure returns the processor time of some work, and the most memory that was seen in use.
func measure(work func()) (took time.Duration, peak uint64) {
	used := func() time.Duration {
		var usage syscall.Rusage
		must.Have(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	began, done := used(), make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}; ; {
		metrics.Read(heap)
		peak = max(peak, heap[0].Value.Uint64())
		select {
		case <-done:
			return used() - began, peak
		case <-time.After(5 * time.Millisecond):
		}
	}
}
