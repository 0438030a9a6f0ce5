package load

import (
	"iter"
	"slices"
	"sync"

	"halvard.example/rollcall/keyset"
)

// A tile is the cells that are counted at once. One way's fit a processor's cache.
const (
	tileBits  = 17
	tileCells = 1 << tileBits
)

// A cell is a second or, in a folded count, all those of a page that are so far apart. That keeps a short burst as it
// is, and lets a tile hold weeks.
const (
	FoldedCells = 1 << foldedBits
	foldedBits  = 6
)

func cellBitsOf(folded bool) uint8 {
	if folded {
		return foldedBits
	}
	return PageBits
}

// An Agenda holds the tries that one site is sent in a span, by the tile in which they begin.
type Agenda struct {
	keyset.Span
	tiles [][]*bundle
	work  int64
}

// A bundle holds a few series. Lists that grow would leave several times their size behind, on each machine's memory.
type bundle struct {
	count  int
	series [inBundle]series
}

const inBundle = 128

var bundles = sync.Pool{New: func() any { return new(bundle) }}

// A series has its seconds counted from the page with which its agenda begins.
type series struct {
	weight             Rate
	next, last, period int32
	way                Way
}

// Reset empties the agenda, for another span.
func (a *Agenda) Reset(span keyset.Span) {
	*a = Agenda{Span: span}
	a.tiles = make([][]*bundle, int((span.To-1-a.zero())>>tileBits)+1)
}

func (a *Agenda) zero() int64 { return a.From & -PageSeconds }

// Add enters some tries so many times over, as far as they lie in the span. They must not be Flowing.
func (a *Agenda) Add(t *Tries, times Rate) {
	first, last := t.From(a.From)-a.zero(), min(int64(t.Last), a.To-1)-a.zero()
	if first <= last && t.Weight > 0 {
		tile := &a.tiles[first>>tileBits]
		if len(*tile) == 0 || (*tile)[len(*tile)-1].count == inBundle {
			b, _ := bundles.Get().(*bundle)
			b.count, *tile = 0, append(*tile, b)
		}
		b := (*tile)[len(*tile)-1]
		b.series[b.count] = series{Rate(t.Weight) * times, int32(first), int32(last), max(t.Period, 1), t.Way}
		b.count++
		a.work += 1 + (last-first)>>tileBits
	}
}

// A Count adds up the tries of each cell in a tile. The zero value is ready for use.
type Count struct {
	// The tile begins at the second zero, and has so many pages of 1<<cellBits cells. Nothing counts before from.
	zero, from int64
	pages      int32
	cellBits   uint8
	// many is set if it is quicker to look at each cell afterwards than to keep the pages up to date.
	many bool
	ways [OverBoth]tally
	// going holds the series that go on from earlier tiles.
	going []series
	// rhythms counts the tile's tries by their period, if that is short, and their way. dense holds the series that
	// have more company than that, and steps is room for adding those up.
	rhythms [][OverBoth]int32
	dense   map[rhythm][]series
	steps   []Rate
}

type rhythm struct {
	period int32
	way    Way
}

// tally is a Count's of one way. Its lists are empty while that has no tries.
type tally struct {
	cells []Rate
	pages []pageSum
}

type pageSum struct{ peak, sum Rate }

// Tiles counts one in so many, from a first on, and yields the part of each that lies in the agenda's span.
// Several Counts may do so at once.
func (c *Count) Tiles(a *Agenda, first, every int) iter.Seq[keyset.Span] {
	return func(yield func(keyset.Span) bool) {
		c.going = c.going[:0]
		for tile := first; tile < len(a.tiles); tile += every {
			for _, beginning := range a.tiles[max(tile+1-every, 0) : tile+1] {
				for _, b := range beginning {
					c.going = append(c.going, b.series[:b.count]...)
				}
			}
			from := max(a.zero()+int64(tile)<<tileBits, a.From)
			span := c.Begin(keyset.Span{From: from, To: a.To}, false, len(c.going))
			c.addGoing(int32(c.zero - a.zero()))
			c.End()
			if !yield(span) {
				return
			}
		}
	}
}

// addGoing counts the tries of those series in the tile, which begins at some second. It keeps those that go on.
func (c *Count) addGoing(base int32) {
	going := c.going[:0]
	for _, s := range c.going {
		if s.next < base {
			s.next = base + s.period - 1 - int32(uint32(base-1-s.next)%uint32(s.period))
		}
		s.next = base + c.add(s.weight, s.next-base, s.last-base, s.period, s.way)
		if s.next <= s.last {
			going = append(going, s)
		}
	}
	c.going = going
}

// Join takes the series of another for the same span.
func (a *Agenda) Join(other *Agenda) {
	for tile, bundles := range other.tiles {
		a.tiles[tile] = append(a.tiles[tile], bundles...)
	}
	a.work += other.work
}

// Work returns about how many times its series have to be looked at.
func (a *Agenda) Work() int64 { return a.work }

// Empty leaves the room of its series to other agendas.
func (a *Agenda) Empty() {
	for _, tile := range a.tiles {
		for _, b := range tile {
			bundles.Put(b)
		}
	}
	*a = Agenda{}
}

