package fastforward

import (
	"math"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A Runner follows the automaton with nothing but a resolver's timers.
type Runner = resolver.Runner

// Pack makes a Runner of the resolver after a Run, or else one that stands for nobody.
func (p *Player) Pack(u *Runner) {
	if now := p.Next(); now >= p.Scene.End || !p.pack(u, now) {
		u.Node = 0
	}
	u.Last = int32(max(p.end, p.toldUntil) - 1)
}

func (p *Player) pack(u *Runner, now int64) bool {
	if now >= p.classUntil {
		p.enrol(now)
	}
	if p.class == nil || p.class.Hurried() || len(p.caches) > 0 || !p.locate(now) ||
		!p.r.Pack(u, &p.class.Class, &p.node.shape, now, p.classUntil) {
		return false
	}
	u.Node, u.Last = p.Scene.automaton.numberOf(p.node), int32(now-1)
	return true
}

func (p *Player) lay(u *Runner, log *load.Log) *resolver.Track {
	if p.guide.automaton != p.Scene.automaton || p.guide.player != p {
		p.guide = guide{p, p.Scene.automaton}
		p.track = resolver.NewTrack(&p.guide, &p.now, &p.end)
	}
	p.track.Lay(p.Scene.World, p.Scene.Shares, log, u)
	return p.track
}

// RunOn plays a Runner's events before a second, as far as it can have them. The Player's own resolver is then void.
// A log, unless nil, is told all that it sends from some second on, which none of those events may precede.
func (p *Player) RunOn(u *Runner, end int64, log *load.Log, from int64) {
	p.end, p.toldUntil = end, keyset.Always
	p.r.Upstreams = nil
	t := p.lay(u, log)
	u.TellFloods(t, from)
	u.Run(t, math.MaxInt64, false)
}

// TakeOver is Start for the resolver of a Runner that IsWhole, just after its RunOn. It goes on with the same log.
func (p *Player) TakeOver(u *Runner, key draw.Key, b *population.Behaviour) error {
	around, err := p.surroundings(nil)
	if err != nil {
		return err
	}
	node := p.guide.node(u.Node)
	p.r.StartDormant(&around, key, b, keyset.Always)
	p.r.Restore(u, p.track, &node.shape)
	p.proofs.reset()
	p.proofs.changedAt, p.notice = u.Next(), keyset.Never
	p.enrol(u.Next())
	if p.class == node.class && !node.shape.Dated() {
		p.node, p.until = node, min(p.r.ShapeUntilBy(u, u.Next(), &node.shape), p.classUntil)
	}
	return nil
}

// race has a Runner take the resolver through as many events as it can, and reports whether there are any.
func (p *Player) race(now int64) bool {
	u, r := &p.runner, &p.r
	log := load.LogOf(r.Wire)
	if now == p.racedTo || p.class == nil || !r.IsForRunner(now, log != nil && !p.Eager) || !p.pack(u, now) {
		return false
	}
	t := p.lay(u, log)
	t.Adopt(r, u, now)
	t.Events = 0
	u.Run(t, stepsPerInterruption, log == nil)
	p.Strides, p.rehearsed = p.Strides+t.Events, p.rehearsed+int(t.Events)/8
	p.racedTo, p.toldUntil = u.Next(), max(p.toldUntil, int64(u.Last)+1)
	if t.Events == 0 {
		return false
	}
	p.node, p.idled = p.guide.node(u.Node), 0
	redated := r.Unpack(u, t, &p.node.shape)
	p.until = min(r.ShapeUntilBy(u, now, &p.node.shape), p.classUntil)
	p.proofs.leave(int64(u.Last), redated)
	return true
}

// A guide is the automaton as Runners see it. Its player learns the edges that they lack.
type guide struct {
	player    *Player
	automaton *automaton
}

func (g *guide) node(number int32) *node { return (*g.automaton.numbered.Load())[number] }

// Node implements resolver.Automaton.
func (g *guide) Node(number int32) (*resolver.Class, *resolver.Shape) {
	n := g.node(number)
	return &n.class.Class, &n.shape
}

// Edge implements resolver.Automaton.
func (g *guide) Edge(from int32, cue resolver.Cue, home uint8, now int64) resolver.Edge {
	n, p := g.node(from), g.player
	found := n.edges[cue].Load().at(now)
	if found == nil {
		own := p.place
		p.node, p.class = n, n.class
		found, _ = p.placed(cue, now)
		p.place = own
	}
	if found == nil {
		return resolver.Edge{}
	}
	e := found.edge
	known := resolver.Edge{Span: keyset.Span{From: found.from, To: found.until}, Homes: math.MaxUint64}
	for f := e.forks; f != nil; f = f.next {
		known.Homes = 1 << home
		if f.homes>>home&1 == 1 {
			e, known.Homes = &f.edge, f.homes
			break
		}
	}
	if e.to != nil && e.Runs {
		known.Effect, known.To = &e.Effect, g.automaton.numberOf(e.to)
		known.Steady = e.steady
	}
	return known
}

// Aged implements resolver.Automaton.
func (g *guide) Aged(number int32, overdue keyset.Keys) int32 {
	n := g.node(number)
	aged := n.aged.Load()
	if aged == nil || aged.shape.Overdue() != overdue || !aged.shape.DatedLike(&n.shape) {
		aged = g.automaton.node(n.class, new(n.shape.Aged(overdue)))
	}
	if aged == nil {
		return 0
	}
	return g.automaton.numberOf(aged)
}
