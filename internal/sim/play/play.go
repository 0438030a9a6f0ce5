package play

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A Cast gives a cue to troupes that have each resolver once, and returns their answers.
type Cast func(context.Context, *troupe.Cue) ([]*troupe.Answer, error)

// ErrRecast is what a Cast returns after it has replaced a troupe.
var ErrRecast = errors.New("some resolvers have moved to another troupe")

// A Stage is what a play is given.
type Stage struct {
	Schedule  *load.Schedule
	Resolvers int
	Cast      Cast
	// Until is that of its troupes, or any earlier second.
	Until int64
	// Slack returns how many actors the cast could play in the time that a round takes in any case.
	Slack func() int
	// Room is the bytes that the play may spend on being quicker.
	Room int64
	// WithoutFigures spares the time that those take, which is much of the leader's.
	WithoutFigures bool
	// MostThreads is how many the process has. Abreast is set if many plays may share those, so that none is waited for
	// alone.
	MostThreads int
	Abreast     bool
}

// A Play is one lottery, from some second on.
type Play struct {
	Stage
	// Shares is final before Reached.
	Shares *load.Shares
	Progress
	// From Stirred on, no query has been lost and no event counted.
	Stirred int64

	sites []*site
	// Seconds before the frontier are final. The troupes have told of all before complete, unless afresh is set.
	frontier, complete, horizon int64
	// until is where the last round was on the way to.
	until  int64
	afresh bool
	// unknown is a flood at every site.
	unknown load.Rate
	// ration is that of the next cue.
	ration int
	pace   pace
	staff  staff
	team   *parallel.Team
	trays  [troupe.Stripes]tray
	intray intray
	// stale holds the blocks that the last cue has corrected.
	stale []*block
	// atRisk is room for the tickets that each page calls for.
	atRisk []load.Rate
}

// Progress is how far a Play has come.
type Progress struct {
	Reached int64
	// Events counts the tries that met an overloaded site before that, and the seconds in which one was (block.events).
	// It lacks those since a certain time of the calendar, which are Unpaid. So a budget runs out at the same second,
	// however the play has come there.
	Events, Unpaid int64
}

// New begins one at a second. No query may have been dropped before that.
func New(stage Stage, lottery load.Lottery, from int64) *Play {
	p := &Play{
		Stage: stage, Shares: load.NewShares(stage.Schedule), Progress: Progress{Reached: from}, Stirred: from,
		frontier: from, complete: from, horizon: from, afresh: true, pace: newPace(stage.Resolvers),
		ration: troupe.MostRation,
	}
	p.Shares.Lottery, p.intray.addUp = lottery, p.addUp
	p.employ(stage.FirstThreads())
	stage.expectMemory()
	for number := range stage.Schedule.Sites {
		p.sites = append(p.sites, &site{
			Play: p, number: number, first: from >> load.PageBits, built: from >> load.PageBits,
			wentBackFrom: keyset.Always, overloadedSince: keyset.Never, streak: keyset.Span{From: from, To: from},
			gauge: load.NewGauge(stage.Schedule, number, int64(stage.Resolvers), 1),
		})
	}
	return p
}

// expectMemory does so for the blocks and points, and for the troupes of all the small plays that may be abreast.
func (s *Stage) expectMemory() {
	const each, eachAbreast, mostAbreast = 512, 96 << 10, 2 << 30
	bytes := each * int64(s.Resolvers)
	if s.Abreast {
		bytes = max(bytes, min(eachAbreast*int64(s.Resolvers), mostAbreast))
	}
	memory.Expect(min(bytes, s.Room))
}

// Figures returns the load of a phase in the seconds before Reached in which a site dropped any.
func (p *Play) Figures(phase int) []report.Site {
	if p.WithoutFigures {
		return nil
	}
	figures := make([]report.Site, len(p.sites))
	for i, s := range p.sites {
		figures[i] = s.gauge.Figures(phase)
	}
	return figures
}

