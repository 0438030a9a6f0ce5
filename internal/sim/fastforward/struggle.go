package fastforward

import (
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// Behind an overloaded site a resolver fails and recovers hundreds of times, and goes round the same few nodes.
// Only its luck and its fetch timers choose the way. So from a defeat on, a Player has it struggle: it keeps the edges
// of those nodes at hand, and leaves the resolver's State behind until anything else happens.

// A station holds the edges that a Player last found for the fetches of a node.
type station struct {
	node *node
	// passages is indexed by whether the fetch is defeated, and by the rest of its cue.
	passages [2][resolver.Restarted]passage
}

// A passage is an edge and the time for which it holds. The edge is nil unless it is Plain.
type passage struct {
	keyset.Span
	*edge
	next *station
}

// mostStations keeps them to a megabyte for each Player.
const mostStations = 1 << 10

func (p *Player) stationOf(n *node) *station {
	at := p.stations[n]
	if at == nil {
		if p.stations == nil || len(p.stations) == mostStations {
			p.stations = map[*node]*station{}
		}
		at = &station{node: n}
		p.stations[n] = at
	}
	return at
}

func (p *Player) passage(at *station, cue resolver.Cue, now int64) *passage {
	known := &at.passages[cue/resolver.Defeated%2][cue%resolver.Defeated]
	if now < known.From || now >= known.To {
		p.findPassage(known, at, cue, now)
	}
	return known
}

func (p *Player) findPassage(found *passage, at *station, cue resolver.Cue, now int64) {
	p.node, *found = at.node, passage{}
	e, until := p.placed(cue, now)
	if e == nil {
		return
	}
	found.Span = keyset.Span{From: e.from, To: until}
	if e.to != nil && e.Plain() && e.to.shape.DatedLike(&at.node.shape) {
		found.edge, found.next = e.edge, p.stationOf(e.to)
	}
}

// struggle goes on from an edge that a resolver has just taken, which asks the root and is not counted.
func (p *Player) struggle(last int64) {
	r, t := &p.r, &p.r.Timers
	// A phase's record is made from the State.
	horizon := min(t.Life, t.Restart.Next, p.until, p.Scene.Until, p.Scene.Phases[p.Scene.PhaseAt(last)].To)
	// It stops one short of each interruption, so that Play sees to that.
	lastStep := p.Steps | (stepsPerInterruption - 1)
	at, skippedTo := p.stationOf(p.node), keyset.Always
	var proven *station
	for now := r.NextFetch(); now < horizon && p.Steps < lastStep; now = r.NextFetch() {
		cue, ok := r.FetchCue(now)
		if !ok {
			break
		}
		way := p.passage(at, cue, now)
		if way.edge != nil && way.Competed {
			outcome, ok := r.Compete(cue, way.Rival, now)
			if !ok {
				break
			}
			way = p.passage(at, outcome, now)
		}
		if way.edge == nil {
			break
		}
		p.Steps++
		if way.repeats && now != skippedTo && (!way.Competed || p.likelySpared(now)) {
			if risks := r.Risks(); len(risks) == 0 || risks[0].From >= horizon {
				break // Restarts can be skipped again.
			}
			if proven != at {
				proven = at
				p.proofs.forget()
			}
			p.proveFetches(at, now, horizon)
			p.skipFetches(horizon)
			skippedTo = r.NextFetch()
			if skippedTo != now {
				continue
			}
		}
		r.Struggle(&way.Effect, &way.to.shape, now)
		at, last = way.next, now
		p.Edges++
		p.Struggles++
	}
	r.CatchUp(&at.node.shape)
	p.node, p.idled = at.node, 0
	p.proofs.leave(last, true)
}

// likelySpared reports whether enough fetches are likely to follow one that was spared for a skip to pay.
func (p *Player) likelySpared(now int64) bool {
	risks := p.r.Risks()
	return !p.r.InBurst() && (len(risks) == 0 || risks[0].From > now || risks[0].Missed < overload.All/worthSkipping)
}

// proveFetches is borrow for a resolver that struggles.
func (p *Player) proveFetches(at *station, now, horizon int64) {
	p.node = at.node
	for kind := range resolver.Fetches {
		if due := p.r.Timers.Fetch[kind].Due; due < horizon && due >= p.proofs.of[kind].until {
			way := p.passage(at, p.r.UsualCue(kind), now)
			p.prove(kind, way.edge, way.To, now)
		}
	}
}
