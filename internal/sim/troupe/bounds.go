package troupe

import (
	"math"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// Most of the time a site has room to spare, and it is enough to prove that. So each part counts its own load, and
// tells only the most that a page has in any second. Where the sum of those fits, nothing is dropped.
//
// Tickets are added as they are told, and lines are counted: roughly (dials.go), unless that is too loose. An actor
// that is played after the count only adds to a bound. Once many have, the part counts again.

// lanes holds a load for each transport.
type lanes [keyset.Transports]load.Rate

func (l *lanes) add(way load.Way, amount load.Rate) {
	l[keyset.UDP] += amount * load.Rate(way&load.OverUDP)
	l[keyset.TCP] += amount * load.Rate(way/load.OverTCP)
}

// bounds is a part's for one site.
type bounds struct {
	// The count was of the seconds before until, and so many lines have been added since.
	until int64
	added int
	// effort is what that count took, in lines.
	effort int
	// pages begins with the one numbered first.
	first int64
	pages []bounded
	// room is the whole of the list that they are a part of.
	room []bounded
	// flowing is the sum of the steps before those.
	flowing lanes
	// grown is set if anything has been added since the pages before toldUntil were told.
	grown     bool
	toldUntil int64
	// grain is what each bound is a multiple of, so that few differ. It is negative for a lane without a limit.
	grain lanes
	// exactCounts is how many of the next are, since a rough one was too loose.
	exactCounts int
}

// bounded is one page of bounds. Its steps hold for all later pages too.
type bounded struct {
	tries, told, steps lanes
	// singles holds the tries that were added one by one, in quarters of a query, by the last bits of their second.
	// fullest is the most in any of those.
	singles [keyset.Transports][16]uint32
	fullest lanes
	// tickets adds up, for each way, the most that each round has added to any second.
	tickets load.Traffic
}

// addTickets raises that of a second's page.
func (b *bounds) addTickets(at int64, way load.Way, most load.Rate) {
	if most > 0 {
		b.pages[pageOf(at)-b.first].tickets[way-1] += most
		b.grown = true
	}
}

func pageOf(second int64) int64 { return second >> load.PageBits }

// pass drops the pages before a second's.
func (b *bounds) pass(frontier int64) {
	for ; len(b.pages) > 0 && b.first < pageOf(frontier); b.first++ {
		for transport := range keyset.Transports {
			b.flowing[transport] += b.pages[0].steps[transport]
		}
		b.pages = b.pages[1:]
	}
	b.first = pageOf(frontier)
}

// add raises the bounds by tries that were not counted, in each page from the frontier on.
func (b *bounds) add(t *load.Tries, frontier int64) {
	const mostSingly = 32
	at, last := t.From(frontier), min(int64(t.Last), b.until-1)
	if at <= last {
		b.added++
	}
	period := int64(t.Period)
	if at < last && (period < load.PageSeconds || last-at > mostSingly*period) {
		b.raise(t, keyset.Span{From: at, To: last + 1})
		return
	}
	for ; at <= last; at += max(period, 1) {
		b.pages[pageOf(at)-b.first].addSingle(at, t)
		b.grown = true
	}
}

func (page *bounded) addSingle(at int64, t *load.Tries) {
	const quarter = load.PerSecond / 4
	for transport := range keyset.Transports {
		if t.Way&(1<<transport) != 0 {
			singles := &page.singles[transport][at&15]
			*singles += uint32((load.Rate(t.Weight) + quarter - 1) / quarter)
			page.fullest[transport] = max(page.fullest[transport], load.Rate(*singles)*quarter)
		}
	}
}

// bound counts as far as the cue needs.
func (p *part) bound() error {
	const worthRecounting = 8
	for site := range p.bounds {
		b := &p.bounds[site]
		if b.until <= p.cue.Frontier || worthRecounting*b.added > max(p.going[site].len(), b.effort) {
			b.forget(p.cue.Frontier)
		}
		if b.until < p.cue.Ahead {
			if err := p.count(site); err != nil {
				return err
			}
		}
	}
	return nil
}

// forget leaves nothing counted from the frontier on.
func (b *bounds) forget(frontier int64) {
	b.until, b.added = frontier, 0
	b.flowing, b.grown = lanes{}, true
	for i := range b.pages {
		b.pages[i] = bounded{told: b.pages[i].told, tickets: b.pages[i].tickets}
	}
}

// tellBounds does so for the pages before Ahead whose bounds have changed.
func (p *part) tellBounds(site int) {
	b := &p.bounds[site]
	if !b.grown && b.toldUntil >= p.cue.Ahead {
		return
	}
	pages := b.pages[:pageOf(p.cue.Ahead-1)+1-b.first]
	b.grown, b.toldUntil = false, (b.first+int64(len(pages)))<<load.PageBits
	for transport, grain := range b.grain {
		flowing, raised := b.flowing[transport], load.Rate(0)
		raise := func(page int, by load.Rate) {
			if by != raised {
				point := Point{by - raised, int32(b.first) + int32(page), figureOf(uint8(site), 1<<transport)}
				p.outbox.bounds, raised = append(p.outbox.bounds, point), by
			}
		}
		for i := 0; i < len(pages) && grain >= 0; i++ {
			page := &pages[i]
			flowing += page.steps[transport]
			tickets := page.tickets[transport] + page.tickets[load.OverBoth-1]
			bound := max(flowing+page.tries[transport]+page.fullest[transport]+tickets, grain)
			if bound > grain && grain > 0 {
				bound += grain - 1 - (bound-1)%grain
			}
			raise(i, bound-page.told[transport])
			page.told[transport] = bound
		}
		raise(len(pages), 0)
	}
}

// count works out a site's bounds up to the horizon.
func (p *part) count(site int) error {
	b, span := &p.bounds[site], keyset.Span{From: p.bounds[site].until, To: p.cue.Horizon}
	b.until, b.effort = span.To, math.MaxInt
	b.pages = memory.Lengthen(b.pages, &b.room, int(pageOf(span.To)+1-b.first))
	watched := endingAfter(p.watches[site].all, span.From)
	if !p.findGrains(site) || len(watched) > 0 && watched[0].From <= span.From && watched[0].To >= span.To {
		return nil
	}
	going := &p.going[site]
	going.sift(func(lines []line) int {
		kept := p.weed(lines)
		for i := range lines[:kept] {
			if l := &lines[i]; l.Period == load.Flowing {
				b.raise(&l.Tries, span)
			}
		}
		return kept
	}, &spareLines)
	p.weeded[site] = going.len()
	p.found.Counted += going.len()
	const beforeAnotherTry = 8
	if b.exactCounts == 0 {
		tight, err := p.countTiles(site, span, false)
		if !tight || err != nil {
			return err
		}
		b.exactCounts = beforeAnotherTry
	}
	b.exactCounts--
	_, err := p.countTiles(site, span, true)
	return err
}

// countTiles does so with the lines that are no floods. Unless it is exact, it takes the seconds of each page together
// that are so far apart, and each quick series as if it lasted throughout. It reports whether so many tries
// have taken so much of the part's share of the site that it is worth being exact.
func (p *part) countTiles(site int, span keyset.Span, exact bool) (tight bool, _ error) {
	b, going := &p.bounds[site], &p.going[site]
	var all int64
	var most lanes
	for tile := (keyset.Span{To: span.From}); tile.To < span.To; {
		tile = p.counter.Begin(keyset.Span{From: tile.To, To: span.To}, !exact, going.len())
		for number := range going.pieces {
			lines := going.piece(number)
			for i := range lines {
				if l := &lines[i]; l.Period != load.Flowing && (exact || !p.dials.add(&l.Tries, tile)) {
					p.counter.Add(&l.Tries)
				}
			}
		}
		p.counter.End()
		dialled, tries := p.dials.read(tile.To - tile.From)
		for page := pageOf(tile.From); page <= pageOf(tile.To-1); page++ {
			peak, sum := p.counter.Page(page << load.PageBits)
			peak.Add(dialled)
			b.pages[page-b.first].tries = peak.Lanes(load.All)
			all += sum.Sum().Whole()
			most = most.with(b.pages[page-b.first].tries)
		}
		all += tries
		if err := p.player.Interrupted(); err != nil {
			return false, err
		}
	}
	const triesPerLine, dense = 4, 4
	b.effort = int(all/triesPerLine + (span.To-span.From)/load.FoldedCells)
	for transport, grain := range b.grain {
		tight = tight || grain >= 0 && most[transport] > grain*grainsInCapacity/2
	}
	return tight && all > dense*(span.To-span.From), nil
}

func (l lanes) with(other lanes) lanes {
	return lanes{max(l[keyset.UDP], other[keyset.UDP]), max(l[keyset.TCP], other[keyset.TCP])}
}

// The grains of all parts come to no more than one in so many of a capacity.
const grainsInCapacity = 8

// findGrains does so for a site, and reports whether it has a limit before the horizon.
func (p *part) findGrains(site int) (limited bool) {
	b, span := &p.bounds[site], keyset.Span{From: p.cue.Frontier, To: p.cue.Horizon}
	for transport := range keyset.Transports {
		b.grain[transport] = -1
		if room := load.RoomFor(p.Schedule.LeastCapacity(site, transport, span)); room < load.Boundless {
			b.grain[transport] = room / load.Rate(grainsInCapacity*p.Roster.Shards()*p.peers) * load.Rate(p.Size)
			limited = true
		}
	}
	return limited
}

// raise adds the weight of some tries to each page in which they may lie, within a span.
func (b *bounds) raise(t *load.Tries, span keyset.Span) {
	if from, last := t.From(span.From), min(int64(t.Last), span.To-1); from <= last {
		b.pages[pageOf(from)-b.first].steps.add(t.Way, load.Rate(t.Weight))
		b.pages[pageOf(last)+1-b.first].steps.add(t.Way, -load.Rate(t.Weight))
		b.grown = true
	}
}
