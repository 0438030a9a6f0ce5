package journal_test

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/journaltest"
	"halvard.example/rollcall/internal/journal/replica"
)

// register saves a run of six steps that a coordinator has claimed.
func register(t testing.TB, store *journal.Store, name string, target int) journal.Run {
	t.Helper()
	o := outline(journal.Inputs{Plan: "publish,switch,review,revoke!,remove,destroy!", Population: name, Model: "1"})
	if _, err := store.Write(t.Context(),
		journal.Command{Run: name, Register: &journal.Register{Outline: o, Target: target}}); err != nil {
		t.Fatal(err)
	}
	run, err := store.Claim(t.Context(), journal.Claim{Run: name, Coordinator: "c1"})
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func TestWatchersWakeAtTheSeal(t *testing.T) {
	// The shared compressor makes its channels on first use, which must not be inside the bubble.
	rehearsed(t)
	synctest.Test(t, func(t *testing.T) {
		store, ctx := journaltest.New(), t.Context()
		run := register(t, store, "r", 0)
		pending, _ := store.Changes(ctx, 0)
		const computing = journal.LongPoll / 3
		time.AfterFunc(computing, func() {
			if _, err := store.Seal(ctx, journal.Sealing{Run: "r", Epoch: 1, Seals: computed(run)}); err != nil {
				t.Error(err)
			}
		})
		began := time.Now()
		if sealed, err := store.Watch(ctx, "r", run.Version); err != nil || !sealed.Complete() ||
			time.Since(began) != computing {
			t.Errorf("after %v: complete %t, %v", time.Since(began), sealed.Complete(), err)
		}
		changes, _ := store.Changes(ctx, pending.Version)
		quiet, _ := store.Changes(ctx, changes.Version)
		idle, _ := store.Changes(ctx, 0)
		if got := fmt.Sprint(len(pending.Runs), len(changes.Runs), len(quiet.Runs), len(idle.Runs)); got != "1 1 0 0" {
			t.Errorf("runs pending, changed, changed since and still pending: %s", got)
		}
	})
}

func TestOnlySmallSharesAreKept(t *testing.T) {
	store := journaltest.New()
	seals := computed(register(t, store, "r", 1))
	for i, size := range []int{journal.MaxSharesBytes, journal.MaxSharesBytes + 1} {
		seals[i].Shares = make([]byte, size)
		seals[i].SharesHash = journal.Hash(seals[i].Shares)
	}
	if _, err := store.Seal(t.Context(), journal.Sealing{Run: "r", Epoch: 1, Seals: seals}); err != nil {
		t.Fatal(err)
	}
	if kept, err := store.Blob(t.Context(), seals[0].SharesHash); len(kept) != journal.MaxSharesBytes {
		t.Errorf("got %d bytes of small shares: %v", len(kept), err)
	}
	if _, err := store.Blob(t.Context(), seals[1].SharesHash); err == nil {
		t.Error("large shares were kept")
	}
}

// BenchmarkRehearsalWrites times the journal's part of a rehearsal on one replica's disk,
// with the steps saved by the ledger, and with a write for each step and each seal.
func BenchmarkRehearsalWrites(b *testing.B) {
	b.Run("ledger saves steps", func(b *testing.B) {
		store := onDisk(b)
		for i := 0; b.Loop(); i++ {
			run := register(b, store, fmt.Sprint(i), 6)
			_, err := store.Seal(b.Context(), journal.Sealing{Run: run.Name, Epoch: 1, Seals: computed(run)})
			if err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("a write for each", func(b *testing.B) {
		store := onDisk(b)
		for i := 0; b.Loop(); i++ {
			writeEach(b, store, register(b, store, fmt.Sprint(i), 0))
		}
	})
}

func writeEach(b *testing.B, store *journal.Store, run journal.Run) {
	b.Helper()
	var err error
	for i, seal := range computed(run) {
		if i > 0 {
			run, err = store.Write(b.Context(), journal.Command{
				Run: run.Name, Step: &journal.Step{ID: seal.Report.Step, After: run.Position()},
			})
		}
		if err == nil {
			run, err = store.Seal(b.Context(), journal.Sealing{Run: run.Name, Epoch: 1, Seals: []journal.Seal{seal}})
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

func onDisk(b *testing.B) *journal.Store {
	b.Helper()
	ledger := journal.NewLedger()
	node, err := replica.Start(replica.Config{
		Identity: replica.Identity{Cluster: "bench", Name: "r1", Members: []string{"r1"}},
		Dir:      b.TempDir(), Machine: ledger, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = node.Close() })
	return journal.NewStore(ledger, node)
}
