package play

import (
	"unsafe"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/keyset"
)

// A block is one site's load in each second of a page that is watched, and the shares that this gives.
type block struct {
	// revisions holds those of the last correction.
	revisions []load.Revision
	drafts    [keyset.Transports]load.Draft
	site      int
	// The page begins at the second zero. Its shares before corrected follow from its load.
	// None has been worked out from untouched on.
	zero, corrected, untouched int64
	// floods is what flows in from the earlier pages, and rise what this one adds to that for the later ones.
	floods, rise load.Traffic
	// total is about the sum of its tries.
	total load.Rate
	// Only the seconds in tried have tries, and only those in stepped have steps. The others are never read, so a page
	// costs little if it has few. The steps of a second change its floods, and those of all later ones.
	tried, stepped load.Seconds
	// losing holds the seconds in which any query is dropped or refused, and dropping those in which any is dropped.
	losing, dropping load.Seconds
	// tries holds those of each way. Most ways never have any, and share noTries.
	tries [load.OverBoth]*cells
	// steps is in no order. stepAt has the place of each second's.
	steps  []load.Traffic
	stepAt [load.PageSeconds]uint16
}

// cells holds the tries in each second of a page.
type cells [load.PageSeconds]load.Rate

var noTries cells

// mostInBlock is the bytes of one that has tries of every way, and steps in every second.
const mostInBlock = int64(unsafe.Sizeof(block{}) + 2*unsafe.Sizeof([load.OverBoth]cells{}))

func newBlock() *block { return &block{tries: [...]*cells{&noTries, &noTries, &noTries}} }

// open empties a block for the rest of a second's page.
func (b *block) open(site int, from int64) {
	b.site, b.zero = site, from&-load.PageSeconds
	b.corrected, b.untouched = from, from
	b.total, b.steps = 0, b.steps[:0]
	b.floods, b.rise = load.Traffic{}, load.Traffic{}
	b.clearTries(0)
	b.stepped = load.Seconds{}
	b.losing, b.dropping = load.Seconds{}, load.Seconds{}
}

// clearTries does so from one of its seconds on.
func (b *block) clearTries(from int64) {
	for at := b.tried.First(from, load.PageSeconds); at < load.PageSeconds; {
		end := at | 63 + 1
		for _, tries := range b.tries {
			if tries != &noTries {
				clear(tries[at:end])
			}
		}
		at = b.tried.First(end, load.PageSeconds)
	}
	b.tried.Clear(from, load.PageSeconds)
}

func (b *block) partOf(span keyset.Span) keyset.Span {
	return keyset.Span{From: max(span.From, b.zero), To: min(span.To, b.zero+load.PageSeconds)}
}

// cellsOf returns those of a way, which are about to change.
func (b *block) cellsOf(way load.Way) *cells {
	if b.tries[way-1] == &noTries {
		b.tries[way-1] = &memory.Fresh[cells](1)[0]
	}
	return b.tries[way-1]
}

func (b *block) triesAt(at int64) load.Traffic {
	return load.Traffic{b.tries[0][at], b.tries[1][at], b.tries[2][at]}
}

func (b *block) addTry(p troupe.Point) {
	at := int64(p.At) & (load.PageSeconds - 1)
	b.corrected, b.total = min(b.corrected, int64(p.At)), b.total+p.Amount
	b.cellsOf(p.Way())[at] += p.Amount
	b.tried.Add(at)
}

// add takes the first of some points, and any tries that follow it with the same figure and page. It returns the rest.
func (b *block) add(points []troupe.Point) []troupe.Point {
	first := points[0]
	if first.IsFlood() {
		b.addFlood(first)
		return points[1:]
	}
	tries := b.cellsOf(first.Way())
	least, total := first.At, b.total
	for ; len(points) > 0 && points[0].IsBeside(first); points = points[1:] {
		p := &points[0]
		at := int64(p.At) & (load.PageSeconds - 1)
		least, total = min(least, p.At), total+p.Amount
		tries[at] += p.Amount
		b.tried.Add(at)
	}
	b.corrected, b.total = min(b.corrected, int64(least)), total
	return points
}

