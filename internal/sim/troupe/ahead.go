package troupe

import (
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
)

// Most turns only make a log longer, against guessed shares, and so need not wait for the next cue. A part that has
// answered takes those in the time in which it would wait for its peers and the leader. They count as the end of its
// round. All that they send lies beyond the cue's Ahead, so it is soon enough to tell of that in the next answer.

// A headStart is how a part gets on with that.
type headStart struct {
	// word is as in soonest: the next in which it looks for actors.
	word int
	// It may log so many more entries until the frontier has come to renewedAt.
	entries   int
	renewedAt int64
	// failure is for the next cue.
	failure error
}

// offerAhead readies a part that has answered, and reports whether it has any turn to take.
func (p *part) offerAhead() bool {
	cue, h := &p.cue, &p.headStart
	h.word = len(p.soonest)
	if p.ahead < cue.Ahead || p.silent || p.isTight() {
		return false
	}
	if cue.Frontier >= h.renewedAt {
		h.entries, h.renewedAt = p.ration, cue.Ahead
	}
	p.goal = min(cue.Ahead+min(cue.Ahead-cue.Frontier, VolumeSeconds(p.ttl)), p.Until)
	p.ahead = p.goal
	if h.entries <= 0 || int64(slices.Min(p.soonest)) >= p.goal {
		return false
	}
	h.word, p.looked = 0, 0
	p.player.Interrupted = func() error { return nil } // The cue's call is over.
	return true
}

// GetAhead has each part take about so many of those turns, as if it had had that much time since its answer.
// It is for a cue without a Team, with which how far it comes is chance. That changes no result.
func (t *Troupe) GetAhead(turns int) {
	parts := t.tiers[len(t.tiers)-1]
	busy := slices.ContainsFunc(parts, func(p *part) bool { return p.headStart.word < len(p.soonest) })
	parallel.ForIf(busy, len(parts), func(i int) {
		for left := turns; left > 0 && parts[i].getAhead(t.round); {
			left -= fetchedAtOnce
		}
	})
}

// getAhead takes a few turns, unless a cue has come since some round. It reports whether there may be more.
func (p *part) getAhead(round uint32) bool {
	if !p.gate.TryRLock() {
		return false
	}
	defer p.gate.RUnlock()
	h := &p.headStart
	if p.round != round {
		return false
	}
	for ; h.word < len(p.soonest) && len(p.due) < fetchedAtOnce; h.word++ {
		if int64(p.soonest[h.word]) < p.ahead {
			p.call(h.word, p.findDue(h.word), 0)
		}
	}
	const mostAtOnce = 1 << 15 // The next cue waits for them.
	before := p.found.Logged
	p.ration = before + min(h.entries, mostAtOnce)
	h.failure = parallel.Catch(p.takeTurns)
	h.entries -= p.found.Logged - before
	return h.failure == nil && h.word < len(p.soonest) && p.ahead == p.goal
}

// mayTurn reports whether an actor that is due may have its turn. Once the part has answered, its log must only grow.
func (p *part) mayTurn(place int32) bool {
	if p.goal == p.cue.Ahead {
		return true
	}
	head := &p.runnersOf(place).head
	return head.Stands() && head.IsWhole() && !head.IsMidway()
}
