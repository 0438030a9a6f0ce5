package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/verdict"
)

// An attempt is the present try of a fetch, of a Resolver or a Runner.
type attempt struct {
	// While pending is set, the timer is due when a try reaches a site by some way. It stands for so many queries.
	pending            bool
	try, queries, site uint8
	way                load.Way
	// mostQueries bounds those of the next try, should this one be dropped.
	mostQueries uint8
}

// turnTo sends it to a site by some way.
func (a *attempt) turnTo(route *load.Route, g *load.Regime, site int, way load.Way, backsOff bool) {
	asked := &g.Sites[site]
	a.site, a.way = uint8(site), way
	a.pending, a.mostQueries = way&(asked.Out|asked.Refuses) == 0, 0
	if !asked.DropsOverUDP(way) {
		a.queries = 0
	} else if !backsOff {
		a.mostQueries = route.Queries
	}
}

// meetSilence follows a try that has no lot, and returns why.
func (a *attempt) meetSilence(asked *load.Site) verdict.Cause {
	if a.way&asked.Out != 0 {
		return verdict.RootOutage
	}
	a.queries = a.mostQueries
	return verdict.Overload
}

// weight returns the load of any try but the first.
func (a *attempt) weight() uint32 { return uint32(max(a.queries, 1)) * uint32(load.PerSecond) }

// draw settles the try that is pending. It returns the shares with which that goes so. If they hold All, it has won.
func (a *attempt) draw(s *load.Shares, lots load.Lots, now int64) load.Band {
	lot := lots.Of(now)
	if a.queries > 1 {
		lot /= load.Share(a.queries)
	}
	band, queries := s.Try(int(a.site), a.way, now, lot, a.mostQueries)
	if band.Most != load.All {
		a.queries = queries
	}
	return band
}

// told returns what a Wire is told of that.
func (a *attempt) told(kind Event, band load.Band, now int64) load.Draw {
	var answered uint8
	if band.Most == load.All && a.try == 0 {
		answered = uint8(kind) + 1
	}
	return load.Draw{At: int32(now), Band: band, Aim: load.Aim{Site: a.site, Way: a.way, Answered: answered}}
}

// survives reports whether loss spares the reply to a try after a drop.
func survives(lots load.Lots, now, lossPPB int64) bool {
	return lossPPB == 0 || !lots.Key(now).For(purposeLoss).Chance(0, lossPPB)
}

// triesAfterDrop returns how many a fetch then has. Those count too that loss took before its first reply.
func triesAfterDrop(route *load.Route, draws draw.Key, lossPPB int64) uint8 {
	if lossPPB == 0 {
		return route.Tries
	}
	lost := draws.For(purposeLoss).Geometric(1, max(draw.Billion-lossPPB, 1))
	if lost == 0 {
		return route.Tries
	}
	return route.Tries - uint8(lost%int64(route.Tries))
}
