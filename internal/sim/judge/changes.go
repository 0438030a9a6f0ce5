package judge

import (
	"iter"
	"math/bits"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/verdict"
)

// A phase may have three million minutes, and every thread of every worker tallies it. So a tally holds nothing for a
// minute in which nobody starts or stops failing, and a failure of any length is two edges of one word each, at most.
// Edges are appended in any order to pages of 1,024 minutes. Once a page has many, they are summed by minute and
// cause, so a storm's millions of failures take no more room than its minutes.
// Sums of integers do not depend on their order, so neither does the result.
const (
	pageMinutes = 1 << 10
	// causeSlots is the width of a word, which marks the causes that change in one minute.
	causeSlots = 64
	_          = uint(causeSlots - verdict.Causes)
	// mostEdges is how many a page collects before it sums them, unless it has many sums to go through.
	mostEdges = 2 * pageMinutes
)

// A headcount is a number of resolvers and of their users, or the seconds that they spend.
type headcount struct{ resolvers, users int64 }

func (h headcount) plus(other headcount) headcount {
	return headcount{h.resolvers + other.resolvers, h.users + other.users}
}

func (h headcount) times(n int64) headcount { return headcount{h.resolvers * n, h.users * n} }

// A shift is what some starts and ends of failures do in one minute.
type shift struct {
	// count is how many more are failing at the minute's end than before it.
	count headcount
	// seconds is how much more time is spent failing in the minute than if nothing had changed.
	seconds headcount
}

func (s shift) plus(other shift) shift {
	return shift{s.count.plus(other.count), s.seconds.plus(other.seconds)}
}

// A change is a shift in one minute of its page, for one cause.
type change struct {
	shift
	minute uint16
	cause  verdict.Cause
}

// An edge is one resolver starting to fail, ceasing to, or both. From the top down it holds its users, its turn,
// its cause, its minute in the page, and some seconds: those that it fails if it is brief, or else those that are left.
type edge uint64

// A turn is what happens at an edge.
type turn int64

// A brief failure starts and ceases in the same minute.
const (
	starts turn = iota
	ceases
	brief
)

const (
	edgeMinuteShift = 6
	edgeCauseShift  = 16
	edgeTurnShift   = 22
	edgeUsersShift  = 24
	mostEdgeUsers   = 1<<(64-edgeUsersShift) - 1
)

func (e edge) minute() uint16       { return uint16(e >> edgeMinuteShift % pageMinutes) }
func (e edge) cause() verdict.Cause { return verdict.Cause(e >> edgeCauseShift % causeSlots) }

// shift has no branch, since edges come in no order that a processor could foretell.
func (e edge) shift(users int64) shift {
	t := turn(e >> edgeTurnShift)
	sign, lasts := 1-2*int64(t&ceases), 1-int64(t&brief/brief)
	who := headcount{sign, sign * users}
	return shift{who.times(lasts), who.times(int64(e % (1 << edgeMinuteShift)))}
}

// A page holds the sum of its edges, its changes and what is packed. No list is in order.
type page struct {
	edges   []edge
	changes []change
	// packed holds changes as they came from other processes, so that each is read once however many merges it meets.
	packed [][]byte
}

// settle leaves only the sums.
func (p *page) settle() {
	p.changes = sum(p.changes, p)
	p.edges, p.packed = p.edges[:0], nil
}

// changes holds a phase's pages. Minute 0 is the one in which the phase begins.
type changes []page

// add enters an edge.
func (c *changes) add(minute, seconds int64, cause verdict.Cause, t turn, users int64) {
	p := c.page(int(minute / pageMinutes))
	e := edge(int64(t)<<edgeTurnShift | int64(cause)<<edgeCauseShift | minute%pageMinutes<<edgeMinuteShift | seconds)
	if uint64(users) > mostEdgeUsers {
		p.changes = append(p.changes, change{e.shift(users), e.minute(), cause})
		return
	}
	if len(p.edges) == cap(p.edges) {
		p.makeRoom()
	}
	p.edges = append(p.edges, e|edge(users)<<edgeUsersShift)
}

