package cli

import (
	"bytes"
	"context"
	"io"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"testing/synctest"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
)

func TestWorkThatIgnoresItsContextIsHeldToTheBudget(t *testing.T) {
	before := debug.SetMemoryLimit(16 << 20)
	t.Cleanup(func() {
		debug.SetMemoryLimit(before)
		memory.Budget()
	})
	for sent, want := range map[bool]fault.Kind{false: fault.Refused, true: fault.Unavailable} {
		a := &app{}
		a.witness.Store(new(writeWitness))
		a.witness.Load().sent.Store(sent)
		err := a.limited(t.Context(), func(context.Context) error {
			hoard := make([]byte, 20<<20)
			defer runtime.KeepAlive(hoard)
			runtime.GC()
			<-t.Context().Done()
			return nil
		})
		if fault.KindOf(err) != want || !strings.Contains(err.Error(), "budget of 16 MiB") {
			t.Errorf("with a write sent %t, got %v", sent, err)
		}
	}
}

func TestACommandThatIsLeftBehindPrintsOnlyItsError(t *testing.T) {
	var stdout bytes.Buffer
	a := &app{stdout: &stdout, stderr: io.Discard, json: true}
	a.stuck.Store(true)
	if a.print("late", nil) == nil || stdout.Len() > 0 {
		t.Errorf("it printed %s", &stdout)
	}
	synctest.Test(t, func(t *testing.T) {
		if code := a.fail(context.DeadlineExceeded); code != 4 || !strings.Contains(stdout.String(), `"error"`) {
			t.Errorf("exit code %d, with %s", code, &stdout)
		}
	})
}
