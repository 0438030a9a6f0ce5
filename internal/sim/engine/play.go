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
	// mostAtOnce is how many resolvers the lotteries that are held side by side may have in all, and together is
	// the most such lotteries.
	mostAtOnce, together = 100_000, 3
)

// NeverPlay has the job decided like one that is too large to be played, so that small inputs can test that too. It is
// off because a go under overload is then undecided, and the time that it saves was not measured. Turn it on only in
// tests, before any other use of the job. See journal/bugs/go-rests-on-estimated-load.md.
func (j *Job) NeverPlay() { j.unplayed = true }

// holdingCost is what a lottery costs before its first second.
func (j *Job) holdingCost() int64 { return reference.PerResolver * int64(j.roster.Len()) }

// A lottery is what one play showed, as far as its budget went. Its lists are indexed by phase.
type lottery struct {
	phases []report.Phase
	costs  []int64
	// dropped is set once any query has been, and doubtful once the load could have been another.
	dropped, doubtful []bool
	// stake is the most users that one resolver's luck decides for, and loads is as in a player.
	stake int64
	loads int
}

// loadsIn returns how many of the loads differ, as far as a phase.
func (l *lottery) loadsIn(phase int) int {
	if l.doubtful[phase] {
		return l.loads
	}
	return 1
}

// A trial is one phase that is to be played.
type trial struct {
	phase int
	// report is by the records. first is by the first lottery, and worst by the one with the least margin so far.
	report       *report.Phase
	first, worst report.Phase
	// cost is that of the first. The phase has been in so many lotteries, and is to be in as many as wanted.
	cost         int64
	held, wanted int
	// peak is the most users that may have failed in a minute of any.
	peak int64
	// clumps is set if resolvers may have gathered into clumps by its end.
	clumps bool
	// beyond is set if one has run out of budget before the phase's end.
	beyond bool
}

// open reports whether a further lottery could change its outcome.
func (t *trial) open() bool {
	return t.held == 0 || !t.beyond && t.held < t.wanted && t.worst.Limit.Margin >= 0
}

func (t *trial) take(l *lottery) {
	t.held++
	t.beyond = t.phase >= len(l.phases)
	if t.beyond {
		return
	}
	played := l.phases[t.phase]
	t.peak = max(t.peak, played.Limit.MostUsers())
	if t.held == 1 {
		t.first, t.worst = played, played
		t.cost = l.costs[t.phase]
	} else if played.Limit.Margin < t.worst.Limit.Margin {
		t.worst = played
	}
	if t.report.Decision == report.Go {
		t.wanted = max(t.wanted, l.loadsIn(t.phase), t.lotteriesAfter(l))
	}
}

// lotteriesAfter returns how many a go must stand in, given one. If that dropped queries, it says little where the
// margin is no more than the luck of a handful of resolvers, or a few times the harm of overload.
// Nor does it where clumps may form, since they do so by chance and then last. Cheap ones are held more often.
func (t *trial) lotteriesAfter(l *lottery) int {
	const handful, fewTimes = 6, 4
	played := &l.phases[t.phase]
	margin := min(played.Limit.Margin, t.report.Limit.Margin)
	harm := max(unlucky(played), unlucky(t.report), t.report.Limit.Margin-margin)
	affordable := int(playBudget / max(t.cost, 1))
	switch {
	case !l.dropped[t.phase]:
		return 1
	case l.stake > margin/handful || t.clumps:
		return min(max(affordable, 4), 16)
	case harm > margin/fewTimes:
		return min(max(affordable, 2), 4*l.loadsIn(t.phase))
	}
	return 1
}

// unlucky returns the users whose failure in a phase a lottery may be behind.
func unlucky(p *report.Phase) int64 {
	return p.UsersByCause[verdict.Overload.String()] + p.UsersByCause[verdict.UpstreamFailing.String()]
}

// conclude enters the outcome in the report, which has its shortage as Unconfirmed.
func (t *trial) conclude() {
	if t.beyond {
		return
	}
	p, played := t.report, &t.worst
	p.Played = &report.Played{
		Lotteries: t.held, Events: t.cost, WorstUsers: t.first.Limit.WorstUsers,
		OverloadSeconds: t.first.Durations[verdict.Overload.String()].Seconds,
	}
	p.Limit.NotePossible(t.peak)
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
	job    *Job
	from   int
	trials []*trial
	// loads is how many kinds of load the lotteries take in turn. The first is that of the records, the second the
	// most, and the others are those of the further candidates. Those count too, since more load can do less harm:
	// it may scatter resolvers who would else have met a later shortage in step.
	loads    int
	progress func(share float64)
	// opening is where all lotteries begin, if it is small enough to be kept. Each place in a batch has its copy.
	opening *reference.Opening
	copies  [together]reference.Opening
}