func (b *block) addFlood(p troupe.Point) {
	at := int64(p.At) & (load.PageSeconds - 1)
	b.corrected = min(b.corrected, int64(p.At))
	b.rise[p.Way()-1] += p.Amount
	if p.IsEbb() {
		at++
	}
	if at < load.PageSeconds {
		b.stepsOf(at)[p.Way()-1] += p.Amount
	}
}

// stepsOf returns a second's, which are about to change.
func (b *block) stepsOf(at int64) *load.Traffic {
	if !b.stepped.Has(at) {
		b.stepped.Add(at)
		b.stepAt[at], b.steps = uint16(len(b.steps)), append(b.steps, load.Traffic{})
	}
	return &b.steps[b.stepAt[at]]
}

// floodsBefore returns those of the second before one of its own, given those before the page.
func (b *block) floodsBefore(at int64, floods load.Traffic) load.Traffic {
	for earlier := range b.stepped.Each(0, at) {
		floods.Add(b.steps[b.stepAt[earlier]])
	}
	return floods
}

// forget leaves it without any load from a second on, given the floods that the troupes had told of before the page.
func (b *block) forget(from int64, before load.Traffic) {
	at := from - b.zero
	b.clearTries(at)
	for later := range b.stepped.Each(at, load.PageSeconds) {
		*b.stepsOf(later) = load.Traffic{}
	}
	b.corrected, b.total = min(b.corrected, from), 0
	for way, floods := range b.floodsBefore(at, before) {
		b.rise[way], b.stepsOf(at)[way] = -before[way], -floods
	}
}

// correct works out its shares before a second, from what the actors now mean to send.
func (b *block) correct(shares *load.Shares, until int64) {
	span := b.partOf(keyset.Span{From: b.corrected, To: until})
	from, to := span.From-b.zero, span.To-b.zero
	b.corrected, b.revisions = span.To, b.revisions[:0]
	b.untouched = max(b.untouched, span.To)
	b.losing.Clear(from, to)
	b.dropping.Clear(from, to)
	for transport := range keyset.Transports {
		b.drafts[transport].Begin(shares.Page(b.site, transport, b.zero>>load.PageBits), from)
	}
	var last served
	for e := range b.excesses(shares.Schedule, span, &b.tried, true) {
		udp, tcp := e.site.ServeEach(&e.Offered)
		if udp&tcp == load.All && e.site.RefusesAny(&e.Offered) {
			b.losing.Fill(e.from, e.to)
		}
		if e.from != last.to || udp != last.udp || tcp != last.tcp {
			b.note(last)
			last = served{from: e.from, udp: udp, tcp: tcp}
		}
		last.to = e.to
	}
	b.note(last)
	b.losing.Join(&b.dropping)
	for transport := range keyset.Transports {
		r := load.Revision{Site: b.site, Transport: transport, Number: b.zero >> load.PageBits}
		if b.drafts[transport].End(to, span.To < b.untouched, &r) {
			b.revisions = append(b.revisions, r)
		}
	}
}

// served is some seconds of a block that have the same shares.
type served struct {
	from, to int64
	udp, tcp load.Share
}

func (b *block) note(s served) {
	if s.from < s.to && s.udp&s.tcp != load.All {
		b.dropping.Fill(s.from, s.to)
		b.drafts[keyset.UDP].Set(s.from, s.to, s.udp.Code())
		b.drafts[keyset.TCP].Set(s.from, s.to, s.tcp.Code())
	}
}

// events counts those of some final seconds. The calm ones after the page's first drop count for a part, since they
// too are sure to be watched, and may be most of the work.
func (b *block) events(span keyset.Span) int64 {
	const calmPerEvent = 3
	from, to := span.From-b.zero, span.To-b.zero
	events := b.dropping.Count(from, to)
	for at := range b.tried.Each(max(from, b.dropping.First(0, to)), to) {
		tries := (b.tries[0][at] + b.tries[1][at] + b.tries[2][at]).Whole()
		if !b.dropping.Has(at) {
			tries /= calmPerEvent
		}
		events += tries
	}
	return events
}
