package api

import (
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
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
