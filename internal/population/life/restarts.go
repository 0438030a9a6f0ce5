package life

import (
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
)

// Restarts is a resolver's schedule of restarts. It lists only the single ones,
// so it costs the same to draw however often the resolver restarts.
type Restarts struct {
	// Times is sorted. Some may lie before the plan's start.
	Times  []int64
	Cycles []Cycle
	// MeanGap is that of its restarts at random, or zero if it has none.
	MeanGap int64

	// key addresses the restarts at random, by the calendar. epoch is the plan's start in that.
	key   draw.Key
	epoch int64
}

// AtRandom returns a Poisson process, whose draws a key and the timeline's calendar address.
func AtRandom(meanGap int64, key draw.Key, t *keyset.Timeline) Restarts {
	return Restarts{MeanGap: meanGap, key: key, epoch: t.Calendar(0)}
}

// Cycle is a restart at First, and Every so often from then on.
type Cycle struct{ First, Every int64 }

// From returns the cycle's first restart at or after a second.
func (c Cycle) From(second int64) int64 {
	if second <= c.First {
		return c.First
	}
	return second + (c.Every-(second-c.First)%c.Every)%c.Every
}

// Delay puts off the restarts from some second on, except those at random.
func (r *Restarts) Delay(from, seconds int64) {
	for i, at := range r.Times {
		if at >= from {
			r.Times[i] += seconds
		}
	}
	for i := range r.Cycles {
		cycle := &r.Cycles[i]
		for ; cycle.First < from; cycle.First += cycle.Every {
			r.Times = append(r.Times, cycle.First)
		}
		cycle.First += seconds
	}
	slices.Sort(r.Times)
}

// During lists the restarts in a span, which must not begin at keyset.Always.
func (r *Restarts) During(span keyset.Span) (times []int64) {
	var repeats RestartCursor
	for from := span.From; ; from++ {
		r.Seek(&repeats, from)
		next := repeats.Next
		for _, at := range r.Times {
			if at >= from {
				next = min(next, at)
			}
		}
		from = next
		if from >= span.To {
			return times
		}
		times = append(times, from)
	}
}

// Before returns the last restart before a second, or keyset.Always.
func (r *Restarts) Before(second int64) int64 {
	last := max(r.lastOfCycles(second), r.LastAtRandom(second))
	for _, at := range r.Times {
		if at < second {
			last = max(last, at)
		}
	}
	return last
}

// LastAtRandom returns the last restart at random before a second, or keyset.Always.
func (r *Restarts) LastAtRandom(second int64) int64 {
	if r.MeanGap == 0 {
		return keyset.Always
	}
	return r.lastPoint(second).at
}

func (r *Restarts) lastPoint(second int64) point {
	for from := second - 1; ; from -= gapsPerBlock * r.MeanGap {
		if p := r.firstOfBlock(from); p.at < second {
			return r.lastBefore(p, second)
		}
	}
}

// AppendStarts appends a span that only begins for each time at random within another span,
// from the last one before a second on.
func (r *Restarts) AppendStarts(spans []keyset.Span, second int64, within keyset.Span) []keyset.Span {
	p := r.lastPoint(second)
	if within.From > p.at {
		p = r.firstOfBlock(within.From)
	}
	for ; p.at < within.To; p = r.after(p) {
		if p.at >= within.From {
			spans = append(spans, keyset.Span{From: p.at})
		}
	}
	return spans
}

// NextOfCycles returns the first restart of any cycle at or after a second, or keyset.Never.
func (r *Restarts) NextOfCycles(from int64) int64 {
	next := keyset.Never
	for _, cycle := range r.Cycles {
		next = min(next, cycle.From(from))
	}
	return next
}

func (r *Restarts) lastOfCycles(before int64) int64 {
	last := keyset.Always
	for _, cycle := range r.Cycles {
		if cycle.First < before {
			last = max(last, cycle.From(before)-cycle.Every)
		}
	}
	return last
}

// RestartCursor moves forwards through the restarts that repeat: those of Cycles, and those at random.
// The zero value has to Seek first.
type RestartCursor struct {
	// Next is the restart at which it stands, or keyset.Never.
	Next   int64
	random point
}

// Seek moves a cursor to the first restart at or after a second.
func (r *Restarts) Seek(c *RestartCursor, from int64) {
	c.Next = r.NextOfCycles(from)
	if r.MeanGap == 0 {
		return
	}
	if c.random.n == 0 || from >= c.random.blockEnd {
		c.random = r.firstOfBlock(from)
	}
	for c.random.at < from {
		c.random = r.after(c.random)
	}
	c.Next = min(c.Next, c.random.at)
}

