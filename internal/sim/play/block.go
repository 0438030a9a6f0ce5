package play

import (
	"unsafe"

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
	// The steps of a second change its floods, and those of all later ones.
	tries, steps table
	// losing holds the seconds in which any query is dropped or refused, and dropping those in which any is dropped.
	losing, dropping load.Seconds
	// stormy holds all those of its storms, and may hold more.
	stormy  load.Seconds
	fetched load.Rate
}

// mostInBlock is the bytes of one that has tries and floods of every way.
const mostInBlock = int64(unsafe.Sizeof(block{}) + 2*unsafe.Sizeof([load.OverBoth]cells{}))

// open empties a block for the rest of a second's page.
func (b *block) open(site int, from int64) {
	b.site, b.zero = site, from&-load.PageSeconds
	b.corrected, b.untouched = from, from
	b.total = 0
	b.floods, b.rise = load.Traffic{}, load.Traffic{}
	b.tries.clear(0)
	b.steps.clear(0)
	b.losing, b.dropping = load.Seconds{}, load.Seconds{}
	b.stormy = load.Seconds{}
}

func (b *block) partOf(span keyset.Span) keyset.Span {
	return keyset.Span{From: max(span.From, b.zero), To: min(span.To, b.zero+load.PageSeconds)}
}

func (b *block) addTry(p troupe.Point) {
	at := int64(p.At) & (load.PageSeconds - 1)
	b.corrected, b.total = min(b.corrected, int64(p.At)), b.total+p.Amount
	b.tries.of(p.Way())[at] += p.Amount
	b.tries.used.Add(at)
}

// add takes the first of some points, and those that follow it and are beside it. It returns the rest.
func (b *block) add(points []troupe.Point) []troupe.Point {
	own, total := &b.tries, &b.total
	var later int64
	if points[0].IsFlood() {
		own, total = &b.steps, &b.rise[points[0].Way()-1]
	}
	if points[0].IsEbb() {
		later = 1
	}
	count, sum, earliest := own.add(points, later)
	b.corrected, *total = min(b.corrected, int64(earliest)), *total+sum
	return points[count:]
}

// floodsBefore returns those of the second before one of its own, given those before the page.
func (b *block) floodsBefore(at int64, floods load.Traffic) load.Traffic {
	for earlier := range b.steps.used.Each(0, at) {
		b.steps.addTo(&floods, earlier)
	}
	return floods
}

// forget leaves it without any load from a second on, given the floods that the troupes had told of before the page.
func (b *block) forget(from int64, before load.Traffic) {
	at := from - b.zero
	b.tries.clear(at)
	b.steps.clear(at)
	b.corrected, b.total = min(b.corrected, from), 0
	for way, floods := range b.floodsBefore(at, before) {
		b.rise[way] = -before[way]
		if floods != 0 {
			b.steps.of(load.Way(way + 1))[at] = -floods
			b.steps.used.Add(at)
		}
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
	b.stormy.Clear(from, to)
	b.fetched = b.tries.fetch(from, to)
	for transport := range keyset.Transports {
		b.drafts[transport].Begin(shares.Page(b.site, transport, b.zero>>load.PageBits), from)
	}
	var last served
	for e := range b.excesses(shares.Schedule, span, &b.tries.used, true) {
		udp, tcp := e.site.ServeEach(&e.Offered)
		if udp&tcp == load.All && e.site.RefusesAny(&e.Offered) {
			b.losing.Fill(e.from, e.to)
		}
		if e.isStormy() {
			b.stormy.Fill(e.from, e.to)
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
	for at := range b.tries.used.Each(max(from, b.dropping.First(0, to)), to) {
		udp, tcp, both := b.tries.at(at)
		tries := (udp + tcp + both).Whole()
		if !b.dropping.Has(at) {
			tries /= calmPerEvent
		}
		events += tries
	}
	return events
}
