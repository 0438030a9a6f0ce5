package overload

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
)

// A Count adds up the load of any number of resolvers. It holds only integers, so counts add up in any order.
// The zero value is empty.
//
// Load has two forms. A level is a rate whose seconds are random. A series has its very seconds.
type Count struct {
	sources []source
	numbers map[source]int32
	// levels holds the changes of each source's level in order of time, apart from those that are pending.
	levels  [][]change
	pending []sourceChange
	// places finds the pending change of a moment.
	places map[moment]int32
	series []series
	// tidied is how many series were left when equal ones were last joined.
	tidied int
	// batches holds the series that came from other processes.
	batches []batch
	// unknown is the most that those of whom nothing is known could send.
	unknown Rate
	// allocator is set by Ration. If it has failed, the count lacks something.
	allocator memory.Allocator
	failure   error
}

// source is what a Count keeps apart.
type source struct {
	Class
	kind sourceKind
	// doubtful is set for load that may or may not be there. It counts only for what a site needs.
	doubtful bool
}

type sourceKind uint8

const (
	// fetches are heeded: one that is dropped is tried again.
	fetches sourceKind = iota
	// floods are sent at a rate, whatever becomes of them. Each round of Tries goes from site to site.
	floods
	// stranded are those who fail for want of any site in service. Their users ask until they get an answer.
	stranded
)

// sourceNumbers is a source as a list.
type sourceNumbers [19]int32

func (s *source) numbers() sourceNumbers {
	return sourceNumbers{
		int32(s.Home), bit(s.Pinned), int32(s.Tries), int32(s.TCPFrom), s.Gap, s.Buffer,
		s.Period, s.Jitter, s.Pause, s.Grace, s.Probes.Period, s.Probes.Jitter, s.Probes.Pause, bit(s.Probes.Resume),
		int32(s.Loss), int32(s.kind), bit(s.doubtful), int32(s.Busyness), int32(s.Fragmented),
	}
}

func bit(set bool) int32 {
	if set {
		return 1
	}
	return 0
}

func sourceOf(n sourceNumbers) source {
	route := Route{
		Home: uint8(n[0]), Pinned: n[1] == 1, Tries: uint8(n[2]), TCPFrom: uint8(n[3]), Gap: n[4], Buffer: n[5],
	}
	probes := Probes{Period: n[10], Jitter: n[11], Pause: n[12], Resume: n[13] == 1}
	class := Class{Route: route, Period: n[6], Jitter: n[7], Pause: n[8], Grace: n[9], Probes: probes}
	class.Loss, class.Busyness = uint8(n[14]), uint8(n[17])
	class.Fragmented = uint8(n[18])
	return source{Class: class, kind: sourceKind(n[15]), doubtful: n[16] == 1}
}

func compareSources(a, b source) int {
	x, y := a.numbers(), b.numbers()
	return slices.Compare(x[:], y[:])
}

func compareClasses(a, b Class) int { return compareSources(source{Class: a}, source{Class: b}) }

// level is the steady load of a source, or a change of that.
type level struct {
	members Rate
	// restarts, fetches and probes are how often they start afresh, and make each kind of fetch in between, in all.
	restarts, fetches, probes Rate
	// queries is the rate of a flood. For members it is the sum of their Busy.
	queries Rate
	// variance is that of the floods which come by chance.
	variance Rate
	// most is a bound on the other floods of a census, which holds in every second of a slot.
	most Rate
}

func (l *level) numbers() [7]*Rate {
	return [...]*Rate{&l.members, &l.restarts, &l.fetches, &l.probes, &l.queries, &l.variance, &l.most}
}

func (l level) plus(o level) level {
	return level{
		l.members + o.members, l.restarts + o.restarts, l.fetches + o.fetches, l.probes + o.probes,
		l.queries + o.queries, l.variance + o.variance, l.most + o.most,
	}
}

// scaled multiplies by a number and divides by a power of two.
func (l level) scaled(by Rate, shift uint8) level {
	return level{
		l.members * by >> shift, l.restarts * by >> shift, l.fetches * by >> shift, l.probes * by >> shift,
		l.queries * by >> shift, l.variance * by >> shift, l.most * by >> shift,
	}
}

