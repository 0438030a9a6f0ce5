package overload

import (
	"cmp"
	"slices"
)

// Class is the resolvers that ask the root in the same way.
type Class struct {
	Route
	// Period is the seconds from an answer to the next fetch. It is zero for those that fail whatever the root answers.
	Period int32
	// Jitter is the width of the range from which the first such gap after a start is drawn.
	Jitter int32
	// Pause is the mean seconds from the end of a fetch that got no answer to the next.
	Pause int32
	// Grace is zero, unless its regular fetches are probes that leave the cache alone if they fail. Then it is
	// how much longer the cache lasts, and Probes.Pause is the mean seconds until the next probe.
	Grace int32
	// Probes has no Period, unless it makes them beside its regular fetches, because its cache expires sooner.
	Probes Probes
}

// Probes is the rhythm of a class's probes. Period, Jitter and Pause are as in a Class.
type Probes struct {
	Period, Jitter, Pause int32
	// Resume is set if they begin anew when a client's fetch ends a failure.
	Resume bool
}

// classNumbers is a Class as a list.
type classNumbers [14]int32

func (c Class) numbers() classNumbers {
	return classNumbers{
		int32(c.Home), bit(c.Pinned), int32(c.Tries), int32(c.TCPFrom), c.Gap, c.Buffer,
		c.Period, c.Jitter, c.Pause, c.Grace, c.Probes.Period, c.Probes.Jitter, c.Probes.Pause, bit(c.Probes.Resume),
	}
}

func bit(set bool) int32 {
	if set {
		return 1
	}
	return 0
}

func classOf(n classNumbers) Class {
	route := Route{Home: uint8(n[0]), Pinned: n[1] == 1, Tries: uint8(n[2]), TCPFrom: uint8(n[3]), Gap: n[4], Buffer: n[5]}
	probes := Probes{Period: n[10], Jitter: n[11], Pause: n[12], Resume: n[13] == 1}
	return Class{Route: route, Period: n[6], Jitter: n[7], Pause: n[8], Grace: n[9], Probes: probes}
}

func compareClasses(a, b Class) int {
	x, y := a.numbers(), b.numbers()
	return slices.Compare(x[:], y[:])
}

// buffers holds the sizes that a census tells apart. Another counts as the next below it, which errs towards TCP.
var buffers = [...]int32{0, 1, 512, 1024, 1216, 1232, 1400, 1432, 1472, 2048, 3072, 4096}

func roundedBuffer(size int32) int32 {
	i := len(buffers) - 1
	for buffers[i] > size {
		i--
	}
	return buffers[i]
}

// Rate is events in a second, of PerSecond.
type Rate int64

const (
	// PerSecond is one event in each second.
	PerSecond Rate = 1 << 26
	// MostQueries is the most that one resolver can send. The largest population at that rate fits a Rate.
	MostQueries = 2048 * PerSecond
)

func (r Rate) perSecond() float64 { return times(float64(r), 1/float64(PerSecond)) }

// Demand is what one resolver asks of the root for some time. The zero value is nothing.
type Demand struct {
	Class
	// Restarts is how often it starts afresh.
	Restarts Rate
	// Queries is what it sends besides its regular fetches, answered or not: floods, and retries while it fails.
	Queries Rate
}

// level is the demand of a class in one bin, or its change from the bin before.
type level struct{ members, restarts, queries Rate }

func (l *level) add(other level) {
	l.members, l.restarts, l.queries = l.members+other.members, l.restarts+other.restarts, l.queries+other.queries
}

// series is some resolvers of a class that are in step: all fetch at first, and again a period after each answer.
type series struct {
	// every is zero, or the gap after which all start afresh. Then count is a change, from first on.
	every, first int32
	// end is when a single series is over.
	end, class int32
	count      int64
	restarts   Rate
}

func compareSeries(a, b series) int {
	if a.first != b.first {
		return cmp.Compare(a.first, b.first)
	}
	return cmp.Or(cmp.Compare(a.every, b.every), cmp.Compare(a.class, b.class), cmp.Compare(a.end, b.end))
}

// Census adds up what resolvers ask of a root that answers everything. The zero value can only be merged into.
type Census struct {
	calendar *Calendar
	classes  []Class
	numbers  map[Class]int32
	// levels holds the changes by class and bin.
	levels [][]level
	series []series
	// tidied is how many series were left when equal ones were last joined.
	tidied int
	// batches holds the series that came from other processes.
	batches []batch
}

