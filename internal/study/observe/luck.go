package observe

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/gate"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/records"
)

// A report has replayed only the resolvers that exceed its own margin, with the users that they have now. The gate's
// margin may be thinner, and counts them at their most, so a coordinator replays those that this brings to be at stake.

// LuckBy returns the service's reviewer of that.
func LuckBy(ask func(context.Context, Question) (Answer, error)) service.LuckReviewer {
	return func(ctx context.Context, of service.Reviewed) (*journal.Thin, error) {
		for _, seed := range of.Margin.Narrowed {
			answer, err := ask(ctx, Question{Judged: onSeed(of.Judged, seed.Index), Luck: &seed})
			if answer.Refusal != nil {
				return nil, answer.Refusal
			}
			if answer.Thin != nil || err != nil {
				return answer.Thin, err
			}
		}
		return nil, nil
	}
}

// onSeed returns a run with the reports that it has on the seed with some index, as if all its steps were saved.
func onSeed(run journal.Run, index int) journal.Run {
	on := journal.Run{Name: run.Name, Inputs: run.Inputs, Saved: len(run.Phases) - 1}
	on.Seed = run.AllSeeds()[index]
	for i, phase := range run.Phases {
		on.Phases = append(on.Phases, journal.Phase{Step: phase.Step, Seal: run.ReportsFor(i)[index]})
	}
	return on
}

func (r *Reviewer) reviewLuck(ctx context.Context, judged journal.Run, on gate.Narrowing) (none Answer, _ error) {
	job, err := r.node.Job(ctx, judged.Inputs)
	if err != nil {
		return none, err
	}
	run := records.Choice{Run: judged, Whole: judged}.With(job, r.node, r.node)
	least := slices.MinFunc(on.Rooms, func(a, b gate.Room) int { return int(a.Spare - b.Spare) }).Spare
	large, err := run.Large(ctx, on.Falls, least)
	if err != nil {
		return none, err
	}
	var wagers []engine.Wager
	for _, one := range large {
		w := engine.Wager{Index: one.Index, Users: one.Most, Shared: one.Shared, Spare: map[int]int64{}}
		for _, room := range on.Rooms {
			if one.Most > room.Spare && (one.Now <= room.Reported || one.Now < one.Most) {
				w.Spare[room.Phase] = room.Spare
			}
		}
		if len(w.Spare) > 0 {
			wagers = append(wagers, w)
		}
	}
	if wagers == nil {
		return none, nil
	}
	shares, err := sharesAt(ctx, r.node, run)
	if err != nil {
		return none, err
	}
	lost, phase, err := job.LostWager(ctx, shares, wagers)
	if lost == nil {
		return none, err
	}
	id, err := job.Roster().ID(lost.Index)
	eased := "left room for the luck of " + id + ", which has had " + display.Plural(lost.Users, "user")
	return Answer{Thin: &journal.Thin{Step: judged.Phases[phase].Step, Eased: []string{eased}, Added: on.Added}}, err
}