// Dropped reports whether any query has been by then.
func (p *Play) Dropped() bool {
	return slices.ContainsFunc(p.sites, func(s *site) bool { return s.gauge.Dropped() })
}

// Advance plays one more round on the way to a second. Reached stops there, or where Events is over a budget.
func (p *Play) Advance(ctx context.Context, until, budget int64) error {
	if p.frontier >= until || p.Events > budget {
		p.settleAtRest(min(p.frontier, until), budget)
		return nil
	}
	return cmp.Or(p.round(ctx, until, budget), ctx.Err())
}

func (p *Play) round(ctx context.Context, until, budget int64) error {
	const worthSharing = 4 * load.PageSeconds
	if p.frontier == p.until {
		p.pace.beware()
	}
	p.until = until
	cue := p.nextCue(until)
	var answers []*troupe.Answer
	cue.Early = p.intray.put
	err := p.team.TryIf(cue.Ahead-p.Reached > worthSharing || p.pace.idle > 0, 2, func(i int) (err error) {
		if i == 0 {
			answers, err = p.Cast(ctx, cue)
		} else {
			p.settle(p.frontier, budget, func() { p.build(cue) })
			if p.Reached == p.frontier {
				p.intray.open()
			}
		}
		return err
	})
	rest := p.intray.close(answers)
	p.afresh = errors.Is(err, ErrRecast)
	if p.afresh {
		p.complete = p.frontier
		return nil
	}
	if err != nil {
		return err
	}
	found, points := p.collect(cue, answers, rest)
	p.pace.adapt(cue, &found, points)
	p.frontier, p.complete = min(found.First+1, found.Checked, found.Complete), found.Complete
	if !cue.Afresh {
		p.reviewThreads(&found, len(p.stale), int(p.frontier>>load.PageBits-cue.Frontier>>load.PageBits))
	}
	return nil
}

func (p *Play) nextCue(until int64) *troupe.Cue {
	const worthSharing = 16
	beyond := max(until, min(until+wariest, p.Until)) // The first round after that second then has a window.
	cue := &troupe.Cue{
		Afresh: p.afresh, Frontier: p.frontier, Window: min(p.frontier+p.pace.width, p.complete, until),
		Ahead: min(p.frontier+p.pace.lead(), beyond), Allowance: p.pace.allowance(p.Slack()), Ration: p.ration,
		Sites: make([]troupe.Orders, len(p.sites)), Team: p.team,
	}
	cue.Horizon = max(p.horizon, (cue.Ahead+p.volume()-1)&-p.volume())
	if p.afresh {
		cue.Revisions = p.Shares.Revisions()
	}
	for _, s := range p.sites {
		s.watch(cue)
	}
	p.keepToBlocks(cue)
	cue.Window = p.buildUpTo(func(*site) int64 { return cue.Window })
	p.horizon = cue.Horizon
	stale := p.stale[:0]
	for _, s := range p.sites {
		stale = s.appendStale(stale, cue.Window)
	}
	p.stale = stale
	p.team.ForIf(len(stale) > worthSharing, len(stale), func(i int) { stale[i].correct(p.Shares, cue.Window) })
	cue.Revisions = slices.Grow(cue.Revisions, len(stale))
	for _, b := range stale {
		for _, r := range b.revisions {
			p.Shares.Revise(r)
		}
		cue.Revisions = append(cue.Revisions, b.revisions...)
	}
	cue.Wary = p.wary(cue)
	if cue.Wary < cue.Window {
		cue.Window, p.pace.width = cue.Wary, cue.Wary-p.frontier
		cue.Ahead = min(cue.Ahead, cue.Window+load.PageSeconds)
	}
	for _, s := range p.sites {
		cue.Sites[s.number].Guess = s.guess(cue.Window)
	}
	return cue
}

