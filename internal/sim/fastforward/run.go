package fastforward

import (
	"math"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A Runner is a resolver's, with its place in the automaton. The zero value stands for nobody.
type Runner struct {
	node int32
	// Last is the second of its last event, or a later one.
	Last int32
	resolver.Runner
}

// Stands reports whether it does so for anybody.
func (u *Runner) Stands() bool { return u.node != 0 }

// Pack makes a Runner of the resolver after a Run, or else the zero one.
func (p *Player) Pack(u *Runner) {
	u.node, u.Last = 0, int32(max(p.end, p.toldUntil)-1)
	if now := p.Next(); now < p.Scene.End && p.pack(u, now) {
		u.node = p.Scene.automaton.numberOf(p.node)
	}
}

func (p *Player) pack(u *Runner, now int64) bool {
	if now >= p.classUntil {
		p.enrol(now)
	}
	return p.class != nil && len(p.caches) == 0 && p.locate(now) && p.r.Pack(&u.Runner, now, p.until)
}

// RunOn plays a Runner's events before a second, as far as it can have them. The Player's own resolver is then void.
// A log, unless nil, is told all that it sends from some second on, which none of those events may precede.
func (p *Player) RunOn(u *Runner, end int64, log *load.Log, from int64) {
	p.end, p.toldUntil = end, keyset.Always
	p.node = (*p.Scene.automaton.numbered.Load())[u.node]
	p.r.Upstreams, p.class = nil, p.node.class
	p.track.Lay(p.Scene.World, p.Scene.Shares, log, &p.class.Class, &u.Runner)
	u.TellFloods(&p.track, from)
	p.run(u, false, math.MaxInt64)
	u.node = p.Scene.automaton.numberOf(p.node)
	if u.Next() <= int64(u.Last) { // Only the track knows what it has told of that second.
		u.Stop()
	}
}

// race has a Runner take the resolver through as many events as it can, and reports whether there are any.
func (p *Player) race(now int64) bool {
	u, r := &p.runner, &p.r
	if now == p.racedTo || !r.IsContested(now) || !p.pack(u, now) {
		return false
	}
	log, _ := r.Wire.(*load.Log)
	p.track.Lay(r.World, r.Shares, log, &p.class.Class, &u.Runner)
	p.track.Adopt(r, &u.Runner, now)
	before := p.Strides
	p.run(u, log == nil, before+stepsPerInterruption)
	p.rehearsed += int(p.Strides-before) / 8
	p.racedTo = u.Next()
	if p.Strides == before {
		return false
	}
	r.Unpack(&u.Runner, &p.track, &p.node.shape)
	p.idled = 0
	p.proofs.leave(int64(u.Last), false)
	return true
}

// run stops at the first event that the Runner cannot have, or once Strides has come to some most.
// If it may coast, it also stops where that is quicker.
func (p *Player) run(u *Runner, mayCoast bool, most int64) {
	t := &p.track
	for now := u.Next(); now < p.end && now < int64(u.Until) && p.Strides < most; now = u.Next() {
		p.now = now
		var beside load.Way
		if u.MeetsRefetch(t, now) {
			beside, _ = t.StraightWay(&u.Runner, now)
			if e, _ := p.edgeFor(u, u.UsualCue(resolver.Refetch), now); beside == 0 || e == nil || !e.Competed {
				return
			}
		}
		if at, begins := u.Due(u.KindDue(now)); !begins && at == now {
			p.Strides, u.Last = p.Strides+1, int32(now)
			if u.Retry(t, beside, now) {
				continue
			}
		}
		cue, ok := u.Cue(now)
		if !ok || mayCoast && cue == resolver.Restarted && u.IsCalm(t, now) || !p.runEvent(u, cue, now) {
			return
		}
		p.Strides++
	}
}

func (p *Player) runEvent(u *Runner, cue resolver.Cue, now int64) bool {
	t := &p.track
	e, _ := p.edgeFor(u, cue, now)
	var way load.Way
	if e != nil && e.Competed {
		var until int64
		way, until = t.StraightWay(&u.Runner, now)
		switch {
		case way == 0:
			return false
		case !u.Wins(t, e.Rival, way, now):
			e, _ = p.edgeFor(u, cue+resolver.Defeated, now)
		case e.steady && min(until, p.end)-now > int64(e.period) && p.stride(u, way, now, until):
			return true
		}
	}
	if e == nil {
		return false
	}
	u.Follow(t, &e.Effect, way, now)
	p.node, u.Last = e.to, int32(now)
	return true
}

// stride is skipFetches for a Runner, whose first tries go some way until a horizon. It reports whether it made any.
func (p *Player) stride(u *Runner, way load.Way, now, horizon int64) bool {
	t := &p.track
	var steady [resolver.Fetches]*edge
	horizon = min(horizon, p.end, u.SteadyUntil(0))
	for kind := range resolver.Fetches {
		due, begins := u.Due(kind)
		if due >= horizon {
			continue
		}
		e, until := p.edgeFor(u, u.UsualCue(kind), due)
		if !begins || e == nil || !e.steady || !e.Competed || e.Shows || e.Redates {
			horizon = due
			continue
		}
		horizon = min(horizon, until, u.SteadyUntil(e.lead))
		steady[kind], horizon = e, min(horizon, u.FirstDropped(t, kind, way, int64(e.period), horizon))
	}
	if horizon <= now || t.HasCounted(now) {
		return false
	}
	for kind, e := range steady {
		if due, _ := u.Due(resolver.Event(kind)); due < horizon {
			u.Last = max(u.Last, u.Repeat(t, resolver.Event(kind), &e.Effect, way, int64(e.period), horizon))
		}
	}
	return true
}

// edgeFor is edge for a Runner, which can take only some. The Player's own must be fit to be unpacked.
func (p *Player) edgeFor(u *Runner, cue resolver.Cue, now int64) (*edge, int64) {
	found := p.node.edges[cue].Load().at(now)
	if found == nil {
		found, _ = p.placed(cue, now)
		if found == nil {
			return nil, now
		}
	}
	if e := found.forHome(u.Home()); e.to != nil && e.Runs && (!e.Redates || u != &p.runner) {
		return e, found.until
	}
	return nil, now
}
