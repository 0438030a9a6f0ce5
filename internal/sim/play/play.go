package play

import (
	"context"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A Stage is what all the plays of one rehearsal have in common.
type Stage struct {
	Root     *fastforward.Root
	Schedule *load.Schedule
	Roster   *population.Roster
	// Threads is the most that work at once.
	Threads int
	// Room is the bytes that a play may spend on being quicker.
	Room int64
}

// A Play is one lottery, from some second on. No query may have been dropped before that.
type Play struct {
	Stage
	// Shares is final before Reached.
	Shares  *load.Shares
	Reached int64
	// Events counts the tries that met an overloaded site before that, and the seconds in which one was.
	Events int64

	scene *fastforward.Scene
	// sample is nil, unless it is a census.
	sample *sample
	cast
	// sites holds each one's load. In a census, the load that is in doubt follows as so many more.
	sites []*site

	// From its beginning on, the sites count one tile of 1<<tileBits seconds after another. The parts have tickets for
	// a leg of that. Seconds before the frontier are final, and the present round corrects those from there up to window.
	beginning        int64
	tileBits         int
	tile, leg        keyset.Span
	frontier, window int64
	// contended has a bit for each site that has dropped any query in the leg, by any guess.
	contended uint64
	// paid is the second up to which Events is counted.
	paid int64
	pace pace
}

// New casts a play that begins at a second. The context bounds all its work.
func New(ctx context.Context, stage Stage, lottery load.Lottery, from int64) (*Play, error) {
	p := &Play{Stage: stage, Shares: load.NewShares(stage.Schedule)}
	p.Shares.Lottery = lottery
	return p, p.open(ctx, from)
}

func (p *Play) open(ctx context.Context, from int64) error {
	p.Reached, p.paid = from, from
	p.beginning, p.frontier = from, from
	p.tile.To, p.leg.To = from, from
	p.tileBits = tileBitsFor(p.Root.Timeline)
	p.scene = &fastforward.Scene{Root: p.Root, Shares: p.Shares, Until: p.Root.End, Cache: p.Roster.Cache}
	if err := p.enrol(ctx); err != nil {
		return err
	}
	count, grain := len(p.Root.Sites), int64(1)
	if p.sample != nil {
		count, grain = 2*count, 1<<p.sample.shift
	}
	seconds := int(p.Root.End - from)
	p.pace = newPace(p.actors)
	return memory.Allocate(ctx, int64(count*min(seconds, 1<<p.tileBits))*bytesPerSecond, func() {
		for box := range count {
			s := &site{Play: p, number: box % len(p.Root.Sites), box: box, overloadedSince: keyset.Never}
			s.count = newCount(p.tileBits, seconds)
			s.gauge = load.NewGauge(p.Shares.Schedule, s.number, int64(p.Roster.Len()), grain)
			if box >= count-len(p.Root.Sites) {
				s.count.level[load.OverBoth-1] = p.unknown
			}
			p.sites = append(p.sites, s)
		}
	})
}

// tileBitsFor keeps a tile within a processor's cache, and a series in it short.
func tileBitsFor(t *keyset.Timeline) int {
	const least, most, inAll, ttls = 13, 17, 1 << 20, 256
	seconds := int64(inAll / len(t.Sites))
	for i := range t.Sets {
		seconds = min(seconds, ttls*t.Sets[i].TTL)
	}
	return min(max(log2(seconds), least), most)
}

func (p *Play) tileOf(second int64) int { return int((second - p.beginning) >> p.tileBits) }

// Figures returns the load of a phase, as far as it lies before Reached.
func (p *Play) Figures(phase int) []report.Site {
	figures := make([]report.Site, len(p.Root.Sites))
	for i := range figures {
		figures[i] = p.sites[i].gauge.Figures(phase)
	}
	return figures
}

// Dropped reports whether any query has been by then.
func (p *Play) Dropped() bool {
	return slices.ContainsFunc(p.sites, func(s *site) bool { return s.gauge.Dropped() })
}

// Advance plays up to a second, or until Events is over a budget. It tells progress each second that is final.
func (p *Play) Advance(ctx context.Context, until, budget int64, progress func(second int64)) error {
	for p.Reached < until && p.Events <= budget {
		if err := ctx.Err(); err != nil {
			return err
		}
		if p.Reached == p.leg.To {
			p.beginLeg(until)
		}
		if p.frontier < p.leg.To {
			if err := p.round(); err != nil {
				return err
			}
		}
		p.pay(min(p.frontier, until), budget)
		if p.paid == min(p.leg.To, until) || p.Events > budget {
			p.eachSite(true, func(s *site) { s.read(keyset.Span{From: p.Reached, To: p.paid}) })
			p.Reached = p.paid
		}
		progress(p.frontier)
	}
	return nil
}

// pay counts the events of final seconds. It adds them to Events at certain times of the calendar, so that a budget
// runs out at the same second however the play has come there.
func (p *Play) pay(until, budget int64) {
	const every = 1 << 8
	for p.paid < until && p.Events <= budget {
		from := p.paid
		if p.pace.unpaid == 0 {
			from = min(p.Shares.NextDropAnywhere(from), until)
		}
		due := from + every - p.Root.Calendar(from)&(every-1)
		p.paid = min(due, until)
		for _, s := range p.sites {
			p.pace.unpaid += s.events(keyset.Span{From: from, To: p.paid})
		}
		if p.paid == due {
			p.Events, p.pace.unpaid = p.Events+p.pace.unpaid, 0
		}
	}
}

// beginLeg has the parts issue the tickets of the next one.
func (p *Play) beginLeg(until int64) {
	from := p.leg.To
	if from == p.tile.To {
		p.tile = keyset.Span{From: from, To: from + 1<<p.tileBits}
	}
	p.leg = keyset.Span{From: from, To: min(p.tile.To, until)}
	if p.contended != 0 {
		p.shortenLeg(from)
	}
	p.contended = 0
	for _, tier := range p.tiers {
		_ = p.eachPart(tier, true, func(part *part) error {
			part.beginLeg()
			return nil
		})
	}
}

// shortenLeg ends it a few TTLs after a second, since each try at a contended site takes a ticket.
func (p *Play) shortenLeg(from int64) {
	const ttls, shortest = 3, 1 << 12
	p.leg.To = min(p.leg.To, from+max(ttls*p.Root.Sets[p.Root.SetAt(from)].TTL, shortest))
	p.window = min(p.window, p.leg.To)
}

func (p *Play) round() error {
	p.window = min(p.frontier+p.pace.width, p.leg.To)
	if err := p.inTiers((*part).hasMuchToExtend, (*part).extend); err != nil {
		return err
	}
	p.eachSite(p.sitesHaveMuchToDo(), (*site).correct)
	was, first := p.contended, keyset.Never
	for _, s := range p.sites {
		if drop := p.Shares.NextDrop(s.number, load.OverBoth, p.frontier); drop < p.window {
			p.contended, first = p.contended|1<<s.number, min(first, drop)
		}
	}
	if was == 0 && p.contended != 0 {
		p.shortenLeg(first)
	}
	if err := p.inTiers((*part).hasMuchToCheck, (*part).check); err != nil {
		return err
	}
	found := findings{first: p.window - 1, checked: p.window}
	for _, tier := range p.tiers {
		for _, part := range tier {
			found.add(&part.found)
		}
	}
	p.pace.adapt(p.frontier, p.window, &found)
	p.frontier = min(found.first+1, found.checked)
	return nil
}

// inTiers has each part do a step, and play the clients of the caches that earlier tiers have played in it.
// It shares out a tier only if that is worth waking other threads for.
func (p *Play) inTiers(hasMuchToDo func(*part) bool, step func(*part) error) error {
	var played []*cache
	for _, tier := range p.tiers {
		err := p.eachPart(tier, len(played) > 0 || hasMuchToDo(tier[0]), func(part *part) error {
			part.followCaches(played)
			return step(part)
		})
		if err != nil {
			return err
		}
		for _, part := range tier {
			played, part.played = append(played, part.played...), part.played[:0]
		}
	}
	return nil
}

func (p *Play) eachPart(tier []*part, shared bool, do func(*part) error) error {
	if shared && len(tier) > 1 {
		return parallel.Try(len(tier), func(i int) error { return do(tier[i]) })
	}
	for _, part := range tier {
		if err := do(part); err != nil {
			return err
		}
	}
	return nil
}

func (p *Play) sitesHaveMuchToDo() bool {
	const worthSharing = 1 << 12
	return p.window-p.frontier+int64(p.pace.flips) > worthSharing
}

func (p *Play) eachSite(shared bool, do func(*site)) {
	if shared && p.Threads > 1 && len(p.sites) > 1 {
		parallel.For(len(p.sites), func(i int) { do(p.sites[i]) })
		return
	}
	for _, s := range p.sites {
		do(s)
	}
}

// log2 rounds down, and is zero for zero.
func log2[T ~int | ~int64](n T) int { return max(bits.Len64(uint64(n))-1, 0) }