// mostBlocks returns how many each site may have.
func (p *Play) mostBlocks() int {
	const forBlocks = 3 // The rest is for points and rhythms.
	return max(min(int(p.Room/forBlocks/int64(len(p.sites)+1)/mostInBlock), p.pace.blocks), 8)
}

// keepToBlocks narrows a cue's window if more of its pages are watched than the pace has blocks for.
func (p *Play) keepToBlocks(cue *troupe.Cue) {
	left := p.pace.blocks
	for end := p.frontier | (load.PageSeconds - 1) + 1; end < p.frontier+p.pace.width; end += load.PageSeconds {
		for _, s := range p.sites {
			if place := int((end-1)>>load.PageBits - s.first); place < len(s.pages) && s.pages[place].watched {
				left--
			}
		}
		if left <= 0 {
			p.pace.width = end - p.frontier
			cue.Window, cue.Ahead = min(cue.Window, end), min(cue.Ahead, p.frontier+p.pace.lead())
		}
	}
}

// build has each site do so, while the cast is at work. It stops where the cue has more watched, or all the beats of
// that would come late.
func (p *Play) build(cue *troupe.Cue) {
	p.buildUpTo(func(s *site) int64 {
		if watch := cue.Sites[s.number].Watch; len(watch) > 0 {
			return min(cue.Ahead, watch[0].From&-load.PageSeconds)
		}
		return cue.Ahead
	})
	for _, s := range p.sites {
		s.expect(cue.Ahead)
	}
}

// buildUpTo has each site do so for a second of its own. It returns how far all have come.
func (p *Play) buildUpTo(second func(*site) int64) int64 {
	const worthSharing = 4
	isFar := func(s *site) bool { return second(s)>>load.PageBits > s.built+worthSharing && s.blocks > 0 }
	reached := make([]int64, len(p.sites))
	p.team.ForIf(slices.ContainsFunc(p.sites, isFar), len(p.sites), func(i int) {
		reached[i] = p.sites[i].build(second(p.sites[i]))
	})
	return slices.Min(reached)
}

// ttl returns that of the key set at the frontier.
func (p *Play) ttl() int64 { return p.Schedule.Sets[p.Schedule.SetAt(p.frontier)].TTL }

func (p *Play) volume() int64 { return troupe.VolumeSeconds(p.ttl()) }

// settleAtRest is settle without a cue. An answer leaves the final load as it is, but may tell it in other pieces, and
// it is making a cue that puts those together.
func (p *Play) settleAtRest(until, budget int64) {
	p.buildUpTo(func(*site) int64 { return p.frontier })
	for _, s := range p.sites {
		s.carryFloods(p.frontier)
	}
	p.settle(until, budget, func() {})
}

// settle moves Reached on through final seconds, unless the budget runs out on the way.
// While the gauges are given those, it lets later pages be built.
func (p *Play) settle(until, budget int64, build func()) {
	const every, worthSharing = 1 << 8, 1 << 12
	span, before := keyset.Span{From: p.Reached, To: p.Reached}, p.Events
	for span.To < until && p.Events <= budget {
		from := span.To
		if p.Unpaid == 0 {
			from = min(p.Shares.NextDropAnywhere(from), until)
		}
		due := from + every - p.Schedule.Calendar(from)&(every-1)
		span.To = min(due, until)
		for _, s := range p.sites {
			for b, part := range s.blocksIn(keyset.Span{From: from, To: span.To}) {
				p.Unpaid += b.events(part)
			}
		}
		if p.Unpaid > 0 {
			p.Stirred = span.To
		}
		if span.To == due {
			p.Events, p.Unpaid = p.Events+p.Unpaid, 0
		}
	}
	many := p.Events-before > worthSharing
	for _, s := range p.sites {
		s.findFinal(span)
	}
	p.team.ForIf(many, 1+len(p.sites), func(i int) {
		if i == 0 {
			build()
		} else {
			p.sites[i-1].read(span)
		}
	})
	for _, s := range p.sites {
		s.dropPages(span.To)
	}
	p.Reached = span.To
}
