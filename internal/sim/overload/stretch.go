package overload

import (
	"cmp"
	"math"
	"slices"

	"halvard.example/rollcall/keyset"
)

const (
	// tolerance allows for the solver's rounding.
	tolerance = 1.05
	// deviations is so many that chance does not bring them about in the billion windows of a long plan.
	deviations = 7
	// longestWindow and sliceSeconds are powers of two.
	longestWindow = 1 << 12
	sliceSeconds  = 1 << 5
)

// A stretch holds what a lane served in some hours, and finds the window of them that is furthest over the capacity.
// It tries those whose length is a power of two, and that begin at a multiple of half of it.
//
// Most seconds have no counted fetch, so it works on slices of time. A long window is a sum of slices.
// A short one lies within two, and their seconds are looked at only if a bound cannot clear them.
type stretch struct {
	keyset.Span
	// allowed is the queries in a second.
	allowed float64
	// loads is in order of time, and has one more at the end of the span.
	loads  []steadyLoad
	slices []slice
	// fetches holds those of each second, and busy lists the seconds that have any.
	fetches []fetched
	busy    []uint16
	cells   []cell

	// over holds the windows that are over the capacity by more than chance.
	over  []excessWindow
	worst excessWindow
}

// steadyLoad is the load whose seconds are random, from a second on.
type steadyLoad struct {
	from int64
	// rate and lasting are as in the cell of one second.
	rate, lasting float64
	// home is how many of the answers that may have come from any site came from this one.
	home float64
}

// fetched is a count of fetches, and the sum of the squares of their weights.
type fetched struct{ count, squares float64 }

// A cell is the count of one second, or of a window of them.
type cell struct {
	served float64
	// squares is the variance that comes of each resolver's drawing by itself, and of the sample.
	squares float64
	// lasting is the variance in each second that the sample brings about in the same way in all of them.
	lasting float64
}

func (c cell) plus(o cell) cell {
	return cell{c.served + o.served, c.squares + o.squares, c.lasting + o.lasting}
}

type slice struct {
	cell
	extremes
	// load is the position of the steadyLoad at its start.
	load int
}

// extremes bounds the seconds of some time.
type extremes struct {
	// fetches is their sum, busiest the most in one second, and lightest the least mean weight in a second.
	fetches, busiest, lightest float64
	// rate is the highest steady one, and leastLasting the least of the seconds' lasting variances.
	rate, leastLasting float64
}

func (e *extremes) joined(o *extremes) extremes {
	return extremes{
		fetches: e.fetches + o.fetches, busiest: greater(e.busiest, o.busiest),
		lightest: lesser(e.lightest, o.lightest),
		rate:     greater(e.rate, o.rate), leastLasting: lesser(e.leastLasting, o.leastLasting),
	}
}

// greater and lesser are quicker than max and min, which also care for NaN and the sign of zero.
func greater(a, b float64) float64 {
	if a > b {
		return a
	}
	return b
}

func lesser(a, b float64) float64 {
	if a < b {
		return a
	}
	return b
}

// within reports whether whatever clears the other clears these.
func (e *extremes) within(o *extremes) bool {
	return e.fetches <= o.fetches && e.busiest <= o.busiest && e.lightest >= o.lightest &&
		e.rate <= o.rate && e.leastLasting >= o.leastLasting
}

type excessWindow struct {
	from, seconds int64
	served        float64
	// over is in standard deviations.
	over float64
}

// begin takes a span whose loads have been filled in, and has no fetches yet.
func (s *stretch) begin(span keyset.Span, capacity int64) {
	if s.fetches == nil {
		s.fetches = make([]fetched, longestBin)
	}
	for _, second := range s.busy {
		s.fetches[second] = fetched{}
	}
	s.busy = s.busy[:0]
	s.Span, s.allowed = span, times(tolerance, float64(capacity))
	s.loads = append(s.loads, steadyLoad{from: span.To})
	count := (span.To - span.From + sliceSeconds - 1) / sliceSeconds
	s.slices = slices.Grow(s.slices[:0], int(count))[:count]
	for load := range len(s.loads) - 1 {
		s.spreadLoad(load)
	}
}

// spreadLoad enters a steady load in its slices. It begins those that begin with it.
func (s *stretch) spreadLoad(load int) {
	p := &s.loads[load]
	over := func(seconds int64) cell {
		served := times(p.rate, float64(seconds))
		return cell{served, served, times(p.lasting, float64(seconds))}
	}
	whole := slice{over(sliceSeconds), extremes{lightest: math.MaxFloat32, rate: p.rate, leastLasting: p.lasting}, load}
	for at, end := p.from-s.From, s.loads[load+1].from-s.From; at < end; {
		in, next := &s.slices[at/sliceSeconds], min(at-at%sliceSeconds+sliceSeconds, end)
		if at%sliceSeconds == 0 {
			*in = whole
			if next-at < sliceSeconds {
				in.cell = over(next - at)
			}
		} else {
			in.cell = in.plus(over(next - at))
			in.rate, in.leastLasting = greater(in.rate, p.rate), lesser(in.leastLasting, p.lasting)
		}
		at = next
	}
}

// loadAt returns the one in force at a second.
func (s *stretch) loadAt(at int64) *steadyLoad {
	load := s.slices[(at-s.From)/sliceSeconds].load
	for s.loads[load+1].from <= at {
		load++
	}
	return &s.loads[load]
}

