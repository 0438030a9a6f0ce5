package load

import (
	"slices"
	"sync"

	"halvard.example/rollcall/internal/model"
	"halvard.example/rollcall/internal/root"
)

// Survey says what a Meter measures.
type Survey struct {
	Bounds, Daily bool
	// Counted is where every second is counted. It may be nil.
	Counted Spans
}

// Meter takes a survey of the attempts of some resolvers. Use one for each goroutine.
type Meter struct {
	layout         *Layout
	survey         Survey
	lanes          []laneMeter
	windows, pages int
}

type laneMeter struct {
	layout         laneLayout
	counted        []root.Span
	bounds, census []periodRows
	daily          []int64
}

// NewMeter starts a survey.
func NewMeter(l *Layout, s Survey) *Meter {
	m := &Meter{layout: l, survey: s, lanes: make([]laneMeter, len(l.lanes)), windows: l.windows(), pages: l.pages()}
	for lane := range m.lanes {
		m.lanes[lane].layout = l.lanes[lane]
		if s.Counted != nil {
			m.lanes[lane].counted = s.Counted[lane]
		}
		if s.Daily {
			m.lanes[lane].daily = make([]int64, 2*len(l.days))
		}
	}
	return m
}

// Add implements model.Meter.
func (m *Meter) Add(lane model.Lane, first, period, count int64) {
	l := &m.lanes[lane]
	if m.survey.Bounds {
		l.bound(m.windows, first, period, count)
	}
	if len(l.counted) > 0 {
		l.enrol(m.pages, first, period, count)
	}
	if m.survey.Daily {
		rate := int64(wholeAttempt / uint32(period))
		m.changeRate(l.daily, first, rate)
		m.changeRate(l.daily, first+count*period, -rate)
	}
}

// wholeAttempt is the fixed-point unit of daily counts. An attempt is spread
// evenly over its period, so that a series is a constant rate.
const wholeAttempt = 1 << 26

// changeRate keeps two numbers for each day: what the change adds to the rest of it, and to the rate of the next.
func (m *Meter) changeRate(daily []int64, at, change int64) {
	if at < m.layout.world.End {
		i := m.layout.dayOf(at)
		daily[2*i] += change * (m.layout.days[i+1] - at)
		daily[2*i+1] += change
	}
}

// Reading is what meters measured, by lane. Readings of different resolvers can be merged.
type Reading []LaneReading

// LaneReading is one lane of a Reading.
type LaneReading struct {
	Bounds, Census Rows
	Daily          []int64
}

// Reading ends the survey.
func (m *Meter) Reading() Reading {
	reading := make(Reading, len(m.lanes))
	for lane, l := range m.lanes {
		reading[lane] = LaneReading{Bounds: packAll(l.bounds), Census: packAll(l.census), Daily: l.daily}
	}
	return reading
}

// Merge adds another reading of the same survey.
func (r Reading) Merge(other Reading) {
	for lane := range other {
		r[lane].Bounds = r[lane].Bounds.with(other[lane].Bounds)
		r[lane].Census = r[lane].Census.with(other[lane].Census)
		for i, n := range other[lane].Daily {
			r[lane].Daily[i] += n
		}
	}
}

// Compact makes a merged reading smaller, to send it on.
func (r Reading) Compact() {
	r.eachLane(func(lane model.Lane) {
		r[lane].Bounds.compact(mostColumns)
		r[lane].Census.compact(1 << pageBits)
	})
}

func (r Reading) eachLane(do func(model.Lane)) {
	var group sync.WaitGroup
	for lane := range model.Lane(len(r)) {
		group.Go(func() { do(lane) })
	}
	group.Wait()
}

// Suspects returns the times that the bounds cannot clear, and whether a lane may be over its capacity in them.
func (l *Layout) Suspects(r Reading) (spans Spans, mayOverload bool) {
	spans, highest := make(Spans, len(r)), make([]int64, len(r))
	r.eachLane(func(lane model.Lane) { spans[lane], highest[lane] = l.suspects(l.lanes[lane], r[lane].Bounds) })
	for lane := range model.Lane(len(r)) {
		mayOverload = mayOverload || highest[lane] > l.world.Capacity(lane)
	}
	return spans, mayOverload
}

// Busy holds each lane's seconds above its threshold, in order. It may be nil.
type Busy [][]Second

// Busy returns the busy seconds among those counted.
func (l *Layout) Busy(r Reading, counted Spans) Busy {
	busy := make(Busy, len(l.lanes))
	if !counted.Empty() {
		r.eachLane(func(lane model.Lane) { busy[lane] = busySeconds(counted[lane], r[lane].Census, l.Threshold(lane)) })
	}
	return busy
}

// With adds the busy seconds of other spans.
func (b Busy) With(other Busy) Busy {
	if b == nil {
		return other
	}
	for lane, seconds := range other {
		if len(seconds) > 0 {
			b[lane] = append(b[lane], seconds...)
			slices.SortFunc(b[lane], func(x, y Second) int { return int(x.At - y.At) })
		}
	}
	return b
}

// Daily returns a lane's attempts in each day of a phase.
func (l *Layout) Daily(r Reading, lane model.Lane, phase root.Span) []int64 {
	counts, daily := []int64{}, r[lane].Daily
	var rate int64
	for i := 0; l.days[i] < phase.To; i++ {
		if l.days[i] >= phase.From {
			counts = append(counts, (daily[2*i]+rate*(l.days[i+1]-l.days[i])+wholeAttempt/2)/wholeAttempt)
		}
		rate += daily[2*i+1]
	}
	return counts
}
