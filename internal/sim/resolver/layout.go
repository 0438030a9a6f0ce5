package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// Where sites arrive or change, each keyset.Layout has a World of its own, which is indexed as if its settings had
// always held. A resolver moves to the next by a Life event, and draws its home again. So no rule knows of the changes,
// and none can see one coming. What is worked out for a whole life takes each World's answer for that one's time.
// What outlasts a layout is in World.succeed.

// NewWorld indexes the timeline of a population.Roster. It returns the World of the first layout.
func NewWorld(t *keyset.Timeline) *World {
	all := make([]*World, len(t.Layouts))
	for i, layout := range t.Layouts {
		own := *t
		own.Sites = layout.Sites
		all[i] = indexWorld(&own)
		all[i].layouts, all[i].lasts = all, layout.Span
		all[i].lastBadData = keyset.Always
		if i > 0 {
			all[i].succeed(all[i-1])
		}
	}
	return all[0]
}

// succeed notes what the last layout leaves behind. Like any change at the root, this one reaches a resolver at an hour
// that drops or a timer which the model lacks may move.
func (w *World) succeed(last *World) {
	at := w.lasts.From
	set := w.signedAt(at)
	reaching := keyset.Span{From: at, To: at + set.TTL}
	w.changes = append(slices.Clone(last.changes), reaching)
	w.retractions = append(w.retractions, w.changes...)

	first := w.servers[0]
	differs := func(s server) bool { return s.maxReply != first.maxReply || s.cookie != first.cookie }
	if slices.ContainsFunc(slices.Concat(last.servers, w.servers), differs) {
		h := hazard{Span: reaching, lingers: set.TTL, bytes: set.Bytes, grown: true}
		if slices.ContainsFunc(last.servers, func(s server) bool { return set.Bytes+s.cookie > s.maxReply }) {
			h.bytes = keyset.MaxReplyBytes // Whoever it was too large for may go on failing.
		}
		w.hazards = append(w.hazards, h)
	}

	for i := range w.hazards { // A site that lacked a new key may have given way to one that has it.
		for _, change := range w.changes {
			if h := &w.hazards[i]; h.leeway != 0 && change.From > h.published {
				h.arrivals = append(h.arrivals, change.From)
			}
		}
	}

	// A resolver keeps its copies, but may now ask other sites, or get new data sooner than it could before.
	for _, rift := range w.rifts {
		copies := keyset.Span{From: max(at, rift.From), To: min(at, rift.To) + rift.ttl}
		if last.openSites>>rift.site&1 != 0 && copies.From < copies.To {
			w.leftovers = append(w.leftovers, copies)
		}
	}
	for site, served := range last.Served { // It may also hold back the data that an earlier copy cannot verify.
		for _, s := range served.between(w.Sets[0].From, at-1) {
			set := &w.Sets[s.Set]
			copies := keyset.Span{From: max(at, set.ZoneUntil), To: min(at, s.To) + set.TTL}
			if last.openSites>>site&1 != 0 && copies.From < copies.To &&
				last.Sites[site].Receives(set.ZoneUntil) > copies.From+w.fastest+harmlessLag {
				w.leftovers = append(w.leftovers, copies)
			}
		}
	}
	for site, spans := range last.badData {
		for _, bad := range spans {
			if (last.openSites&^w.openSites)>>site&1 != 0 && bad.From < at {
				w.lastBadData = max(w.lastBadData, min(at, bad.To))
			}
		}
	}
}

// badDataLeft returns the time in which a behaviour may still remember a retired site's bad data, or get it cached.
func (w *World) badDataLeft(b *population.Behaviour) keyset.Span {
	left := keyset.Span{From: w.lasts.From, To: w.lastBadData + b.Profile.BogusTTL}
	if len(b.Upstreams) > 0 {
		left.To += w.DataTTL
	}
	return left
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