// Begin empties the count for about so many series, and returns the beginning of a span that fits one tile.
func (c *Count) Begin(span keyset.Span, folded bool, series int) keyset.Span {
	for way := range c.ways {
		c.ways[way].clear(c.cellBits)
	}
	c.zero, c.cellBits = span.From&-PageSeconds, cellBitsOf(folded)
	span.To = min(span.To, c.zero+1<<(tileBits+PageBits-c.cellBits))
	c.from, c.pages = span.From, int32((span.To-1-c.zero)>>PageBits)+1
	c.many = series > int(c.pages)<<c.cellBits/8
	return span
}

// Add counts those of some tries that lie in the tile's pages. They must not be Flowing.
func (c *Count) Add(t *Tries) {
	if at := t.From(c.from) - c.zero; at < int64(c.pages)<<PageBits {
		c.add(Rate(t.Weight), int32(at), t.Last-int32(c.zero), max(t.Period, 1), t.Way)
	}
}

// End makes the count ready to be read.
func (c *Count) End() {
	for of, list := range c.dense {
		if len(list) > 0 {
			c.sweep(of, list)
			c.many = true
		}
		c.dense[of] = list[:0]
	}
	clear(c.rhythms)
	for way := 0; way < len(c.ways) && c.many; way++ {
		c.ways[way].sumUp(c.cellBits)
	}
}

// add counts the tile's tries of a series, and returns the first that it has left.
func (c *Count) add(weight Rate, at, last, period int32, way Way) int32 {
	const shortPeriod = tileCells / 16
	t, bits := &c.ways[way-1], c.cellBits&31
	if len(t.pages) == 0 {
		t.cells = slices.Grow(t.cells, int(c.pages)<<bits)[:c.pages<<bits]
		t.pages = slices.Grow(t.pages, int(c.pages))[:c.pages]
	}
	last = min(last, c.pages<<PageBits-1)
	if bits == PageBits && period < shortPeriod && last-at > 8*period {
		at = c.join(series{weight, at, last, period, way})
	}
	many := c.many
	for cells, mask := t.cells, int32(1)<<bits-1; at <= last; at += period {
		cell := &cells[at>>PageBits<<bits|at&mask]
		*cell += weight
		if !many {
			page := &t.pages[at>>PageBits]
			page.peak, page.sum = max(page.peak, *cell), page.sum+weight
		}
	}
	return at
}

// join leaves a series to sweep, if its rhythm has so many tries that a pass over all seconds is quicker than adding
// each. It returns the first try that it has not taken.
func (c *Count) join(s series) int32 {
	if missing := int(s.period) + 1 - len(c.rhythms); missing > 0 {
		c.rhythms = append(c.rhythms, make([][OverBoth]int32, missing)...)
	}
	tries, company := (s.last-s.next)/s.period+1, &c.rhythms[s.period][s.way-1]
	if *company < c.pages<<PageBits/2 {
		*company += tries
		return s.next
	}
	if c.dense == nil {
		c.dense = map[rhythm][]series{}
	}
	s.last = s.next + tries*s.period
	of := rhythm{s.period, s.way}
	c.dense[of] = append(c.dense[of], s)
	return s.last
}

// sweep adds series by their beginnings and ends alone: each second has what the one a period before it had.
func (c *Count) sweep(of rhythm, list []series) {
	cells := c.ways[of.way-1].cells
	c.steps = append(c.steps[:0], make([]Rate, len(cells)+2*int(of.period))...)
	steps := c.steps[of.period:]
	for _, s := range list {
		steps[s.next] += s.weight
		steps[s.last] -= s.weight
	}
	earlier, own := c.steps[:len(cells)], steps[:len(cells)]
	for at := range cells {
		weight := own[at] + earlier[at]
		own[at], cells[at] = weight, cells[at]+weight
	}
}

func (t *tally) sumUp(cellBits uint8) {
	for i := range t.pages {
		var peak, sum Rate
		for cells := t.cells[i<<cellBits:][:1<<cellBits]; len(cells) >= 2; cells = cells[2:] {
			peak, sum = max(peak, max(cells[0], cells[1])), sum+cells[0]+cells[1]
		}
		t.pages[i] = pageSum{peak, sum}
	}
}

func (t *tally) clear(cellBits uint8) {
	for i, page := range t.pages {
		if page.peak > 0 {
			clear(t.cells[i<<cellBits:][:1<<cellBits])
		}
	}
	clear(t.pages)
	t.cells, t.pages = t.cells[:0], t.pages[:0]
}

// Page returns the most tries that each way has in any cell of a second's page, and their sum.
func (c *Count) Page(second int64) (peak, sum Traffic) {
	for way := range c.ways {
		if pages := c.ways[way].pages; len(pages) > 0 {
			page := pages[(second-c.zero)>>PageBits]
			peak[way], sum[way] = page.peak, page.sum
		}
	}
	return peak, sum
}

var noTries [PageSeconds]Rate

// Seconds returns the tries of each way in each second of a second's page. The count must not be folded.
func (c *Count) Seconds(second int64) (ways [OverBoth]*[PageSeconds]Rate) {
	page := (second - c.zero) >> PageBits
	for way := range c.ways {
		ways[way] = &noTries
		if t := &c.ways[way]; len(t.pages) > 0 && t.pages[page].peak > 0 {
			ways[way] = (*[PageSeconds]Rate)(t.cells[page<<PageBits:])
		}
	}
	return ways
}
