package fastforward

import (
	"slices"
	"sort"
	"unique"

	"halvard.example/rollcall/internal/sim/resolver"
)

// After it has landed, a resolver plays the rest of its legs only to find its timers. A cache may give it notice in
// each signing cycle of that time. Where the legs show that this makes no difference to those, it is not told.

// A pace is what each event that repeats does, in a lull of one member. Any other lull has the zero value.
type pace = unique.Handle[[resolver.Life]resolver.Effect]

// notePace gives a crossing its pace, and finds out whether its turn is idle.
func (s *search) notePace(c *crossing, t turn) {
	if len(s.members) > 1 || len(s.r.Upstreams) == 0 {
		return
	}
	var effects [resolver.Life]resolver.Effect
	for _, m := range s.moves {
		effects[m.cue.Event()] = m.Effect
	}
	c.pace = unique.Make(effects)
	c.idle = t <= noticed && c.lull == s.from && !slices.ContainsFunc(s.entries, func(e *edge) bool { return e.Retimes() })
}

// passNotices follows one in the present second, and moves on to the next that is not idle.
func (p *Player) passNotices(now int64) {
	if now < p.lookedTo {
		legs := p.legs[sort.Search(len(p.legs), func(i int) bool { return p.legs[i].To > now }):]
		for i := 1; i < len(legs) && legs[i].idle && legs[i].pace == legs[0].pace; i++ {
			p.quietAt, p.quietUntil = legs[i].lull.members[0].node, legs[i].To
			now = legs[i].To - 1
		}
	}
	p.findNotice(now)
}
