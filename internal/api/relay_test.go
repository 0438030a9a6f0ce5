package api

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

func TestWorkersShareAReadThatBeganAfterTheyAsked(t *testing.T) {
	cluster := wiretest.New(t)
	var reads, asked atomic.Int64
	const workers = 40
	read := func(context.Context) ([]string, error) {
		before := asked.Load()
		for first := reads.Add(1) == 1; first && asked.Load() < workers; {
			time.Sleep(time.Millisecond)
		}
		return []string{fmt.Sprintf("%02d", before)}, nil
	}
	id := cluster.Identity("r", pki.Replica)
	replica, coordinator := wire.NewMux(), wire.NewMux()
	MountStatements(replica, id, read, func() string { return "" }, nil, func() []string { return nil })
	MountRelay(coordinator,
		NewJournalClient(cluster.Client("c", pki.Coordinator, pki.Replica), []string{cluster.ServeAs(id, replica)}))
	var turns sync.Map
	address := cluster.Serve("c", pki.Coordinator, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		turns.Store(r.URL.Query().Get("nonce"), fmt.Sprintf("%02d", asked.Add(1)))
		coordinator.ServeHTTP(w, r)
	}))
	client := cluster.Client("w", pki.Worker, pki.Coordinator)
	var asking sync.WaitGroup
	for n := range workers {
		asking.Go(func() {
			signed, due, err := AskStatements(t.Context(), client, pki.Worker, address, fmt.Sprint(n))
			must.Have(0, err)
			s, _, err := ReadStatement(id, signed[0], due)
			if turn, _ := turns.Load(fmt.Sprint(n)); err != nil || s.Keys[0] < turn.(string) {
				t.Errorf("question %s is answered as of question %s: %v", turn, s.Keys, err)
			}
		})
	}
	asking.Wait()
	if reads.Load() > workers/2 {
		t.Errorf("%d workers cost %d reads", workers, reads.Load())
	}
}

func TestAWorkerTakesNoAnswerToAnEarlierPetition(t *testing.T) {
	cluster := wiretest.New(t)
	earlier := petition{Nonces: []string{"then"}}
	signed := []string{must.Have(Statement{Nonce: earlier.nonce()}.sign(cluster.Identity("r", pki.Replica)))}
	for _, nonces := range [][]string{{"then"}, {"then", "now"}, {"now"}} {
		address := cluster.Serve("c", pki.Coordinator, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			must.Have(0, wire.WriteJSON(w, petition{Nonces: nonces, Signed: signed}))
		}))
		got, due, err := AskStatements(t.Context(), cluster.Client("w", pki.Worker, pki.Coordinator), pki.Worker,
			address, "now")
		if err == nil {
			_, _, err = ReadStatement(cluster.Identity("w", pki.Worker), got[0], due)
		}
		if err == nil {
			t.Errorf("it is believed under the nonces %q", nonces)
		}
	}
}
