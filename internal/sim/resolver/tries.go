package resolver

import (
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// This file takes the tries of a fetch to the root. What the plan does to a try, by an outage or a capacity of zero,
// is worked out ahead. What the lottery does to it is drawn only in its own second.

// An Errand is what a fetch asks of the root, apart from its luck. The zero value is nothing.
type Errand struct {
	route load.Route
	// first is the first try whose reply the resolver's own path lets through, or the number of tries.
	first uint8
	// lag is the seconds from the beginning of the fetch to its first try.
	lag uint8
	// asksOn is set if a try goes on to the next site after a reply that the resolver rejects (tries_when_bogus).
	asksOn bool
	// arrive is set if the replies before first are not lost, but only of no use.
	arrive bool
	// backsOff is set if the last fetch failed too, so that no query is repeated quickly (queries_per_try).
	backsOff bool
}

// Competes reports whether the fetch depends on what the root does with it.
func (e *Errand) Competes() bool { return e.first < e.route.Tries }

// errandBy returns that of a fetch which begins now. A forwarder learns from its caches where to ask, and what they
// say may turn on this very second's share. So where a site has a limit, its first try comes in the next.
func (r *Resolver) errandBy(route *load.Route, first, now int64) Errand {
	e := Errand{route: *route, first: uint8(first), asksOn: r.asksInTurn(), backsOff: r.cache.trouble.IsSilence()}
	if len(r.Upstreams) > 0 && r.standIn == nil {
		g := r.Shares.RegimeAt(now)
		r.changesAt(g.To)
		if g.Limited != 0 {
			e.lag = 1
		}
	}
	return e
}

// outcome is how a fetch that is under way stands, or how it will end.
type outcome struct {
	began int64
	Errand
	// Its site is where the answer comes from, or trouble why none does. snag is what held up the first try.
	attempt
	trouble, snag verdict.Cause
	// drawn is set once the lottery has dropped a try.
	drawn bool
}

func (f *outcome) timeOf(try uint8) int64 {
	return f.began + int64(f.lag) + int64(try)*int64(f.route.Gap)
}

// meet notes a try that went unanswered. An outage is the trouble only if it is the only one.
func (f *outcome) meet(trouble verdict.Cause) {
	if f.trouble != verdict.Overload {
		f.trouble = trouble
	}
	if f.snag == verdict.NoCause {
		f.snag = trouble
	}
}

// A telling says how the Wire is told of tries: as made once, or so many more times a period apart.
// The zero value tells it nothing.
type telling struct {
	wire         load.Wire
	period, more int64
}

func (r *Resolver) once() telling { return telling{wire: r.Wire} }

// compete begins a fetch at the root, and returns when its timer is next due. That is now if it is answered at once.
func (r *Resolver) compete(kind Event, e Errand, now int64) (due int64) {
	f := &r.outcomes[kind]
	if r.standIn != nil {
		return r.competeForClass(kind, e, now)
	}
	f.began, f.Errand = now, e
	r.Consulted.Errand = e
	due = r.pursue(f, kind, r.once())
	if f.pending && due == now {
		r.countRefetchBeside(kind, now)
		due = r.drawLot(f, kind, r.once())
	}
	r.countedAt[kind] = now
	return due
}

// sendUnheeded sends tries whose replies make no difference. Only replies that arrive can lead to TCP.
func (r *Resolver) sendUnheeded(kind Event, tries uint8, arrive bool, now int64) {
	if r.standIn != nil {
		r.standIn.Unheeded = true
		return
	}
	route := *r.rootRoute()
	route.Tries = tries
	f := outcome{began: now, Errand: r.errandBy(&route, int64(tries), now)}
	f.arrive = arrive
	r.pursue(&f, kind, r.once())
	r.Consulted.Errand, r.countedAt[kind] = f.Errand, now
}

// countRefetchBeside must come before a probe's lot is drawn. A client's query of the same second leaves before the
// probe's answer arrives, so it counts whether or not that answer makes it needless.
func (r *Resolver) countRefetchBeside(kind Event, now int64) {
	if r.Wire == nil || kind != Probe || r.Timers.Fetch[Refetch] != (Fetch{Due: now}) || len(r.Upstreams) > 0 {
		return
	}
	var got reply
	r.receive(int(r.route.Home), now, &got)
	first, _ := r.firstToCarry(&r.World.Sets[got.set], now, &got)
	f := outcome{began: now, Errand: r.errandBy(&r.route, min(first, 1), now)}
	f.route.Tries = 1
	r.pursue(&f, Refetch, r.once())
	r.countedAt[Refetch] = now
}

// pursue sends the tries up to the next whose lot must be drawn, and returns when that is due, or else when the fetch
// ends without an answer.
func (r *Resolver) pursue(f *outcome, kind Event, tell telling) (due int64) {
	f.pending = false
	for spare := r.spareTries(f, kind); f.try < spare; f.try++ {
		at := f.timeOf(f.try)
		g := r.regimeAt(at)
		r.changesAt(g.To - (at - f.began))
		site, like := r.aim(f, kind, g)
		if f.try < f.first {
			way := load.OverUDP
			if f.arrive {
				way = f.route.Way(0, &g.Sites[site])
			}
			r.tell(f, kind, g, site, way, tell)
			continue
		}
		if f.asksOn {
			site = r.askOn(f, kind, g, site, tell)
		}
		asked := &g.Sites[site]
		f.turnTo(&f.route, g, site, f.route.Way(like, asked), f.backsOff)
		r.tell(f, kind, g, site, f.way, tell)
		if f.pending {
			return at
		}
		f.meet(f.meetSilence(asked))
	}
	return f.timeOf(f.route.Tries)
}

// aim returns the site of the next try, and the try whose transports it has. While home is out, turning elsewhere is a
// habit, and the silence does not lead to TCP. After a drop the other site is drawn anew.
func (r *Resolver) aim(f *outcome, kind Event, g *load.Regime) (site, like int) {
	like = int(f.try)
	if f.first == 0 && f.trouble != verdict.Overload {
		like = 0
	}
	if f.try < f.first || (f.try-f.first)%2 == 0 {
		return int(f.route.Home), like
	}
	turns := r.key.For(root.PurposeSite)
	if f.drawn {
		turns = r.lots(kind).Key(f.began)
	}
	return g.Elsewhere(&f.route, like, turns, int64(f.try)), like
}

// askOn returns the first site, from a given one on, whose reply the resolver accepts. It asks those before it too.
// If it would reject them all, it stays at the given one.
func (r *Resolver) askOn(f *outcome, kind Event, g *load.Regime, site int, tell telling) int {
	differ, until := keyset.Within(r.World.Discord, f.began)
	r.changesAt(until)
	mayAsk := func(other int) bool { return g.Sites[other].Share > 0 && g.Sites[other].Out&load.OverUDP == 0 }
	if !differ || !mayAsk(site) {
		return site
	}
	for turn := range g.Sites {
		var got reply
		other := (site + turn) % len(g.Sites)
		r.askSite(other, f.began, &got)
		if !mayAsk(other) || !r.usable(&got) {
			continue
		}
		for ; site != other; site = (site + 1) % len(g.Sites) {
			if mayAsk(site) {
				r.tell(f, kind, g, site, f.route.Way(0, &g.Sites[site]), tell)
			}
		}
		break
	}
	return site
}

// drawLot settles the try that is pending, and returns when the timer is next due.
func (r *Resolver) drawLot(f *outcome, kind Event, tell telling) (due int64) {
	now, lots := f.timeOf(f.try), r.lots(kind)
	band := f.draw(r.Shares, lots, now)
	if tell.wire != nil {
		tell.wire.Draw(f.told(kind, band, now))
	}
	// Loss alone is left to losesEveryTry. But after a drop, each further try must survive both.
	if band.Most == load.All && (!f.drawn || survives(lots, now, r.behaviour.LossPPB)) {
		f.pending, f.trouble = false, verdict.NoCause
		return now
	}
	r.byLuck()
	f.meet(verdict.Overload)
	f.drawn = true
	f.try++
	return r.pursue(f, kind, tell)
}

// spareTries returns how many a fetch has.
func (r *Resolver) spareTries(f *outcome, kind Event) uint8 {
	if !f.drawn {
		return f.route.Tries
	}
	return triesAfterDrop(&f.route, r.lots(kind).Key(f.began), r.behaviour.LossPPB)
}

// These kinds of lots follow those of the fetches.
const (
	lotsOfWait = Fetches + iota
	lotsOfUsers
	lotsOfWaitingProbe
)

func (r *Resolver) lots(kind Event) load.Lots { return r.Shares.Lots(r.key, uint8(kind)) }

// Retry draws the lot of a try that is due now, if that is the next event. It reports whether the fetch goes on.
// Then that was the whole event, and it has changed nothing but the timer.
func (r *Resolver) Retry(now int64) bool {
	t, kind := &r.Timers, Refetch
	if now == t.Fetch[Probe].Due {
		kind = Probe
	}
	timer, f := &t.Fetch[kind], &r.outcomes[kind]
	switch {
	case timer.Stage == Idle || now == t.Strays || now == t.Life || now == t.Restart.Next:
		return false
	case timer.Stage == Waiting:
		r.drawWhileWaiting(kind, now)
	case f.pending:
		r.countRefetchBeside(kind, now)
		timer.Due = r.drawLot(f, kind, r.once())
	}
	return timer.Due > now
}

// retry sets a timer whose fetch got no answer.
func (r *Resolver) retry(kind Event, now, pause int64, got *reply) {
	switch {
	case !got.drawn:
		r.Timers.Fetch[kind] = Fetch{Due: now + pause}
	case r.standIn != nil:
		r.Timers.Fetch[kind] = Fetch{Due: now + pause, Stage: Waiting}
	default:
		r.retryAfterDefeat(kind, now, pause)
	}
}
