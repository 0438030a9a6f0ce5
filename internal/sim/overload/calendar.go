package overload

import (
	"slices"

	"halvard.example/rollcall/keyset"
)

// Calendar cuts a plan into the bins over which steady load is averaged.
// They are short after each change of the keys, when resolvers begin or cease to fail.
type Calendar struct {
	*keyset.Timeline
	// edges holds the start of each bin, and then the plan's end.
	edges []int64
	// binOfBlock holds the bin at each multiple of longestBin.
	binOfBlock []int32
}

const (
	shortestBin = 64
	longestBin  = 1 << 16
)

// NewCalendar returns a timeline's calendar. No bin depends on what comes after its phase.
func NewCalendar(t *keyset.Timeline) *Calendar {
	edges := []int64{t.End}
	for _, phase := range t.Phases {
		edges = append(edges, phase.From)
	}
	for at := int64(0); at < t.End; at += longestBin {
		edges = append(edges, at)
	}
	for _, at := range turningPoints(t) {
		edges = append(edges, at)
		for after := int64(shortestBin); after < longestBin; after *= 4 {
			edges = append(edges, at+after)
		}
	}
	edges = slices.DeleteFunc(edges, func(at int64) bool { return at < 0 || at > t.End })
	slices.Sort(edges)
	c := &Calendar{Timeline: t, edges: slices.Compact(edges)}
	for bin, at := range c.edges {
		if at%longestBin == 0 {
			c.binOfBlock = append(c.binOfBlock, int32(bin))
		}
	}
	return c
}

// turningPoints returns when the keys change, and when signatures lapse or are made good.
func turningPoints(t *keyset.Timeline) (points []int64) {
	const mostPoints = 500 // Beyond that, signatures lapse in every signing cycle.
	for i := 0; i < len(t.Sets) && len(points) < mostPoints; i++ {
		set := &t.Sets[i]
		if i > 0 && (!set.SameKeys(&t.Sets[i-1]) || t.Sets[i-1].Expiration < set.From) {
			points = append(points, set.From)
		}
		if i+1 == len(t.Sets) || set.Expiration < t.Sets[i+1].From {
			points = append(points, set.Expiration+1)
		}
	}
	return points
}

func (c *Calendar) bins() int { return len(c.edges) - 1 }

// bin returns the bin of a second of the plan.
func (c *Calendar) bin(second int64) int {
	bin := int(c.binOfBlock[second/longestBin])
	for c.edges[bin+1] <= second {
		bin++
	}
	return bin
}
