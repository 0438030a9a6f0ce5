package reference

import (
	"container/heap"
	"context"
	"math/rand/v2"

	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

// Yardstick is a rehearsal in which every query was played.
type Yardstick struct {
	// Records is indexed by resolver, then by phase.
	Records [][]verdict.Record
	// Queries holds the whole plan's, by site.
	Queries [][keyset.Transports]Queries
}

// PlayEveryQuery is what the overload rule is measured against. It runs the same resolvers,
// but each try, retry and query of a flood enters a lottery by itself, in its own second.
// It takes as long as there are queries, so it suits only small populations.
func PlayEveryQuery(ctx context.Context, timeline *keyset.Timeline, roster *population.Roster, seed uint64) (*Yardstick, error) {
	s := scheduler{world: resolver.NewWorld(timeline)}
	if err := s.draw(roster); err != nil {
		return nil, err
	}
	accounts, actors := s.start(overload.Alone(timeline), nil)
	n := &network{actors: actors, due: map[int64][]query{}, lottery: newLottery(s.world, rand.New(rand.NewPCG(seed, 0)))}
	for _, a := range actors {
		w := &wire{network: n, actor: a, failed: keyset.Always}
		a.Wire = w
		w.followUnheeded(0)
	}
	for now := range timeline.End {
		n.playSecond(now)
		if now%1024 == 0 && ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	for _, a := range actors {
		a.Finish(timeline.End)
	}
	y := &Yardstick{Queries: n.lottery.queries}
	for _, accounts := range accounts {
		records := make([]verdict.Record, len(timeline.Phases))
		resolver.Judge(records, accounts)
		y.Records = append(y.Records, records)
	}
	return y, nil
}

// network holds the queries that are on their way, by the second in which they reach the root.
type network struct {
	actors  queue
	due     map[int64][]query
	lottery *lottery
}

// query is one try of a fetch, or one of a resolver's unheeded queries.
type query struct {
	from  *wire
	route *overload.Route
	kind  resolver.Event
	// serial numbers the fetch, or the run of unheeded queries.
	serial int
	// try counts from zero. Replies get through from the try first on.
	try, first int64
	// dropped is set once a site in service has left a try of this fetch unanswered.
	dropped bool

	// The lottery fills in the rest.
	site            int
	way             overload.Way
	out, unanswered bool
}

// unheeded is the kind of a query whose answer changes nothing.
const unheeded = resolver.Fetches

func (n *network) playSecond(now int64) {
	for n.stepActors(now); len(n.due[now]) > 0; n.stepActors(now) {
		queries := n.take(now)
		n.lottery.hold(now, queries)
		for _, q := range queries {
			if q.kind != unheeded {
				q.from.conclude(q, now)
			}
		}
	}
}

// take returns the queries of a second, but not those of a fetch or a flood that is over.
func (n *network) take(now int64) (queries []query) {
	for len(n.due[now]) > 0 { // A fast flood adds to this very second.
		due := n.due[now]
		delete(n.due, now)
		for _, q := range due {
			switch {
			case q.serial != q.from.serials[q.kind]:
			case q.kind == unheeded:
				q.from.sendUnheeded(q.route, 1)
				queries = append(queries, q)
			case q.from.actor.Timers.Fetch[q.kind].Stage == resolver.Trying:
				queries = append(queries, q)
			}
		}
	}
	return queries
}

func (n *network) stepActors(now int64) {
	for len(n.actors) > 0 && n.actors[0].Next() <= now {
		a := n.actors[0]
		a.Step()
		a.Record(now)
		heap.Fix(&n.actors, a.position)
		a.Wire.(*wire).followUnheeded(now)
		if a.changesService(now) {
			for _, client := range a.clients {
				client.Notice(now)
				heap.Fix(&n.actors, client.position)
			}
		}
	}
}

// wire joins one resolver to the network.
type wire struct {
	*network
	actor   *actor
	serials [unheeded + 1]int
	// failed is when it last used up its tries.
	failed int64
	// rate is that of its unheeded queries, which are evenly spaced. nextAt is the moment of the next.
	rate   overload.Rate
	nextAt float64
}

// Send implements resolver.Wire.
func (w *wire) Send(kind resolver.Event, route *overload.Route, first, now int64) {
	w.serials[kind]++
	w.due[now] = append(w.due[now], query{from: w, route: route, kind: kind, serial: w.serials[kind], first: first})
}

func (w *wire) followUnheeded(now int64) {
	if route, rate := w.actor.Unheeded(); rate != w.rate {
		w.serials[unheeded]++
		if w.rate, w.nextAt = rate, float64(now+1); rate > 0 {
			w.sendUnheeded(route, w.lottery.random.Float64())
		}
	}
}

// sendUnheeded queues the next unheeded query, some part of the usual gap after the last.
func (w *wire) sendUnheeded(route *overload.Route, part float64) {
	w.nextAt += part * float64(overload.PerSecond) / float64(w.rate)
	at := int64(w.nextAt)
	w.due[at] = append(w.due[at], query{from: w, route: route, kind: unheeded, serial: w.serials[unheeded]})
}

// conclude acts on the fate of a try.
func (w *wire) conclude(q query, now int64) {
	if !q.out && (q.unanswered || q.try >= q.first) {
		// A failure of less than a second would go uncounted.
		w.actor.Hear(q.kind, q.site, max(now, w.failed+1), !q.unanswered)
		q.dropped = true
	}
	if !q.unanswered && q.try >= q.first {
		heap.Fix(&w.actors, w.actor.position)
	} else if q.try++; q.try < int64(q.route.Tries) {
		at := now + int64(q.route.Gap)
		w.due[at] = append(w.due[at], q)
	} else {
		w.failed = now + int64(q.route.Gap)
	}
}
