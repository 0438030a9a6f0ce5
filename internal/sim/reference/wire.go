package reference

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// wire joins one behaviour of a resolver to the network.
type wire struct {
	*network
	actor *actor
	// chosen is unset for a candidate whose queries take no capacity.
	chosen bool
	// serials numbers its fetches, so that the tries of one that is over can be told.
	serials [resolver.Fetches]int32
	// failed is when it last used up its tries.
	failed int64
	// unsettled is the last round in which it sent a first try, or waited for one of its caches'.
	unsettled int64
	// retries holds when the latest try of each kind of fetch is due, if it follows an outage or a lost reply.
	retries [resolver.Fetches]int64
	// alarm is when it will next be woken.
	alarm int64
	// unheeded has the rates of its floods, each of which is nil without one. Its users cause the busy one, while the
	// root leaves it unanswered.
	unheeded           resolver.Unheeded
	home, inTurn, busy *flood
	// doubt is what it has added to the doubts.
	doubt *overload.Doubt
}

// try is one try of a fetch.
type try struct {
	from   *wire
	route  *overload.Route
	serial int32
	kind   resolver.Event
	// number counts from zero. Replies get through from the try first on.
	number, first uint8
	// spare is how many tries the fetch has, apart from its repeats. defeated is set once a site has dropped one.
	spare    uint8
	defeated bool
	// repeat is set if it is only load, like one sent because a reply was lost: the model leaves that delay out.
	repeat bool
	// busy is the flood of which it is one query, if it is part of no fetch.
	busy *flood
	// dropped is set once a site in service has left a try of this fetch unanswered.
	dropped bool

	// The lottery fills in the rest. The site differs from the one asked if the resolver rejects that one's set.
	way             overload.Way
	out, unanswered bool
	asked, site     int
}

// flood is a run of evenly spaced queries whose answers change no verdict. It is over once its rate is zero.
type flood struct {
	// asker is set if the first answer ends it, and answered once that has come.
	asker    *wire
	answered bool
	route    *overload.Route
	rate     overload.Rate
	// owed is the part of a query that has built up by the end of the second in which it is next due.
	owed overload.Rate
	// Each round of turns queries goes from site to site. turn is the place of the next in its round.
	turns, turn int
	// idleSince is the second in which it was due, while the network has set it aside.
	idleSince int64
}

// pass lets some seconds go by in which its queries do not count.
func (f *flood) pass(seconds int64) {
	f.owed = (f.owed + f.rate%overload.PerSecond*overload.Rate(seconds)) % overload.PerSecond
}

func (n *network) connect(a *actor, chosen bool) {
	w := &n.wires[a.rank]
	*w = wire{network: n, actor: a, chosen: chosen, failed: keyset.Always, alarm: keyset.Never}
	w.retries = [...]int64{keyset.Never, keyset.Never}
	a.Wire = w
	w.followUnheeded(n.now)
	w.setAlarm()
}

// loads reports whether its queries take capacity. One that does not validate has no use for the key set.
func (w *wire) loads() bool { return w.chosen && w.actor.Validates() }

// step handles the resolver's events of a second, if it has any. A first try that is answered takes no time, so
// whatever follows one in the same second waits for the next round: the resolver's other events, and its clients'.
func (w *wire) step(now int64) {
	a := w.actor
	for a.Next() <= now {
		if w.unsettled == w.round && !w.fetchesAnyway(now) || slices.ContainsFunc(a.Upstreams, w.isUnsettled) {
			w.unsettled = w.round
			break
		}
		a.Step()
		a.Record(now)
		if len(a.clients) > 0 && a.changesService(now) {
			for _, client := range a.clients {
				client.Notice(now)
				w.awake.add(client.rank)
			}
		}
	}
	w.followUnheeded(now)
	if w.alarm == now {
		w.alarm = keyset.Never
	}
	w.setAlarm()
}

// fetchesAnyway reports whether its next event begins a client's fetch, whatever the answer to its probe.
// That one does not wait, since a later round gets only what is left of a site's second.
func (w *wire) fetchesAnyway(now int64) bool {
	r := &w.actor.Resolver
	t := &r.Timers
	if min(t.Life, t.Restart.Next) <= now || t.Fetch[resolver.Probe].Stage != resolver.Trying ||
		t.Fetch[resolver.Refetch].Stage != resolver.Idle {
		return false
	}
	answered := *r
	answered.Account = nil
	route, _ := r.Unheeded()
	answered.Hear(resolver.Probe, int(route.Home), now, true)
	answered.Step()
	return answered.SameAs(r.State) && answered.Timers.Fetch[resolver.Refetch] == t.Fetch[resolver.Refetch]
}

// isUnsettled reports whether a cache has yet to hear the fate of a try in this second.
func (n *network) isUnsettled(cache resolver.Upstream) bool {
	a, known := cache.(*actor)
	if !known {
		return false
	}
	w := &n.wires[a.rank]
	return w.unsettled == n.round || n.round == n.firstRound && slices.Contains(w.retries[:], n.now)
}

// setAlarm makes sure that the resolver is woken by its next event. Waking it sooner does no harm.
func (w *wire) setAlarm() {
	if next := w.actor.Next(); next < w.alarm {
		w.alarm = next
		w.alarms.add(next, int32(w.actor.rank))
	}
}