// NewCensus returns an empty census.
func NewCensus(calendar *Calendar) *Census { return &Census{calendar: calendar} }

// Entry is a demand that has been given its place in a census.
type Entry struct {
	Demand
	class int32
}

// Entry finds a demand's place.
func (c *Census) Entry(d Demand) Entry {
	class := d.Class
	class.Buffer = roundedBuffer(class.Buffer)
	return Entry{d, c.number(class, c.calendar.bins())}
}

func (c *Census) number(class Class, bins int) int32 {
	number, known := c.numbers[class]
	if !known {
		if c.numbers == nil {
			c.numbers = map[Class]int32{}
		}
		number = int32(len(c.classes))
		levels := make([]level, bins+1)
		clear(levels) // Fresh pages that are read before they are written fault twice, and stall every thread.
		c.classes, c.levels, c.numbers[class] = append(c.classes, class), append(c.levels, levels), number
	}
	return number
}

// Steady counts one resolver's demand from a second on, or with a count of -1 takes it away.
func (c *Census) Steady(e *Entry, from int64, count Rate) {
	if from >= c.calendar.End {
		return
	}
	const partBits = 16
	bin := c.calendar.bin(from)
	start, end := c.calendar.edges[bin], c.calendar.edges[bin+1]
	part := Rate((end - from) << partBits / (end - start))
	within := level{count * (PerSecond * part >> partBits), count * (e.Restarts * part >> partBits), count * (e.Queries * part >> partBits)}
	levels := c.levels[e.class]
	levels[bin].add(within)
	levels[bin+1].add(level{count*PerSecond - within.members, count*e.Restarts - within.restarts, count*e.Queries - within.queries})
}

// InStep counts a resolver that fetches at first, as others may, and keeps that rhythm until end.
// Its restarts at random, which take it out of step, are a rate.
func (c *Census) InStep(e *Entry, first, end int64, restarts Rate) {
	if first < min(end, c.calendar.End) {
		c.addSeries(series{first: int32(first), end: int32(min(end, c.calendar.End)), class: e.class, count: 1, restarts: restarts})
	}
}

// Cycle counts a resolver that starts afresh at first and every so often after, or with a count of -1 ceases to.
func (c *Census) Cycle(e *Entry, first, every, count int64) {
	if first < c.calendar.End {
		c.addSeries(series{every: int32(min(every, longestCycle)), first: int32(first), class: e.class, count: count})
	}
}

// longestCycle is longer than any plan.
const longestCycle = 1 << 29

func (c *Census) addSeries(s series) {
	if c.series = append(c.series, s); len(c.series) > 2*c.tidied+1<<16 {
		c.tidy()
	}
}

func (c *Census) tidy() {
	c.series = tidySeries(c.series)
	c.tidied = len(c.series)
}

// tidySeries sorts series and joins the equal ones, so that it no longer shows who counted which.
func tidySeries(all []series) []series {
	slices.SortFunc(all, compareSeries)
	joined := all[:0]
	for _, s := range all {
		if last := len(joined) - 1; last >= 0 && compareSeries(joined[last], s) == 0 {
			joined[last].count += s.count
			joined[last].restarts += s.restarts
		} else {
			joined = append(joined, s)
		}
	}
	return slices.DeleteFunc(joined, func(s series) bool { return s.count == 0 })
}

// Merge adds the census of other resolvers.
func (c *Census) Merge(other *Census) {
	numbers := make([]int32, len(other.classes))
	for i, class := range other.classes {
		numbers[i] = c.number(class, len(other.levels[i])-1)
		sums := c.levels[numbers[i]]
		for bin, change := range other.levels[i][:len(sums)] {
			sums[bin].add(change)
		}
	}
	c.series = slices.Grow(c.series, len(other.series))
	for _, s := range other.series {
		s.class = numbers[s.class]
		c.series = append(c.series, s)
	}
	for _, b := range other.batches {
		c.batches = append(c.batches, b.renumbered(numbers))
	}
}

// allSeries yields the series in no order. Equal ones may not be joined.
func (c *Census) allSeries(yield func(series) bool) {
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
func (c *Census) Unpack() { c.series, c.batches = slices.Collect(c.allSeries), nil }

// sorted returns the same census with its classes in order, so that nothing depends on who counted what.
func (c *Census) sorted() *Census {
	sorted := new(Census)
	for _, class := range slices.SortedFunc(slices.Values(c.classes), compareClasses) {
		sorted.number(class, len(c.levels[0])-1)
	}
	sorted.Merge(c)
	return sorted
}
