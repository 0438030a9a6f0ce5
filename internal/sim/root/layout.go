package root

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// Where sites arrive or change, each keyset.Layout has a World of its own, which is indexed as if its settings had
// always held. What outlasts a layout is in World.succeed.

// NewWorld indexes the timeline of a population.Roster. It returns the World of the first layout.
func NewWorld(t *keyset.Timeline) *World {
	all := make([]*World, len(t.Layouts))
	for i, layout := range t.Layouts {
		own := *t
		own.Sites = layout.Sites
		all[i] = indexWorld(&own)
		all[i].Worlds, all[i].Lasts = all, layout.Span
		all[i].LastBadData, all[i].expiries = keyset.Always, all[i].findExpiries(0, 0, keyset.Always)
		if i > 0 {
			all[i].succeed(all[i-1])
		}
	}
	foresight := all[0].foresee()
	for _, w := range all {
		w.Foresight = foresight
	}
	return all[0]
}

// succeed notes what the last layout leaves behind. Like any change at the root, this one reaches a resolver at an hour
// that drops or a timer which the model lacks may move.
func (w *World) succeed(last *World) {
	at := w.Lasts.From
	set := w.SignedAt(at)
	reaching := keyset.Span{From: at, To: at + set.TTL}
	w.changes = append(slices.Clone(last.changes), reaching)
	w.Retractions = append(w.Retractions, w.changes...)

	first := w.Servers[0]
	differs := func(s Server) bool { return s.MaxReply != first.MaxReply || s.Cookie != first.Cookie }
	if slices.ContainsFunc(slices.Concat(last.Servers, w.Servers), differs) {
		h := Hazard{Span: reaching, Lingers: set.TTL, Bytes: set.Bytes, Grown: true}
		if slices.ContainsFunc(last.Servers, func(s Server) bool { return set.Bytes+s.Cookie > s.MaxReply }) {
			h.Bytes = keyset.MaxReplyBytes // Whoever it was too large for may go on failing.
		}
		w.Hazards = append(w.Hazards, h)
	}

	for i := range w.Hazards { // A site that lacked a new key may have given way to one that has it.
		for _, change := range w.changes {
			if h := &w.Hazards[i]; h.Leeway != 0 && change.From > h.Published {
				h.Arrivals = append(h.Arrivals, change.From)
			}
		}
	}

	// A resolver keeps its copies, but may now ask other sites, or get new data sooner than it could before.
	for _, rift := range w.rifts {
		copies := keyset.Span{From: max(at, rift.From), To: min(at, rift.To) + rift.ttl}
		if last.OpenSites>>rift.site&1 != 0 && copies.From < copies.To {
			w.Leftovers = append(w.Leftovers, copies)
		}
	}
	for site, served := range last.Served { // It may also hold back the data that an earlier copy cannot verify.
		for _, s := range served.Between(w.Sets[0].From, at-1) {
			set := &w.Sets[s.Set]
			copies := keyset.Span{From: max(at, set.ZoneUntil), To: min(at, s.To) + set.TTL}
			if last.OpenSites>>site&1 != 0 && copies.From < copies.To &&
				last.Sites[site].Receives(set.ZoneUntil) > copies.From+w.Fastest+HarmlessLag {
				w.Leftovers = append(w.Leftovers, copies)
			}
		}
	}
	for site, spans := range last.badData {
		for _, bad := range spans {
			if (last.OpenSites&^w.OpenSites)>>site&1 != 0 && bad.From < at {
				w.LastBadData = max(w.LastBadData, min(at, bad.To))
			}
		}
	}
}

// BadDataLeft returns the time in which a behaviour may still remember a retired site's bad data, or get it cached.
func (w *World) BadDataLeft(b *population.Behaviour) keyset.Span {
	left := keyset.Span{From: w.Lasts.From, To: w.LastBadData + b.Profile.BogusTTL}
	if len(b.Upstreams) > 0 {
		left.To += w.DataTTL
	}
	return left
}

// During returns the World of a second.
func (w *World) During(now int64) *World {
	for i := 0; !w.Lasts.Contains(now) && i < len(w.Worlds); i++ {
		w = w.Worlds[i]
	}
	return w
}

// PinOf returns the one site that a behaviour with a Site asks. Until that arrives, it is the one that it mirrors.
func (w *World) PinOf(b *population.Behaviour) int {
	if w.Sites[b.Site].From > w.Lasts.From {
		return w.Mirrored()
	}
	return b.Site
}
