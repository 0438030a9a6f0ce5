package overload

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

const maxSites = plan.MaxSites

// load is the queries that each site is offered in a second.
type load [][keyset.Transports]float64

const ways = OverUDP | OverTCP + 1

// traffic adds up the tries of any number of routes under one row. It takes a step for each try, and a few for each
// site. Row.chance says the same of a single try.
type traffic struct {
	row *Row
	// sites is what has been sent since begin, and kept what each begin starts from.
	sites, kept []siteTraffic
	// offered is the sum, once it has been spread. floods is the part of it that is sent whether or not it is answered.
	offered, floods load
}

// siteTraffic is indexed by Way.
type siteTraffic [ways]wayTraffic

type wayTraffic struct {
	// here is the chance that the site answers, and elsewhere that another does, if others has any weight.
	here, elsewhere, weight, others float64
	// toHere and toOthers are the tries of those whose home it is.
	toHere, toOthers float64
}

func newTraffic(sites int) *traffic {
	return &traffic{
		sites: make([]siteTraffic, sites), kept: make([]siteTraffic, sites),
		offered: make(load, sites), floods: make(load, sites),
	}
}

// keepFloods has each begin start with what has been sent so far. Where floods go does not depend on the shares.
func (t *traffic) keepFloods()   { copy(t.kept, t.sites) }
func (t *traffic) forgetFloods() { clear(t.kept) }

// begin empties it, and takes up a row's shares.
func (t *traffic) begin(row *Row) {
	t.row = row
	copy(t.sites, t.kept)
	clear(t.offered)
	for way := OverUDP; way < ways; way++ {
		var all, unanswering float64
		for i := range t.sites {
			s, share := &t.sites[i][way], row.Share(i, way)
			s.here, s.weight = 0, 0
			if share != Out {
				s.here, s.weight = share.chance(), float64(row.sites[i].Share)
			}
			all, unanswering = all+s.weight, unanswering+times(s.weight, 1-s.here)
		}
		for i := range t.sites {
			s := &t.sites[i][way]
			s.others = all - s.weight
			s.elsewhere = 1 - min(max(unanswering-times(s.weight, 1-s.here), 0)/max(s.others, 1), 1)
		}
	}
}

// send offers one of a route's tries at some rate, and returns the chance that it is answered.
func (t *traffic) send(r *Route, try int, rate float64) float64 {
	return t.sendOver(r.Way(try, int(t.row.services[r.Home].bytes)), r, try, rate)
}

func (t *traffic) sendOver(way Way, r *Route, try int, rate float64) float64 {
	over := &t.sites[r.Home][way]
	return over.send(try%2 == 1 && !r.Pinned && over.others != 0, rate)
}

func (w *wayTraffic) send(away bool, rate float64) float64 {
	if away {
		w.toOthers += rate
		return w.elsewhere
	}
	w.toHere += rate
	return w.here
}

// sendAround offers queries that go to another site only if home is out of service.
func (t *traffic) sendAround(r Route, rate float64) float64 {
	r.TCPFrom = 0
	return t.send(&r, int(bit(t.row.Share(int(r.Home), OverUDP) == Out)), rate)
}

// flood offers the queries of a source that heeds no answer.
// Each round of its Tries begins at home, and goes through the sites in their order.
func (t *traffic) flood(s *source, rate float64) {
	route := s.Route
	for range s.Tries {
		t.sendAround(route, rate/float64(s.Tries))
		for next := true; next; next = route.Home != s.Home && t.row.sites[route.Home].Share == 0 {
			route.Home = uint8((int(route.Home) + 1) % len(t.sites))
		}
	}
}

// spread adds what has been sent to what the sites are offered.
func (t *traffic) spread() {
	for way := OverUDP; way < ways; way++ {
		var byWeight float64
		for i := range t.sites {
			s := &t.sites[i][way]
			s.toOthers /= max(s.others, 1)
			byWeight += s.toOthers
		}
		for i := range t.sites {
			s := &t.sites[i][way]
			rate := s.toHere + times(s.weight, max(byWeight-s.toOthers, 0))
			s.toHere, s.toOthers = 0, 0
			if way&OverUDP != 0 {
				t.offered[i][keyset.UDP] += rate
				rate = times(rate, t.row.services[i].shares[keyset.UDP].chance())
			}
			if way&OverTCP != 0 {
				t.offered[i][keyset.TCP] += rate
			}
		}
	}
}

