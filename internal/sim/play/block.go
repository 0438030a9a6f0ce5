package play

import (
	"iter"
	"math/bits"
	"slices"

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
	// tight is set once any second has not fitted.
	tight bool
	tries [load.OverBoth]row
	// The steps of a second change its floods, and those of all later ones. Only those in stepped have any.
	stepped load.Seconds
	steps   [load.PageSeconds]load.Traffic
	codes   [keyset.Transports][load.PageSeconds]load.Code
}

var noDrops = func() (codes [load.PageSeconds]load.Code) {
	for i := range codes {
		codes[i] = load.CodeOfAll
	}
	return codes
}()

// open empties a block for the rest of a second's page.
func (b *block) open(site int, from int64) {
	b.site, b.tight = site, false
	b.floods, b.rise = load.Traffic{}, load.Traffic{}
	b.tries, b.stepped = [load.OverBoth]row{}, load.Seconds{}
	b.zero, b.corrected = from&-load.PageSeconds, from
	b.untouched = from
	b.codes[keyset.UDP], b.codes[keyset.TCP] = noDrops, noDrops
}

func (b *block) partOf(span keyset.Span) keyset.Span {
	return keyset.Span{From: max(span.From, b.zero), To: min(span.To, b.zero+load.PageSeconds)}
}

func (b *block) add(p troupe.Point) {
	at := int64(p.At) & (load.PageSeconds - 1)
	b.corrected = min(b.corrected, int64(p.At))
	if !p.IsFlood() {
		b.tries[p.Way()-1][at] += p.Amount
		return
	}
	b.rise[p.Way()-1] += p.Amount
	if p.IsEbb() {
		at++
	}
	if at < load.PageSeconds {
		b.stepsOf(at)[p.Way()-1] += p.Amount
	}
}

func (b *block) stepsOf(at int64) *load.Traffic {
	if !b.stepped.Has(at) {
		b.stepped.Add(at)
		b.steps[at] = load.Traffic{}
	}
	return &b.steps[at]
}

// floodsBefore returns those of the second before one of its own, given those before the page.
func (b *block) floodsBefore(at int64, floods load.Traffic) load.Traffic {
	for i := range at {
		if b.stepped.Has(i) {
			floods.Add(b.steps[i])
		}
	}
	return floods
}

// forget leaves it without any load from a second on, given the floods that the troupes had told of before the page.
func (b *block) forget(from int64, before load.Traffic) {
	at := from - b.zero
	clear(b.steps[at:])
	b.corrected = min(b.corrected, from)
	for way, floods := range b.floodsBefore(at, before) {
		clear(b.tries[way][at:])
		b.rise[way], b.stepsOf(at)[way] = -before[way], -floods
	}
}

// excesses yields the stretches of a span whose load may not fit. Each has one load, and lies in one regime.
func (b *block) excesses(s *load.Schedule, span keyset.Span) iter.Seq2[keyset.Span, *offer] {
	return func(yield func(keyset.Span, *offer) bool) {
		o := offer{Offered: load.Offered{Floods: b.floodsBefore(span.From-b.zero, b.floods)}}
		for at := span.From - b.zero; at < span.To-b.zero; {
			regime := s.RegimeAt(b.zero + at)
			o.site = &regime.Sites[b.site]
			end := min(regime.To, span.To) - b.zero
			for at = b.nextExcess(&o, at, end); at < end; at = b.nextExcess(&o, at, end) {
				from := at
				for at++; at < end && b.triesOf(at) == o.Tries && !b.stepped.Has(at); {
					at++
				}
				if !yield(keyset.Span{From: b.zero + from, To: b.zero + at}, &o) {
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

func (b *block) triesOf(at int64) load.Traffic {
	return load.Traffic{b.tries[0][at], b.tries[1][at], b.tries[2][at]}
}

// nextExcess takes an offer on to the first such second from a given one on, and returns that, or else an end.
func (b *block) nextExcess(o *offer, at, end int64) int64 {
	for at < end {
		if b.stepped.Has(at) {
			o.Floods.Add(b.steps[at])
		}
		udp := load.RoomFor(o.site.Capacity[keyset.UDP]) - o.Floods[load.OverUDP-1] - o.Floods[load.OverBoth-1]
		tcp := load.RoomFor(o.site.Capacity[keyset.TCP]) - o.Floods[load.OverTCP-1] - o.Floods[load.OverBoth-1]
		for even := min(at+1+int64(bits.TrailingZeros64(b.stepped[at>>6]>>(at&63)>>1)), at|63+1, end); at < even; at++ {
			both := b.tries[load.OverBoth-1][at]
			if b.tries[load.OverUDP-1][at]+both > udp || b.tries[load.OverTCP-1][at]+both > tcp {
				o.Tries = b.triesOf(at)
				return at
			}
		}
	}
	return end
}

// correct works out its shares before a second, from what the actors now mean to send.
func (b *block) correct(s *load.Schedule, until int64) {
	span := keyset.Span{From: b.corrected, To: min(until, b.zero+load.PageSeconds)}
	b.corrected, b.revisions = span.To, b.revisions[:0]
	b.untouched = max(b.untouched, span.To)
	codes := [...][load.PageSeconds]load.Code{noDrops, noDrops}
	for stretch, o := range b.excesses(s, span) {
		shares := o.site.Serve(&o.Offered)
		udp, tcp := shares[keyset.UDP].Code(), shares[keyset.TCP].Code()
		for at := stretch.From - b.zero; at < stretch.To-b.zero; at++ {
			codes[keyset.UDP][at], codes[keyset.TCP][at] = udp, tcp
		}
		b.tight = true
	}
	for transport := range keyset.Transports {
		if b.tight {
			b.revise(transport, codes[transport][:span.To-b.zero], span.From-b.zero)
		}
	}
}

// revise takes a transport's codes from some place on.
func (b *block) revise(transport keyset.Transport, codes []load.Code, from int64) {
	own := &b.codes[transport]
	if slices.Equal(own[from:len(codes)], codes[from:]) {
		return
	}
	r := load.Revision{Site: b.site, Transport: transport, Number: b.zero >> load.PageBits}
	for at := from; at < int64(len(codes)); at++ {
		r.Changed[at>>6] |= uint64(min(own[at]^codes[at], 1)) << (at & 63)
		own[at] = codes[at]
	}
	for at := b.untouched - b.zero; at < load.PageSeconds; at++ { // That keeps the page's band narrow.
		own[at] = own[at-1]
	}
	r.Page = load.NewPage(own)
	b.revisions = append(b.revisions, r)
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
		if tries := new(b.triesOf(now - b.zero)).Sum().Whole(); b.drops(now) {
			events += 1 + tries
		} else {
			events += tries / calmPerEvent
		}
	}
	return events
}

// read gives a gauge those of some final seconds in which any query is lost. Only those are sure to be watched.
func (b *block) read(s *load.Schedule, gauge *load.Gauge, all *storms, span keyset.Span) {
	const floodsPerTry = 4
	for stretch, o := range b.excesses(s, span) {
		if !b.drops(stretch.From) && !o.site.RefusesAny(&o.Offered) {
			continue
		}
		gauge.Pass(stretch, &o.Offered)
		if tries := o.Tries.Sum(); floodsPerTry*tries > o.Floods.Sum() {
			all.add(stretch, tries.Whole())
		}
	}
}
