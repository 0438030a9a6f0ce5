package node

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/cluster/turns"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/transport/pki"
)

func (s *site) connect(name string, role pki.Role) *Client {
	client := Connect(s.member(name, role), nil)
	s.t.Cleanup(client.Close)
	return client
}

// awaitText waits until see returns what is wanted.
func (s *site) awaitText(want string, see func() string) {
	s.t.Helper()
	var got string
	defer func() { s.t.Logf("last seen: %q", got) }()
	s.eventually("it was "+want, func() bool {
		got = see()
		return got == want
	})
}

func TestHealthIsProbedWithoutACertificate(t *testing.T) {
	testsize.Long(t)
	s, port := newEmptySite(t), must.Have(net.Listen("tcp", "127.0.0.1:0"))
	probe := func(path string) func() string {
		return func() string {
			url := "http://" + port.Addr().String() + path
			answer, err := http.DefaultClient.Do(must.Have(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)))
			if err != nil {
				return err.Error()
			}
			defer answer.Body.Close()
			return fmt.Sprintf("%d %s", answer.StatusCode, must.Have(io.ReadAll(answer.Body)))
		}
	}
	s.startWith("replica-1", pki.Replica, Config{Health: port})
	s.awaitText("503 catching-up\n", probe("/healthz"))
	s.awaitText("200 ok\n", probe("/livez"))
	s.start("replica-2", pki.Replica)
	s.start("replica-3", pki.Replica)
	s.awaitText("200 ok\n", probe("/healthz"))
	for _, private := range []string{"/metrics", "/v1/node", "/v1/runs"} {
		s.awaitText("404 404 page not found\n", probe(private))
	}
}

func TestStatusSaysWhatEachRunIsWaitingFor(t *testing.T) {
	testsize.Long(t)
	s := newSite(t)
	alice := s.connect("alice", pki.Operator)
	names := []string{"a", "b", "c"}
	for seed, name := range names {
		must.Have(alice.Rehearse(t.Context(), service.RehearseRequest{
			Run: name, Seed: uint64(seed), Background: true, Plan: servicetest.Text(servicetest.Plan),
			Population: servicetest.Text("groups: [{name: all, count: 20000}]"),
		}))
	}
	// Their priorities must change together, since each has places of its own. A run counts as awaited for a while
	// after it is first seen, and after each poll. So the coordinator finds all three at once, and nobody polls.
	s.start("coordinator-1", pki.Coordinator)
	stages := func() string {
		var seen []string
		for _, run := range must.Have(alice.Client.Status(t.Context())).Runs {
			seen = append(seen, fmt.Sprintf("%s's %s %s %d %d", run.Operator, run.Run, run.Stage, run.Place, run.Workers))
		}
		return strings.Join(seen, ", ")
	}
	s.awaitText("alice's a no-worker 0 0, alice's b no-worker 0 0, alice's c no-worker 1 0", stages)

	// On a worker that never gets a turn, the runs are like ones with a long shard.
	s.startWith("worker-1", pki.Worker, Config{Turns: new(turns.Pool), Threads: 1})
	s.awaitText("alice's a computing 0 1, alice's b computing 0 1, alice's c queued 1 0", stages)
	s.stops["worker-1"]()
	s.startWith("worker-1", pki.Worker, Config{Threads: 1})
	s.awaitText("", stages)

	var metrics []byte // Only the replicas that were asked have timed a write.
	for _, n := range must.Have(alice.Status(t.Context())).Nodes[:3] {
		metrics = append(metrics, must.Have(alice.surveys.Bytes(t.Context(), http.MethodGet, n.Address, "/metrics", nil))...)
	}
	for _, name := range []string{"file_bytes", "write_seconds_count", "read_seconds_count"} {
		if !regexp.MustCompile(`(?m)^rollcall_journal_` + name + ` [1-9]`).Match(metrics) {
			t.Errorf("the metric %s is missing or zero", name)
		}
	}
}
