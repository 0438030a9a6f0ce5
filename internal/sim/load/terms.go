package load

import (
	"slices"

	"halvard.example/rollcall/keyset"
)

// Terms is what a census settles for the whole rehearsal.
type Terms struct {
	// No query is dropped before AmpleUntil.
	AmpleUntil int64
	// LeftOpen, unless nil, holds each site's connections from before then that are in the way.
	LeftOpen []int64
	Crowds   []Crowd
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
			for i, open := range t.LeftOpen {
				planned, site := &s.Sites[i], &g.Sites[i]
				closing := keyset.Span{From: t.AmpleUntil, To: t.AmpleUntil + planned.Idle}
				held, until := keyset.Within([]keyset.Span{closing}, g.From)
				if held && site.idle > 0 {
					site.taken = max(site.Capacity[keyset.TCP]-max(planned.Connections-open, 0)/site.idle, 0)
				}
				g.To = min(g.To, until)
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
