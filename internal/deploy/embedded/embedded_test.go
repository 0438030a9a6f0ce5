package embedded_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/service"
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
