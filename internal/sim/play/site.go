package play

import (
	"iter"
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/memory"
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
	// dropped is set once a play WithoutFigures has given that its first second with a drop, which is all it needs.
	dropped bool
	// pages begins with the one numbered first. bounds and floods are the sums of the steps before that.
	pages, pageRoom []page
	first           int64
	bounds          [keyset.Transports]load.Rate
	floods          load.Traffic
	// The watched pages before the one numbered built have blocks, as may later ones: so many. spare holds others.
	built   int64
	blocks  int
	spare   []*block
	rhythms rhythms
	late    [troupe.Stripes]lateBeats
	// hasLate is set if any of those may have some.
	hasLate atomic.Bool
	// lateTries counts those of late beats since it last went back. No page after wentBackFrom has anything aside.
	lateTries, wentBackFrom int64
	// streak is the latest time in which nearly all pages are watched.
	streak keyset.Span
	// overloadedSince is when the drops began that go on at the window's end.
	overloadedSince int64
	storms          storms
	// final is as in findFinal, and extracts is room for read.
	final    []*block
	extracts []extract
}

type page struct {
	// boundSteps raises the bounds of this page and all later ones.
	boundSteps [keyset.Transports]load.Rate
	watched    bool
	// waiting holds its beats until it is built, and its other points until it has a block. For aside, see goBack.
	waiting *batch
	aside   rhythms
	block   *block
}

func (s *site) pageAt(number int64) *page {
	place := int(number - s.first)
	if place >= len(s.pages) {
		s.pages = memory.Lengthen(s.pages, &s.pageRoom, place+1)
	}
	return &s.pages[place]
}

func (s *site) spanOf(place int) keyset.Span {
	from := (s.first + int64(place)) << load.PageBits
	return keyset.Span{From: max(from, s.frontier), To: from + load.PageSeconds}
}

