package engine

import (
	"context"
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// PlayAll is the budget of a job that counts everybody, and plays every query to the plan's end.
const PlayAll = math.MaxInt64

// usualBudget is in the units of play.Progress.Events. Where it ends a plan with limits, the decision is known.
// A plan without any has nothing to give but its records, so it gets enough for months of daily storms.
func usualBudget(resolvers int, limited bool) int64 {
	const always, each, eachWithoutLimits = 20_000_000, 100, 450
	if limited {
		return always + each*int64(resolvers)
	}
	return always + eachWithoutLimits*int64(resolvers)
}

// held is how a lottery went. Its lists are indexed by phase.
type held struct {
	Shares []Shares
	// Until is when the play ended at its budget, or keyset.Never.
	Until int64
	// Played is nil for a phase that the play did not reach, or had no need to.
	Played []*playedPhase
	// Midway is nil once it is over.
	Midway *midway
}

type playedPhase struct {
	Sites []report.Site
	// Events is the play's so far, and Dropped is set once any query has been.
	Events  int64
	Dropped bool
}

// midway is how a lottery stands within a phase, or the past. Play is nil if none is going on.
type midway struct {
	Phase  int
	Budget int64
	Play   *play.Saved
	// Resting is set if the play has passed over a calm to the end of a phase. It looks for none before NextLook.
	Resting  bool
	NextLook int64
}

func (j *Job) unheld(phases int) held {
	start := &midway{Phase: load.Past, Budget: j.budget}
	return held{Until: keyset.Never, Played: make([]*playedPhase, phases), Midway: start}
}

// A holding plays a lottery through as many phases as shortFrom has after the past. Until a query is dropped, it
// passes over the time in which no site is short by those, and later over calms (calm.go). Each time that its budget
// runs out, it gets as much again if mayGo says so of the phases so far, judged as if nothing more were dropped.
type holding struct {
	*Rehearsal
	lottery   load.Lottery
	shortFrom []int64
	terms     load.Terms
	mayGo     func([]report.Phase) bool
	// between, unless nil, is called after each round of the play.
	between func(*holding) error

	held
	midway
	play    *play.Play
	company Company
}

// run goes on from how the lottery stood.
func (h *holding) run(ctx context.Context, from held) (held, error) {
	if from.Midway == nil {
		return from, nil
	}
	h.held, h.midway = held{Until: from.Until, Played: slices.Clone(from.Played)}, *from.Midway
	defer h.endPlay()
	if h.Play != nil {
		shares, err := load.Decode(h.Job.schedule.Under(h.terms), from.Shares...)
		if err != nil {
			return held{}, err
		}
		shares.Lottery = h.lottery
		h.play = play.Resume(h.newStage(), h.Play, shares)
	}
	for ; h.Phase < len(h.Played) && h.Until == keyset.Never; h.Phase++ {
		if h.shortFrom[1+h.Phase] == keyset.Never && (h.play == nil || !h.play.Dropped()) {
			h.endPlay()
		} else if err := h.playPhase(ctx); err != nil {
			return held{}, err
		}
	}
	h.Shares = h.encode(len(h.Played), h.Until)
	return h.held, nil
}

// newStage returns one whose troupes are cast whenever they are needed.
func (h *holding) newStage() play.Stage {
	cast := func(ctx context.Context, cue *troupe.Cue) ([]*troupe.Answer, error) { return h.cast().Cast(ctx, cue) }
	slack := func() int { return h.cast().Slack() }
	return play.Stage{
		Schedule: h.Job.schedule.Under(h.terms), Resolvers: h.Job.roster.Len(),
		Cast: cast, Slack: slack, Room: h.casting().Room(),
	}
}

func (h *holding) casting() Casting {
	return Casting{h.lottery, h.Job.root.Phases[len(h.Played)-1].To, h.Cramped}
}

func (h *holding) cast() Company {
	switch casting := h.casting(); {
	case h.company.Cast != nil:
	case h.Cast != nil:
		h.company = h.Cast(casting)
	default:
		h.company = h.Job.Alone(casting, h.Threads)
	}
	return h.company
}

func (h *holding) dismiss() {
	if h.company.Dismiss != nil {
		h.company.Dismiss()
	}
	h.company = Company{}
}

func (h *holding) endPlay() {
	h.dismiss()
	h.play = nil
}

func (h *holding) playPhase(ctx context.Context) error {
	schedule := h.Job.schedule
	span := schedule.SpanOf(h.Phase)
	if h.play == nil {
		h.play = play.New(h.newStage(), h.lottery, h.shortFrom[1+h.Phase])
		h.Resting, h.NextLook = false, h.play.Reached+1
	}
	from, to := slices.Min(h.shortFrom), schedule.Phases[len(h.Played)-1].To
	for h.play.Reached < span.To && h.Until == keyset.Never {
		err := h.advance(ctx, span)
		p := h.play
		h.tell(float64(p.Reached-from) / float64(max(to-from, 1)))
		if err == nil && p.Events > h.Budget && p.Reached < span.To {
			err = h.review(ctx)
		} else if err == nil && h.between != nil {
			err = h.between(h)
		}
		if err != nil {
			return err
		}
	}
	if p := h.play; h.Phase != load.Past && (p.Reached > span.From || h.Until == keyset.Never) {
		h.Played[h.Phase] = &playedPhase{p.Figures(h.Phase), p.Events, p.Dropped()}
	}
	return nil
}

func (h *holding) advance(ctx context.Context, phase keyset.Span) error {
	if stop := h.nextLook(phase); stop > h.play.Reached {
		return h.play.Advance(ctx, stop, h.Budget)
	}
	return h.passCalm(ctx, phase)
}

// review ends a play whose budget has run out, or gives it more.
func (h *holding) review(ctx context.Context) error {
	if h.Job.plan.Limits != nil {
		// More play is never wrong, so the poll's word is enough for that. Only a round ends it: here or earlier.
		task := h.Job.provisionalTask(h.encode(max(h.Phase, 0)+1, h.play.Reached), h.lottery)
		judged, err := h.foretell(ctx, task)
		if err == nil && !h.mayGo(judged) && (h.lottery.Number > 0 || !h.told.breached) {
			judged, err = h.judge(ctx, task)
		}
		if err != nil || h.mayGo(judged) {
			h.Budget = 2 * h.play.Events
			return err
		}
	}
	h.Until = h.play.Reached
	return nil
}

// snapshot returns how the lottery stands between two rounds.
func (h *holding) snapshot() held {
	return held{
		Shares: h.encode(max(h.Phase, 0)+1, h.play.Reached), Until: h.Until, Played: slices.Clone(h.Played),
		Midway: &midway{h.Phase, h.Budget, h.play.Save(), h.Resting, h.NextLook},
	}
}

func (h *holding) encode(phases int, until int64) []Shares {
	shares := load.NewShares(h.Job.schedule)
	if h.play != nil {
		*shares = *h.play.Shares
	}
	shares.Crowds = h.terms.Crowds
	return encode(shares, phases, until)
}

// encode returns the shares of the first phases, as far as they are before a second.
func encode(s *load.Shares, phases int, until int64) []Shares {
	shares := make([]Shares, phases)
	parallel.For(phases, func(i int) { shares[i] = s.Encode(i, until) })
	return shares
}