// Send implements resolver.Wire.
func (w *wire) Send(kind resolver.Event, route *overload.Route, first, now int64) {
	w.serials[kind]++
	w.unsettled = w.round
	repeats := w.lostInARow(route.Tries)
	for number := uint8(1); w.loads() && number <= min(repeats, route.Tries-1); number++ {
		w.tries.add(now+int64(number)*int64(route.Gap), try{route: route, number: number, repeat: true})
	}
	if w.lottery.meter != nil {
		repeats = route.Tries - uint8(w.actor.SpareTries(kind, now))
	}
	// The rules have drawn that this fetch does not lose all its tries.
	for draws := 0; repeats == route.Tries; draws++ {
		const mostDraws = 64 // By then loss is so near to certain that any number is as likely.
		repeats = w.lostInARow(route.Tries)
		if draws == mostDraws {
			repeats = uint8(w.lottery.random.IntN(int(route.Tries)))
		}
	}
	w.tries.add(now, try{
		from: w, route: route, kind: kind, serial: w.serials[kind], first: uint8(first), spare: route.Tries - repeats,
	})
}

// SendUnheeded implements resolver.Wire.
func (w *wire) SendUnheeded(route *overload.Route, now int64) {
	if w.loads() {
		w.tries.add(now, try{route: route, repeat: true})
	}
}

// SendInDoubt implements resolver.Wire.
func (w *wire) SendInDoubt(route overload.Route, at int64) {
	if w.most {
		w.SendUnheeded(new(route), at)
	}
}

// lostInARow draws how many of some replies are lost before one arrives.
func (w *wire) lostInARow(most uint8) (lost uint8) {
	ppb := w.actor.LossPPB()
	for lost < most && ppb > 0 && w.lottery.random.Int64N(draw.Billion) < ppb {
		lost++
	}
	return lost
}

// loses draws whether the reply to a try is lost.
func (w *wire) loses(t *try) bool {
	if w.lottery.meter != nil {
		return w.actor.LosesReply(t.kind, t.began(), int64(t.number))
	}
	return w.lostInARow(1) > 0
}

// awaits reports whether a try belongs to a fetch that is still under way.
func (w *wire) awaits(t *try) bool {
	return t.serial == w.serials[t.kind] && w.actor.Timers.Fetch[t.kind].Stage == resolver.Trying
}

// conclude acts on the fate of a try.
func (w *wire) conclude(t try, now int64) {
	if t.busy != nil {
		t.busy.answered = t.busy.answered || !t.unanswered
		return
	}
	// Loss alone is left to the rules. But after a drop, each further try must survive both.
	lost := t.defeated && !t.unanswered && w.loses(&t)
	if !t.out && !lost && (t.unanswered || t.number >= t.first) {
		// A failure of less than a second would go uncounted.
		w.actor.Hear(t.kind, t.asked, max(now, w.failed+1), !t.unanswered)
		t.dropped, t.defeated = true, t.defeated || t.unanswered
	}
	next := now + int64(t.route.Gap)
	switch {
	case !t.unanswered && !lost && t.number >= t.first:
		w.setAlarm()
	case t.defeated && t.number+1 >= t.spare:
		w.failed = now + int64(t.route.Tries-t.number)*int64(t.route.Gap)
	case t.number+1 < t.route.Tries:
		t.number++
		w.tries.add(next, t)
		if !t.dropped {
			w.retries[t.kind] = next
		}
	default:
		w.failed = next
	}
}

// followUnheeded starts and ends floods, after an event in the given second.
func (w *wire) followUnheeded(now int64) {
	if !w.chosen {
		return
	}
	doubt := w.actor.Doubt()
	w.doubtful = w.doubtful || doubt != (overload.Doubt{})
	if w.most {
		w.doubt = w.lottery.doubts.replace(w.doubt, doubt)
	}
	route, u := w.actor.Unheeded()
	if u.Home != w.unheeded.Home {
		w.home = w.replace(w.home, &flood{route: route, rate: u.Home, turns: 1}, now)
	}
	if u.InTurn != w.unheeded.InTurn {
		w.inTurn = w.replace(w.inTurn, &flood{route: route, rate: u.InTurn, turns: u.Turns}, now)
	}
	if u.Busy != w.unheeded.Busy {
		w.busy = w.replace(w.busy, &flood{asker: w, route: route, rate: u.Busy, turns: 1}, now)
	}
	w.unheeded = u
}

// replace ends a flood, and begins another at a random point of its rhythm.
func (n *network) replace(old, f *flood, now int64) *flood {
	if old != nil {
		old.rate = 0
	}
	if f.rate == 0 {
		return nil
	}
	random := n.lottery.random
	f.owed, f.turn = overload.Rate(random.Int64N(int64(overload.PerSecond))), random.IntN(f.turns)
	n.resume(f, now)
	return f
}

// pour sends a flood's queries of this second. Those whose answers matter are appended to the tries.
func (n *network) pour(f *flood, now int64, tries []try) []try {
	if f.rate == 0 || f.answered {
		return tries
	}
	queries := int64(f.owed / overload.PerSecond)
	f.owed %= overload.PerSecond
	switch {
	case n.lottery.cutOff(f.route):
		// Nothing arrives until a site is back. The flood keeps its rhythm, or all would then be in step.
		last := n.lottery.until - 1
		f.pass(last - now)
		now = last
	case f.asker == nil:
		n.lottery.enterFlood(f, queries)
	default:
		n.lottery.worked += queries
		for range queries {
			tries = append(tries, try{from: f.asker, route: f.route, busy: f})
		}
	}
	n.resume(f, now)
	return tries
}

// resume makes a flood due in the next second that has a query of it.
func (n *network) resume(f *flood, now int64) {
	seconds := (overload.PerSecond - f.owed + f.rate - 1) / f.rate
	f.owed += seconds * f.rate
	n.floods.add(now+int64(seconds), f)
}