// makeRoom grows in few steps, since fresh memory costs more than the rest of the work.
func (p *page) makeRoom() {
	const fewestEdges, growth = 8, 4
	if len(p.edges) >= max(mostEdges, 2*len(p.changes)) {
		p.settle()
		return
	}
	p.edges = append(make([]edge, 0, max(growth*len(p.edges), fewestEdges)), p.edges...)
}

func (c *changes) page(index int) *page {
	if missing := index + 1 - len(*c); missing > 0 {
		*c = append(*c, make(changes, missing)...)
	}
	return &(*c)[index]
}

func (c *changes) merge(other changes) {
	for index := range other {
		p, more := c.page(index), &other[index]
		if len(more.changes) == 0 && len(p.edges)+len(more.edges) <= mostEdges {
			p.edges, p.packed = append(p.edges, more.edges...), append(p.packed, more.packed...)
		} else {
			p.changes = sum(p.changes, p, more)
			p.edges, p.packed = p.edges[:0], nil
		}
	}
}

// settle sums every page, on all cores.
func (c changes) settle() { parallel.For(len(c), func(index int) { c[index].settle() }) }

// all yields the sum for each minute and cause that is not zero, in order.
func (c changes) all() iter.Seq2[int64, *change] {
	return func(yield func(int64, *change) bool) {
		var sums []change
		for index := range c {
			if p := &c[index]; len(p.edges)+len(p.changes)+len(p.packed) == 0 {
				continue
			}
			sums = sum(sums, &c[index])
			for i := range sums {
				if !yield(int64(index)*pageMinutes+int64(sums[i].minute), &sums[i]) {
					return
				}
			}
		}
	}
}

// A grid has room for every change of one page. It is all zero between uses.
type grid struct {
	shifts [verdict.Causes][pageMinutes]shift
	// causes and minutes mark the shifts that are in use, and the words of causes that are.
	causes  [pageMinutes]uint64
	minutes [pageMinutes / 64]uint64
	used    int
}

var grids = sync.Pool{New: func() any { return new(grid) }}

func (g *grid) add(minute uint16, cause verdict.Cause, s shift) {
	total := &g.shifts[cause][minute]
	*total = total.plus(s)
	g.used += int(^g.causes[minute] >> cause & 1)
	g.causes[minute] |= 1 << cause
	g.minutes[minute/64] |= 1 << (minute % 64)
}

// sum returns the sums of some pages for the same minutes, in order. It reuses room, which may be one page's changes.
func sum(room []change, pages ...*page) []change {
	g, _ := grids.Get().(*grid)
	for _, p := range pages {
		for _, e := range p.edges {
			g.add(e.minute(), e.cause(), e.shift(int64(e>>edgeUsersShift)))
		}
		for i := range p.changes {
			c := &p.changes[i]
			g.add(c.minute, c.cause, c.shift)
		}
		for _, data := range p.packed {
			g.addPacked(data)
		}
	}
	sums := room[:0]
	if cap(sums) < g.used {
		sums = make([]change, 0, max(g.used, 2*cap(sums)))
	}
	g.used = 0
	for word := range g.minutes {
		for g.minutes[word] != 0 {
			minute := 64*word + takeLowest(&g.minutes[word])
			for g.causes[minute] != 0 {
				cause := takeLowest(&g.causes[minute])
				if total := &g.shifts[cause][minute]; *total != (shift{}) {
					sums, *total = append(sums, change{*total, uint16(minute), verdict.Cause(cause)}), shift{}
				}
			}
		}
	}
	grids.Put(g)
	return sums
}

// takeLowest clears the lowest bit that is set, and returns its position.
func takeLowest(word *uint64) int {
	position := bits.TrailingZeros64(*word)
	*word &= *word - 1
	return position
}
