package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// policy says who may use which routes. It is written apart from the routes, so
// that a new route fails the test until someone has decided who it is for.
// The first prefix that fits decides.
var policy = []struct {
	prefix string
	roles  []pki.Role
}{
	{"POST " + replica.Path, []pki.Role{pki.Replica}},
	{"GET /internal/journal/", []pki.Role{pki.Coordinator}},
	{"POST /internal/journal/", []pki.Role{pki.Coordinator}},
	{"GET /internal/compute/", []pki.Role{pki.Replica}},
	{"POST /internal/compute/", []pki.Role{pki.Replica}},
	{"GET /internal/link/worker", []pki.Role{pki.Worker}},
	{"GET /internal/link/peer", []pki.Role{pki.Coordinator}},
	{"GET /internal/revoked-keys/for-coordinators", []pki.Role{pki.Coordinator}},
	{"GET /internal/revoked-keys/news", []pki.Role{pki.Worker}},
	{"GET /internal/revoked-keys/for-workers", []pki.Role{pki.Worker}},
	{"GET /internal/revoked-keys/statements/for-workers", []pki.Role{pki.Worker}},
	{"GET /internal/revoked-keys/statements", []pki.Role{pki.Coordinator, pki.Operator, pki.Planner, pki.Viewer, pki.Admin}},
	{"GET /internal/revoked-keys/statement", []pki.Role{pki.Replica}},
	{"GET /internal/revoked-keys/last-statement", []pki.Role{pki.Replica}},
	{"GET /v1/revocations", []pki.Role{pki.Operator, pki.Planner, pki.Viewer, pki.Admin}},
	{"POST /v1/revocations", []pki.Role{pki.Admin}},
	{"GET /v1/node", []pki.Role{pki.Operator, pki.Planner, pki.Viewer, pki.Admin, pki.Replica}},
	{"GET /internal/members", []pki.Role{pki.Admin}},
	{"POST /internal/members", []pki.Role{pki.Admin}},
	{"GET /v1/backup", []pki.Role{pki.Operator}},
	{"GET /v1/", []pki.Role{pki.Operator, pki.Planner, pki.Viewer}},
	{"POST /v1/", []pki.Role{pki.Operator, pki.Planner}},
	{"GET /metrics", []pki.Role{pki.Operator, pki.Planner, pki.Viewer}},
	{"GET /healthz", []pki.Role{pki.Operator, pki.Planner, pki.Viewer}},
}

func rolesFor(pattern string) []pki.Role {
	for _, rule := range policy {
		if strings.HasPrefix(pattern, rule.prefix) {
			return rule.roles
		}
	}
	return nil
}

// startNodes runs one node of each role, each with a port, until the test ends.
func startNodes(t *testing.T) (*folder.Folder, []*frame) {
	t.Helper()
	home := must.Have(folder.OpenOrCreate(t.TempDir(), 1, 2))
	lease := must.Have(home.Lease())
	must.Have(lease.Listen(0))
	var frames []*frame
	var running sync.WaitGroup
	t.Cleanup(func() {
		running.Wait()
		lease.Close()
	})
	// The worker borrows the second coordinator's port.
	for port, peer := range map[string]pki.Peer{
		"replica-1":     {Name: "replica-1", Role: pki.Replica},
		"coordinator-1": {Name: "coordinator-1", Role: pki.Coordinator},
		"coordinator-2": {Name: "worker-1", Role: pki.Worker},
	} {
		f := must.Have(assemble(Config{
			Member: must.Have(home.Admit(peer)), Name: peer.Name, Dir: home.Data(peer.Name),
			Listener: lease.Listener(port), Log: slog.New(slog.DiscardHandler),
		}))
		frames = append(frames, f)
		running.Go(func() {
			if err := f.run(t.Context()); err != nil {
				t.Errorf("%s: %v", f.Name, err)
			}
		})
	}
	return home, frames
}

func clientOf(t *testing.T, home *folder.Folder, role pki.Role) *wire.Client {
	t.Helper()
	client := wire.NewClient(must.Have(home.Admit(pki.Peer{Name: "tester", Role: role})).Identity, pki.Roles()...)
	t.Cleanup(client.Close)
	return client
}

