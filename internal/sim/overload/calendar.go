package overload

import (
	"slices"
	"time"

	"halvard.example/rollcall/keyset"
)

// Calendar is all that counting needs to know of a rehearsal.
type Calendar struct {
	*keyset.Timeline
	// Ample is the shares of a root that answers everything while it is in service.
	Ample  *Shares
	census sample
	// discord holds the times in which a resolver may reject one site's set and accept another's.
	discord []keyset.Span
	// edges holds the start of each bin, and then the plan's end. No level is averaged over more than a bin.
	// Bins are short after each change of the keys, when resolvers begin or cease to fail.
	edges []int64
	// binOfBlock holds the bin at each multiple of longestBin.
	binOfBlock []int32
}

const (
	shortestBin = 64
	longestBin  = 1 << 16
)

// NewCalendar returns the calendar for so many resolvers. Nothing in it depends on what comes after its phase.
func NewCalendar(t *keyset.Timeline, resolvers int, discord []keyset.Span) *Calendar {
	edges := []int64{t.End}
	for _, phase := range t.Phases {
		edges = append(edges, phase.From)
	}
	for i := range t.Sites { // Those whom an outage holds up go on together.
		for _, outage := range slices.Concat(t.Sites[i].Outages[:]...) {
			edges = append(edges, outage.To)
		}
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
	c := &Calendar{Timeline: t, Ample: fixedShares(t, All), discord: discord, edges: slices.Compact(edges)}
	c.census = newSample(t, resolvers)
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

// bin returns the bin of a second of the plan.
func (c *Calendar) bin(second int64) int {
	bin := int(c.binOfBlock[second/longestBin])
	for c.edges[bin+1] <= second {
		bin++
	}
	return bin
}

// precision bounds the length of the slots over which the ends of a level's span are spread.
// Few resolvers have the same ends, but many have the same slots.
type precision struct{ shortest, longest int64 }

// slot returns the time over which to spread one end of a span. It is an eighth of the span's time in that phase,
// as far as the precision allows, and lies within one bin.
func (c *Calendar) slot(at int64, span keyset.Span, p precision) keyset.Span {
	const shortest, fewestPerSpan = 16, 8
	bin, phase := c.bin(at), c.Phases[c.PhaseAt(at)]
	length := min(span.To, phase.To) - max(span.From, phase.From)
	length = 1 << log2(max(min(length/fewestPerSpan, p.longest), p.shortest, shortest))
	from := at - at%length
	return keyset.Span{From: max(from, c.edges[bin]), To: min(from+length, c.edges[bin+1])}
}

func (c *Calendar) time(second int64) time.Time { return time.Unix(c.Start.Unix()+second, 0).UTC() }
