package embedded_test

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/transport/pki"
)

func TestStatusTakesOverFromACommandThatIsEnding(t *testing.T) {
	home := must.Have(folder.OpenOrCreate(t.TempDir(), 1, 1))
	ending := must.Have(home.Lease()) // Its nodes have stopped.
	must.Have(0, embedded.With(t.Context(), home, func(ctx context.Context, svc service.Service) error {
		time.AfterFunc(50*time.Millisecond, func() { _ = ending.Close() })
		status, err := svc.Status(ctx)
		if slices.ContainsFunc(status.Nodes, func(n service.Node) bool { return !n.Up }) {
			t.Errorf("got %+v", status)
		}
		return err
	}))
}

func TestTheHostNotesItsSignerWhoeverAsks(t *testing.T) {
	home := must.Have(folder.OpenOrCreate(t.TempDir(), 1, 1))
	must.Have(0, embedded.With(t.Context(), home, func(ctx context.Context, svc service.Service) error {
		must.Have(svc.Rehearse(ctx, service.RehearseRequest{
			Run: "r", Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
		}))
		colleague := node.Connect(must.Have(home.Admit(pki.Peer{Name: "bob", Role: pki.Operator})), nil)
		defer colleague.Close()
		_, err := colleague.Sign(ctx, "r")
		return err
	}))
	if noted, _ := os.ReadDir(home.Path("authority", "signers")); len(noted) != 1 {
		t.Errorf("the signers are %v", noted)
	}
}
