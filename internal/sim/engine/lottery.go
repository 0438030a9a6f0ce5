package engine

import (
	"context"
	"math"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// PlayAll is the budget of a job that counts everybody, and plays every query to the plan's end.
const PlayAll = math.MaxInt64

// usualBudget is in the units of play.Play.Events.
func usualBudget(resolvers int) int64 {
	const always, each = 20_000_000, 100
	return always + each*int64(resolvers)
}

// held is how a lottery went. Its lists are indexed by phase.
type held struct {
	Shares []Shares
	// Until is when the play ended at its budget, or keyset.Never.
	Until int64
	// Played is nil for a phase that the play did not reach, or had no need to.
	Played []*playedPhase
}

type playedPhase struct {
	Sites []report.Site
	// Events is the play's so far, and Dropped is set once any query has been.
	Events  int64
	Dropped bool
}

// hold plays a lottery through as many phases as short has after the past. Until a query is dropped, it passes over
// those that are not short. Each time that its budget runs out, it gets as much again if mayGo says so of the phases
// so far, judged as if nothing more were dropped.
func (r *Rehearsal) hold(
	ctx context.Context, lottery load.Lottery, short []bool, mayGo func([]report.Phase) bool,
) (h held, err error) {
	j, phases := r.Job, len(short)-1
	h = held{Until: keyset.Never, Played: make([]*playedPhase, phases)}
	var p *play.Play
	var progress func(second int64)
	shares, budget := load.NewShares(j.schedule), j.budget
	for phase := load.Past; phase < phases && h.Until == keyset.Never; phase++ {
		span := j.schedule.SpanOf(phase)
		if !short[1+phase] && (p == nil || !p.Dropped()) {
			p = nil
			continue
		}
		if p == nil {
			p, err = play.New(ctx, r.playStage(), lottery, span.From)
			if err != nil {
				return h, err
			}
			shares, progress = p.Shares, r.reaching(span.From, j.root.Phases[phases-1].To)
		}
		for {
			if err := p.Advance(ctx, span.To, budget, progress); err != nil {
				return h, err
			}
			if p.Reached == span.To {
				break
			}
			goesOn, err := r.mayGoOn(ctx, p, max(phase, 0)+1, mayGo)
			if err != nil {
				return h, err
			}
			if !goesOn {
				h.Until = p.Reached
				break
			}
			budget = 2 * p.Events
		}
		if phase != load.Past && (p.Reached > span.From || h.Until == keyset.Never) {
			h.Played[phase] = &playedPhase{p.Figures(phase), p.Events, p.Dropped()}
		}
	}
	h.Shares = encode(shares, phases, h.Until)
	return h, nil
}

func (r *Rehearsal) mayGoOn(ctx context.Context, p *play.Play, phases int, mayGo func([]report.Phase) bool) (bool, error) {
	if r.Job.plan.Limits == nil {
		return false, nil
	}
	judged, err := r.judge(ctx, r.Job.provisionalTask(encode(p.Shares, phases, p.Reached), p.Shares.Lottery))
	return err == nil && mayGo(judged), err
}

// encode returns the shares of the first phases, as far as they are before a second.
func encode(s *load.Shares, phases int, until int64) []Shares {
	shares := make([]Shares, phases)
	parallel.For(phases, func(i int) { shares[i] = s.Encode(i, until) })
	return shares
}
