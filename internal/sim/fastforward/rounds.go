package fastforward

import (
	"slices"

	"halvard.example/rollcall/internal/sim/resolver"
)

// A resolver that loses its state goes round: it starts, learns a little, and starts again as it did before.
// No event on the way is a proof. But if every shape that it can reach restarts alike, and nothing shows, then
// only the last restart counts. A node keeps that finding like an edge, under a cue of its own.
const rounds = resolver.Cues

// skipRounds follows a restart, and goes to the last one that is sure to be like it.
func (p *Player) skipRounds(now int64) {
	r, t := &p.r, &p.r.Timers
	// A phase's record holds the anchors as they are at its end.
	horizon := min(t.Life, p.Scene.Until, p.Scene.Phases[p.Scene.PhaseAt(now)].To)
	if risks := r.Risks().From(now); len(risks) > 0 {
		horizon = min(horizon, risks[0].From)
	}
	if t.Restart.Next >= horizon || r.Counted() || len(r.Upstreams) > 0 || p.EveryRestart {
		return
	}
	e, until := p.edge(rounds, now)
	horizon = min(horizon, until)
	if e == nil || t.Restart.Next >= horizon || e.sets != p.setTimers() {
		return
	}
	r.Restarts().SeekLast(&t.Restart, horizon)
	t.Fetch = noFetches
	p.skippedTo = t.Restart.Next
}

// findRounds visits all that a resolver can reach from its node without a Life event, as long as the root answers it.
func (p *Player) findRounds(now int64) placed {
	const mostShapes = 16
	start := p.node
	defer func() { p.node = start }()
	first, until := p.edge(resolver.Restarted, now)
	// Where there are no rounds, there may be once the restart goes differently.
	none := placed{from: now, until: max(until, now+p.Scene.End/mostLessons), edge: new(edge)}
	if first == nil || first.to != start || !first.repeats || start.shape.Dated() {
		return none
	}
	reached, waiting := []*node{start}, []*node{start}
	reach := func(n *node) bool {
		if n != nil && !slices.Contains(reached, n) {
			reached, waiting = append(reached, n), append(waiting, n)
		}
		return n != nil && len(reached) <= mostShapes
	}
	// quiet reports whether an event stays within the round.
	quiet := func(event resolver.Event) bool {
		e, holds := p.edge(p.r.UsualCue(event), now)
		if e == nil {
			return false
		}
		until = min(until, holds)
		sets, idle := e.Sets()
		if event == resolver.Restart {
			return e.to == start && !e.Shows && e.StartsLike(&first.Effect)
		}
		return idle && !e.Shows && (!sets[1-event] || first.sets[1-event]) && reach(e.to)
	}
	for len(waiting) > 0 {
		p.node, waiting = waiting[0], waiting[1:]
		for event, happens := range [...]bool{first.sets[resolver.Refetch], first.sets[resolver.Probe], true} {
			if happens && !quiet(resolver.Event(event)) {
				none.until = min(none.until, max(until, now+1))
				return none
			}
		}
		for _, later := range p.node.shape.Running() {
			if !reach(p.Scene.automaton.node(p.class, &later)) {
				return none
			}
		}
	}
	return placed{from: now, until: until, edge: first}
}
