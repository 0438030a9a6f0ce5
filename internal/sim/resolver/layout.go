package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// Where sites arrive or change, each keyset.Layout has a World of its own, which is indexed as if its settings had
// always held. A resolver moves to the next by a Life event, and draws its home again. So no rule knows of the changes,
// and none can see one coming. What is worked out for a whole life takes each World's answer for that one's time.

// NewWorld indexes the timeline of a population.Roster. It returns the World of the first layout.
func NewWorld(t *keyset.Timeline) *World {
	all := make([]*World, len(t.Layouts))
	for i, layout := range t.Layouts {
		own := *t
		own.Sites = layout.Sites
		all[i] = indexWorld(&own)
		all[i].layouts, all[i].lasts = all, layout.Span
	}
	return all[0]
}

// during returns the World of a second.
func (w *World) during(now int64) *World {
	for i := 0; !w.lasts.Contains(now) && i < len(w.layouts); i++ {
		w = w.layouts[i]
	}
	return w
}

// pinOf returns the one site that a behaviour with a Site asks. Until that arrives, it is the one that it mirrors.
func (w *World) pinOf(b *population.Behaviour) int {
	if w.Sites[b.Site].From > w.lasts.From {
		return w.Mirrored()
	}
	return b.Site
}

// nextLayout returns when the resolver moves on. That is an event of its own, like a mend.
func (r *Resolver) nextLayout() int64 {
	if r.standIn != nil {
		return keyset.Never
	}
	return r.World.lasts.To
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
	r.World, r.accord = r.World.during(now), keyset.Span{}
	for r.World.layouts[r.life.layout] != r.World {
		r.life.layout++
	}
	r.findPath()
	if c := r.Account; c != nil {
		c.world, c.large = r.World, keyset.Span{From: keyset.Always, To: keyset.Always}
	}
}

// Layout returns the resolver's World among those of a first one.
func (r *Resolver) Layout(first *World) *World { return first.layouts[r.life.layout] }

// Layout returns that of the resolvers which have the shape.
func (s *Shape) Layout(first *World) *World { return first.layouts[s.state.life.layout] }
