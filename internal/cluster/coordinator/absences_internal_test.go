package coordinator

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal/jobs"
)

func TestNoRunWaitsForAWorkerOfAnotherRelease(t *testing.T) {
	for model, awaited := range map[string]bool{jobs.Model: true, "earlier": false} {
		synctest.Test(t, func(t *testing.T) {
			began, worker := time.Now(), link.Node{Name: "w", Instance: "1", Model: model, Protocol: link.Protocol}
			c := &Coordinator{
				log: slog.New(slog.DiscardHandler), awaited: map[string]time.Time{},
				lastUp: map[string]sighting{"w": {worker, began}},
			}
			c.awaitReturn(t.Context(), "run", map[string]bool{}, map[string]int{})
			if waited := time.Since(began); (waited >= longestAbsence) != awaited {
				t.Errorf("for one of the model %q, it waited %s", model, waited)
			}
		})
	}
}
