package play

import (
	"iter"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/keyset"
)

// A block is one site's load in each second of a page that is watched, and the shares that this gives.
type block struct {
	// revisions holds those of the last correction.
	revisions []load.Revision
	site      int
	// The page begins at the second zero. Its shares before corrected follow from its load.
	// None has been worked out from untouched on.
	zero, corrected, untouched int64
	// floods is what flows in from the earlier pages, and rise what this one adds to that for the later ones.
	floods, rise load.Traffic
	// The steps of a second change its floods, and those of all later ones.
	seconds [load.PageSeconds + 1]struct{ tries, steps load.Traffic }
	codes   [keyset.Transports][load.PageSeconds]load.Code
}

var noDrops = func() (codes [load.PageSeconds]load.Code) {
	for i := range codes {
		codes[i] = load.CodeOfAll
	}
	return codes
}()

// open readies an empty block for the rest of a second's page.
func (b *block) open(site int, from int64) {
	b.site = site
	b.zero, b.corrected = from&-load.PageSeconds, from
	b.untouched = from
	b.codes[keyset.UDP], b.codes[keyset.TCP] = noDrops, noDrops
}

func (b *block) partOf(span keyset.Span) keyset.Span {
	return keyset.Span{From: max(span.From, b.zero), To: min(span.To, b.zero+load.PageSeconds)}
}

func (b *block) add(p troupe.Point) {
	at := p.At & (load.PageSeconds - 1)
	b.corrected = min(b.corrected, int64(p.At))
	if p.Of < troupe.Floods {
		b.seconds[at].tries[p.Of] += p.Amount
		return
	}
	way := p.Of % troupe.Floods
	b.seconds[at+int32(p.Of/troupe.Ebb)].steps[way] += p.Amount
	b.rise[way] += p.Amount
}

// forget leaves it without any load from a second on, given the floods that the troupes had told of before the page.
func (b *block) forget(from int64, before load.Traffic) {
	at := from - b.zero
	clear(b.seconds[at:])
	b.corrected = min(b.corrected, from)
	for way, floods := range before {
		b.rise[way] = -floods
		for i := range at {
			floods += b.seconds[i].steps[way]
		}
		b.seconds[at].steps[way] = -floods
	}
}

// stretches yields those of a span that each have one load, and lie in one regime.
func (b *block) stretches(s *load.Schedule, span keyset.Span) iter.Seq2[keyset.Span, *offer] {
	return func(yield func(keyset.Span, *offer) bool) {
		o := offer{Offered: load.Offered{Floods: b.floods}}
		for i := range span.From - b.zero {
			o.Floods.Add(b.seconds[i].steps)
		}
		for now := span.From; now < span.To; {
			regime := s.RegimeAt(now)
			o.site = &regime.Sites[b.site]
			for end := min(regime.To, span.To); now < end; {
				from, second := now, &b.seconds[now-b.zero]
				o.Tries = second.tries
				o.Floods.Add(second.steps)
				for now++; now < end && b.repeats(now-b.zero); {
					now++
				}
				if !yield(keyset.Span{From: from, To: now}, &o) {
					return
				}
			}
		}
	}
}

type offer struct {
	load.Offered
	site *load.Site
}

// repeats reports whether a second has the load of the one before.
func (b *block) repeats(at int64) bool {
	was, is := &b.seconds[at-1].tries, &b.seconds[at]
	return (was[0]^is.tries[0])|(was[1]^is.tries[1])|(was[2]^is.tries[2])|is.steps[0]|is.steps[1]|is.steps[2] == 0
}

// correct works out its shares before a second, from what the actors now mean to send.
func (b *block) correct(s *load.Schedule, until int64) {
	span := keyset.Span{From: b.corrected, To: min(until, b.zero+load.PageSeconds)}
	var changed [keyset.Transports]load.Seconds
	for stretch, o := range b.stretches(s, span) {
		for transport, share := range o.site.Serve(&o.Offered) {
			code, codes := share.Code(), &b.codes[transport]
			for now := stretch.From; now < stretch.To; now++ {
				if codes[now-b.zero] != code {
					codes[now-b.zero] = code
					changed[transport].Add(now - b.zero)
				}
			}
		}
	}
	b.corrected, b.revisions = span.To, b.revisions[:0]
	b.untouched = max(b.untouched, span.To)
	for transport := range keyset.Transports {
		if changed[transport] != (load.Seconds{}) {
			for at := b.untouched - b.zero; at < load.PageSeconds; at++ { // That keeps the page's band narrow.
				b.codes[transport][at] = b.codes[transport][at-1]
			}
			b.revisions = append(b.revisions, load.Revision{
				Site: b.site, Transport: transport, Number: b.zero >> load.PageBits,
				Page: load.NewPage(&b.codes[transport]), Changed: changed[transport],
			})
		}
	}
}

func (b *block) drops(now int64) bool {
	return b.codes[keyset.UDP][now-b.zero]&b.codes[keyset.TCP][now-b.zero] != load.CodeOfAll
}

// events counts those of some final seconds. The calm ones after the page's first drop count for a part, since they
// too are sure to be watched, and may be most of the work.
func (b *block) events(span keyset.Span) (events int64) {
	const calmPerEvent = 3
	first := b.zero
	for first < span.To && !b.drops(first) {
		first++
	}
	for now := max(span.From, first); now < span.To; now++ {
		if tries := b.seconds[now-b.zero].tries.Sum().Whole(); b.drops(now) {
			events += 1 + tries
		} else {
			events += tries / calmPerEvent
		}
	}
	return events
}

// read gives a gauge those of some final seconds in which any query is lost, and reports whether there are any.
// Only those are sure to be watched.
func (b *block) read(s *load.Schedule, gauge *load.Gauge, all *storms, span keyset.Span) (lost bool) {
	const floodsPerTry = 4
	for stretch, o := range b.stretches(s, span) {
		if !b.drops(stretch.From) && !o.site.RefusesAny(&o.Offered) {
			continue
		}
		gauge.Pass(stretch, &o.Offered)
		lost = true
		if tries := o.Tries.Sum(); floodsPerTry*tries > o.Floods.Sum() {
			all.add(stretch, tries.Whole())
		}
	}
	return lost
}
