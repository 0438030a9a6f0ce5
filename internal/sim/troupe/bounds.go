package troupe

import (
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// Most of the time a site has room to spare, and it is enough to prove that. So each part counts its own load, and
// tells only the most that a page has in any second. Where the sum of those fits, nothing is dropped.
//
// An actor that is played after the count only adds to a bound. Once that has made it too loose, the part counts again.

// lanes holds a load for each transport.
type lanes [keyset.Transports]load.Rate

func (l *lanes) add(way load.Way, amount load.Rate) {
	l[keyset.UDP] += amount * load.Rate(way&load.OverUDP)
	l[keyset.TCP] += amount * load.Rate(way/load.OverTCP)
}

// bounds is a part's for one site.
type bounds struct {
	// The count was of the seconds before until. The lists begin with the page numbered first.
	until, first int64
	// stride is how far a count goes at least. It grows for as long as none has become loose.
	stride int64
	pages  []bounded
	// flowing is the sum of the steps before those.
	flowing struct{ counted, added lanes }
	// grown is set if anything has been added since the pages before toldUntil were told.
	grown     bool
	toldUntil int64
	// grain is what each bound is a multiple of, so that few differ. It is negative for a lane without a limit.
	grain  lanes
	agenda load.Agenda
	// folded is set if the next count may be.
	folded bool
	// tight is as in the Orders of the last count.
	tight bool
}

// bounded is one page of bounds. Its steps hold for all later pages too.
type bounded struct {
	tries, told              lanes
	countedSteps, addedSteps lanes
	// singles holds the tries that were added one by one, in quarters of a query, by the last bits of their second.
	// fullest is the most in any of those.
	singles [keyset.Transports][16]uint32
	fullest lanes
}

func pageOf(second int64) int64 { return second >> load.PageBits }

// pass drops the pages before a second's.
func (b *bounds) pass(frontier int64) {
	for ; len(b.pages) > 0 && b.first < pageOf(frontier); b.first++ {
		for transport := range keyset.Transports {
			b.flowing.counted[transport] += b.pages[0].countedSteps[transport]
			b.flowing.added[transport] += b.pages[0].addedSteps[transport]
		}
		b.pages = b.pages[1:]
	}
	b.first = pageOf(frontier)
}

// add raises the bounds by tries that were not counted, in each page that may have one.
func (b *bounds) add(t *load.Tries, frontier int64) {
	const mostSingly = 32
	if int64(t.First) >= b.until {
		return
	}
	at, last := t.From(frontier), min(int64(t.Last), b.until-1)
	raise := func(from, to int64) {
		b.pages[pageOf(from)-b.first].addedSteps.add(t.Way, load.Rate(t.Weight))
		b.pages[pageOf(to)+1-b.first].addedSteps.add(t.Way, -load.Rate(t.Weight))
		b.grown = true
	}
	period := int64(t.Period)
	if at < last && (period < load.PageSeconds || last-at > mostSingly*period) {
		raise(at, last)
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

// bound tells of the bounds that have changed.
func (p *part) bound() error {
	p.outbox.sift()
	cue := &p.cue
	sites := uint64(0)
	for site := range p.bounds {
		b := &p.bounds[site]
		changed := b.grown || b.toldUntil < cue.Ahead
		switch {
		case cue.Sites[site].Tight && !b.tight:
			b.until = keyset.Always
		case changed && p.isLoose(site):
			b.stride, b.until = b.stride/4, keyset.Always
		case b.until < cue.Ahead:
			b.stride *= 4
		case changed:
			p.tellBounds(site, cue.Ahead)
		}
		if b.until < cue.Ahead && p.lengthen(site) {
			sites |= 1 << site
		}
	}
	return p.recount(sites)
}

// isWatched reports whether some tries all are, and so need no bound.
func (t *Troupe) isWatched(tries *load.Tries) bool {
	spans := t.watched[tries.Site]
	return len(spans) > 0 && tries.Period != load.Flowing &&
		spans[0].From <= max(int64(tries.First), t.cue.Frontier) && int64(tries.Last) < spans[0].To
}

// isLoose reports whether much has been added to any page that is near, and not watched.
func (p *part) isLoose(site int) bool {
	const harmless = 8 * load.PerSecond
	b, watched := &p.bounds[site], p.watched[site]
	added := b.flowing.added
	for i := range b.pages[:max(pageOf(min(p.cue.Ahead, b.until)-1)+1-b.first, 0)] {
		for transport, grain := range b.grain {
			added[transport] += b.pages[i].addedSteps[transport]
			if grain < 0 || added[transport]+b.pages[i].fullest[transport] <= max(2*grain, harmless) {
				continue
			}
			second := max((b.first+int64(i))<<load.PageBits, p.cue.Frontier)
			watched = endingAfter(watched, second)
			if len(watched) == 0 || second < watched[0].From {
				return true
			}
		}
	}
	return false
}

// tellBounds does so for the pages before a second.
func (p *part) tellBounds(site int, until int64) {
	b := &p.bounds[site]
	pages := b.pages[:pageOf(until-1)+1-b.first]
	b.grown, b.toldUntil = false, min((b.first+int64(len(pages)))<<load.PageBits, b.until)
	for transport, grain := range b.grain {
		if b.tight {
			grain = min(grain, 0)
		}
		flowing, raised := b.flowing.counted[transport]+b.flowing.added[transport], load.Rate(0)
		raise := func(page int, by load.Rate) {
			if by != raised {
				point := Point{by - raised, int32(b.first) + int32(page), uint8(site), uint8(transport)}
				p.outbox.bounds, raised = append(p.outbox.bounds, point), by
			}
		}
		for i := 0; i < len(pages) && grain >= 0; i++ {
			page := &pages[i]
			flowing += page.countedSteps[transport] + page.addedSteps[transport]
			bound := max(flowing+page.tries[transport]+page.fullest[transport], grain)
			if bound > grain && grain > 0 {
				bound += grain - 1 - (bound-1)%grain
			}
			raise(i, bound-page.told[transport])
			page.told[transport] = bound
		}
		raise(len(pages), 0)
	}
}

// recount works out the bounds of some sites, in the spans of their agendas.
func (p *part) recount(sites uint64) error {
	for _, log := range p.logs(sites) {
		for i := range log {
			if t := &log[i]; sites>>t.Site&1 == 1 && !p.isWatched(t) {
				p.bounds[t.Site].enter(t)
			}
		}
	}
	for site := range p.bounds {
		if sites>>site&1 == 0 {
			continue
		}
		if err := p.countTries(&p.bounds[site]); err != nil {
			return err
		}
		p.tellBounds(site, p.bounds[site].until)
	}
	return nil
}

// countTries also decides whether to fold the next time. That pays where tries are sparse, unless it would have many
// of them watched.
func (p *part) countTries(b *bounds) error {
	var all, crowded int64
	for tile := range p.counter.Tiles(&b.agenda) {
		for page := pageOf(tile.From); page <= pageOf(tile.To-1); page++ {
			peak, sum := p.counter.Page(page << load.PageBits)
			peaks, sums := peak.Lanes(load.All), sum.Lanes(load.All)
			b.pages[page-b.first].tries = peaks
			for transport, grain := range b.grain {
				all += sums[transport].Whole()
				if grain >= 0 && sums[transport]/load.FoldedCells > 3*grain {
					crowded += sums[transport].Whole()
				}
			}
		}
		if err := p.player.Interrupted(); err != nil {
			return err
		}
	}
	b.folded = all < 4*(b.agenda.To-b.agenda.From) && crowded <= all/8
	return nil
}

// lengthen makes a site's bounds ready for a count that goes on from the last, and reports whether it has a limit then.
func (p *part) lengthen(site int) (limited bool) {
	// The grains of all parts come to no more than one in so many of a capacity.
	const grainsInCapacity, shortest, longest = 8, 1 << 15, 1 << 22
	b := &p.bounds[site]
	span := keyset.Span{From: b.until}
	if b.until <= p.cue.Frontier {
		span.From = p.cue.Frontier
		b.flowing.counted, b.flowing.added = lanes{}, lanes{}
		for i := range b.pages {
			b.pages[i] = bounded{told: b.pages[i].told}
		}
	}
	b.stride = min(max(b.stride, shortest), longest)
	span.To = (min(max(p.cue.Ahead, span.From+b.stride), p.Until) + load.PageSeconds - 1) & -load.PageSeconds
	b.until = span.To
	b.pages = append(b.pages, make([]bounded, max(int(pageOf(span.To)+1-b.first)-len(b.pages), 0))...)
	b.tight = p.cue.Sites[site].Tight
	b.agenda.Reset(span, b.folded && !b.tight)
	span.From = p.cue.Frontier
	for transport := range keyset.Transports {
		b.grain[transport] = -1
		if room := load.RoomFor(p.Schedule.LeastCapacity(site, transport, span)); room < load.Boundless {
			b.grain[transport] = room / load.Rate(grainsInCapacity*p.Roster.Shards()*p.peers) * load.Rate(p.Size)
			limited = true
		}
	}
	return limited
}

func (b *bounds) enter(t *load.Tries) {
	if t.Period != load.Flowing {
		b.agenda.Add(t, 1)
		return
	}
	from, last := t.From(b.agenda.From), min(int64(t.Last), b.until-1)
	if from <= last {
		b.pages[pageOf(from)-b.first].countedSteps.add(t.Way, load.Rate(t.Weight))
		b.pages[pageOf(last)+1-b.first].countedSteps.add(t.Way, -load.Rate(t.Weight))
	}
}
