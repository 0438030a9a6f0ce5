package coordinator

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
)

type silentJournal struct{ journal.Journal }

func (silentJournal) Seal(ctx context.Context, _ journal.Sealing) (journal.Run, error) {
	<-ctx.Done()
	return journal.Run{}, ctx.Err()
}

func TestOutcomesOutliveASealThatTimesOut(t *testing.T) {
	for timeout, kept := range map[time.Duration]bool{time.Millisecond: true, time.Hour: false} {
		c := &Coordinator{config: Config{Journal: silentJournal{}}}
		c.outcomes = must.Have(openOutcomes(t.TempDir(), slog.New(slog.DiscardHandler)))
		seal := journal.Seal{Key: "key", SharesHash: journal.Hash(nil)}
		must.Have(c.outcomes.put(seal))
		ctx, stop := parallel.WithStallTimeout(t.Context(), timeout)
		if !kept {
			stop()
		}
		_, err := c.seal(ctx, journal.Sealing{Seals: []journal.Seal{seal}})
		stop()
		if _, has := c.outcomes.get(seal.Key); has != kept {
			t.Errorf("with a timeout of %v and the error %v, it is kept: %t", timeout, err, has)
		}
		c.outcomes.disk.Close()
	}
}