// blocksIn yields those that a span touches, each with its part of that.
func (s *site) blocksIn(span keyset.Span) iter.Seq2[*block, keyset.Span] {
	return func(yield func(*block, keyset.Span) bool) {
		if span.From >= span.To || s.blocks == 0 {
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
	if cue.Afresh {
		orders.Watch = s.forget()
		return
	}
	bounds, tights := s.bounds, int64(0)
	until, follows := min(s.frontier+s.pace.width*3/2, s.complete), false
	for place := range s.pages {
		page, span := &s.pages[place], s.spanOf(place)
		if span.From >= min(until, s.complete+load.PageSeconds, s.horizon) {
			break
		}
		tight := s.raise(&bounds, page, span) && span.From < s.complete
		if page.watched || !tight && !follows {
			follows = false
			continue
		}
		cue.Window = min(cue.Window, span.From)
		if span.From > s.frontier && !s.affords(span) {
			break
		}
		// A storm is apt to go on into the next page, and each order costs the troupes a look at all their lines.
		until, follows = keyset.Never, tight
		s.order(orders, span)
		if tight {
			tights++
		}
	}
	const many, oneIn = 8, 6
	if tights >= many && tights*oneIn*load.PageSeconds > s.complete-orders.Watch[0].From &&
		s.affords(keyset.Span{From: orders.Watch[0].From, To: cue.Horizon}) {
		s.watchOn(cue, orders.Watch[0].From)
	} else if from := max(s.horizon, s.streak.To); cue.Horizon > from && s.overloadedSince != keyset.Never &&
		from > s.first<<load.PageBits && s.pageAt((from-1)>>load.PageBits).watched {
		s.watchOn(cue, from)
	}
	orders.Watch = keyset.Merge(orders.Watch)
}

// watchOn has all watched from a second on: to the horizon, or for as long again as the streak has lasted. That spares
// the troupes their bounds, and they tell of each series only once.
func (s *site) watchOn(cue *troupe.Cue, from int64) {
	if from > s.streak.To+troupe.ChapterSeconds {
		s.streak.From = from
	}
	s.streak.To = max(s.streak.To, cue.Horizon, min(2*from-s.streak.From, s.until)&-s.volume())
	s.order(&cue.Sites[s.number], keyset.Span{From: from, To: s.streak.To})
}

// affords reports whether there is room for those that an order needs at once.
func (s *site) affords(span keyset.Span) bool {
	needed := int(min(span.To>>load.PageBits, max(s.built, s.wentBackFrom)) - span.From>>load.PageBits)
	return s.blocks == 0 || needed <= max(s.mostBlocks()-s.blocks, 0)
}

func (s *site) order(orders *troupe.Orders, span keyset.Span) {
	if span.From>>load.PageBits < s.wentBackFrom { // The rhythms are silent there only with what was set aside.
		s.build(s.wentBackFrom << load.PageBits)
		s.takeUp(s.pageAt(s.built))
		s.wentBackFrom = s.first
	}
	if s.blocks == 0 {
		s.built = min(s.built, span.From>>load.PageBits)
	}
	orders.Watch = append(orders.Watch, span)
	for number := span.From >> load.PageBits; number < span.To>>load.PageBits; number++ {
		page := s.pageAt(number)
		if !page.watched && number < s.built {
			page.block = s.newBlock(number)
		}
		page.watched = true
	}
}

// build gives the watched pages before a second their blocks, as far as there is room. It returns how far that is.
func (s *site) build(until int64) int64 {
	for ; s.built<<load.PageBits < until; s.built++ {
		page := s.pageAt(s.built)
		s.takeUp(page)
		switch {
		case !page.watched:
			continue
		case page.block != nil:
			page.block.corrected = min(page.block.corrected, max(page.block.zero, s.frontier))
		case s.blocks >= s.mostBlocks() && s.built<<load.PageBits > s.frontier:
			return s.built << load.PageBits
		default:
			page.block = s.newBlock(s.built)
		}
		s.takeSlowBeats()
		page.fill(&s.rhythms)
	}
	return until
}

// expect gives the watched pages before a second empty blocks, if there is ample room. Their points then need not wait.
func (s *site) expect(until int64) {
	for number := s.built; number<<load.PageBits < until && s.blocks < s.mostBlocks()/2; number++ {
		if page := s.pageAt(number); page.watched && page.block == nil {
			page.block = s.newBlock(number)
		}
	}
}

func (p *page) fill(all *rhythms) {
	all.sound(p.block)
	for p.waiting != nil {
		taken := p.waiting
		all.take(p.block, taken.points[:taken.count])
		p.waiting, taken.earlier = taken.earlier, nil
		batches.Put(taken)
	}
}

// A batch holds a few points that wait. Lists would leave much garbage as they grow.
type batch struct {
	earlier *batch
	count   int
	points  [31]troupe.Point
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func (p *page) wait(point troupe.Point) {
	if p.waiting == nil || p.waiting.count == len(p.waiting.points) {
		next, _ := batches.Get().(*batch)
		next.earlier, next.count = p.waiting, 0
		p.waiting = next
	}
	p.waiting.points[p.waiting.count] = point
	p.waiting.count++
}

func (s *site) pageOf(p troupe.Point) *page { return &s.pages[int64(p.At)>>load.PageBits-s.first] }

// addIfWatched does so with a try of a beat. Elsewhere, those of a series' two beats come to nothing.
func (s *site) addIfWatched(try troupe.Point) {
	if b := s.pageOf(try).block; b != nil {
		b.addTry(try)
	}
}

// raise takes some bounds on to a page, and reports whether they are then over a capacity.
func (s *site) raise(bounds *[keyset.Transports]load.Rate, page *page, span keyset.Span) (tight bool) {
	for transport := range keyset.Transports {
		bounds[transport] += page.boundSteps[transport]
		tight = tight || span.From < span.To && !page.watched &&
			bounds[transport]+s.unknown > load.RoomFor(s.Schedule.LeastFree(s.number, transport, span))
	}
	return tight
}

func (s *site) newBlock(number int64) (b *block) {
	if last := len(s.spare) - 1; last >= 0 {
		b, s.spare = s.spare[last], s.spare[:last]
	} else {
		b = &block{tries: newTable(), steps: newTable()}
	}
	b.open(s.number, max(number<<load.PageBits, s.frontier))
	s.blocks++
	return b
}

// forget drops all that the troupes have told of the seconds from the frontier on. It returns those that are watched.
func (s *site) forget() (watched []keyset.Span) {
	clear(s.bounds[:])
	s.rhythms, s.late = nil, [troupe.Stripes]lateBeats{}
	floods := s.floods
	for place := range s.pages {
		page, span := &s.pages[place], s.spanOf(place)
		clear(page.boundSteps[:])
		page.waiting, page.aside = nil, nil
		if page.watched && span.From < span.To {
			watched = append(watched, span)
		}
		if page.block == nil {
			continue
		}
		if span.From < span.To {
			page.block.forget(span.From, floods)
		}
		floods.Add(page.block.rise)
	}
	return keyset.Merge(watched)
}

// carryFloods gives the blocks before a second what now flows in from the earlier ones.
func (s *site) carryFloods(until int64) {
	floods := s.floods
	floods[load.OverBoth-1] += s.unknown
	for b := range s.blocksIn(keyset.Span{From: s.first << load.PageBits, To: until}) {
		if b.floods != floods {
			b.floods, b.corrected = floods, min(b.corrected, max(b.zero, s.frontier))
		}
		floods.Add(b.rise)
	}
}

// appendStale adds the blocks whose shares before a second may no longer follow from their load.
func (s *site) appendStale(stale []*block, window int64) []*block {
	s.carryFloods(window)
	for b, span := range s.blocksIn(keyset.Span{From: s.first << load.PageBits, To: window}) {
		if b.corrected < span.To {
			stale = append(stale, b)
		}
	}
	return stale
}

// dropPages does so with those before a second's.
func (s *site) dropPages(second int64) {
	for ; len(s.pages) > 0 && s.first < second>>load.PageBits; s.first++ {
		page := s.pages[0]
		for transport, step := range page.boundSteps {
			s.bounds[transport] += step
		}
		if b := page.block; b != nil {
			s.floods.Add(b.rise)
			s.spare = append(s.spare, b)
			s.blocks--
		}
		s.pages = s.pages[1:]
	}
	s.first = second >> load.PageBits
	s.built = max(s.built, s.first)
}
