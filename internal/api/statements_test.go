package api

import (
	"context"
	"net/http"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

// Of five replicas, two followers reach only their leader, and the coordinator reaches only those two.
func TestRelaysThatEachReachTooFewAddUpToAMajority(t *testing.T) {
	testsize.Long(t)
	cluster := wiretest.New(t)
	silent := cluster.Serve("silent", pki.Replica,
		http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	replica := func(name string, peers ...string) string {
		id, mux := cluster.Identity(name, pki.Replica), wire.NewMux()
		none := func(context.Context) ([]string, error) { return nil, nil }
		MountStatements(mux, id, none, func() string { return "" },
			cluster.Client(name, pki.Replica, pki.Replica), func() []string { return peers })
		return cluster.ServeAs(id, mux)
	}
	leader := replica("leader")
	a, b := replica("a", leader, silent, silent, silent), replica("b", leader, silent, silent, silent)
	mux, nobody := wire.NewMux(), cluster.Serve("nobody", pki.Worker, wire.NewMux())
	MountRelay(mux, NewJournalClient(cluster.Client("c", pki.Coordinator, pki.Replica),
		[]string{a, b, nobody, nobody, nobody}))
	coordinator := cluster.Serve("c", pki.Coordinator, mux)

	for role, c := range map[pki.Role]struct {
		relay string
		want  int
	}{pki.Operator: {a, 2}, pki.Worker: {coordinator, 3}} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		signed, due, err := AskStatements(ctx, cluster.Client("asker", role, pki.Roles()...), role, c.relay, "now")
		cancel()
		names := map[string]bool{}
		for _, statement := range signed {
			if _, witness, err := ReadStatement(cluster.Identity("asker", role), statement, due); err == nil {
				names[witness.Name] = true
			}
		}
		if err != nil || len(names) != c.want {
			t.Errorf("the %s hears %v: %v", role, names, err)
		}
	}
}
