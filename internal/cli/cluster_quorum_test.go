package cli

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

func TestOnlyALastingWantOfAQuorumStands(t *testing.T) {
	const noQuorum, timeout = "the journal would lose its quorum: of 3 voters", 100*time.Second + time.Millisecond
	for name, c := range map[string]struct {
		refusal                string
		patience, lasts, takes time.Duration
	}{
		"a new leader":     {noQuorum, electionPatience, time.Second, time.Second},
		"replicas down":    {noQuorum, electionPatience, time.Minute, 2 * time.Second},
		"a slow start":     {noQuorum, startPatience, 40 * time.Second, 40 * time.Second},
		"a start in vain":  {noQuorum, startPatience, time.Hour, startPatience},
		"time runs out":    {noQuorum, time.Hour, time.Hour, timeout},
		"some other cause": {"replica-2 runs an older release", startPatience, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			began := time.Now()
			_, err := askAgainForQuorum(ctx, c.patience, func(context.Context, replica.Change) (replica.Roster, error) {
				if time.Since(began) < c.lasts {
					return replica.Roster{}, fault.Refusedf("%s", c.refusal)
				}
				return replica.Roster{}, nil
			}, replica.Change{Remove: "replica-1"})
			if took := time.Since(began); took != c.takes || (err != nil) != (c.takes < c.lasts) {
				t.Errorf("%s: after %s it gives %v", name, took, err)
			}
		})
	}
}

func TestAChangeOutlastsANewLeadersRefusal(t *testing.T) {
	port := must.Have(net.Listen("tcp", "127.0.0.1:0"))
	home := must.Have(folder.CreateRemote(t.TempDir(), []string{port.Addr().String()}, []string{"127.0.0.1:1"}))
	var changes atomic.Int64
	leader := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && changes.Add(1) == 1 {
			wire.WriteError(w, fault.Refusedf("the journal would lose its quorum: of 3 voters"))
			return
		}
		_ = wire.WriteJSON(w, replica.Roster{})
	})
	id := must.Have(home.Admit(pki.Peer{Name: "replica-1", Role: pki.Replica})).Identity
	go func() { _ = wire.Serve(t.Context(), port, id, leader, slog.New(slog.DiscardHandler)) }()
	admin := node.Connect(must.Have(home.Admit(pki.Peer{Name: "admin", Role: pki.Admin})), nil)
	defer admin.Close()
	if _, err := (members{Client: admin, home: home}).change(t.Context(), replica.Change{Remove: "replica-2"}); err != nil {
		t.Error(err)
	}
}

// The journal cannot spare two of four voters, until one is removed. So its refusal lasts as long as the test likes.
func TestACommandThatRunsTheReplicasOutlastsAWantOfAQuorum(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	home := must.Have(folder.OpenOrCreate(t.TempDir(), 4, 1))
	spare := replica.Change{Spare: []string{"replica-3", "replica-4"}}
	must.Have(0, withMembers(t.Context(), home, func(ctx context.Context, m members) error {
		if _, err := m.Change(ctx, spare); !replica.LacksQuorum(err) {
			t.Fatalf("the journal says %v", err)
		}
		answer := make(chan error, 1)
		go func() {
			_, err := m.change(ctx, spare)
			answer <- err
		}()
		time.Sleep(2 * electionPatience)
		_, err := m.change(ctx, replica.Change{Remove: "replica-4"})
		if err := errors.Join(err, <-answer); err != nil {
			t.Error(err)
		}
		return nil
	}))
}

// To a command that was interrupted, or whose time has run out, every node seems down.
func TestAQuestionThatWasCutShortPermitsNothing(t *testing.T) {
	home := must.Have(folder.CreateRemote(t.TempDir(), []string{"127.0.0.1:1"}, []string{"127.0.0.1:2"}))
	if err := asViewer(t.Context(), home, (*node.Client).CheckLost); err != nil {
		t.Fatalf("a recovery of a cluster that is down gives %v", err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	member := must.Have(home.Admit(pki.Peer{Name: "replica-1", Role: pki.Replica}))
	for name, err := range map[string]error{
		"a recovery": asViewer(ended, home, (*node.Client).CheckLost),
		"a restore":  node.Restore(ended, member, t.TempDir(), strings.NewReader("")),
	} {
		if !errors.Is(err, context.Canceled) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
