package judge

import (
	"slices"

	"halvard.example/rollcall/report"
)

const curveParts = 48

// A curve divides a phase into parts, shortest at its start, and keeps the worst minute of each.
// So no peak falls between its points.
type curve struct {
	frame *Frame
	// starts holds the first second of each part, and worst the minute that each part begun so far will show.
	starts []int64
	worst  []stretch
}

func newCurve(f *Frame) *curve {
	c, lastMinute := &curve{frame: f}, f.minuteOf(f.phase.To-1)
	// The first minute and the last are each a part.
	for i := range int64(curveParts + 1) {
		c.starts = append(c.starts, f.minuteStart(lastMinute*i*i/(curveParts*curveParts)))
	}
	c.starts = append(c.starts, f.minuteStart(1))
	slices.Sort(c.starts)
	c.starts = slices.Compact(c.starts)
	return c
}

func (c *curve) pass(s *stretch) {
	next := len(c.worst)
	if begunEarlier := next == len(c.starts) || c.starts[next] > s.From; begunEarlier && s.worseThan(&c.worst[next-1]) {
		c.worst[next-1] = *s
	}
	for ; next < len(c.starts) && c.starts[next] < s.To; next++ {
		c.worst = append(c.worst, *s)
		c.worst[next].From = c.starts[next]
	}
}

func (s *stretch) worseThan(other *stretch) bool {
	order := mean{s.failing.users, s.seconds}.compare(mean{other.failing.users, other.seconds})
	return order > 0 || order == 0 && s.failing.resolvers*other.seconds > other.failing.resolvers*s.seconds
}

// points returns the curve. It includes the peak that the limits saw, which an excepted cause may dwarf.
func (c *curve) points(peak worstSpan) []report.Point {
	shown := c.worst
	if peak.rule != "" {
		at, found := slices.BinarySearchFunc(shown, peak.span.From,
			func(s stretch, from int64) int { return int(s.From - from) })
		if !found {
			shown = slices.Insert(shown, at, peak.stretch)
		}
	}
	points := make([]report.Point, len(shown))
	for i, s := range shown {
		points[i] = report.Point{
			At:        c.frame.Time(s.From),
			Resolvers: mean{s.failing.resolvers, s.seconds}.roundedUp(),
			Users:     mean{s.failing.users, s.seconds}.roundedUp(),
		}
	}
	return points
}
