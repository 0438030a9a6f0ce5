package clients

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/test/faults/record"
)

// An Upgrade is what the clerks of Books know of one. They keep the older command line as far as that reads a run.
type Upgrade struct {
	// Binary is the newer release, and Model that of its runs.
	Binary, Model string

	mu     sync.Mutex
	putOff []booking
}

// KeepDuring begins rollovers until an upgrade has ended. It returns what carries them over to the new model.
func (b *Books) KeepDuring(ctx context.Context, upgrade func()) (carryOver func()) {
	var upgraded atomic.Bool
	var runs [2][]string
	keeper := func(n int) func(*player) {
		return func(p *player) {
			for !upgraded.Load() && ctx.Err() == nil {
				runs[n] = append(runs[n], b.keep(ctx, p))
			}
		}
	}
	var keeping sync.WaitGroup
	keeping.Go(func() { b.together(keeper(0), keeper(1)) })
	upgrade()
	upgraded.Store(true)
	keeping.Wait()
	return func() {
		b.Binary = b.Upgrade.Binary
		p := b.newPlayer()
		for _, run := range slices.Concat(runs[:]...) {
			b.book(ctx, p, booking{
				call: record.Call{Kind: record.NewModel, Run: run}, path: "/v1/runs/" + run + "/amendments",
				args: []string{"amend", run, "--new-model"}, fields: map[string]any{"new_model": true},
			})
		}
		for _, w := range b.Upgrade.putOff {
			b.book(ctx, p, w)
		}
		for _, run := range slices.Concat(runs[:]...) {
			p.awaitReports(ctx, run)
			p.Export(ctx, run, false)
			p.closeBooks(ctx, run)
		}
	}
}

// binaryFor returns the newer command line for the commands that read a newer run's population.
func (b *Books) binaryFor(ctx context.Context, p *player, call record.Call) string {
	if b.Upgrade != nil && (call.Kind == record.Update || call.Kind == record.SaveSignals) {
		var run struct{ Model string }
		p.fetch(ctx, "/v1/runs/"+call.Run, &run)
		if run.Model == b.Upgrade.Model {
			return b.Upgrade.Binary
		}
	}
	return b.Binary
}

// putOff tries a refused change again by command, which tells why, and keeps it for after the upgrade if need be.
func (b *Books) putOff(ctx context.Context, p *player, w booking, refused *record.Call) {
	w.call.Retries = refused.Note
	if again, _ := b.insist(ctx, p, booking{call: w.call, args: w.args}); again.Outcome == record.Refused {
		w.call.Retries = again.Note
		b.Upgrade.mu.Lock()
		defer b.Upgrade.mu.Unlock()
		b.Upgrade.putOff = append(b.Upgrade.putOff, w)
	}
}

func (u *Upgrade) holdsUp(run string) bool {
	if u == nil {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.ContainsFunc(u.putOff, func(w booking) bool { return w.call.Run == run })
}
