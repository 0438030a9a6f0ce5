package clients

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/test/faults/record"
)

// Facts is a load for record.CheckFacts. In each real rollover, two clerks race to enter dated rows about the same few
// hosts. A third enters a mistake and takes it back, and a fourth saves what a watch has seen.
type Facts struct{ *Books }

const factColumns = "id,users,state,learned,observed_at\n"

// Run begins rollovers until storm ends. It returns when those are over, or when ctx ends.
func (f Facts) Run(ctx, storm context.Context) {
	keep := func(p *player) {
		for storm.Err() == nil {
			f.gather(ctx, p)
		}
	}
	f.together(keep, keep)
}

func (f Facts) gather(ctx context.Context, p *player) {
	creation := f.newRun("facts")
	run := creation.Run
	f.book(ctx, p, f.registration(creation, few("")))
	f.book(ctx, p, f.step(run, 1))
	observer := f.clerk(ctx, func(clerk *player, _ int) booking {
		rows := factColumns + f.observation(clerk, "bank") + f.observation(clerk, "shop")
		return f.update(run, rows).with("reason", "A new count")
	})
	f.together(observer, observer, func(clerk *player) { f.blunder(ctx, clerk, run) },
		f.clerk(ctx, func(clerk *player, n int) booking { return f.departure(ctx, clerk, run, n) }))

	gate := slices.Index(f.Files.Script.Irreversible, true)
	for phase := 2; phase < gate; phase++ {
		f.book(ctx, p, f.step(run, phase))
	}
	p.awaitReports(ctx, run)
	unreasoned := f.Files.Perform(run, gate, record.OnTime, nil)
	unreasoned.Due = record.Refused
	p.insist(ctx, unreasoned)
	for due, flags := range map[record.Outcome][]string{record.Refused: nil, record.Done: {"--reason", "It is due"}} {
		f.book(ctx, p, booking{
			call: record.Call{Kind: record.DryRun, Run: run, Due: due},
			args: slices.Concat(f.step(run, gate).args, flags, []string{"--dry-run"}),
		})
	}
	p.Export(ctx, run, true)
	p.closeBooks(ctx, run)
}

// day counts from the first step.
func (b *Books) day(n int) time.Time { return b.Files.plan.date(1).AddDate(0, 0, n) }

// observation falls on one of a few days, so that rivals' rows often share a date, and repeat or contradict each other.
func (f Facts) observation(p *player, host string) string {
	oneOf := func(values ...string) string { return values[p.random.IntN(len(values))] }
	return fmt.Sprintf("%s,%s,%s,%s,%s\n", host, oneOf("", "3", "50"), oneOf("", "kept", "lost"),
		oneOf("K1", "K1 K2"), f.day(5+10*p.random.IntN(4)).Format(time.DateOnly))
}

// blunder enters rows that strand a known host and bring a new one, and takes them back. A late copy must do nothing.
func (f Facts) blunder(ctx context.Context, p *player, run string) {
	const reason = "It was another site's file"
	rows := fmt.Sprintf("%sbank,900,lost,K1,%s\nstranger,900,lost,K1,%[2]s\n", factColumns,
		f.day(38).Format(time.DateOnly))
	mistake := f.update(run, rows)
	mistake.call.Kind = record.Mistake
	sendLateCopy := f.book(ctx, p, mistake)
	Sleep(ctx, p.upTo(600*time.Millisecond))
	f.book(ctx, p, booking{
		call: record.Call{Kind: record.Retract, Run: run}, path: mistake.path,
		args: []string{"amend", run, "--retract", f.scratchFile(".csv", rows)}, fields: map[string]any{"retract": rows},
	}.with("reason", reason))
	sendLateCopy()
}

// departure is a look at a stale site, on the nth day after the first step.
func (b *Books) departure(ctx context.Context, p *player, run string, n int) booking {
	var position map[string]any
	p.fetch(ctx, "/v1/runs/"+run, &position)
	maps.DeleteFunc(position, func(field string, _ any) bool {
		return !slices.Contains([]string{"plan", "population", "seed", "model", "saved"}, field)
	})
	return booking{
		call: record.Call{Kind: record.SaveLook, Run: run}, path: "/v1/runs/" + run + "/looks",
		fields: map[string]any{"of": position, "looks": []any{map[string]any{
			"site": "north", "at": b.day(n),
			"departures": []any{map[string]string{"kind": "keys", "message": record.Departure}},
		}}},
	}
}

// Replay is that of Books for the same facts in the opposite order, without the mistake and its retraction.
func (f Facts) Replay(saved []*record.Call) *record.Report {
	var updates, others []*record.Call
	for _, write := range saved {
		switch write.Kind {
		case record.Mistake, record.Retract, record.SaveLook:
		case record.Update:
			updates = append(updates, write)
		default:
			others = append(others, write)
		}
	}
	slices.Reverse(updates)
	return f.Books.Replay(slices.Insert(others, min(2, len(others)), updates...))
}
