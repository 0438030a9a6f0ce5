package load

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// Slot is the seconds between two samples of the background load. It is longer
// than any fetch, so a sample is known by the time that the next slot starts.
const Slot = 2048

// wholeAttempt is the fixed-point unit of rates. An attempt is spread evenly
// over its period, so that a series is a constant rate.
const wholeAttempt = 1 << 26

// longestSpread is the longest period that adds to a rate. It is RFC 5011's longest, and rarer attempts are negligible.
const longestSpread = 15 * day

// Memory is how long an attempt can affect the rates measured after it.
const Memory = longestSpread + 2*Slot

func rateOf(period int64) int64 {
	if period > longestSpread {
		return 0
	}
	return int64(wholeAttempt / uint32(period))
}

// Background holds the change in one lane's background load at the start of each slot.
type Background []int64

// NewBackground returns no load, for a plan of the given length.
func NewBackground(end int64) Background { return make(Background, end/Slot+2) }

// Add adds a series.
func (b Background) Add(first, period, count int64) {
	last := int64(len(b) - 1)
	b[min(first/Slot+1, last)] += rateOf(period)
	b[min((first+count*period)/Slot+1, last)] -= rateOf(period)
}

// Rates holds one lane's background load at the start of each slot.
type Rates []int64

// Background returns each lane's background load.
func (l *Layout) Background(r Reading) []Rates {
	all := make([]Rates, len(l.lanes))
	r.eachLane(func(lane resolver.Lane) {
		rates := Rates(NewBackground(l.world.End))
		addPacked(rates, r[lane].Background)
		for slot := range rates[1:] {
			rates[slot+1] += rates[slot]
		}
		all[lane] = rates
	})
	return all
}

// Highest returns the most attempts a second in a span, rounded, and when.
func (r Rates) Highest(span keyset.Span) (attempts, at int64) {
	// The last sample may count fetches that a later step would have changed.
	for second := (span.From/Slot + 1) * Slot; second+Slot <= span.To; second += Slot {
		if rounded := (r[second/Slot] + wholeAttempt/2) / wholeAttempt; rounded > attempts {
			attempts, at = rounded, second
		}
	}
	return attempts, at
}

// Spared returns the share of attempts that a lane serves beside a rate of
// background load. It is rounded down to a quarter of a halving, so that one
// resolver's fate seldom moves it.
func Spared(rate, capacity int64) uint32 {
	if capacity == 0 || rate/wholeAttempt < capacity || rate == capacity*wholeAttempt {
		return resolver.AllSpared
	}
	step := draw.Log2(2) / 4
	excess := draw.Log2(uint64(rate)) - draw.Log2(uint64(capacity*wholeAttempt))
	return uint32(draw.Scale(resolver.AllSpared, -(excess/step+1)*step))
}

// Pressure holds, for each lane, the seconds at which the share that it spares changes, and the new share.
type Pressure Cutoffs

// Pressure returns the pressure to which the background load gives rise one slot
// later. Before the second from, it is the earlier pressure.
func (l *Layout) Pressure(earlier Pressure, from int64, background []Rates) Pressure {
	p := make(Pressure, len(background))
	for lane := range resolver.Lane(len(background)) {
		p[lane] = slices.Clone(earlier[lane][:position(earlier[lane], from)])
		previous, _ := earlier.Spared(lane, from-1)
		for slot := max((from+Slot-1)/Slot, 1); slot*Slot < l.world.End; slot++ {
			if share := Spared(background[lane][slot-1], l.world.Capacity(lane)); share != previous {
				p[lane], previous = append(p[lane], Cutoff{int32(slot * Slot), share}), share
			}
		}
	}
	return p
}

// Spared implements model.Pressure.
func (p Pressure) Spared(lane resolver.Lane, now int64) (share uint32, until int64) {
	changes := p[lane]
	next := position(changes, now+1)
	share, until = resolver.AllSpared, keyset.Never
	if next > 0 {
		share = changes[next-1].Draw
	}
	if next < len(changes) {
		until = int64(changes[next].Second)
	}
	return share, until
}

// Seconds returns how long a lane is under pressure within a span.
func (p Pressure) Seconds(lane resolver.Lane, span keyset.Span) (seconds int64) {
	for now := span.From; now < span.To; {
		share, until := p.Spared(lane, now)
		if share != resolver.AllSpared {
			seconds += min(until, span.To) - now
		}
		now = until
	}
	return seconds
}

// Outside leaves out the changes that hold only in the spans, which are those in a span that runs to the end.
func (p Pressure) Outside(spans Spans, end int64) Pressure {
	outside := slices.Clone(p)
	for lane, s := range spans {
		if last := len(s) - 1; last >= 0 && s[last].To >= end {
			outside[lane] = p[lane][:position(p[lane], s[last].From)]
		}
	}
	return outside
}

// None reports whether no lane is ever under pressure.
func (p Pressure) None() bool {
	return !slices.ContainsFunc(p, func(changes []Cutoff) bool { return len(changes) > 0 })
}

// Equal reports whether two pressures are the same.
func (p Pressure) Equal(other Pressure) bool { return slices.EqualFunc(p, other, slices.Equal) }

// Congestion is all that resolvers share. Given it, any one of them can be simulated alone.
type Congestion struct {
	Cutoffs  Cutoffs
	Pressure Pressure
}

// Encode returns the canonical bytes of the congestion within a span.
func (c Congestion) Encode(span keyset.Span) []byte {
	return slices.Concat(c.Cutoffs, Cutoffs(c.Pressure)).Encode(span)
}

// DecodeCongestion joins what Encode wrote for consecutive spans.
func DecodeCongestion(lanes int, parts ...[]byte) (Congestion, error) {
	both, err := DecodeCutoffs(2*lanes, parts...)
	if err != nil {
		return Congestion{}, err
	}
	return Congestion{both[:lanes], Pressure(both[lanes:])}, nil
}
