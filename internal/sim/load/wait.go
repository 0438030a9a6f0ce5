package load

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
)

// LongPause is the least pause after a defeat that is kept to the second, so that the losers of a burst come back
// as one. A resolver with a shorter one makes a Wait.
const LongPause = input.Minute

// A Wait draws when the first is answered of queries that come at a steady rate. Each draw stands for all the queries
// since the last, and has so many times the chance. The draws grow sparser as the wait goes on, so a long one costs
// little, and they come close again with each Regime.
type Wait struct {
	// Due is the second of the next draw, which stands for those from last on.
	Due, last, since int32
	// least is the shortest gap, until the Regime ends.
	least int32
}

// drawsPerAge makes each gap that part of the wait so far. A wait is late by half a gap if the overload ends at once.
const drawsPerAge = 16

// An Asker is who waits. Its queries go as any of a route's tries would.
type Asker struct {
	Route *Route
	Rate  Rate
	Lots  Lots
	// regime is the last that it has met.
	regime *Regime
}

func (a *Asker) regimeAt(s *Schedule, now int64) *Regime {
	if a.regime == nil || !a.regime.Contains(now) {
		a.regime = s.RegimeAt(now)
	}
	return a.regime
}

// NewWait begins one in a second, with a LastingGap or zero.
func NewWait(s *Schedule, a *Asker, now, gap int64) Wait {
	w := Wait{Due: int32(now), since: int32(now), least: int32(gap)}
	w.next(s, a, a.Lots.Key(now))
	return w
}

// LastingGap returns how sparse the draws of a wait may be from its beginning, or zero. That takes an overload which
// has long been as deep at every site that a route may ask: a gap is no more of its age than of a wait's, and has at
// most a chance of one in three. So a starved site costs a few draws for each answer, however long they take.
// The age counts only within the Regime, whose end may belong to a later phase and must make no difference.
// It tells a wire, unless that is nil, which shares it has gone by.
func (s *Shares) LastingGap(a *Asker, now int64, wire Wire) (gap int64) {
	const shortest, growth, oneIn = 64, 4, 3
	route, rate := a.Route, a.Rate
	g := a.regimeAt(s.Schedule, now)
	for next := max(shortest, int64(drawsPerAge*PerSecond/rate)); now-drawsPerAge*next >= g.From; next *= growth {
		most := Share(Rate(All) * PerSecond / (oneIn * rate * Rate(next)))
		if !s.wasStarved(route, g, most, now-drawsPerAge*next, wire) || !s.wasStarved(route, g, most, now-next, wire) {
			break
		}
		gap = next
	}
	return gap
}

func (s *Shares) wasStarved(route *Route, g *Regime, most Share, at int64, wire Wire) bool {
	for site := range g.Sites {
		if site != int(route.Home) && (route.Pinned || g.pull(route, 0, site) == 0) {
			continue
		}
		d := s.Draw(site, route.Way(int(route.Tries)-1, &g.Sites[site]), at, most)
		if wire != nil {
			wire.Draw(d)
		}
		if d.Won() {
			return false
		}
	}
	return true
}

// next moves on from the draw that was due, given the key of that second.
func (w *Wait) next(s *Schedule, a *Asker, key draw.Key) {
	for {
		now := int64(w.Due)
		gap := max(int64(w.Due-w.since)/drawsPerAge, int64(w.least))
		if Rate(gap)*a.Rate < PerSecond {
			gap = int64((PerSecond + a.Rate - 1) / a.Rate)
		}
		if gap > 1 {
			gap += key.Below(0, gap|1) - gap/2
		}
		until := a.regimeAt(s, now+1).To
		if now+gap < until {
			w.last, w.Due = w.Due, int32(now+gap)
			return
		}
		w.Due, w.since = int32(until-1), int32(until-1)
		w.least, key = 0, a.Lots.Key(until-1)
	}
}

// Draw makes the one that is due, and moves on. It reports false if no site that the route may ask is in service.
func (w *Wait) Draw(s *Shares, a *Asker) (d Draw, inService bool) {
	now, route := int64(w.Due), a.Route
	g, key := a.regimeAt(s.Schedule, now), a.Lots.Key(now)
	queries := a.Rate * Rate(w.Due-w.last)
	w.next(s.Schedule, a, key)
	site, try := int(route.Home), int(key.Below(1, int64(route.Tries)))
	if home := &g.Sites[site]; !route.Pinned && (try%2 == 1 || home.Out != 0 && route.Way(try, home)&home.Out != 0) {
		site = g.Elsewhere(route, try, key, 2)
	}
	asked := &g.Sites[site]
	way := route.Way(try, asked)
	if way&(asked.Out|asked.Refuses) != 0 {
		return Draw{}, way&asked.Out == 0
	}
	return s.Draw(site, way, now, Share(min(Rate(lotOf(key))*PerSecond/queries, Rate(All-1)))), true
}

// MaySettle reports whether every Wait has ended by a second, unless there are drops from an earlier one on.
func (s *Shares) MaySettle(at, knownUntil int64) bool {
	const afterwards = input.Day
	overloaded := max(at-s.NextDropAnywhere(s.Origin), 0)
	since := max(at-afterwards-2*overloaded/drawsPerAge, s.RegimeAt(at-afterwards).From)
	return s.NextDropAnywhere(since) >= knownUntil
}
