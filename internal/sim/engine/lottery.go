package engine

import (
	"context"
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/keyset"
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

// budgetOf returns a lottery's first. That of a search is small, for the sake of its many no-gos. But further lotteries
// follow a go and seldom break it, so asking as often whether one has would be much of their work.
func (j *Job) budgetOf(l load.Lottery) int64 {
	const more = 16
	if usual := usualBudget(j.roster.Len(), true); j.stopsEarly && l.Number > 0 && j.budget < usual {
		return min(more*j.budget, usual)
	}
	return j.budget
}

// A holding takes a Play on. Until a query is dropped, it passes over the time in which no site is short, and later
// over calms (calm.go). Each time that its budget runs out, it gets as much again if the run may still be a go.
type holding struct {
	*Rehearsal
	order    *Play
	audience Audience

	// legs holds those that are finished.
	legs []leg
	midway
	// ended is set once the budget has done that.
	ended   bool
	play    *play.Play
	company Company
	// threads is as in the Casting of that.
	threads int

	// outlook is that of the last news, which counts them.
	outlook outlook
	news    int

	tracker tracker
	// stretches holds those so far. The last is still growing, unless the play has stopped there.
	stretches []stretch
	stopped   bool
}

type outlook struct{ dropped, settled bool }

func (h *holding) run(ctx context.Context) (*Play, error) {
	defer h.endPlay()
	if err := h.resume(); err != nil {
		return nil, err
	}
	if err := h.findTrail(); err != nil {
		return nil, err
	}
	for h.Phase < h.order.phases() && !h.ended {
		if h.order.ShortFrom[1+h.Phase] == keyset.Never && (h.play == nil || !h.play.Dropped()) {
			h.endPlay()
		} else if err := h.playPhase(ctx); err != nil {
			return nil, err
		}
		if h.Phase != load.Past || h.ended {
			h.legs = append(h.legs, h.lastLeg())
		}
		h.Phase++
	}
	p := h.with(h.legs)
	p.Stretches = h.stretches
	return p, nil
}

// resume goes to where the order stands.
func (h *holding) resume() error {
	h.midway, h.stopped = midway{Phase: load.Past, Budget: h.Job.budgetOf(h.order.Lottery)}, true
	if legs := h.order.Legs; len(legs) > 0 {
		h.midway = *legs[len(legs)-1].Next
	}
	if h.midway.Play == nil {
		return nil
	}
	return h.takeUp(h.midway.Play, h.Job.outcome(h.order).Shares[:len(h.order.Legs)])
}

// takeUp goes on from a saved play, with its shares so far.
func (h *holding) takeUp(saved *play.Saved, soFar []Shares) error {
	shares, err := load.Decode(h.Job.schedule.Under(h.order.Terms), soFar...)
	if err == nil {
		shares.Lottery = h.order.Lottery
		h.play = play.Resume(h.newStage(), saved, shares)
	}
	return err
}

func (h *holding) with(legs []leg) *Play {
	p := *h.order
	p.Legs, p.Trail = legs, nil
	p.Settled = false
	return &p
}

// legSoFar returns that of the phase at hand, up to some second.
func (h *holding) legSoFar(until int64) leg {
	phase, next := max(h.Phase, 0), h.midway
	next.Play = nil
	if h.play != nil {
		next.Play = h.play.Save()
	}
	return leg{Shares: h.encode(phase+1, until)[phase], Until: until, Next: &next, Hopeless: h.order.Hopeless <= phase}
}

// lastLeg returns it once the phase, or the play, has ended.
func (h *holding) lastLeg() (last leg) {
	p := h.play
	if h.ended {
		last = h.legSoFar(p.Reached)
		last.Next = nil
	} else {
		last = h.legSoFar(keyset.Never)
		last.Next.Phase++
	}
	if p != nil && h.Phase != load.Past && (!h.ended || p.Reached > h.Job.schedule.SpanOf(h.Phase).From) {
		last.Played = &playedPhase{p.Figures(h.Phase), p.Events, p.Dropped()}
	}
	return last
}

// newStage returns one whose troupes are cast whenever they are needed.
func (h *holding) newStage() play.Stage {
	cast := func(ctx context.Context, cue *troupe.Cue) ([]*troupe.Answer, error) {
		if h.company.Cast != nil && h.threads != h.play.Threads() {
			h.dismiss()
			return nil, play.ErrRecast
		}
		return h.cast().Cast(ctx, cue)
	}
	slack := func() int { return h.cast().Slack() }
	return play.Stage{
		Schedule: h.Job.schedule.Under(h.order.Terms), Resolvers: h.Job.roster.Len(),
		Cast: cast, Until: h.casting().Until, Slack: slack, Room: h.casting().Room(h.Beside),
		WithoutFigures: h.order.Lottery != load.Lottery{}, MostThreads: h.Threads, Abreast: h.order.Lottery.Number > 1,
	}
}

func (h *holding) casting() Casting {
	return Casting{h.order.Lottery, h.Job.root.Phases[h.order.phases()-1].To, h.order.Cramped, h.threads}
}

func (h *holding) cast() Company {
	if h.company.Cast != nil {
		return h.company
	}
	h.threads = h.play.Threads()
	if h.Cast != nil {
		h.company = h.Cast(h.casting())
	} else {
		h.company = h.Job.Alone(h.casting(), h.Threads)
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
		h.play = play.New(h.newStage(), h.order.Lottery, h.order.ShortFrom[1+h.Phase])
		h.Resting, h.NextLook = h.unsure() != census.View{}, h.play.Reached+1
	}
	from, to := slices.Min(h.order.ShortFrom), schedule.Phases[h.order.phases()-1].To
	for h.play.Reached < span.To && !h.ended {
		err := h.advance(ctx, span)
		p := h.play
		if h.audience.Progress != nil {
			h.audience.Progress(float64(p.Reached-from) / float64(max(to-from, 1)))
		}
		if err == nil && p.Events > h.Budget && p.Reached < span.To {
			err = h.review(ctx)
		} else if err == nil && h.audience.Tell != nil {
			h.tell()
		}
		if err != nil {
			return err
		}
	}
	h.stop()
	return nil
}

// tell gives the audience the play as it stands, if that is due. Other lotteries wait for the first further one to
// drop a query, and the rehearsal for it, or the records', to settle.
func (h *holding) tell() {
	const mostNews = 4
	p := h.play
	now := outlook{dropped: p.Dropped()}
	now.settled = now.dropped && p.Reached-p.Stirred > h.Job.root.Sets[h.Job.root.SetAt(p.Reached)].TTL &&
		slices.Min(append([]int64{keyset.Never}, h.order.ShortFrom[2+h.Phase:]...)) == keyset.Never
	isNews := h.order.Lottery.Number == 1 && now != h.outlook || h.order.Presumes && now.settled != h.outlook.settled
	isNews = isNews && h.news < mostNews
	if isNews {
		h.news, h.outlook = h.news+1, now
	}
	if h.Due != nil && h.Due() || isNews {
		told := h.with(append(slices.Clip(h.legs), h.legSoFar(p.Reached)))
		told.Settled = now.settled
		h.audience.Tell(told)
	}
}

func (h *holding) advance(ctx context.Context, phase keyset.Span) error {
	p := h.play
	stop := h.nextLook(phase, func(at int64) bool { return p.Shares.MaySettle(at, p.Reached) })
	if stop <= p.Reached {
		h.stop()
		return h.passCalm(ctx, phase)
	}
	defer h.noteStretch(p.Reached)
	if followed, err := h.follow(phase); followed {
		return err
	}
	return p.Advance(ctx, stop, h.Budget)
}

// review ends a play whose budget has run out, or gives it more.
func (h *holding) review(ctx context.Context) (err error) {
	h.stop()
	phase := max(h.Phase, 0)
	h.ended = h.Job.plan.Limits == nil || h.order.Hopeless <= phase
	if !h.ended {
		h.ended, err = h.rulesOutGo(ctx, h.Job.provisionalTask(h.encode(phase+1, h.play.Reached), h.order.Lottery))
	}
	h.Budget = 2 * h.play.Events
	return err
}

// encode returns the shares of the first phases, as far as they are before a second of an unfinished one.
func (h *holding) encode(phases int, until int64) []Shares {
	shares := load.NewShares(h.Job.schedule)
	if h.play != nil {
		*shares = *h.play.Shares
	}
	shares.Crowds = h.order.Terms.Crowds
	encoded := make([]Shares, phases)
	for phase := range encoded {
		if phase < len(h.legs) {
			encoded[phase] = h.legs[phase].Shares
		} else {
			encoded[phase] = shares.Encode(phase, until)
		}
	}
	return encoded
}

// encode returns the shares of the first phases, as far as they are before a second.
func encode(s *load.Shares, phases int, until int64) []Shares {
	shares := make([]Shares, phases)
	parallel.For(phases, func(i int) { shares[i] = s.Encode(i, until) })
	return shares
}
