package load

import (
	"math/bits"
	"slices"

	"halvard.example/rollcall/keyset"
)

// Floods is what a resolver sends as rates. Two of them can be compared, and the zero value is nothing.
type Floods struct {
	Route Route
	// Home goes to its home site. Each round of Turns queries of InTurn goes from site to site.
	Home, InTurn Rate
	Turns        uint8
	// Keeps is the seconds for which each query leaves its connection open. Those in Doubt count as never closing it.
	Keeps uint16
	// Retries goes as the route's tries do.
	Retries Rate
	// Busy goes to its home site until one is answered, from BusySince and again with each later Regime.
	Busy      Rate
	BusySince int64
	BusyLots  Lots
	Doubt     Doubt
}

// Doubt is the most that a resolver may be sending besides, where that is not known.
type Doubt struct {
	// Route is that of its queries, but for its home. Those may go to any of Sites, and so count at each.
	Route Route
	Sites uint64
	Rate  Rate
	// InTurn and Turns are as in Floods.
	InTurn Rate
	Turns  uint8
}

// A Flow is the part of a resolver's floods that loads one site in one way.
type Flow struct {
	Rate     Rate
	Site     uint8
	Way      Way
	Doubtful bool
}

// A Stream follows some Floods through time.
type Stream struct {
	// Flows holds until the second Until.
	Flows []Flow
	Until int64
	// Earlier holds the draws that Begin made for the seconds before its own.
	Earlier []Draw

	floods Floods
	regime *Regime
	busy   Wait
	asking bool
}

// Begin replaces the floods from a second on.
func (s *Stream) Begin(shares *Shares, from int64, floods *Floods) {
	s.Earlier = s.Earlier[:0]
	if *floods == (Floods{}) {
		s.Flows, s.Until = s.Flows[:0], keyset.Never
		return
	}
	s.floods = *floods
	s.enter(shares, from)
	for s.asking && int64(s.busy.Due) < from {
		s.Earlier = append(s.Earlier, s.draw(shares))
	}
	s.spread()
	s.setUntil()
}

// Advance moves on to the second Until, and reports whether the flows may have changed.
// It reads no share of that second or later. It also returns any draw that it made, or one without a Way.
func (s *Stream) Advance(shares *Shares) (changed bool, d Draw) {
	if s.asking && int64(s.busy.Due) < s.Until {
		d = s.draw(shares)
		changed = !s.asking
	}
	if s.Until == s.regime.To {
		s.enter(shares, s.Until)
		changed = true
	}
	if changed {
		s.spread()
	}
	s.setUntil()
	return changed, d
}

func (s *Stream) enter(shares *Shares, now int64) {
	f := &s.floods
	s.regime, s.asking = shares.RegimeAt(now), f.Busy > 0
	if s.asking {
		since := max(f.BusySince, s.regime.From-1, shares.Origin-1)
		s.busy = NewWait(shares.Schedule, &Asker{Rate: f.Busy, Lots: f.BusyLots, regime: s.regime}, since, 0)
	}
}

func (s *Stream) draw(shares *Shares) Draw {
	f, route := &s.floods, s.floods.Route
	route.Tries = 1
	d, _ := s.busy.Draw(shares, &Asker{&route, f.Busy, f.BusyLots, s.regime})
	s.asking = !d.Won()
	return d
}

func (s *Stream) setUntil() {
	s.Until = s.regime.To
	if s.asking {
		s.Until = min(s.Until, int64(s.busy.Due)+1)
	}
}

// spread works out the flows of the present regime.
func (s *Stream) spread() {
	f := &s.floods
	s.Flows = s.Flows[:0]
	s.toHome(&f.Route, 0, Flow{Rate: f.Home})
	if s.asking {
		s.toHome(&f.Route, 0, Flow{Rate: f.Busy})
	}
	s.inTurn(f.Route, f.Turns, Flow{Rate: f.InTurn})
	s.inTurn(f.Doubt.Route, f.Doubt.Turns, Flow{Rate: f.Doubt.InTurn, Doubtful: true})
	if f.Retries > 0 {
		s.retry()
	}
	route := f.Doubt.Route
	for sites := f.Doubt.Sites; sites != 0; sites &= sites - 1 {
		route.Home = uint8(bits.TrailingZeros64(sites))
		s.toHome(&route, 0, Flow{Rate: f.Doubt.Rate, Doubtful: true})
	}
}

func (s *Stream) inTurn(route Route, turns uint8, flow Flow) {
	home := route.Home
	flow.Rate /= Rate(max(turns, 1))
	for ; turns > 0; route.Home = uint8((int(route.Home) + 1) % len(s.regime.Sites)) {
		if route.Home == home || s.regime.Sites[route.Home].Share > 0 {
			s.toHome(&route, 0, flow)
			turns--
		}
	}
}

// retry takes together the tries that go alike: those to home or elsewhere, between two changes of transport.
func (s *Stream) retry() {
	route := &s.floods.Route
	each, from := s.floods.Retries/Rate(route.Tries), 0
	changes := [...]int{int(route.ShrunkFrom), int(route.ShrunkTo), int(route.TCPFrom), int(route.Tries)}
	slices.Sort(changes[:])
	for _, to := range changes {
		if to == from {
			continue
		}
		away := to/2 - from/2
		s.toHome(route, from, Flow{Rate: each * Rate(to-from-away)})
		s.elsewhere(route, from, Flow{Rate: each * Rate(away)})
		from = to
	}
}

// toHome sends a flow there, or elsewhere while home is out.
func (s *Stream) toHome(route *Route, try int, flow Flow) {
	if home := &s.regime.Sites[route.Home]; route.Way(try, home)&home.Out != 0 {
		s.elsewhere(route, try, flow)
	} else {
		s.add(route, try, int(route.Home), flow)
	}
}

func (s *Stream) elsewhere(route *Route, try int, flow Flow) {
	whole, total := flow.Rate, s.regime.pulls(route, try)
	if total == 0 {
		s.add(route, try, int(route.Home), flow)
	}
	for site := 0; site < len(s.regime.Sites) && total > 0 && whole > 0; site++ {
		flow.Rate = whole * Rate(s.regime.pull(route, try, site)) / Rate(total)
		s.add(route, try, site, flow)
	}
}

func (s *Stream) add(route *Route, try, site int, flow Flow) {
	asked := &s.regime.Sites[site]
	flow.Site, flow.Way = uint8(site), asked.Reached(route.Way(try, asked))
	if flow.Way&OverTCP != 0 && !flow.Doubtful {
		whole := flow.Rate
		flow.Rate = asked.overTCP(whole, int64(s.floods.Keeps))
		s.merge(Flow{Rate: whole - flow.Rate, Site: flow.Site, Way: flow.Way & OverUDP})
	}
	s.merge(flow)
}

func (s *Stream) merge(flow Flow) {
	if flow.Rate == 0 || flow.Way == 0 {
		return
	}
	for i, known := range s.Flows {
		known.Rate = flow.Rate
		if known == flow && s.Flows[i].Rate+flow.Rate <= MostQueries {
			s.Flows[i].Rate += flow.Rate
			return
		}
	}
	s.Flows = append(s.Flows, flow)
}
