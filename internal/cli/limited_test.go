package cli

import (
	"context"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
)

func TestWorkThatIgnoresItsContextIsHeldToTheBudget(t *testing.T) {
	before := debug.SetMemoryLimit(16 << 20)
	t.Cleanup(func() {
		debug.SetMemoryLimit(before)
		memory.Budget()
	})
	_, err := limited(t.Context(), &app{}, "hoarding", func(context.Context) (int, error) {
		hoard := make([]byte, 20<<20)
		runtime.GC()
		<-t.Context().Done()
		return int(hoard[len(hoard)-1]), nil
	})
	if fault.KindOf(err) != fault.Refused || !strings.Contains(err.Error(), "budget of 16 MiB") {
		t.Errorf("got %v", err)
	}
}
