package cli

import (
	"context"
	"io"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/service"
)

func TestARunningWatchOutlastsItsTimeout(t *testing.T) {
	w := &watching{app: &app{data: t.TempDir(), timeout: time.Minute, began: time.Now().Add(-time.Hour)}}
	must.Have(folder.OpenOrCreate(w.data, 1, 1))
	w.connectWithin(t.Context())
	if err := w.Connect(func(ctx context.Context, _ service.Service) error { return ctx.Err() }); err != nil {
		t.Error(err)
	}
}

func TestACommandThatIsStuckEndsSoonAfterItsTimeout(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	a := &app{data: t.TempDir()}
	must.Have(folder.OpenOrCreate(a.data, 1, 1))
	ctx, end := context.WithCancel(t.Context())
	err := a.limited(ctx, func(ctx context.Context) error {
		return a.useService(ctx, func(context.Context, service.Service) error {
			end()
			parallel.Sleep(t.Context(), time.Minute)
			return nil
		})
	})
	if err == nil {
		t.Error("it waited for the stuck use")
	}
}

func TestAStuckCommandDoesNotWaitToTellItsError(t *testing.T) {
	unread, full := io.Pipe()
	defer unread.Close()
	a := &app{stderr: full}
	a.stuck.Store(true)
	if code := a.fail(context.DeadlineExceeded); code != 4 {
		t.Errorf("exit code %d", code)
	}
}
