package dispatch

import (
	"cmp"
	"slices"
)

// A processor's speed varies by half from one minute to the next, so no cut of a long round
// is even. Idle workers therefore take over shards that a busy one has not begun. Unlike
// a race, that computes nothing twice, but the holder must agree to it first.

// AskBack asks a member to give back some of the shards that it has not begun. It is answered by GivenBack.
type AskBack struct {
	Member MemberID
	Ticket Ticket
}

// help asks one busy worker for each idle member, starting with those who have most left. A short round
// is over before a heartbeat tells how far each has come, so once any has finished, all may be asked.
func (p *Pool[R]) help(r *round[R]) {
	if r.Priority == Unattended || r.Poll || r.Whole {
		return
	}
	idle := len(p.idle(r, r.Local))
	if idle == 0 {
		return
	}
	busy := filter(r.root.awaited(nil), func(pc *piece[R]) bool {
		return p.underWay(pc) && !pc.holder.relay && (pc.begun > 0 || r.answered) && !pc.firm
	})
	unasked := filter(busy, func(pc *piece[R]) bool { return !pc.asked })
	slices.SortStableFunc(unasked, func(a, b *piece[R]) int {
		return cmp.Compare((b.shards.Len()-b.begun)*a.holder.threads, (a.shards.Len()-a.begun)*b.holder.threads)
	})
	unpromised := max(idle-(len(busy)-len(unasked)), 0)
	for _, pc := range unasked[:min(unpromised, len(unasked))] {
		pc.asked = true
		p.actions.AskBack = append(p.actions.AskBack, AskBack{pc.holder.id, pc.ticket})
	}
}

// GivenBack takes a member's word that its result will leave out so many shards at the end of its range.
// If it was not asked to, it is handing in an instalment, and gets the rest again.
func (p *Pool[R]) GivenBack(from MemberID, ticket Ticket, shards int) {
	pc := p.pieces[ticket]
	if pc == nil || pc.holder.id != from {
		return
	}
	asked := pc.asked
	pc.asked, pc.firm = false, shards == 0
	switch {
	case shards == 0:
	case !pc.running || len(pc.parts) > 0:
		// Others have been given the whole piece meanwhile, and a result for less cannot settle it.
		p.withdraw(pc)
	default:
		rest := share{Range{pc.shards.To - shards, pc.shards.To}, pc.holder, pc.among}
		if idle := p.idle(pc.round, pc.round.Local); asked && len(idle) > 0 {
			rest.holder = idle[0]
		}
		pc.shards.To -= shards
		pc.holder.load[pc.round.Priority] -= shards
		p.assign(pc.parent, rest)
		if asked {
			p.stats.GivenBack++
		}
	}
	p.help(pc.round)
}
