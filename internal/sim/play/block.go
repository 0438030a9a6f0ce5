package play

import (
	"math/bits"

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
	tries, steps     [load.PageSeconds]load.Traffic
}

// open empties a block for the rest of a second's page.
func (b *block) open(site int, from int64) {
	b.site, b.zero = site, from&-load.PageSeconds
	b.corrected, b.untouched = from, from
	b.total = 0
	b.floods, b.rise = load.Traffic{}, load.Traffic{}
	b.tried, b.stepped = load.Seconds{}, load.Seconds{}
	b.losing, b.dropping = load.Seconds{}, load.Seconds{}
}

func (b *block) partOf(span keyset.Span) keyset.Span {
	return keyset.Span{From: max(span.From, b.zero), To: min(span.To, b.zero+load.PageSeconds)}
}

func (b *block) addTry(p troupe.Point) {
	b.corrected, b.total = min(b.corrected, int64(p.At)), b.total+p.Amount
	b.triesOf(int64(p.At) & (load.PageSeconds - 1))[p.Way()-1] += p.Amount
}

func (b *block) add(p troupe.Point) {
	if !p.IsFlood() {
		b.addTry(p)
		return
	}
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

func (b *block) triesOf(at int64) *load.Traffic { return entry(&b.tries, &b.tried, at) }
func (b *block) stepsOf(at int64) *load.Traffic { return entry(&b.steps, &b.stepped, at) }

// entry returns a second's, which it first empties unless that is among the used ones.
func entry(all *[load.PageSeconds]load.Traffic, used *load.Seconds, at int64) *load.Traffic {
	if !used.Has(at) {
		used.Add(at)
		all[at] = load.Traffic{}
	}
	return &all[at]
}

// tryAll gives each second an entry for its tries.
func (b *block) tryAll() {
	for word, tried := range b.tried {
		for rest := ^tried; rest != 0; rest &= rest - 1 {
			b.tries[word*64+bits.TrailingZeros64(rest)] = load.Traffic{}
		}
	}
	b.tried.Fill(0, load.PageSeconds)
}

// floodsBefore returns those of the second before one of its own, given those before the page.
func (b *block) floodsBefore(at int64, floods load.Traffic) load.Traffic {
	for earlier := range b.stepped.Each(0, at) {
		floods.Add(b.steps[earlier])
	}
	return floods
}

// forget leaves it without any load from a second on, given the floods that the troupes had told of before the page.
func (b *block) forget(from int64, before load.Traffic) {
	at := from - b.zero
	b.tried.Clear(at, load.PageSeconds)
	b.stepped.Clear(at, load.PageSeconds)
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
	for e := range b.excesses(shares.Schedule, span, &b.tried) {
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
		tries := b.tries[at].Sum().Whole()
		if !b.dropping.Has(at) {
			tries /= calmPerEvent
		}
		events += tries
	}
	return events
}