// add enters fetches in some seconds a period apart. Those that are not pinned come before settleHomes, and the
// others after it.
func (s *stretch) add(first, end, period int64, f fetched) {
	for at := first - s.From; at < end-s.From; at += period {
		second := &s.fetches[at]
		if second.squares == 0 {
			s.busy = append(s.busy, uint16(at))
		}
		second.count, second.squares = second.count+f.count, second.squares+f.squares
	}
}

// settleHomes leaves, of the fetches so far, the part that this site answered.
func (s *stretch) settleHomes() {
	if !slices.ContainsFunc(s.loads[:len(s.loads)-1], func(l steadyLoad) bool { return l.home != 1 }) {
		return
	}
	s.busy = slices.DeleteFunc(s.busy, func(at uint16) bool {
		second, home := &s.fetches[at], s.loadAt(s.From+int64(at)).home
		*second = fetched{times(home, second.count), times(home, second.squares)}
		return second.squares == 0
	})
}

// sumFetches enters them in their slices.
func (s *stretch) sumFetches() {
	for _, at := range s.busy {
		second, in := s.fetches[at], &s.slices[at/sliceSeconds]
		in.served, in.squares = in.served+second.count, in.squares+second.squares
		in.fetches += second.count
		in.busiest, in.lightest = greater(in.busiest, second.count), lesser(in.lightest, second.squares/second.count)
	}
}

// worstWindow returns the one that is furthest over the capacity, if any is by more than chance.
func (s *stretch) worstWindow() (excessWindow, bool) {
	s.sumFetches()
	s.worst = excessWindow{over: deviations}
	s.cells, s.over = s.cells[:0], s.over[:0]
	for i := range (s.To - s.From) / sliceSeconds {
		s.cells = append(s.cells, s.slices[i].cell)
	}
	s.tryCells(s.From, sliceSeconds, longestWindow)

	var cleared extremes
	for i := range s.slices {
		both := s.slices[i].extremes
		if i+1 < len(s.slices) {
			both = both.joined(&s.slices[i+1].extremes)
		}
		switch {
		case both.within(&cleared):
		case !s.mayExceed(&both):
			cleared = both
		default:
			s.trySeconds(s.From + int64(i)*sliceSeconds)
		}
	}
	return s.worst, s.worst.seconds > 0
}

// mayExceed is false if no window of a slice's length or less can be too far over the capacity.
//
// More steady load only adds to the excess and thins the variance. Each further fetch adds more to the excess than
// to its spread. So the part of the excess that is steady is judged without any fetch, and the rest with all.
func (s *stretch) mayExceed(e *extremes) bool {
	const roundingMargin = 0.999
	for seconds := 1.0; seconds <= sliceSeconds; seconds *= 2 {
		allowed, steady := times(s.allowed, seconds), times(e.rate, seconds)
		fetches := lesser(e.fetches, times(e.busiest, seconds))
		served := steady + fetches
		if served <= allowed {
			continue
		}
		lasting, above := times(times(e.leastLasting, seconds*seconds), allowed/served), greater(steady-allowed, 0)
		weight := (steady + times(e.lightest, fetches)) / served
		over := above/spread(1, allowed, lasting) + (served-allowed-above)/spread(weight, allowed, lasting)
		if over > deviations*roundingMargin {
			return true
		}
	}
	return false
}

// spread is that of a site that serves just what is allowed. A count of few has a longer tail than that says.
func spread(weight, allowed, lasting float64) float64 {
	return math.Sqrt(times(weight, allowed+weight) + lasting)
}

// trySeconds tries the short windows within two slices.
func (s *stretch) trySeconds(from int64) {
	s.cells = slices.Grow(s.cells[:0], 2*sliceSeconds)
	for at := from; at < min(from+2*sliceSeconds, s.To); at++ {
		p, f := s.loadAt(at), s.fetches[at-s.From]
		s.cells = append(s.cells, cell{f.count + p.rate, f.squares + p.rate, p.lasting})
	}
	s.tryCells(from, 1, sliceSeconds)
}

// tryCells tries the windows up to some length, in cells of some seconds each. It uses them up.
func (s *stretch) tryCells(from, each, longest int64) {
	cells := s.cells
	for i, c := range cells {
		if c.served > times(s.allowed, float64(each)) {
			s.try(c, from+int64(i)*each, each)
		}
	}
	for half := each; half < longest && len(cells) > 1; half *= 2 {
		allowed := times(s.allowed, float64(2*half))
		for i := 1; i < len(cells); i++ {
			both := cells[i-1].plus(cells[i])
			if both.served > allowed {
				s.try(both, from+int64(i-1)*half, 2*half)
			}
			if i%2 == 1 {
				cells[i/2] = both
			}
		}
		cells = cells[:len(cells)/2]
	}
}

// try keeps a window that is over the capacity if it is the worst. Of equal ones that is the shortest and first.
func (s *stretch) try(c cell, from, seconds int64) {
	allowed := times(s.allowed, float64(seconds))
	lasting := times(times(c.lasting, float64(seconds)), allowed/c.served)
	over := (c.served - allowed) / spread(c.squares/c.served, allowed, lasting)
	if over >= deviations {
		s.over = append(s.over, excessWindow{from, seconds, c.served, over})
	}
	if over < s.worst.over {
		return
	}
	if over > s.worst.over || cmp.Or(cmp.Compare(seconds, s.worst.seconds), cmp.Compare(from, s.worst.from)) < 0 {
		s.worst = excessWindow{from, seconds, c.served, over}
	}
}
