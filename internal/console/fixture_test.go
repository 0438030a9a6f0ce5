package console

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/sim/story"
	"halvard.example/rollcall/report"
)

// limited is a plan whose switch breaks 10 of the 70 users of servicetest.Population.
const limited = servicetest.Plan + "limits: {users_failing: 5%, after: 72h}\n"

var stepless, _, _ = strings.Cut(servicetest.Plan, "steps:")

// serve starts a console for the length of a test, and returns its address.
func serve(t *testing.T, svc service.Service) string {
	t.Helper()
	return serveWith(t, svc, Config{Patience: time.Minute})
}

func serveWith(t *testing.T, svc service.Service, cfg Config) string {
	t.Helper()
	address, ended := make(chan string), make(chan error, 1)
	cfg.Release, cfg.Ready = "test", func(a string) error { address <- a; return nil }
	go func() { ended <- Serve(t.Context(), svc, cfg) }()
	select {
	case a := <-address:
		t.Cleanup(func() {
			if err := <-ended; err != nil {
				t.Error(err)
			}
		})
		return a
	case err := <-ended:
		t.Fatal(err)
		return ""
	}
}

func register(t *testing.T, c service.Service, request service.RehearseRequest, plan, population string) {
	t.Helper()
	request.Plan, request.Population = servicetest.Text(plan), servicetest.Text(population)
	if _, err := c.Rehearse(service.WithActor(t.Context(), "ada"), request); err != nil {
		t.Fatal(err)
	}
}

func rehearse(t *testing.T, c service.Service, name, plan, population string) journal.Run {
	t.Helper()
	register(t, c, service.RehearseRequest{Run: name, Seed: 4711}, plan, population)
	return finish(t, c, name)
}

// finish waits for running nodes to compute a run, or has a cluster without any do so.
func finish(t *testing.T, svc service.Service, name string) journal.Run {
	t.Helper()
	cluster, byHand := svc.(*servicetest.Cluster)
	if !byHand {
		return must.Have(service.Await(t.Context(), svc, must.Have(svc.Run(t.Context(), name)), service.Wait{}))
	}
	for _, twin := range cluster.Compute(t, name).Seeds {
		cluster.Compute(t, twin.Run)
	}
	return must.Have(cluster.Run(t.Context(), name))
}

// crowded is the most steps that a plan may have, on 13 sites, after an empty baseline.
func crowded() string {
	var plan strings.Builder
	plan.WriteString(stepless + "limits: {users_failing: 5%, after: 72h}\nsites:\n  - {name: a-root, share: 16%}\n")
	for site := 'b'; site <= 'm'; site++ {
		fmt.Fprintf(&plan, "  - {name: %c-root, share: 7%%, udp_per_second: 1000}\n", site)
	}
	plan.WriteString("steps:\n")
	actions := map[int]string{
		0: ", publish: [K2]", 40: ", sign: [K2]", 41: ", revoke: [K1]", 42: ", remove: [K1]", 63: ", destroy: [K1]",
	}
	for i := range 64 {
		fmt.Fprintf(&plan, "  - {id: ceremony-number-%d, at: %dd%s}\n", i, i, actions[i])
	}
	return plan.String()
}

// A site of the storm serves two attempts a second, and its whole fleet restarts at once.
const (
	stormPlan       = servicetest.Plan + "sites: [{name: islands, share: 100%, udp_per_second: 2, tcp_per_second: 2}]\n"
	stormPopulation = "groups: [{name: fleet, count: 60, owner: maker, restarts: {at: 90d}}]\n"
)

type answer struct {
	status int
	header http.Header
	body   string
}

func ask(t *testing.T, method, address, host string) answer {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, address, nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Host = host
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return answer{response.StatusCode, response.Header, string(body)}
}

func demand(t *testing.T, where, text string, wanted ...string) {
	t.Helper()
	for _, want := range wanted {
		if !strings.Contains(text, want) {
			t.Errorf("%s lacks %q, and begins %.120q", where, want, text)
		}
	}
}

// A stagedService lets a test put words in the cluster's mouth.
type stagedService struct {
	service.Service
	ready        error
	nodes        []service.Node
	fraction     float64
	beforeReport func()
	// earlierRule strips reports of what was not measured when limits were looked at in one second only.
	earlierRule bool
	basis       report.Basis
	// amend, unless nil, may replace fields of each phase's report.
	amend func(*report.Phase)
	// outlook, unless nil, holds a no-go once that is certain.
	outlook *atomic.Pointer[report.Outlook]
	// beforeShares, unless nil, is called when resolvers are about to be replayed.
	beforeShares func()
	// beforeExplain, unless nil, may fail the request.
	beforeExplain func(context.Context) error
}

func (s stagedService) Explain(ctx context.Context, name, resolver string) (*story.Story, error) {
	if s.beforeExplain != nil {
		if err := s.beforeExplain(ctx); err != nil {
			return nil, err
		}
	}
	return s.Service.Explain(ctx, name, resolver)
}

func (s stagedService) Shares(ctx context.Context, name string) ([][]byte, error) {
	if s.beforeShares != nil {
		s.beforeShares()
	}
	return s.Service.Shares(ctx, name)
}

func (s stagedService) Ready(context.Context) error { return s.ready }

func (s stagedService) Status(context.Context) (service.Status, error) {
	return service.Status{Nodes: s.nodes}, nil
}

func (s stagedService) Watch(ctx context.Context, name string, after uint64) (service.Progress, error) {
	progress, err := s.Service.Watch(ctx, name, after)
	progress.Fraction = s.fraction
	if s.outlook != nil {
		progress.Outlook = s.outlook.Load()
	}
	return progress, err
}

func (s stagedService) Report(ctx context.Context, name string) (report.Report, error) {
	if s.beforeReport != nil {
		s.beforeReport()
	}
	r, err := s.Service.Report(ctx, name)
	if s.earlierRule {
		r.EarlierModel = "1"
	}
	r.Basis = s.basis
	if s.outlook != nil {
		r.Outlook = s.outlook.Load()
	}
	for i := 0; i < len(r.Phases) && s.earlierRule; i++ {
		l := r.Phases[i].Limit
		r.Phases[i].Limit = &report.Limit{At: l.At, UsersAllowed: l.UsersAllowed, UsersFailing: l.UsersFailing}
	}
	for i := 0; i < len(r.Phases) && s.amend != nil; i++ {
		s.amend(&r.Phases[i])
		r.Decide()
	}
	return r, err
}

var oneCoordinator = []service.Node{{Role: "coordinator", Up: true}}
