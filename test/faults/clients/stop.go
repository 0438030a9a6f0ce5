package clients

import (
	"context"

	"halvard.example/rollcall/test/faults/record"
)

// cancel stops the run in the race, or the real rollover, which it also tries to delete. Their operators resume them.
func (p *player) cancel(ctx context.Context) {
	Sleep(ctx, p.upTo(p.Timeout/5))
	r, kind := p.load.race.Load(), record.Cancel
	if p.oneIn(3) {
		r = p.load.rollover.Load()
		if p.oneIn(2) {
			kind = record.Delete
		}
	}
	if r != nil {
		p.insist(ctx, record.Call{Kind: kind, Run: r.run})
	}
}

// delete removes a run while it is being computed, or soon after. The run has the inputs of
// the one that began last, which must not lose the reports and blocks that they share.
func (p *player) delete(ctx context.Context) {
	defer Sleep(ctx, p.upTo(p.Timeout/3))
	creation := p.load.newRehearsal("doomed", p.random.IntN(len(p.Files.Script.Phases)))
	creation.Inputs.Seed = p.load.seedOf(int(p.load.rehearsals.Load()) - 1)
	run := creation.Run
	if p.insist(ctx, creation).Outcome != record.Done {
		return
	}
	p.insist(ctx, record.Call{
		Kind: record.Amend, Run: run, Inputs: record.Inputs{Plan: record.Keep, Population: 1},
	}, "--no-wait")
	if p.oneIn(2) {
		p.insist(ctx, record.Call{Kind: record.Cancel, Run: run})
	}
	if p.insist(ctx, record.Call{Kind: record.ReadJournal, Run: run}).Outcome != record.Done {
		return
	}
	p.insist(ctx, record.Call{Kind: record.Delete, Run: run})
	for _, kind := range []record.Kind{record.ReadProgress, record.ReadDeletions} {
		p.look(ctx, record.Call{Kind: kind, Run: run})
	}
}
