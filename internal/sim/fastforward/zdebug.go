//go:build dev

package fastforward

import (
	"fmt"
	"halvard.example/rollcall/internal/sim/resolver"
)

func (p *Player) Why(u *Runner) string {
	now := u.Next()
	p.node = (*p.Scene.automaton.numbered.Load())[u.node]; if p.track == (resolver.Track{}) { return "" }
	cue, ok := u.Cue(now)
	way, _ := p.track.StraightWay(&u.Runner, now)
	if way == 0 {
		return " way0"
	}
	d := func(c resolver.Cue) string {
		f := p.node.edges[c].Load().at(now)
		if f == nil {
			return "nil"
		}
		e := f.forHome(u.Home())
		if e.to == nil {
			return "rules"
		}
		return fmt.Sprint("runs=", e.Runs, e.Dating, e.Forgets, e.to.shape.DatedLike(&p.node.shape))
	}
	return fmt.Sprint(" cue", cue, ok, " ", d(cue), " ", d(cue+resolver.Defeated), " ", p.node.class.Class.Name())
}
