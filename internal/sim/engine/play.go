package engine

import (
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// What is played depends on counts alone, so that every machine comes to the same decision.
const (
	// playBudget is the most that one lottery may cost, in the units of reference.Play.Budget: a minute or two.
	// A no-go is the safe side, so it is played only if it is expected to cost at most noGoBudget.
	playBudget, noGoBudget = 100_000_000, 20_000_000
	// perResolver is what it costs to hold one. That bounds the memory.
	perResolver = 40
	// mostAtOnce is how many resolvers the lotteries that are held side by side may have in all.
	mostAtOnce = 100_000
)

// NeverPlay has the job decided like one that is too large to be played, so that small inputs can test that too.
// It must come before any other use.
func (j *Job) NeverPlay() { j.unplayed = true }

// holdingCost is what a lottery costs before its first second.
func (j *Job) holdingCost() int64 { return perResolver * int64(j.roster.Len()) }

// costOf estimates what it costs to play a lane for some seconds. Each query is a flood's, or a try with its event.
func costOf(load *report.Load, seconds int64) int64 {
	floods := min(load.Sustained*seconds, load.Offered)
	return floods/reference.PerFlood + 2*(load.Offered-floods)
}

// A trial is one phase that is to be played.
type trial struct {
	phase int
	// report is by the records.
	report *report.Phase
	// worst is by the lottery with the least margin so far, out of held. The phase takes as many as wanted.
	worst        report.Phase
	held, wanted int
	// cost is that of the first, by the phase's end.
	cost int64
	// beyond is set if a lottery has run out of budget before the phase's end.
	beyond bool
}

// open reports whether a lottery with some number could change its outcome.
func (t *trial) open(lottery int) bool {
	return !t.beyond && lottery < t.wanted && t.worst.Limit.Margin >= 0
}

func (t *trial) take(played []report.Phase) {
	t.beyond = t.phase >= len(played)
	if !t.beyond && (t.held == 0 || played[t.phase].Limit.Margin < t.worst.Limit.Margin) {
		t.worst = played[t.phase]
	}
	t.held++
}

// lotteriesFor returns how many a go must stand in, given the first. If that dropped queries, it says little where the
// luck of a handful of resolvers could use up the margin, or the harm is near a limit. Cheap ones are held more often.
func (t *trial) lotteriesFor(first *reference.Yardstick) int {
	const handful, near = 6, 4
	l, affordable := t.worst.Limit, int(playBudget/max(t.cost, 1))
	switch {
	case t.report.Decision != report.Go || !first.Dropped(t.phase):
		return 1
	case first.Stake > min(l.Margin, t.report.Limit.Margin)/handful:
		return min(max(affordable, 4), 16)
	case max(l.WorstUsers+l.UsersUnknown, t.report.Limit.WorstUsers) >= l.UsersAllowed/near:
		return min(max(affordable, 2), 4)
	}
	return 1
}

// conclude enters the outcome in the report, which has its shortage as Unconfirmed.
func (t *trial) conclude() {
	if t.beyond {
		return
	}
	p, played := t.report, &t.worst
	p.Played = &report.Played{
		Lotteries: t.held, Events: t.cost, WorstUsers: played.Limit.WorstUsers,
		OverloadSeconds: played.Durations[verdict.Overload.String()].Seconds,
	}
	if p.Decision == report.Go && played.Limit.Margin < p.Limit.Margin {
		p.Stressed = played.Limit
	}
	switch {
	case p.Decision == report.Go && played.Limit.Margin < 0:
		p.Unconfirmed.Kind = report.PlayedWorse
	case p.Decision == report.NoGo && played.Decision != report.NoGo:
		p.Unconfirmed.Kind, p.Decision = report.PlayedBetter, report.Undecided
	case p.Decision == report.NoGo && p.PlayedDiffers():
		p.Unconfirmed.Kind = report.PlayedOtherwise
	default:
		p.Unconfirmed = nil
	}
}

// A player holds the lotteries of some trials. Each begins with the phase from, and is the same however far it goes.
type player struct {
	job      *Job
	from     int
	trials   []*trial
	progress func(share float64)
	mutex    sync.Mutex
}

func (p *player) play(ctx context.Context) error {
	if len(p.trials) == 0 {
		return nil
	}
	j := p.job
	first, err := p.hold(ctx, 0, p.trials, 0, 0.5)
	if err != nil {
		return err
	}
	played := first.Reports(j.frames)
	most := 1
	for _, t := range p.trials {
		t.take(played)
		if !t.beyond {
			t.cost = j.holdingCost() + first.Spent[t.phase]
			t.wanted = t.lotteriesFor(first)
			most = max(most, t.wanted)
		}
	}
	const together = 3
	atOnce := min(max(mostAtOnce/max(j.roster.Len(), 1), 1), together)
	for next := 1; next < most; next += atOnce {
		open := slices.DeleteFunc(slices.Clone(p.trials), func(t *trial) bool { return !t.open(next) })
		if len(open) == 0 {
			break
		}
		others, each := make([][]report.Phase, min(atOnce, most-next)), 0.5/float64(most-1)
		err := parallel.Try(len(others), func(i int) error {
			y, err := p.hold(ctx, next+i, open, 0.5+each*float64(next-1), each*float64(len(others)))
			if err == nil {
				others[i] = y.Reports(j.frames)
			}
			return err
		})
		if err != nil {
			return err
		}
		for i, played := range others {
			for _, t := range open {
				if t.open(next + i) {
					t.take(played)
				}
			}
		}
	}
	return nil
}

// hold plays one lottery as far as the last of some trials. It stands for a part of the progress, after what is done.
func (p *player) hold(
	ctx context.Context, lottery int, trials []*trial, done, part float64,
) (*reference.Yardstick, error) {
	j := p.job
	play := reference.Play{
		Seed: ^j.seed - uint64(lottery), Most: true, Sparing: true, Phases: trials[len(trials)-1].phase + 1,
		Budget: max(playBudget-j.holdingCost(), 1), From: j.root.Phases[p.from].From, NewBringer: j.NewBringer(ctx),
	}
	if p.progress != nil {
		play.Progress = func(share float64) {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.progress(done + part*share)
		}
	}
	return reference.PlayEveryQuery(ctx, j.root.Timeline, j.roster, play)
}

// NewBringer returns what fast-forwards the resolvers of one play, at a root that drops nothing.
func (j *Job) NewBringer(ctx context.Context) func(until int64) reference.Bringer {
	var scene *fastforward.Scene
	var once sync.Once
	return func(until int64) reference.Bringer {
		once.Do(func() {
			shares := overload.Alone(j.root.Timeline)
			scene = &fastforward.Scene{Root: j.root, Shares: shares, Until: until, Cache: j.roster.Cache}
		})
		p := &fastforward.Player{Scene: scene, Interrupted: ctx.Err}
		return func(k draw.Key, b *population.Behaviour, cache bool, to *resolver.Account) (*resolver.Resolver, error) {
			p.Account = to
			return p.Bring(k, b, cache)
		}
	}
}
