// Tickets times the design that settles overload with an exact lottery, second by second.
//
// Each resolver that restarts with others, or that has only one site, becomes a ticket in the
// bucket of the second in which it is next due. All others are a steady rate. Keys are taken
// to be in order, and nothing is replayed afterwards, so the time is a lower bound.
//
//	tickets PLAN POPULATION
package main

import (
	"fmt"
	"log"
	"os"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/rfc5011"
)

const patience = 120 * time.Second

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: tickets PLAN POPULATION")
	}
	p, pop := must.Have(plan.Read(os.Args[1])), must.Have(population.Read(os.Args[2]))
	timeline := must.Have(keyset.Build(p))
	l := newLottery(resolver.NewWorld(timeline))
	tickets := issue(l, must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, 1)))

	began, now := time.Now(), int64(0)
	for ; now < timeline.End && (now%4096 != 0 || time.Since(began) < patience); now++ {
		l.playSecond(now)
	}
	fmt.Printf("%d tickets, %.1f of %d days in %.1f s: %d tries, %d answers after waiting, %d overloaded seconds\n",
		tickets, float64(now)/86400, timeline.End/86400, time.Since(began).Seconds(), l.tries, l.relieved, l.overloaded)
}

// issue turns a roster into tickets and steady load, and returns the number of tickets.
func issue(l *lottery, roster *population.Roster) (tickets int) {
	numbers := map[rhythm]uint16{}
	var drawn population.Resolver
	for i := range roster.Shards() {
		shard := must.Have(roster.Shard(i))
		for j := range shard.Len() {
			shard.Draw(j, &drawn)
			if len(drawn.Behaviours) == 0 || len(drawn.Behaviours[0].Upstreams) > 0 {
				continue
			}
			b := &drawn.Behaviours[0]
			r := rhythmOf(l.world, &drawn)
			number, known := numbers[r]
			if !known {
				number = uint16(len(l.classes))
				numbers[r], l.classes = number, append(l.classes, class{rhythm: r})
			}
			t := ticket{class: number, restart: never}
			switch restarts := &b.Restarts; {
			case len(restarts.Cycles) > 0:
				t.restart, t.every = int32(restarts.Cycles[0].From(0)), int32(restarts.Cycles[0].Every)
			case len(restarts.Times) > 0:
				t.restart = int32(restarts.Times[0])
			case !r.Pinned:
				l.classes[number].steady += 1 / float64(r.period)
				continue
			}
			l.schedule(t, l.random.Int64N(r.period))
			tickets++
		}
	}
	return tickets
}

// rhythmOf is the second copy of the resolver's rules that this design needs.
func rhythmOf(world *resolver.World, drawn *population.Resolver) rhythm {
	b, ttl := &drawn.Behaviours[0], world.Sets[0].TTL
	p := b.Profile
	r := rhythm{period: p.CappedTTL(ttl), pause: p.RetryWhenFailing}
	r.Route = overload.Route{Home: uint8(world.HomeOf(drawn.Key)), Tries: uint8(p.Tries), Gap: int32(p.TryGap)}
	if b.Site != population.None {
		r.Home, r.Pinned = uint8(b.Site), true
	}
	if b.TCP {
		r.Buffer = int32(b.EDNS)
	}
	if probe := rfc5011.QueryInterval(ttl, keyset.Never); b.Updates == population.Automatic && p.TracksKeys && probe <= r.period {
		r.jitter = probe * p.ProbeJitterPPB / 1e9
		r.period = probe - r.jitter/2
	}
	return r
}
