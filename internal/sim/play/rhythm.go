package play

import (
	"iter"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/troupe"
)

// A rhythm adds up all the series of one period and way at a site. So a second costs the same however many there are.
type rhythm struct {
	period int64
	way    load.Way
	// phases holds the tries that the series which go on have in each second of a period. A row may be nil.
	// used has a bit for each second that has any, and a word for each row.
	phases []*row
	used   []uint64
	// sounding counts those seconds, and total is their sum.
	sounding int64
	total    load.Rate
}

// A row holds the tries in some seconds: few, since a long period may have few series.
type row [inRow]load.Rate

const rowBits, inRow = 6, 64

func (r *rhythm) phaseOf(second int64) int64 {
	phase := int64(int32(second) % int32(r.period))
	return phase + phase>>63&r.period
}

func (r *rhythm) add(second int64, amount load.Rate) {
	phase := r.phaseOf(second)
	if r.phases[phase>>rowBits] == nil {
		r.phases[phase>>rowBits] = new(row)
	}
	part, at := r.phases[phase>>rowBits], phase&(inRow-1)
	was := part[at]
	part[at], r.total = was+amount, r.total+amount
	// Nothing branches on the cell, so the waits for several overlap.
	change := isAny(was+amount) - isAny(was)
	r.used[phase>>rowBits] ^= uint64(change&1) << at
	r.sounding += change
}

func isAny(tries load.Rate) int64 { return int64(uint64(tries|-tries) >> 63) }

// sound adds its tries to a block.
func (r *rhythm) sound(b *block) {
	const oneIn = 6
	b.total += r.total / load.Rate(r.period) * load.PageSeconds
	if r.sounding == 0 {
		return
	}
	cells, dense := b.tries.of(r.way), oneIn*r.sounding > r.period
	if dense {
		b.tries.used.Fill(0, load.PageSeconds)
	}
	for at, phase := int64(0), r.phaseOf(b.zero); at < load.PageSeconds; {
		number, from := phase>>rowBits, phase&(inRow-1)
		length := min(load.PageSeconds-at, inRow-from, r.period-phase)
		switch {
		case r.used[number] == 0:
		case dense:
			seconds := cells[at:][:length]
			for i, tries := range r.phases[number][from:][:length] {
				seconds[i] += tries
			}
		default:
			for rest := r.used[number] >> from &^ (^uint64(0) << length); rest != 0; rest &= rest - 1 {
				i := int64(bits.TrailingZeros64(rest))
				cells[at+i] += r.phases[number][from+i]
				b.tries.used.Add(at + i)
			}
		}
		at, phase = at+length, phase+length
		if phase == r.period {
			phase = 0
		}
	}
}

// rhythms holds some of a site's.
type rhythms []*rhythm

// add takes in the beginning or the end of a series.
func (all *rhythms) add(beat troupe.Point) {
	all.of(beat.Period(), beat.Way()).add(int64(beat.At), beat.Amount)
}

// join takes in all the series of others.
func (all *rhythms) join(others rhythms) {
	for _, other := range others {
		own := all.of(other.period, other.way)
		for number, rest := range other.used {
			for ; rest != 0; rest &= rest - 1 {
				at := bits.TrailingZeros64(rest)
				own.add(int64(number<<rowBits+at), other.phases[number][at])
			}
		}
	}
}

func (all *rhythms) of(period int64, way load.Way) *rhythm {
	const many = 16
	for _, r := range *all {
		if r.period == period && r.way == way {
			return r
		}
	}
	if len(*all) > many {
		*all = slices.DeleteFunc(*all, func(r *rhythm) bool { return r.sounding == 0 })
	}
	rows := period>>rowBits + 1
	r := &rhythm{period: period, way: way, phases: make([]*row, rows), used: make([]uint64, rows)}
	*all = append(*all, r)
	return r
}

// sound adds their tries to a block.
func (all *rhythms) sound(b *block) {
	for _, r := range *all {
		r.sound(b)
	}
}

// take adds some points of its page to a block that has had that. They may change the rhythms.
func (all *rhythms) take(b *block, points []troupe.Point) {
	for len(points) > 0 {
		p := points[0]
		if p.Period() == 0 {
			points = b.add(points)
			continue
		}
		points = points[1:]
		all.add(p)
		for try := range changesOf(p, b.zero+load.PageSeconds) {
			b.addTry(try)
		}
	}
}

// changesOf yields the tries before a second that the beginning of a series adds, or that its end takes away.
func changesOf(beat troupe.Point, end int64) iter.Seq[troupe.Point] {
	return func(yield func(troupe.Point) bool) {
		at := int64(beat.At)
		if beat.IsEbb() {
			at += beat.Period()
		}
		for at < end && yield(troupe.Point{Amount: beat.Amount, At: int32(at), Figure: beat.Figure}) {
			at += beat.Period()
		}
	}
}
