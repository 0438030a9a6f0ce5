package pki_test

import (
	"testing"

	"halvard.example/rollcall/internal/transport/pki"
)

func TestAMemoryThatHasLeftKeepsNothing(t *testing.T) {
	var memory pki.Memory
	memory.KeepBy(func() { t.Error("it was kept") })
	memory.Leave()
	memory.Learn("")
}
