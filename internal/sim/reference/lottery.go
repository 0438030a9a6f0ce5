package reference

import (
	"math/rand/v2"
	"slices"

	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// Queries counts what one transport of a site was sent in a phase, while it was in service.
type Queries struct {
	Offered, Served int64
	// MostOffered is that of the busiest second, which is BusiestAt. MostServed may be another's.
	MostOffered, BusiestAt, MostServed int64
}

// lottery serves the queries of each second in a random order, until a site's capacity is used up.
type lottery struct {
	world     *resolver.World
	random    *rand.Rand
	unlimited bool
	// meter is nil, unless the shares are being measured.
	meter *meter
	// queries is indexed by phase, then by site.
	queries [][][keyset.Transports]Queries

	now   int64
	phase int
	// sites holds how each stands, up to the second until.
	sites []site
	until int64
	// doubts is the load that may be there besides. worked counts the queries of floods that were aimed one by one.
	doubts doubts
	worked int64
}

// site is one root site in the present second.
type site struct {
	// down holds the transports that are out of service.
	down  overload.Way
	bytes int
	lanes [keyset.Transports]lane
	// unheeded counts, by their way, the queries of the next draw whose answers change nothing.
	unheeded [1 << keyset.Transports]int64
	// others lists the sites to which its resolvers may turn, from the next one on.
	others []int
}

// lane is one transport of a site.
type lane struct {
	capacity int64
	// offered and served count the present second, with the draw that is under way.
	offered, served int64
	// In that draw, waiting queries have yet to learn their fate, and there are places for so many of them.
	waiting, places int64
}

func newLottery(world *resolver.World, random *rand.Rand, unlimited bool) *lottery {
	n := len(world.Sites)
	l := &lottery{world: world, random: random, unlimited: unlimited, now: -1, sites: make([]site, n)}
	for range world.Phases {
		l.queries = append(l.queries, make([][keyset.Transports]Queries, n))
	}
	for home := range n {
		for distance := 1; distance < n; distance++ {
			if other := (home + distance) % n; world.Sites[other].Share > 0 {
				l.sites[home].others = append(l.sites[home].others, other)
			}
		}
	}
	return l
}

// open prepares a draw. A second may have several, which share its capacity.
func (l *lottery) open(now int64) {
	if now >= l.until {
		l.survey(now)
	}
	if now == l.now {
		return
	}
	l.now = now
	for i := range l.sites {
		for transport := range keyset.Transports {
			lane := &l.sites[i].lanes[transport]
			lane.offered, lane.served = 0, 0
		}
	}
	l.doubts.enter(l)
}

// survey looks up the phase and every site's state.
func (l *lottery) survey(now int64) {
	w := l.world
	for now >= w.Phases[l.phase].To {
		l.phase++
	}
	l.until = w.Phases[l.phase].To
	for i := range l.sites {
		s, served := &l.sites[i], w.Served[i].Stretches[w.Served[i].At(now)]
		s.down, s.bytes = 0, w.Sets[served.Set].Bytes
		for transport := range keyset.Transports {
			out, outUntil := keyset.Within(w.Sites[i].Outages[transport], now)
			if out {
				s.down |= 1 << transport
			}
			capacity, capacityUntil := w.Sites[i].CapacityAt(transport, now)
			if l.unlimited {
				capacity = keyset.Unlimited
			}
			s.lanes[transport].capacity = capacity
			l.until = min(l.until, served.To, outUntil, capacityUntil)
		}
	}
}

// elsewhere draws by share one of the other sites that are in service. Without any, it returns the resolver's home.
func (l *lottery) elsewhere(route *overload.Route, way overload.Way) int {
	chosen := int(route.Home)
	if route.Pinned {
		return chosen
	}
	var total int64
	for _, other := range l.sites[route.Home].others {
		if l.sites[other].down&way != 0 {
			continue
		}
		share := l.world.Sites[other].Share
		total += share
		if total == share || l.random.Int64N(total) < share {
			chosen = other
		}
	}
	return chosen
}

// cutOff reports whether no site that a resolver may ask is in service over UDP.
func (l *lottery) cutOff(route *overload.Route) bool {
	inService := func(site int) bool { return l.sites[site].down&overload.OverUDP == 0 }
	return !inService(int(route.Home)) && (route.Pinned || !slices.ContainsFunc(l.sites[route.Home].others, inService))
}

// aim chooses a try's site and transports. Tries alternate between home and another site that is in service.
func (l *lottery) aim(t *try) {
	number := int(t.number)
	if !t.dropped && t.first == 0 {
		number = 0 // Silence from a site that is out does not send it to TCP.
	}
	t.site, t.way = int(t.route.Home), t.route.Way(number, l.sites[t.route.Home].bytes)
	if t.number%2 == 1 && l.meter != nil && t.from != nil {
		t.site = l.meter.turn(t, l.now)
	} else if t.number%2 == 1 || t.busy != nil && l.sites[t.site].down&overload.OverUDP != 0 {
		t.site = l.elsewhere(t.route, t.way)
	}
	t.asked = t.site
	if t.from != nil && t.busy == nil && t.number >= t.first && l.sites[t.site].down&t.way == 0 {
		l.passRejected(t, number)
	}
	if t.number < t.first && t.way&overload.OverUDP != 0 {
		t.way = overload.OverUDP // Its reply is lost, so nothing sends it on to TCP.
	}
	t.out, t.unanswered = l.sites[t.site].down&t.way != 0, false
}

// passRejected moves a try on from site to site, until it comes to one whose set the resolver accepts.
// The replies before that are only load. If it accepts none, the try stays where it is, and a flood follows.
func (l *lottery) passRejected(t *try, number int) {
	r, first := &t.from.actor.Resolver, t.site
	if !r.AsksOn(first, l.now) {
		return
	}
	others := l.sites[first].others
	accepted := slices.IndexFunc(others, func(site int) bool {
		return l.sites[site].down&overload.OverUDP == 0 && !r.AsksOn(site, l.now)
	})
	if accepted < 0 {
		return
	}
	for _, site := range others[:accepted+1] {
		if t.from.loads() {
			l.sites[t.site].unheeded[t.way]++
		}
		t.site, t.way = site, t.route.Way(number, l.sites[site].bytes)
	}
	if l.sites[t.site].down&t.way != 0 { // The rules have it answered all the same.
		t.way = overload.OverUDP
	}
}

func (l *lottery) enterRepeat(t *try) {
	l.aim(t)
	l.sites[t.site].unheeded[t.way]++
}

// enterFlood adds some of a flood's queries to the next draw. One for a site that is out goes to another.
func (l *lottery) enterFlood(f *flood, queries int64) {
	home := &l.sites[f.route.Home]
	if f.turns == 1 && home.down&overload.OverUDP == 0 {
		home.unheeded[f.route.Way(0, home.bytes)] += queries
		return
	}
	l.worked += queries
	sites := len(home.others) + 1
	distance := f.turn % sites
	for range queries {
		to := home
		if distance > 0 {
			to = &l.sites[home.others[distance-1]]
		}
		way := f.route.Way(0, to.bytes)
		if to.down&overload.OverUDP != 0 {
			to = &l.sites[l.elsewhere(f.route, way)]
		}
		to.unheeded[way]++
		f.turn, distance = f.turn+1, distance+1
		if f.turn == f.turns {
			f.turn, distance = 0, 0
		} else if distance == sites {
			distance = 0
		}
	}
}

// hold decides the fate of some tries, among the unheeded queries that have been entered.
// A reply that is too large must win over UDP, and then again over TCP.
func (l *lottery) hold(tries []try) {
	for i := range tries {
		l.aim(&tries[i])
	}
	for transport := range keyset.Transports {
		over := overload.Way(1 << transport)
		enters := func(t *try) bool { return t.way&over != 0 && !t.unanswered }
		for i := range tries {
			if t := &tries[i]; enters(t) && t.from.loads() {
				l.sites[t.site].lanes[transport].waiting++
			}
		}
		if l.meter != nil {
			l.meter.follow(tries, enters, transport, l.now)
		}
		for i := range l.sites {
			l.allot(i, transport)
		}
		// Those that take no place go first, while the odds are still everybody's.
		for i := range tries {
			if t := &tries[i]; enters(t) && !t.from.loads() {
				t.unanswered = !l.sites[t.site].lanes[transport].lucky(l.random)
			}
		}
		for i := range tries {
			if t := &tries[i]; enters(t) && t.from.loads() {
				t.unanswered = !l.sites[t.site].lanes[transport].draw(l.random)
			}
		}
		for i := range l.sites {
			l.sites[i].drawUnheeded(transport, l.random)
			if l.meter != nil {
				l.meter.read(i, transport, &l.sites[i].lanes[transport], l.now)
			}
		}
	}
}

// allot gives the queries that wait at a lane what is left of its second, and counts them.
func (l *lottery) allot(index int, transport keyset.Transport) {
	s, over := &l.sites[index], overload.Way(1<<transport)
	lane := &s.lanes[transport]
	lane.waiting += s.unheeded[over]
	if transport == keyset.UDP {
		lane.waiting += s.unheeded[overload.OverUDP|overload.OverTCP]
	}
	if s.down&over != 0 {
		lane.places = 0
		return
	}
	lane.places = lane.capacity - lane.served
	served := min(lane.waiting, lane.places)
	lane.offered, lane.served = lane.offered+lane.waiting, lane.served+served

	q := &l.queries[l.phase][index][transport]
	q.Offered, q.Served = q.Offered+lane.waiting, q.Served+served
	q.MostServed = max(q.MostServed, lane.served)
	if lane.offered > q.MostOffered {
		q.MostOffered, q.BusiestAt = lane.offered, l.now
	}
}

// mostDrawn is the most unheeded queries that draw one by one. More than that get their share.
const mostDrawn = 256

// drawUnheeded ends a lane's draw. Only the fate of those that go on to TCP matters.
func (s *site) drawUnheeded(transport keyset.Transport, random *rand.Rand) {
	lane, truncated := &s.lanes[transport], s.unheeded[overload.OverUDP|overload.OverTCP]
	switch {
	case transport == keyset.TCP:
		clear(s.unheeded[:])
	case truncated == lane.waiting || lane.places >= lane.waiting: // Chance has no say.
		s.unheeded[overload.OverTCP] += min(truncated, lane.places)
	case truncated > mostDrawn:
		s.unheeded[overload.OverTCP] += int64(float64(truncated) / float64(lane.waiting) * float64(lane.places))
	default:
		for range truncated {
			if lane.draw(random) {
				s.unheeded[overload.OverTCP]++
			}
		}
	}
	lane.waiting = 0
}

// lucky reports whether one of the waiting would get a place.
func (l *lane) lucky(random *rand.Rand) bool {
	return l.places > 0 && (l.places >= l.waiting || random.Int64N(l.waiting) < l.places)
}

// draw decides for one of the waiting. Deciding for all in turn is the same as serving them in a random order.
func (l *lane) draw(random *rand.Rand) (served bool) {
	served = l.lucky(random)
	l.waiting--
	if served {
		l.places--
	}
	return served
}