type moment struct{ source, at int32 }

type change struct {
	at int32
	level
}

// series is some resolvers that are in step: all fetch at first, and again a period after each answer.
type series struct {
	source, first int32
	// end is when it is over.
	end int32
	// every is zero, or the gap after which all start afresh and the series begins again.
	every int32
	role  role
	// count is how many resolvers it stands for. For a cycle, restarts sums the rates at which they restart otherwise.
	count, restarts int64
}

// role is what the fetch at a series' first second is.
type role int32

const (
	// afterStart is the first of a start, or the one that ends a failure.
	afterStart role = iota
	midway
	// besideProbes is one of a class's Probes.
	besideProbes
	// afterDrawnGap is afterStart, in a cycle whose gap was drawn.
	afterDrawnGap
)

const roleBits = 2

func compareSeries(a, b series) int {
	if a.first != b.first {
		return cmp.Compare(a.first, b.first)
	}
	if a.source != b.source {
		return cmp.Compare(a.source, b.source)
	}
	return cmp.Or(cmp.Compare(a.end, b.end), cmp.Compare(a.every, b.every), cmp.Compare(a.role, b.role))
}

// number returns a source's place in the count.
func (c *Count) number(s source) int32 {
	s.Buffer = roundedBuffer(s.Buffer)
	number, known := c.numbers[s]
	if !known {
		if c.numbers == nil {
			c.numbers, c.places = map[source]int32{}, map[moment]int32{}
		}
		number = int32(len(c.sources))
		c.numbers[s] = number
		c.sources, c.levels = append(c.sources, s), append(c.levels, nil)
	}
	return number
}

// raise counts one resolver's level for a span, weight times.
func (c *Count) raise(calendar *Calendar, s source, l level, weight int64, span keyset.Span, p precision) {
	const partBits = 12
	number := c.number(s)
	for i, at := range [...]int64{span.From, span.To} {
		if at >= calendar.End {
			continue
		}
		slot, signed := calendar.slot(at, span, p), Rate(weight)*Rate(1-2*i)
		within := l.scaled(Rate((slot.To-at)<<partBits/(slot.To-slot.From)), partBits)
		// It covers the whole of both slots. A flood is still sent in the second in which an answer ends it.
		within.most = l.most * Rate(1-i)
		c.shift(moment{number, int32(slot.From)}, within.scaled(signed, 0))
		c.shift(moment{number, int32(slot.To)}, l.plus(within.scaled(-1, 0)).scaled(signed, 0))
	}
}

func (c *Count) shift(m moment, by level) {
	if by == (level{}) {
		return
	}
	if place, known := c.places[m]; known {
		c.pending[place].level = c.pending[place].plus(by)
		return
	}
	if !makeRoom(c, &c.pending) {
		return
	}
	c.places[m] = int32(len(c.pending))
	c.pending = append(c.pending, sourceChange{m.source, change{m.at, by}})
}

// settle sorts the pending changes into the levels.
func (c *Count) settle() {
	if len(c.pending) == 0 {
		return
	}
	added := make([][]change, len(c.sources))
	sizes := make([]int, len(c.sources))
	for i := range c.pending {
		sizes[c.pending[i].source]++
	}
	for _, one := range sortChanges(c.pending) {
		added[one.source] = append(slices.Grow(added[one.source], sizes[one.source]), one.change)
		sizes[one.source] = 0
	}
	c.pending, c.places = nil, map[moment]int32{}
	for i, changes := range added {
		c.levels[i] = mergeChanges(c.levels[i], changes)
	}
}

func mergeChanges(a, b []change) []change {
	if len(b) == 0 {
		return a
	}
	merged := make([]change, 0, len(a)+len(b))
	for len(a) > 0 || len(b) > 0 {
		var next change
		switch {
		case len(b) == 0 || len(a) > 0 && a[0].at < b[0].at:
			next, a = a[0], a[1:]
		case len(a) == 0 || b[0].at < a[0].at:
			next, b = b[0], b[1:]
		default:
			next = change{a[0].at, a[0].plus(b[0].level)}
			a, b = a[1:], b[1:]
		}
		if next.level != (level{}) {
			merged = append(merged, next)
		}
	}
	return merged
}

