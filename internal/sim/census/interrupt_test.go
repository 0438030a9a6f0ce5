package census

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"halvard.example/rollcall/internal/sim/load"
)

// One shard's column can hold more than a node's budget.
func TestAColumnIsNotReadOnAfterAnInterruption(t *testing.T) {
	first, later := []byte{0, 0, 1, 1, byte(load.OverUDP), 2, 0}, []byte{1, 2, 0}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	read := 0
	err := readColumn(ctx, append(first, bytes.Repeat(later, 1000)...), func(*load.Tries, int64) {
		read++
		interrupt()
	})
	if read != 1 || !errors.Is(err, context.Canceled) {
		t.Errorf("it read %d entries: %v", read, err)
	}
}
