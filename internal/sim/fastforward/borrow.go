package fastforward

import (
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// borrow makes a proof of each edge that repeats, where the resolver has none yet. It is given that of the next event.
func (p *Player) borrow(next resolver.Event, e *edge, until, now int64) {
	r, ps := &p.r, &p.proofs
	ps.claim(p.node)
	t := &r.Timers
	horizon := min(t.Life, p.notice, p.end)
	for event, due := range [...]int64{t.Fetch[resolver.Refetch].Due, t.Fetch[resolver.Probe].Due, t.Restart.Next} {
		switch event := resolver.Event(event); {
		case due < ps.of[event].until, due == keyset.Never, event == resolver.Restart && due >= horizon:
		case event == next:
			p.prove(event, e, until, now)
		default:
			other, otherUntil := p.edge(r.UsualCue(event), now)
			p.prove(event, other, otherUntil, now)
		}
	}
}

// prove makes a proof of an edge, if it can.
func (p *Player) prove(event resolver.Event, e *edge, until, now int64) {
	if e == nil || !e.repeats {
		return
	}
	var took int64
	until = p.prolong(p.r.UsualCue(event), e, until)
	if e.ending != 0 {
		end, endUntil := p.edge(e.ending, now)
		if end == nil || !end.steady {
			return
		}
		_, took = e.Blocked(p.r.UsualCue(event))
		e, until = end, min(until, p.prolong(e.ending, end, endUntil))
	}
	sets := p.setTimers()
	if event == resolver.Restart && e.sets != sets {
		return
	}
	made := &p.proofs.of[event]
	*made = proof{
		until: min(until, p.until-int64(e.lead)), steadyUntil: keyset.Never, onlyAt: keyset.Never,
		took: took, period: took + int64(e.period), renews: e.Renewed, life: int64(e.Lifetime), sets: sets,
	}
	if e.Competed {
		made.errand = p.r.UsualErrand()
	}
	if event != resolver.Restart {
		made.postpones = e.Dating.Stamped
	}
	if event != resolver.Restart && e.Inherited != resolver.None {
		// It is left to realign to fit this to the cache's rhythm.
		made.cache, made.longest = int(e.Inherited), made.life
		made.onlyAt = keyset.Always
	}
}

// prolong returns until when a fork that holds until some second is the same for the resolver's home.
// Each site's new set ends a forked edge, but few of them make a difference to one home.
func (p *Player) prolong(cue resolver.Cue, e *edge, until int64) int64 {
	if !e.isFork {
		return until
	}
	known := p.node.edges[cue].Load()
	for _, later := range known.list[known.search(showing{}, until):] {
		if later.from > until || !identical(later.forHome(p.r.Home()), e) {
			break
		}
		until = later.until
	}
	return until
}

func (p *Player) setTimers() [resolver.Fetches]bool {
	timers := &p.r.Timers.Fetch
	return [...]bool{timers[resolver.Refetch].Due != keyset.Never, timers[resolver.Probe].Due != keyset.Never}
}
