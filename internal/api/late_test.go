package api_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

// A slowLink is an operator's way to a cluster, on which one write can be held back until its sender has given up.
type slowLink struct {
	*api.Client
	t   *testing.T
	mux *wire.Mux

	giveUp atomic.Pointer[context.CancelFunc]
	held   chan *http.Request
}

func newSlowLink(t *testing.T) (*servicetest.Cluster, *slowLink) {
	t.Helper()
	cluster, mux := mounted()
	link, network := &slowLink{t: t, mux: mux, held: make(chan *http.Request, 1)}, wiretest.New(t)
	replica := network.Serve("replica-1", pki.Replica, link)
	link.Client = api.NewClient(network.Client("ann", pki.Operator, pki.Replica), []string{replica})
	return cluster, link
}

func (l *slowLink) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodPost || l.giveUp.Load() == nil {
		l.mux.ServeHTTP(w, r)
		return
	}
	l.held <- httptest.NewRequestWithContext(l.t.Context(), r.Method, r.URL.String(),
		bytes.NewReader(must.Have(io.ReadAll(r.Body))))
	(*l.giveUp.Swap(nil))()
	<-r.Context().Done()
}

type write func(context.Context) (journal.Run, error)

// lose sends a write that gets no answer.
func (l *slowLink) lose(w write) {
	l.t.Helper()
	ctx, giveUp := context.WithCancel(l.t.Context())
	l.giveUp.Store(&giveUp)
	if _, err := w(ctx); fault.KindOf(err) != fault.Unavailable {
		l.t.Fatalf("the write that was held back gave %v", err)
	}
}

// heal delivers it after all, and demands that it leaves the run as it is.
func (l *slowLink) heal(run string) {
	l.t.Helper()
	before, _ := l.Run(l.t.Context(), run)
	late := ask(l.mux, pki.Operator, <-l.held)
	if after, _ := l.Run(l.t.Context(), run); after.Head != before.Head {
		l.t.Errorf("the late copy got %d, and changed the run", late.Code)
	}
}

func ceremony(c *api.Client, step string, day int) write {
	return func(ctx context.Context) (journal.Run, error) {
		return c.Step(ctx, service.StepRequest{
			Run: "r", Step: step, Note: "ceremony", Reason: "it must be",
			PerformedAt: time.Date(2027, 4, 1+day, 0, 0, 0, 0, time.UTC),
		})
	}
}

func TestARevocationIsNotSavedOnAReportThatNobodyRead(t *testing.T) {
	for name, repeated := range map[string]bool{"after a refused repeat": true, "without a repeat": false} {
		t.Run(name, func(t *testing.T) {
			cluster, link := newSlowLink(t)
			ctx, request := t.Context(), rehearsal("r")
			request.Actual, request.Through = true, ""
			must.Have(link.Rehearse(ctx, request))
			must.Have(ceremony(link.Client, "publish", 10)(ctx))
			must.Have(ceremony(link.Client, "switch", 60)(ctx))

			revoke := ceremony(link.Client, "revoke", 80)
			link.lose(revoke)
			if repeated {
				if _, err := revoke(ctx); fault.KindOf(err) != fault.Refused {
					t.Fatalf("the closed gate gave %v", err)
				}
			}
			cluster.Compute(t, "r")
			link.heal("r")
		})
	}
}

// In each story a write gets no answer, its repeat does, and then the run changes so that the first
// copy would take effect.
func TestAnAnswerIsFinalForEveryEarlierCopy(t *testing.T) {
	later := servicetest.Text(strings.Replace(servicetest.Plan, "at: 80d", "at: 90d", 1))
	step := func(c *api.Client, id string) write {
		return func(ctx context.Context) (journal.Run, error) {
			return c.Step(ctx, service.StepRequest{Run: "r", Step: id})
		}
	}
	amend := func(c *api.Client, plan service.Document) write {
		return func(ctx context.Context) (journal.Run, error) {
			return c.Amend(ctx, service.AmendRequest{Run: "r", Plan: plan})
		}
	}
	for name, story := range map[string]struct {
		watched string
		answer  fault.Kind
		writes  func(c *api.Client) (repeated, then write)
	}{
		"a step out of turn": {
			"r", fault.Refused, func(c *api.Client) (write, write) { return step(c, "switch"), step(c, "publish") },
		},
		"a branch from an unsaved step": {"b", fault.Refused, func(c *api.Client) (write, write) {
			return func(ctx context.Context) (journal.Run, error) {
				return c.Branch(ctx, service.BranchRequest{Run: "r", At: "switch", Name: "b"})
			}, step(c, "publish")
		}},
		"an amendment that is then undone": {"r", "", func(c *api.Client) (write, write) {
			return amend(c, later), amend(c, servicetest.Text(servicetest.Plan))
		}},
		"the deletion of a run that is then made": {"new", fault.NotFound, func(c *api.Client) (write, write) {
			return func(ctx context.Context) (journal.Run, error) {
					return c.Delete(ctx, service.RunRequest{Run: "new"})
				},
				func(ctx context.Context) (journal.Run, error) { return c.Rehearse(ctx, rehearsal("new")) }
		}},
		"the cancellation of a run that is then resumed": {"r", "", func(c *api.Client) (write, write) {
			return func(ctx context.Context) (journal.Run, error) {
				return c.Cancel(ctx, service.RunRequest{Run: "r"})
			}, step(c, "publish")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			_, link := newSlowLink(t)
			request := rehearsal("r")
			request.Through = journal.Baseline
			must.Have(link.Rehearse(t.Context(), request))
			repeated, then := story.writes(link.Client)
			link.lose(repeated)
			if _, err := repeated(t.Context()); fault.KindOf(err) != story.answer {
				t.Fatalf("the repeat gave %v", err)
			}
			must.Have(then(t.Context()))
			link.heal(story.watched)
			if _, err := repeated(t.Context()); err != nil {
				t.Errorf("asking anew gave %v", err)
			}
		})
	}
}
