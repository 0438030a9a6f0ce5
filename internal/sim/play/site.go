package play

import (
	"iter"
	"unsafe"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/keyset"
)

// A site holds what the troupes have told of one's load.
type site struct {
	*Play
	// number is its place in the plan.
	number int
	gauge  *load.Gauge
	// pages begins with the one numbered first. bounds and floods are the sums of the steps before that.
	pages  []page
	first  int64
	bounds [keyset.Transports]load.Rate
	floods load.Traffic
	// watched counts the pages that are, and spare holds empty blocks.
	watched int
	spare   []*block
	// overloadedSince is when the drops began that go on at the window's end.
	overloadedSince int64
	// inVain counts the latest pages in a row that were watched, and had no drops.
	inVain int
	storms storms
}

type page struct {
	// boundSteps raises the bounds of this page and all later ones.
	boundSteps [keyset.Transports]load.Rate
	// block is nil, unless it is watched.
	block *block
}

func (s *site) pageAt(number int64) *page {
	place := int(number - s.first)
	s.pages = append(s.pages, make([]page, max(place+1-len(s.pages), 0))...)
	return &s.pages[place]
}

func (s *site) spanOf(place int) keyset.Span {
	from := (s.first + int64(place)) << load.PageBits
	return keyset.Span{From: max(from, s.frontier), To: from + load.PageSeconds}
}

// blocksIn yields those that a span touches, each with its part of that.
func (s *site) blocksIn(span keyset.Span) iter.Seq2[*block, keyset.Span] {
	return func(yield func(*block, keyset.Span) bool) {
		if span.From >= span.To || s.watched == 0 {
			return
		}
		to := min((span.To-1)>>load.PageBits+1-s.first, int64(len(s.pages)))
		for place := span.From>>load.PageBits - s.first; place < to; place++ {
			b := s.pages[place].block
			if b != nil && !yield(b, b.partOf(span)) {
				return
			}
		}
	}
}

// watch ends a cue's window at the first page that is not watched, although its bound may not fit.
// If there is such a page in or near the window, it has that and some more like it watched.
func (s *site) watch(cue *troupe.Cue) {
	orders := &cue.Sites[s.number]
	const nearlyFull = 48
	orders.Tight = s.inVain > nearlyFull
	if cue.Afresh {
		orders.Watch = s.forget()
		return
	}
	most := max(int(s.Room/int64(len(s.sites)+1)/int64(unsafe.Sizeof(block{}))), 8)
	bounds, left := s.bounds, max(most-s.watched, 0)
	until, follows := min(s.frontier+s.pace.width*3/2, s.complete), false
	for place := range s.pages {
		page, span := &s.pages[place], s.spanOf(place)
		if span.From >= min(until, s.complete+load.PageSeconds, s.horizon) {
			break
		}
		tight := s.raise(&bounds, page, span) && span.From < s.complete
		if page.block != nil || !tight && !follows {
			follows = false
			continue
		}
		cue.Window = min(cue.Window, span.From)
		if left <= 0 && span.From > s.frontier {
			break
		}
		// A storm is apt to go on into the next page, and each order costs the troupes a look at all their logs.
		until, follows = keyset.Never, tight
		page.block, orders.Watch = s.newBlock(span), append(orders.Watch, span)
		left--
	}
	lasts := cue.Horizon > s.horizon && s.overloadedSince != keyset.Never
	if lasts && s.pageAt((s.horizon-1)>>load.PageBits).block != nil {
		s.watchOn(cue, most)
	}
	orders.Watch = keyset.Merge(orders.Watch)
}

// watchOn follows an overload to the cue's horizon, which spares the troupes its bounds. It leaves at most so many
// pages watched.
func (s *site) watchOn(cue *troupe.Cue, most int) {
	span := keyset.Span{From: s.horizon, To: s.horizon}
	for ; span.To < cue.Horizon && s.watched < most; span.To += load.PageSeconds {
		s.pageAt(span.To >> load.PageBits).block = s.newBlock(keyset.Span{From: span.To})
	}
	if orders := &cue.Sites[s.number]; span.From < span.To {
		orders.Watch = append(orders.Watch, span)
	}
}

// raise takes some bounds on to a page, and reports whether they are then over a capacity.
func (s *site) raise(bounds *[keyset.Transports]load.Rate, page *page, span keyset.Span) (tight bool) {
	for transport := range keyset.Transports {
		bounds[transport] += page.boundSteps[transport]
		tight = tight || span.From < span.To &&
			bounds[transport]+s.unknown > load.RoomFor(s.Schedule.LeastCapacity(s.number, transport, span))
	}
	return tight
}

func (s *site) newBlock(span keyset.Span) (b *block) {
	if last := len(s.spare) - 1; last >= 0 {
		b, s.spare = s.spare[last], s.spare[:last]
	} else {
		b = new(block)
	}
	b.open(s.number, span.From)
	s.watched++
	return b
}

// forget drops all that the troupes have told of the seconds from the frontier on. It returns those that are watched.
func (s *site) forget() (watched []keyset.Span) {
	clear(s.bounds[:])
	floods := s.floods
	for place := range s.pages {
		page, span := &s.pages[place], s.spanOf(place)
		clear(page.boundSteps[:])
		if page.block == nil {
			continue
		}
		if span.From < span.To {
			page.block.forget(span.From, floods)
			watched = append(watched, span)
		}
		floods.Add(page.block.rise)
	}
	return keyset.Merge(watched)
}

// appendStale adds the blocks whose shares before a second may no longer follow from their load.
func (s *site) appendStale(stale []*block, window int64) []*block {
	floods := s.floods
	floods[load.OverBoth-1] += s.unknown
	for b, span := range s.blocksIn(keyset.Span{From: s.first << load.PageBits, To: window}) {
		if b.floods != floods {
			b.floods, b.corrected = floods, min(b.corrected, max(b.zero, s.frontier))
		}
		if b.corrected < span.To {
			stale = append(stale, b)
		}
		floods.Add(b.rise)
	}
	return stale
}

// read gives the gauge some final seconds, and drops the pages before their end.
func (s *site) read(span keyset.Span) {
	for b, part := range s.blocksIn(span) {
		if b.read(s.Schedule, s.gauge, &s.storms, part) {
			s.inVain = -1
		}
		if part.To == b.zero+load.PageSeconds {
			s.inVain++
		}
	}
	for ; len(s.pages) > 0 && s.first < span.To>>load.PageBits; s.first++ {
		page := s.pages[0]
		for transport, step := range page.boundSteps {
			s.bounds[transport] += step
		}
		if b := page.block; b != nil {
			s.floods.Add(b.rise)
			*b = block{}
			s.spare = append(s.spare, b)
			s.watched--
		}
		s.pages = s.pages[1:]
	}
	s.first = span.To >> load.PageBits
	halfFull := s.raise(new(s.bounds), &page{boundSteps: s.bounds}, keyset.Span{From: span.To, To: span.To + 1})
	if !halfFull {
		s.inVain = 0
	}
}