func (p *player) play(ctx context.Context) error {
	atOnce := min(max(mostAtOnce/max(p.job.roster.Len(), 1), 1), together)
	p.loads = 1
	for next, most := 0, 1; ; {
		open := slices.DeleteFunc(slices.Clone(p.trials), func(t *trial) bool { return !t.open() })
		if len(open) == 0 {
			return nil
		}
		for _, t := range open {
			most = max(most, t.wanted)
		}
		batch := make([]*lottery, min(atOnce, most-next))
		done, part := float64(next)/float64(most+1), float64(len(batch))/float64(most+1)
		err := parallel.Try(len(batch), func(i int) error {
			tell := func(share float64) { p.progress(done + part*share) }
			opening, err := p.open(ctx, i, tell)
			if err == nil {
				batch[i], err = p.hold(ctx, opening, next+i, open[len(open)-1].phase, tell)
			}
			return err
		})
		if err != nil {
			return err
		}
		for _, l := range batch {
			for _, t := range open {
				if t.open() {
					t.take(l)
				}
			}
		}
		next, p.loads = next+len(batch), batch[0].loads
	}
}

// inTurn returns a progress that may be told from several goroutines. The given one may be nil.
func inTurn(progress func(share float64)) func(share float64) {
	var mutex sync.Mutex
	return func(share float64) {
		if progress != nil {
			mutex.Lock()
			defer mutex.Unlock()
			progress(share)
		}
	}
}

// settingUp is the share of a lottery that is told until its first second is played.
const settingUp = 0.02

// open returns an opening for the lottery at some place in a batch. The first batch has only one.
func (p *player) open(ctx context.Context, place int, progress func(share float64)) (*reference.Opening, error) {
	if j := p.job; p.opening == nil {
		interrupted := func() error {
			progress(settingUp)
			return ctx.Err()
		}
		o, err := reference.Open(j.root.Timeline, j.roster, j.root.Phases[p.from].From, j.NewBringer(ctx), interrupted)
		if err != nil || j.roster.Len() > mostAtOnce/together {
			return o, err
		}
		p.opening = o
	}
	p.opening.CopyTo(&p.copies[place])
	return &p.copies[place], nil
}

// hold plays the lottery with some number, up to the end of a phase.
func (p *player) hold(
	ctx context.Context, opening *reference.Opening, number, last int, progress func(share float64),
) (*lottery, error) {
	j, load := p.job, number%p.loads
	y, err := opening.Play(ctx, reference.Play{
		Seed: ^j.seed - uint64(number), Most: load == 1, Candidate: max(load-1, 0), Sparing: true, Phases: last + 1,
		Budget: max(playBudget-j.holdingCost(), 1), Progress: func(share float64) { progress(max(share, settingUp)) },
	})
	if err != nil {
		return nil, err
	}
	l := &lottery{phases: y.Reports(j.frames), doubtful: y.Doubtful, stake: y.Stake, loads: 1 + max(y.Candidates(), 1)}
	for phase, spent := range y.Spent {
		l.costs, l.dropped = append(l.costs, j.holdingCost()+spent), append(l.dropped, y.Dropped(phase))
	}
	return l, nil
}

// NewBringer returns what fast-forwards the resolvers of one play, at a root that drops nothing.
func (j *Job) NewBringer(ctx context.Context) func(until int64) reference.Bringer {
	return j.bringerAgainst(ctx, overload.Alone(j.root.Timeline))
}

func (j *Job) bringerAgainst(ctx context.Context, shares *overload.Shares) func(until int64) reference.Bringer {
	var scene *fastforward.Scene
	var once sync.Once
	return func(until int64) reference.Bringer {
		once.Do(func() {
			scene = &fastforward.Scene{Root: j.root, Shares: shares, Until: until, Cache: j.roster.Cache}
		})
		p := &fastforward.Player{Scene: scene, Interrupted: ctx.Err}
		return func(k draw.Key, b *population.Behaviour, cache bool, to *resolver.Account) (*resolver.Resolver, error) {
			p.Account = to
			return p.Bring(k, b, cache)
		}
	}
}
