package reference

import (
	"math/rand/v2"

	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// Queries counts what one transport of a site was sent.
type Queries struct {
	Offered, Served int64
	// MostServed is that of the busiest second.
	MostServed int64

	second, inSecond int64
}

// lottery serves the queries of each second in a random order, until a site's capacity is used up.
type lottery struct {
	world   *resolver.World
	random  *rand.Rand
	queries [][keyset.Transports]Queries
}

func newLottery(world *resolver.World, random *rand.Rand) *lottery {
	return &lottery{world: world, random: random, queries: make([][keyset.Transports]Queries, len(world.Sites))}
}

// hold decides the fate of some queries, with the capacity that is left in their second.
func (l *lottery) hold(now int64, queries []query) {
	for i := range queries {
		q := &queries[i]
		l.aim(q, now)
		q.out, q.unanswered = l.out(q.site, q.way, now), false
	}
	// Each transport has its own order, or the winners over UDP would be first in line for TCP.
	for transport := range keyset.Transports {
		l.random.Shuffle(len(queries), func(i, j int) { queries[i], queries[j] = queries[j], queries[i] })
		for i := range queries {
			if q := &queries[i]; q.way&(1<<transport) != 0 && !q.unanswered {
				q.unanswered = !l.serves(q.site, transport, now)
			}
		}
	}
}

// aim chooses a query's site and transports. Tries alternate between home and another site that is in service.
func (l *lottery) aim(q *query, now int64) {
	home, try := int(q.route.Home), int(q.try)
	if !q.dropped && q.first == 0 {
		try = 0 // Silence from a site that is out does not send it to TCP.
	}
	q.site, q.way = home, q.route.Way(try, l.world.Sets[l.world.Served[home].SetAt(now)].Bytes)
	if away := q.try%2 == 1 || q.kind == unheeded && l.out(home, overload.OverUDP, now); !away || q.route.Pinned {
		return
	}
	var total int64
	for i := range l.world.Sites {
		if share := l.world.Sites[i].Share; i != home && share > 0 && !l.out(i, q.way, now) {
			if total += share; l.random.Int64N(total) < share {
				q.site = i
			}
		}
	}
}

func (l *lottery) out(site int, way overload.Way, now int64) bool {
	for transport := range keyset.Transports {
		if out, _ := keyset.Within(l.world.Sites[site].Outages[transport], now); out && way&(1<<transport) != 0 {
			return true
		}
	}
	return false
}

func (l *lottery) serves(site int, transport keyset.Transport, now int64) bool {
	if l.out(site, 1<<transport, now) {
		return false
	}
	q := &l.queries[site][transport]
	if q.Offered++; q.second != now {
		q.second, q.inSecond = now, 0
	}
	if capacity, _ := l.world.Sites[site].CapacityAt(transport, now); q.inSecond >= capacity {
		return false
	}
	q.Served, q.inSecond = q.Served+1, q.inSecond+1
	q.MostServed = max(q.MostServed, q.inSecond)
	return true
}
