package node

import (
	"fmt"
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
			log.Warn(fmt.Sprintf("handshake error from 127.0.0.1:%d: EOF", 40000+try))
			log.Info("computed")
			time.Sleep(100 * time.Millisecond)
		}
		for text, want := range map[string]int{
			"run=first": 10, "run=second": 10, "handshake": 10, "left out": 6, "computed": 1200,
		} {
			if got := strings.Count(lines.String(), text); got != want {
				t.Errorf("%d lines of two minutes have %q, want %d", got, text, want)
			}
		}
	})
}
