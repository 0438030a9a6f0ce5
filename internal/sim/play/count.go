package play

import (
	"math"
	"math/bits"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A change adds a weight to the second first, and to one in each period up to last. If it is flowing, it adds that
// to the floods from first on.
type change struct {
	weight              load.Rate
	first, last, period int32
	way                 load.Way
}

// A count holds one site's load in each second of the tile, and what it knows of later tiles.
// Seconds are counted from the play's beginning, so that a shift gives their tile.
type count struct {
	tileBits int
	tile     int32
	// tries and steps are indexed by the way less one. The steps change the floods, which begin the tile at level.
	tries, steps [load.OverBoth][]load.Rate
	level        load.Traffic
	// tried and stepped mark the seconds that may have either.
	tried, stepped marks
	// used says which ways have any tries. The others are read from none, which is short and so stays near.
	used [load.OverBoth]bool
	none [64]load.Rate

	// due holds, by tile, the changes that begin there.
	due   [][]change
	rings map[rhythm]*ring
	// turns is room for sweep.
	turns [][]mark
}

const bytesPerSecond = 2 * int64(load.OverBoth) * 8

type rhythm struct {
	period int32
	way    load.Way
}

// A ring counts the series of one rhythm by their second in its period. So each costs only its beginning and its end,
// however long it goes on. Only a rhythm with many tries is given weights.
type ring struct {
	rhythm
	weights []load.Rate
	// marks holds, by tile, where series begin and end, and pending counts those.
	marks   [][]mark
	pending int
	// tries is how many its new series have in the tile.
	tries int32
}

type mark struct {
	weight load.Rate
	at     int32
}

func newCount(tileBits, seconds int) count {
	c := count{tileBits: tileBits, tile: -1, due: make([][]change, seconds>>tileBits+1), rings: map[rhythm]*ring{}}
	length := min(1<<tileBits, (seconds|63)+1)
	for way := range c.tries {
		c.tries[way], c.steps[way] = make([]load.Rate, length), make([]load.Rate, length)
	}
	c.tried, c.stepped = make(marks, length/64), make(marks, length/64)
	return c
}

func (c *count) length() int32 { return int32(len(c.tried)) * 64 }

// turn moves on to the next tile, and enters the changes that begin there: those given, and its own.
func (c *count) turn(lists [][]change) {
	for at := c.stepped.next(0, c.length()); at < c.length(); at = c.stepped.next(at+1, c.length()) {
		c.level.Add(c.stepsAt(at))
	}
	for way, used := range c.used {
		if used {
			c.tried.clearIn(c.tries[way])
		}
		c.stepped.clearIn(c.steps[way])
	}
	clear(c.tried)
	clear(c.stepped)
	clear(c.used[:])
	c.tile++
	lists = append(lists, c.due[c.tile])
	c.due[c.tile] = nil
	var r *ring
	for _, list := range lists {
		for i := range list {
			next := &list[i]
			if next.period <= 0 || next.last-next.first < 2*next.period {
				c.add(next)
				continue
			}
			if r == nil || r.period != next.period || r.way != next.way {
				r = c.ringOf(rhythm{next.period, next.way})
			}
			c.join(r, next)
		}
	}
	for _, r := range c.rings {
		if r.weights != nil {
			c.sweep(r)
		}
		if r.pending == 0 {
			delete(c.rings, r.rhythm)
		}
	}
}

func (c *count) ringOf(of rhythm) *ring {
	r := c.rings[of]
	if r == nil {
		r = &ring{rhythm: of}
		c.rings[of] = r
	}
	return r
}

// join leaves a series to its ring, once that has so many tries that a sweep is quicker than adding each.
func (c *count) join(r *ring, series *change) {
	const secondsPerTry = 32
	if r.weights == nil {
		r.tries += (min(series.last, c.tile<<c.tileBits+c.length())-series.first)/r.period + 1
		if r.tries < max(c.length(), r.period)/secondsPerTry {
			c.add(series)
			return
		}
		r.weights, r.marks = make([]load.Rate, r.period), make([][]mark, len(c.due))
	}
	r.marks[c.tile] = append(r.marks[c.tile], mark{series.weight, series.first})
	r.pending += 2
	if end := series.last + r.period; int(end>>c.tileBits) < len(r.marks) {
		r.marks[end>>c.tileBits] = append(r.marks[end>>c.tileBits], mark{-series.weight, end})
	}
}

// sweep adds a ring to the tile, one turn of its period after another.
func (c *count) sweep(r *ring) {
	base, turns := c.tile<<c.tileBits, int(1<<c.tileBits/r.period)+1
	c.turns = append(c.turns, make([][]mark, max(turns-len(c.turns), 0))...)
	for _, m := range r.marks[c.tile] {
		turn := uint32(m.at-base) / uint32(r.period)
		c.turns[turn] = append(c.turns[turn], m)
	}
	r.pending, r.marks[c.tile] = r.pending-len(r.marks[c.tile]), nil
	c.used[r.way-1] = true
	phase, tries := base%r.period, c.tries[r.way-1]
	for turn, list := range c.turns[:turns] {
		for _, m := range list {
			r.weights[uint32(m.at)%uint32(r.period)] += m.weight
		}
		c.turns[turn], tries = list[:0], addUp(addUp(tries, r.weights[phase:]), r.weights[:phase])
	}
	for i := range c.tried {
		c.tried[i] = math.MaxUint64
	}
}

// addUp adds terms to as many sums, and returns the rest of those.
func addUp(sums, terms []load.Rate) []load.Rate {
	terms = terms[:min(len(terms), len(sums))]
	for i, first := 0, sums[:len(terms)]; i < len(terms); i++ {
		first[i] += terms[i]
	}
	return sums[len(terms):]
}

// add enters a change that begins in the tile, and keeps what is left of it for a later one.
func (c *count) add(next *change) {
	base := c.tile << c.tileBits
	at := next.first - base
	if next.period == flowing {
		c.steps[next.way-1][at] += next.weight
		c.stepped.set(at)
		return
	}
	c.used[next.way-1] = true
	tries, period := c.tries[next.way-1], max(next.period, 1)
	for last := min(next.last-base, c.length()-1); at <= last; at += period {
		tries[at] += next.weight
		c.tried.set(at)
	}
	if at+base <= next.last {
		rest := *next
		rest.first = at + base
		c.due[rest.first>>c.tileBits] = append(c.due[rest.first>>c.tileBits], rest)
	}
}

// triesIn returns those of some seconds within one word of the marks.
func (c *count) triesIn(way load.Way, from, to int32) []load.Rate {
	if !c.used[way-1] {
		return c.none[:to-from]
	}
	return c.tries[way-1][from:to]
}

func (c *count) triesAt(at int32) load.Traffic {
	return load.Traffic{c.tries[0][at], c.tries[1][at], c.tries[2][at]}
}

func (c *count) stepsAt(at int32) load.Traffic {
	return load.Traffic{c.steps[0][at], c.steps[1][at], c.steps[2][at]}
}

// A tide is the sum of the steps before a second of the tile.
type tide struct {
	at    int32
	steps load.Traffic
}

// floodsAt moves a tide on to a second of the tile, and returns that one's floods.
func (c *count) floodsAt(t *tide, at int32) load.Traffic {
	for t.at = c.stepped.next(t.at, at); t.at < at; t.at = c.stepped.next(t.at+1, at) {
		t.steps.Add(c.stepsAt(t.at))
	}
	floods := c.level
	floods.Add(t.steps)
	floods.Add(c.stepsAt(at))
	return floods
}

// sameUntil returns the next second whose tries may differ from those of a given one, or end.
func (c *count) sameUntil(at, end int32) int32 {
	if c.tried.has(at) {
		return at + 1
	}
	return c.tried.next(at, end)
}

// firstOver returns the first second in which either transport has more tries than some room, or end.
// It also returns the tries of the seconds before.
func (c *count) firstOver(room [keyset.Transports]load.Rate, at, end int32) (int32, load.Traffic) {
	roomForUDP, roomForTCP := room[keyset.UDP], room[keyset.TCP]
	if min(roomForUDP, roomForTCP) < 0 {
		return at, load.Traffic{}
	}
	var sumUDP, sumTCP, sumBoth load.Rate
	for at = c.tried.next(at, end); at < end; at = c.tried.next(at, end) {
		to := min(at+int32(bits.TrailingZeros64(^(c.tried[at>>6]>>(at&63)))), end)
		overTCP, overBoth := c.triesIn(load.OverTCP, at, to), c.triesIn(load.OverBoth, at, to)
		for i, udp := range c.triesIn(load.OverUDP, at, to) {
			tcp, both := overTCP[i], overBoth[i]
			if udp+both > roomForUDP || tcp+both > roomForTCP {
				return at + int32(i), load.Traffic{sumUDP, sumTCP, sumBoth}
			}
			sumUDP, sumTCP = sumUDP+udp, sumTCP+tcp
			sumBoth += both
		}
		at = to
	}
	return end, load.Traffic{sumUDP, sumTCP, sumBoth}
}

// marks is a set of seconds.
type marks []uint64

func (m marks) set(at int32) { m[at>>6] |= 1 << (at & 63) }

func (m marks) has(at int32) bool { return m[at>>6]>>(at&63)&1 == 1 }

// next returns the first member from a second on, or end.
func (m marks) next(from, end int32) int32 {
	for ; from < end; from = from | 63 + 1 {
		if word := m[from>>6] >> (from & 63); word != 0 {
			return min(from+int32(bits.TrailingZeros64(word)), end)
		}
	}
	return end
}

// clearIn clears its members in a list.
func (m marks) clearIn(list []load.Rate) {
	for i := 0; i < len(m); i++ {
		if m[i] == 0 {
			continue
		}
		from := i<<6 + bits.TrailingZeros64(m[i])
		for i+1 < len(m) && m[i+1] == math.MaxUint64 {
			i++
		}
		clear(list[from : i<<6+bits.Len64(m[i])])
	}
}
