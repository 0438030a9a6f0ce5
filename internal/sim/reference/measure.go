package reference

import (
	"context"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// What is measured depends on counts alone, so that every machine gives the same records.
const (
	// measureBudget is the most that it may cost, in the units of Play.Budget.
	measureBudget = 20_000_000
	// mostMeasured is the most resolvers and candidates. A play holds them all in memory, even without limits.
	mostMeasured = 50_000
	// PerResolver is what it costs to hold one in a play. That bounds the memory.
	PerResolver = 40
	// perShare is what a second that drops queries costs for each site. That bounds the size of the shares.
	perShare = 8
)

// CostOf estimates what it costs to play a lane for some seconds. Each query is a flood's, or a try with its event.
func CostOf(load *report.Load, seconds int64) int64 {
	floods := min(load.Sustained*seconds, load.Offered)
	return floods/PerFlood + 2*(load.Offered-floods)
}

// Measure returns the shares that the records are drawn against. They are the solver's, up to the first phase in which
// resolvers may gather into clumps and that it can afford to play. From there on, for as many whole phases as it can
// afford, they are those of a play. So none depends on a later phase.
// Either of newBringer, which is as for Open, and progress, which is as in a Play, may be nil.
func Measure(
	ctx context.Context, t *keyset.Timeline, roster *population.Roster, solved overload.Solution,
	newBringer func(until int64) Bringer, progress func(share float64),
) (*overload.Shares, error) {
	if roster.Len() > mostMeasured {
		return solved.Shares, nil
	}
	budget := measureBudget - PerResolver*int64(roster.Len())
	first, end := phasesToMeasure(t, solved, budget)
	if first == end {
		return solved.Shares, nil
	}
	s := &scheduler{world: resolver.NewWorld(t), unaccounted: true}
	err := s.draw(roster, func() error {
		if len(s.order) > mostMeasured {
			return errSpent
		}
		return ctx.Err()
	})
	if len(s.order) > mostMeasured {
		return solved.Shares, nil
	} else if err != nil {
		return nil, err
	}
	m, from := newMeter(t), t.Phases[first].From
	o, err := s.open(solved.Shares, from, newBringer, ctx.Err) // So each is where its records will have it.
	if err != nil {
		return nil, err
	}
	y, err := o.Play(ctx, Play{Phases: end, Budget: budget, Progress: progress, meter: m})
	if err != nil {
		return nil, err
	}
	if len(y.Spent) <= first {
		return solved.Shares, nil
	}
	return solved.Shares.With(m.notes, keyset.Span{From: from, To: t.Phases[len(y.Spent)-1].To}), nil
}

// phasesToMeasure returns those that are expected to fit a budget.
func phasesToMeasure(t *keyset.Timeline, solved overload.Solution, budget int64) (first, end int) {
	costOf := func(phase int) int64 {
		span := t.Phases[phase].Span
		cost := perShare * int64(len(t.Sites)) * solved.Shares.SecondsDropping(span)
		for _, site := range solved.Loads[phase] {
			cost += CostOf(&site.UDP, span.To-span.From)
		}
		return cost
	}
	for first < len(t.Phases) && (!solved.Clumping[first] || costOf(first) > budget) {
		first++
	}
	for end = first; end < len(t.Phases); end++ {
		budget -= costOf(end)
		if budget < 0 {
			break
		}
	}
	return first, end
}
