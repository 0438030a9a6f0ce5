package report

import (
	"iter"
	"math/bits"
	"sync"

	"halvard.example/rollcall/verdict"
)

// A phase may have three million minutes, and every thread of every worker tallies it. So a tally
// holds nothing for a minute in which nobody starts or stops failing, and a failure of any length
// is two changes. Changes are appended in any order to pages of 1,024 minutes. A full page is
// summed by minute and cause before it may grow, so a storm's millions of failures take no more
// room than its minutes. Sums of integers do not depend on their order, so neither does the result.
const (
	pageMinutes = 1 << 10
	// causeSlots is the width of a word, which marks the causes that change in one minute.
	causeSlots = 64
	_          = uint(causeSlots - verdict.Causes)
	// smallPage is the number of changes that are not worth summing to save room.
	smallPage = 128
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

// changes holds a phase's changes by page. Minute 0 is the one in which the phase begins.
type changes [][]change

func (c *changes) add(minute int64, cause verdict.Cause, by shift) {
	page, next := c.page(int(minute/pageMinutes)), change{by, uint16(minute % pageMinutes), cause}
	if last := len(*page) - 1; last >= 0 && (*page)[last].minute == next.minute && (*page)[last].cause == cause {
		(*page)[last].shift = (*page)[last].plus(by)
		return
	}
	*page = extend(*page, next)
}

func (c *changes) page(index int) *[]change {
	if missing := index + 1 - len(*c); missing > 0 {
		*c = append(*c, make(changes, missing)...)
	}
	return &(*c)[index]
}

func (c *changes) merge(other changes) {
	for index, more := range other {
		page := c.page(index)
		*page = extend(*page, more...)
	}
}

// extend adds to a page. Where it has to sum the page, it leaves half of it free, so each change is summed about twice.
func extend(page []change, more ...change) []change {
	if len(page)+len(more) <= max(cap(page), smallPage) {
		return append(page, more...)
	}
	if page = sum(page[:0], page, more); 2*len(page) > cap(page) {
		page = append(make([]change, 0, 2*len(page)), page...)
	}
	return page
}

// all yields the sum for each minute and cause that is not zero, in order.
func (c changes) all() iter.Seq2[int64, *change] {
	return func(yield func(int64, *change) bool) {
		var sums []change
		for index, page := range c {
			sums = sum(sums[:0], page)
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
}

var grids = sync.Pool{New: func() any { return new(grid) }}

// sum appends the sums of some lists of one page's changes, in order. It has read the lists before it writes.
func sum(sums []change, lists ...[]change) []change {
	g, _ := grids.Get().(*grid)
	defer grids.Put(g)
	for _, list := range lists {
		for i := range list {
			c := &list[i]
			g.shifts[c.cause][c.minute] = g.shifts[c.cause][c.minute].plus(c.shift)
			g.causes[c.minute] |= 1 << c.cause
			g.minutes[c.minute/64] |= 1 << (c.minute % 64)
		}
	}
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
	return sums
}

// takeLowest clears the lowest bit that is set, and returns its position.
func takeLowest(word *uint64) int {
	position := bits.TrailingZeros64(*word)
	*word &= *word - 1
	return position
}