var wildcard = regexp.MustCompile(`\{[^}]*\}`)

func TestEveryRouteAgainstEveryRole(t *testing.T) {
	home, frames := startNodes(t)
	for _, role := range pki.Roles() {
		client := clientOf(t, home, role)
		for _, f := range frames {
			for _, pattern := range f.mux.Patterns() {
				method, path, _ := strings.Cut(pattern, " ")
				_, err := client.Bytes(t.Context(), method, f.address(), wildcard.ReplaceAllString(path, "x"), nil)
				if errors.Is(err, wire.ErrUnreachable) {
					t.Errorf("%s on %s: %v", pattern, f.Name, err)
				}
				admitted := fault.KindOf(err) != fault.Forbidden
				if want := slices.Contains(rolesFor(pattern), role); admitted != want {
					t.Errorf("%s on %s as %s: admitted is %v, want %v (%v)", pattern, f.Name, role, admitted, want, err)
				}
			}
		}
	}
}

func TestNodesReportHealthAndMetrics(t *testing.T) {
	home, frames := startNodes(t)
	viewer := clientOf(t, home, pki.Viewer)
	for _, f := range frames {
		if _, err := viewer.Bytes(t.Context(), http.MethodGet, f.address(), "/healthz", nil); err != nil {
			t.Errorf("%s is not healthy: %v", f.Name, err)
		}
		metrics := string(must.Have(viewer.Bytes(t.Context(), http.MethodGet, f.address(), "/metrics", nil)))
		if prefix := "\nrollcall_" + Kind(f.Identity.Role) + "_"; !strings.Contains(metrics, prefix) {
			t.Errorf("%s has no metric %q", f.Name, prefix)
		}
	}
}

func TestReplicaRefusesAnotherClustersData(t *testing.T) {
	dir := t.TempDir()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	run := func() error {
		member := must.Have(must.Have(folder.OpenOrCreate(t.TempDir(), 1, 1)).
			Admit(pki.Peer{Name: "replica-1", Role: pki.Replica}))
		return Run(stopped, Config{Member: member, Name: "replica-1", Dir: dir, Log: quiet, Local: true})
	}
	if err := run(); err != nil {
		t.Fatal(err)
	}
	if run() == nil {
		t.Error("a replica of a second cluster took the first one's data")
	}
}

func TestSurveyNamesNoDeposedLeader(t *testing.T) {
	up := func(name string, term uint64, leader bool) selfReport {
		report := selfReport{Term: term}
		report.Name = name
		report.Up = true
		report.Leader = leader
		return report
	}
	for name, test := range map[string]struct {
		reports []selfReport
		leaders []string
	}{
		"at work":       {[]selfReport{up("a", 2, true), up("b", 2, false), {}}, []string{"a"}},
		"an old term":   {[]selfReport{up("a", 2, true), up("b", 3, true), up("c", 3, false)}, []string{"b"}},
		"in a minority": {[]selfReport{up("a", 2, true), {}, {}}, nil},
	} {
		var leaders []string
		for _, node := range combine(test.reports, 3) {
			if node.Leader {
				leaders = append(leaders, node.Name)
			}
		}
		if !slices.Equal(leaders, test.leaders) {
			t.Errorf("%s: got the leaders %v, want %v", name, leaders, test.leaders)
		}
	}
}

func TestAClusterIsNotReadyWhileACoordinatorKnowsOnlyItsOwnWorkers(t *testing.T) {
	one, two := service.Node{Name: "worker-1", Up: true}, service.Node{Name: "worker-2", Up: true}
	knowing := func(workers ...service.Node) selfReport {
		return selfReport{Node: service.Node{Up: true}, Workers: workers}
	}
	if agreeOnWorkers([]selfReport{knowing(one), knowing(two)}) ||
		agreeOnWorkers([]selfReport{knowing(one, two), knowing(two)}) {
		t.Error("it is ready, though a coordinator has yet to hear of a worker")
	}
	if !agreeOnWorkers([]selfReport{knowing(one, two), {}, knowing(one, two, service.Node{Name: "gone"})}) {
		t.Error("it waits for a coordinator or a worker that is down")
	}
}
