package servicetest

import (
	"testing"
	"testing/synctest"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
)

// InBubble runs a test on the clock of package synctest, so that its waits take no time and race nothing.
func InBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	// The journal's compressor makes its channels on first use, and they must belong to no one test.
	must.Have(journal.Sealing{Seals: make([]journal.Seal, 1)}.Pack())
	synctest.Test(t, test)
}
