package node

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALastingTroubleDoesNotFloodTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines strings.Builder
		log := withFewRepeats(slog.New(slog.NewTextHandler(&lines, nil))).With("node", "coordinator-1")
		for try := range 1200 {
			log.Warn("refused", "run", "first", "try", try)
			log.Warn("refused", "run", "second")
			log.Info("computed")
			time.Sleep(100 * time.Millisecond)
		}
		for text, want := range map[string]int{"run=first": 10, "run=second": 10, "left out": 4, "computed": 1200} {
			if got := strings.Count(lines.String(), text); got != want {
				t.Errorf("%d lines of two minutes have %q, want %d", got, text, want)
			}
		}
	})
}