// sourceChange is a change of one source's level.
type sourceChange struct {
	source int32
	change
}

// allChanges returns those of all sources, in order of time. There can be millions, so it sorts spans side by side.
func (c *Count) allChanges() []sourceChange {
	const spanBits = 20
	c.settle()
	total, last := 0, int32(0)
	for _, changes := range c.levels {
		total += len(changes)
		if len(changes) > 0 {
			last = max(last, changes[len(changes)-1].at)
		}
	}
	all := make([]sourceChange, total)
	parallel.For(int(last>>spanBits)+1, func(span int) {
		from, some := 0, make([][]change, len(c.levels))
		for i, changes := range c.levels {
			bySpan := func(c change, span int) int { return int(c.at>>spanBits) - span }
			first, _ := slices.BinarySearchFunc(changes, span, bySpan)
			end, _ := slices.BinarySearchFunc(changes, span+1, bySpan)
			from, some[i] = from+first, changes[first:end]
		}
		part := all[from:from]
		for i, changes := range some {
			for _, one := range changes {
				part = append(part, sourceChange{int32(i), one})
			}
		}
		copy(part, sortChanges(part))
	})
	return all
}

func sortChanges(all []sourceChange) []sourceChange {
	return inOrderOfTime(all, func(c *sourceChange) int32 { return c.at }, func(a, b sourceChange) int {
		return cmp.Compare(int64(a.at)<<32|int64(a.source), int64(b.at)<<32|int64(b.source))
	})
}

func (c *Count) addSeries(s series) {
	const worthSorting = 1 << 16
	if !makeRoom(c, &c.series) {
		return
	}
	c.series = append(c.series, s)
	if len(c.series) > 2*c.tidied+worthSorting {
		c.tidy()
	}
}

func (c *Count) tidy() {
	c.series = tidySeries(c.series)
	c.tidied = len(c.series)
}

// tidySeries sorts series and joins the equal ones, so that it no longer shows who counted which.
func tidySeries(all []series) []series {
	joined := all[:0]
	for _, s := range inOrderOfTime(all, func(s *series) int32 { return s.first }, compareSeries) {
		if last := len(joined) - 1; last >= 0 && compareSeries(joined[last], s) == 0 {
			joined[last].count += s.count
			joined[last].restarts += s.restarts
		} else {
			joined = append(joined, s)
		}
	}
	return slices.DeleteFunc(joined, func(s series) bool { return s.count == 0 && s.restarts == 0 })
}

// Merge adds the count of other resolvers.
func (c *Count) Merge(other *Count) {
	parallel.For(2, func(i int) { [...]*Count{c, other}[i].settle() })
	c.unknown += other.unknown
	numbers := make([]int32, len(other.sources))
	for i, s := range other.sources {
		numbers[i] = c.number(s)
	}
	parallel.For(len(numbers), func(i int) {
		c.levels[numbers[i]] = mergeChanges(c.levels[numbers[i]], other.levels[i])
	})
	c.series = slices.Grow(c.series, len(other.series))
	for _, s := range other.series {
		s.source = numbers[s.source]
		c.series = append(c.series, s)
	}
	for _, b := range other.batches {
		c.batches = append(c.batches, b.renumbered(numbers))
	}
}

// allSeries yields the series in no order. Equal ones may not be joined.
func (c *Count) allSeries(yield func(series) bool) {
	for _, s := range c.series {
		if !yield(s) {
			return
		}
	}
	for _, b := range c.batches {
		if !b.read(yield) {
			return
		}
	}
}

// Unpack makes Append give equal bytes for equal counts, wherever their parts came from.
func (c *Count) Unpack() { c.series, c.batches = slices.Collect(c.allSeries), nil }

// sorted returns the same count with its sources in order, so that nothing depends on who counted what.
func (c *Count) sorted() *Count {
	sorted := new(Count)
	for _, s := range slices.SortedFunc(slices.Values(c.sources), compareSources) {
		sorted.number(s)
	}
	sorted.Merge(c)
	return sorted
}