// SeekEvenly moves a cursor on by one restart, or by as many as come at even gaps before a second. It counts them.
func (r *Restarts) SeekEvenly(c *RestartCursor, before int64) int64 {
	from := c.Next
	r.Seek(c, from+1)
	gap, even := c.Next-from, false
	if r.MeanGap > 0 {
		before = min(before, c.random.at)
	}
	for _, cycle := range r.Cycles {
		if next := cycle.From(from + 1); next == c.Next && cycle.Every == gap {
			even = true
		} else {
			before = min(before, next)
		}
	}
	if !even || c.Next >= before {
		return 1
	}
	count := (before - 1 - from) / gap
	c.Next = from + count*gap
	return count
}

// Last returns a cursor at the last restart before a second. It stands at keyset.Always if there is none.
func (r *Restarts) Last(before int64) RestartCursor {
	c := RestartCursor{Next: r.lastOfCycles(before)}
	if r.MeanGap > 0 {
		c.random = r.lastPoint(before)
		c.Next = max(c.Next, c.random.at)
	}
	return c
}

// SeekLast moves a cursor on to the last restart before a second. Once in many thousands, it stops at an earlier one.
func (r *Restarts) SeekLast(c *RestartCursor, before int64) {
	c.Next = max(c.Next, r.lastOfCycles(before))
	if r.MeanGap == 0 || c.random.at >= before {
		return
	}
	if near := before - 2*gapsPerBlock*r.MeanGap; near >= c.random.blockEnd {
		if p := r.firstOfBlock(near); p.at < before {
			c.random = p
		}
	}
	c.random = r.lastBefore(c.random, before)
	c.Next = max(c.Next, c.random.at)
}

// Restarts at random are a Poisson process. Since that has no memory, its gaps can start
// afresh in each block of the calendar, and any block can be drawn without those before it.
const gapsPerBlock = 4

// point is the n-th restart at random in a block of time, from 1.
type point struct{ at, blockEnd, n int64 }

// firstOfBlock returns the first restart at random from the start of the block that holds a second.
func (r *Restarts) firstOfBlock(second int64) point {
	length := gapsPerBlock * r.MeanGap
	start := second - ((second+r.epoch)%length+length)%length
	return r.after(point{at: start - 1, blockEnd: start + length})
}

func (r *Restarts) after(p point) point {
	for {
		p.n++
		p.at += max(r.key.Exponential((p.blockEnd+r.epoch)*math.MaxInt16+p.n, r.MeanGap), 1)
		if p.at < p.blockEnd {
			return p
		}
		p = point{at: p.blockEnd - 1, blockEnd: p.blockEnd + gapsPerBlock*r.MeanGap}
	}
}

func (r *Restarts) lastBefore(p point, second int64) point {
	for next := r.after(p); next.at < second; next = r.after(p) {
		p = next
	}
	return p
}

// Dice are a resolver's restarts at random, from the one At on, in few bytes. Without any, At is the greatest.
type Dice struct {
	key                      draw.Key
	At, blockEnd, n, meanGap int32
}

// Dice returns those from a cursor's on, and reports whether they fit.
func (r *Restarts) Dice(c RestartCursor) (_ Dice, ok bool) {
	const longestGap = 1 << 26
	if r.MeanGap == 0 || c.Next == keyset.Never {
		return Dice{At: math.MaxInt32}, true
	}
	r.Seek(&c, c.Next)
	p := c.random
	return Dice{r.key, int32(p.at), int32(p.blockEnd), int32(p.n), int32(r.MeanGap)},
		r.MeanGap <= longestGap && p.blockEnd < math.MaxInt32
}

// Roll moves on to the next, given the calendar's time of second zero.
func (d *Dice) Roll(epoch int64) {
	r := Restarts{MeanGap: int64(d.meanGap), key: d.key, epoch: epoch}
	p := r.after(point{int64(d.At), int64(d.blockEnd), int64(d.n)})
	d.At, d.blockEnd = int32(min(p.at, math.MaxInt32)), int32(min(p.blockEnd, math.MaxInt32))
	d.n = int32(p.n)
}

// AddAtRandom adds a Poisson process. Each keeps its own draws, so all but the most frequent are listed in Times.
func (r *Restarts) AddAtRandom(other Restarts, t *keyset.Timeline) {
	r.epoch = other.epoch
	if r.MeanGap == 0 || other.MeanGap < r.MeanGap {
		r.MeanGap, other.MeanGap = other.MeanGap, r.MeanGap
		r.key, other.key = other.key, r.key
	}
	if other.MeanGap > 0 {
		r.Times = append(r.Times, other.During(keyset.Span{From: other.LastAtRandom(t.Origin), To: t.End})...)
	}
}