// route is the load of all who reach the root in one way.
type route struct {
	Route
	// loss is as in a Class.
	loss    float64
	classes []*class
	// fragmented holds the ways of the tries that follow the first, when a reply is too large for one packet.
	fragmented []Way
	// bound is set in a solver without limits.
	bound   bool
	resting rest
	// roundEnd is when the first of their pools' rounds ends.
	roundEnd int64
	// changingOver is the share of its shrinking classes' pools that surges of other classes stand for in this tick.
	changingOver float64

	// In this tick, fetches is the rate of those whose tries are all offered at once, and asking what their users add.
	fetches, asking float64
	// tries holds the others' by the number of the try, if bySecond is set.
	tries    []float64
	bySecond bool
	// exact is the first tries whose very second is known.
	exact float64

	// chances holds each try's of an answer, and unanswered the chance that a fetch has none after it.
	chances, unanswered []float64
	outlook

	// Only the bound has the rest. begun holds the rates of its fetches lately, and turned of those whose home was out.
	begun, turned crests
}

func newRoute(r Route, loss float64) *route {
	all := make([]float64, 3*int(r.Tries))
	n := int(r.Tries)
	return &route{Route: r, loss: loss, tries: all[:n], chances: all[n : 2*n], unanswered: all[2*n:]}
}

// beginTick leaves only the load of the classes that rest.
func (r *route) beginTick(now int64) {
	if !r.resting.known || now >= r.resting.roundEnd {
		r.addUpResting(now)
	}
	r.fetches, r.asking = r.resting.fetches, r.resting.asking
	r.exact, r.roundEnd = 0, r.resting.roundEnd
	if r.bySecond {
		r.bySecond = false
		clear(r.tries)
	}
}

// offer sends its load, and works out what becomes of a fetch.
func (r *route) offer(t *traffic) {
	if r.fetches+r.asking == 0 && !r.bySecond && r.missed+r.busy == 0 {
		return
	}
	if r.asking > 0 {
		r.askingChance = t.sendAround(r.Route, r.asking)
	}
	// This is much of the cost of a tick, so it looks up the way only where that changes.
	var over *wayTraffic
	var away bool
	var unanswered float64
	left, repeats := 1.0, r.fetches+r.tries[0]
	for try := range r.chances {
		rate := times(r.fetches, left) + r.tries[try]
		if try > 0 { // Those who lose a reply ask again.
			repeats = times(repeats, r.loss)
			rate += repeats
			if rate == 0 && !r.bySecond && r.unanswered[try] == 0 && left == 0 {
				break
			}
		}
		if try == 0 || try == int(r.TCPFrom) {
			over = &t.sites[r.Home][r.Way(try, int(t.row.services[r.Home].bytes))]
			away = !r.Pinned && over.others != 0
		}
		chance := over.send(away && try%2 == 1, rate)
		left = times(left, 1-chance)
		r.chances[try], r.unanswered[try] = chance, left
		unanswered += left
	}
	r.busy = times(unanswered, float64(r.Gap))
	if r.losesFragments(t.row) {
		r.offerFragmented(t, times(r.fetches+r.tries[0], r.chances[0]))
	}
	if r.bound {
		r.offerRepeatsOverUDP(t, r.fetches)
	}
	r.missed = left
	if left == 1 && t.row.cutsOff(&r.Route) { // The census has all that an outage does.
		r.missed, r.busy = 0, 0
		clear(r.unanswered)
	}
}

// delay returns the mean seconds that a fetch takes if it is answered.
func (r *route) delay() float64 {
	if r.busy == 0 || r.missed == 1 {
		return 0
	}
	return min(max(r.busy-times(r.missed, float64(r.Budget())), 0)/(1-r.missed), float64(r.Budget()))
}

// late returns the part of the fetches that are answered whose first try is not.
func (r *route) late() float64 {
	if r.busy == 0 || r.missed == 1 {
		return 0
	}
	return max(1-r.chances[0]/(1-r.missed), 0)
}
