package load

import (
	"slices"

	"halvard.example/rollcall/keyset"
)

// Terms is what a census settles for the whole rehearsal.
type Terms struct {
	// No query is dropped before AmpleUntil.
	AmpleUntil int64
	// LeftOpen, unless nil, holds the Shortfalls of each site whose connections from before then are in the way.
	LeftOpen [][]Shortfall
	Crowds   []Crowd
}

// A Shortfall is a time in which only so many queries a second find a free connection.
type Shortfall struct {
	keyset.Span
	PerSecond int64
}

// Shortfalls spreads a site's free connections over its idle time from a second on, given those that were opened in
// each second of the idle time before. By no second has it given out more than have been free, and it gives them out
// as evenly as that allows.
func Shortfalls(site *keyset.Site, from int64, opened []Rate) (shortfalls []Shortfall) {
	free, open := make([]int64, len(opened)), Rate(0)
	for i, closing := range slices.Backward(opened) {
		free[i] = max(site.Connections-open.Whole(), 0)
		open += closing
	}
	for first, given := 0, int64(0); first < len(free); {
		least, until := site.Connections/site.Idle, 0
		for i := first; i < len(free); i++ {
			if even := (free[i] - given) / int64(i-first+1); even < least || even == least && until > 0 {
				least, until = even, i+1
			}
		}
		if until == 0 {
			break
		}
		span := keyset.Span{From: from + int64(first), To: from + int64(until)}
		shortfalls = append(shortfalls, Shortfall{span, least})
		first, given = until, given+least*(span.To-span.From)
	}
	return shortfalls
}

// Under returns the schedule by which lotteries are held. Only the free connections serve, until the others close.
func (s *Schedule) Under(t Terms) *Schedule {
	if t.LeftOpen == nil {
		return s
	}
	other := *s
	other.regimes = nil
	for _, rest := range s.regimes {
		for rest.From < rest.To {
			g := rest
			g.Sites = slices.Clone(g.Sites)
			for i, shortfalls := range t.LeftOpen {
				for _, short := range shortfalls {
					held, until := keyset.Within([]keyset.Span{short.Span}, g.From)
					if site := &g.Sites[i]; held && site.idle > 0 {
						site.taken = max(site.Capacity[keyset.TCP]-short.PerSecond, 0)
					}
					g.To = min(g.To, until)
				}
			}
			other.regimes, rest.From = append(other.regimes, g), g.To
		}
	}
	other.index()
	return &other
}

// Free returns what is left of a transport's capacity under the Terms.
func (s *Site) Free(transport keyset.Transport) int64 {
	if transport == keyset.TCP {
		return s.Capacity[transport] - s.taken
	}
	return s.Capacity[transport]
}
