//go:build linux

package faults

import (
	"os"
	"path/filepath"
	"testing"
)

// A replica that is alone never gets to the end of its listening, so it keeps its pulse only if it has none to do.
func TestAMereRestartNeedsNoListening(t *testing.T) {
	s := newStageOf(t, 3, 3)
	pulse := func() string {
		text, _ := os.ReadFile(filepath.Join(s.Site(), "members", "replica-1", ".pulse"))
		return string(text)
	}
	for range 5 { // A pulse does not count if its writing or the restart is held up.
		awaitReady(t, s.Cluster)
		s.do(rehearsal("run", 0))
		last := pulse()
		await(t, "a pulse", func() bool { return pulse() != last })
		first, second := s.Node("replica-1").Stop(), s.Node("replica-2").Stop()
		third := s.Node("replica-3").Stop()
		last = pulse()
		first()
		await(t, "the pulse to go on or end", func() bool { return pulse() != last })
		goesOn := pulse() != ""
		second()
		third()
		if goesOn {
			return
		}
	}
	t.Error("the replica listens after each restart")
}
