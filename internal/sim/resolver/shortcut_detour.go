package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// BeSafe tells the resolver what NextRisk has found for another with the same UsualErrand.
func (r *Resolver) BeSafe(span keyset.Span) { r.safe = span }

// DetourUntil returns by when an outage of its home is over, with all the fetches that it has delayed, if another site
// is sure to answer each of those at the second try. Otherwise it returns the second that it is given.
func (r *Resolver) DetourUntil(from int64) int64 {
	if r.route.Pinned || r.route.Tries < 2 || from >= r.World.End {
		return from
	}
	until := from
	for now := from; now == from || now < min(until, r.World.End); {
		g := r.Shares.RegimeAt(now)
		if !r.hasOtherSite(g) {
			return from
		}
		now = min(g.To, r.World.End)
		if g.Sites[r.route.Home].Out != 0 {
			until = now + int64(r.route.Gap)
		}
	}
	// While the sites differ, a try may go on to any of them.
	if differ, changes := keyset.Within(r.World.Discord, from); differ || changes < until ||
		r.Shares.NextDropAnywhere(from) < until {
		return from
	}
	return until
}

// hasOtherSite reports whether one besides its home is in service, and none refuses a try.
func (r *Resolver) hasOtherSite(g *load.Regime) (has bool) {
	for i := range g.Sites {
		site := &g.Sites[i]
		if site.Refuses != 0 {
			return false
		}
		has = has || i != int(r.route.Home) && site.Share > 0 && site.Out == 0
	}
	return has
}

// StartsApart reports whether no restart that repeats cuts short the first fetch of another, in a detour.
func (r *Resolver) StartsApart(detour keyset.Span) bool {
	const mostStarts = 64
	var restart population.RestartCursor
	r.restarts.Seek(&restart, detour.From)
	for starts := 0; restart.Next < detour.To; starts++ {
		last := restart.Next
		r.restarts.Seek(&restart, last+1)
		if restart.Next <= last+int64(r.route.Gap) || starts == mostStarts {
			return false
		}
	}
	return true
}
