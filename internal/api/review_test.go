package api

import (
	"net/http"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
	"halvard.example/rollcall/report"
)

// Any final error would become an objection, which a reason can answer.
func TestACoordinatorThatCannotReviewKeepsTheGateClosed(t *testing.T) {
	cluster := wiretest.New(t)
	older := cluster.Serve("coordinator", pki.Coordinator, wire.NewMux())
	client := NewComputeClient(cluster.Client("replica", pki.Replica, pki.Coordinator), []string{older})
	if _, err := client.Review(t.Context(), observe.Question{}); fault.KindOf(err) != fault.Unavailable {
		t.Errorf("got %v", err)
	}
}

func TestEveryReplicaAsksTheSameCoordinatorForAReview(t *testing.T) {
	cluster := wiretest.New(t)
	var addresses []string
	for i := range int64(3) {
		mux := wire.NewMux()
		mux.Handle("POST "+reviewPath, wire.Allow(pki.Replica), answer(func(*http.Request) (observe.Answer, error) {
			return observe.Answer{Days: []report.Signals{{Sources: i}}}, nil
		}))
		addresses = append(addresses, cluster.Serve("coordinator", pki.Coordinator, mux))
	}
	for range 8 {
		client := NewComputeClient(cluster.Client("replica", pki.Replica, pki.Coordinator), addresses)
		if got := must.Have(client.Review(t.Context(), observe.Question{})).Days[0].Sources; got != 0 {
			t.Fatalf("coordinator %d answered", got)
		}
	}
}
