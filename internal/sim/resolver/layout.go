package resolver

import (
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

// Each keyset.Layout has a World of its own. A resolver moves to the next by a Life event, and draws its home again.
// So no rule knows of the changes, and none can see one coming. What is worked out for a whole life takes each World's
// answer for that one's time.

// nextLayout returns when the resolver moves on. That is an event of its own, like a mend.
func (r *Resolver) nextLayout() int64 {
	if r.standIn != nil {
		return keyset.Never
	}
	return r.World.Lasts.To
}

// followLayout moves the resolver on, if that is due.
func (r *Resolver) followLayout(now int64) {
	if now < r.nextLayout() {
		return
	}
	r.Account.settle(r, now)
	r.inhabit(now)
	r.life.zoneChange = now
	r.unrepeatable()
}

func (r *Resolver) inhabit(now int64) {
	r.World, r.accord = r.World.During(now), keyset.Span{}
	for r.World.Worlds[r.life.layout] != r.World {
		r.life.layout++
	}
	r.findPath()
	if c := r.Account; c != nil {
		c.world, c.large = r.World, keyset.Span{From: keyset.Always, To: keyset.Always}
	}
}

// Layout returns the resolver's World among those of a first one.
func (r *Resolver) Layout(first *root.World) *root.World { return first.Worlds[r.life.layout] }

// Layout returns that of the resolvers which have the shape.
func (s *Shape) Layout(first *root.World) *root.World { return first.Worlds[s.state.life.layout] }
