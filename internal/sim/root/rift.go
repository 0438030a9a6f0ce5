package root

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// A site serves its zone data along with its key set. So a roll of the zone-signing keys reaches a frozen or slow site
// late, and meanwhile that differs from the others.

// A rift is a time in which such a site's key set cannot verify the other sites' data, or their set its data.
// It lasts beyond its span, for as long as what came from that site is cached.
type rift struct {
	keyset.Span
	site int
	ttl  int64
}

func (w *World) findRifts() {
	for i := range w.Sites {
		site := &w.Sites[i]
		if site.Share > 0 {
			w.OpenSites |= 1 << i
		}
		add := func(stale keyset.Span, signed, ttl int64) {
			if from := max(stale.From, w.ReachesAny(signed)); from < stale.To+ttl && from < w.End {
				w.rifts = append(w.rifts, rift{keyset.Span{From: from, To: stale.To}, i, ttl})
			}
		}
		for _, frozen := range site.Frozen {
			set := &w.Sets[w.SetAt(site.Newest(frozen.From-1))]
			add(frozen, set.ZoneUntil, set.TTL)
		}
		for _, differ := range w.Discord { // Its copy may outlast the others', even if it is not behind.
			for _, s := range w.Served[i].Between(differ.From, differ.To-1) {
				served := keyset.Span{From: max(s.From, differ.From), To: min(s.To, differ.To)}
				add(served, w.Sets[s.Set].ZoneUntil, w.Sets[s.Set].TTL)
			}
		}
		behind := site.Frozen
		if site.Propagation > w.Fastest+HarmlessLag {
			behind = []keyset.Span{{From: keyset.Always, To: keyset.Never}}
			for _, s := range w.Served[i].Stretches {
				add(s.Span, w.Sets[s.Set].ZoneUntil, w.Sets[s.Set].TTL)
			}
		}
		for _, span := range behind { // The others may drop a ZSK sooner than it does, while its data still needs that.
			for k := 1; k < len(w.Sets); k++ {
				set, since := &w.Sets[k], w.Sets[k-1].ZoneSince
				if set.ZoneSince > since && span.To > set.ZoneSince && span.From <= site.Reaches(set.From) {
					add(keyset.Span{From: span.From, To: site.Receives(set.ZoneSince)}, set.From, w.DataTTL)
				}
			}
		}
	}
}

// AnySlow reports whether some site is well behind another at all times.
func (w *World) AnySlow() bool { return w.Slowest > w.Fastest+HarmlessLag }

// Astray returns a bit for each site that is in a rift for a program, and when that may change.
func (w *World) Astray(p *profile.Profile, now int64) (sites uint64, until int64) {
	until = keyset.Never
	for _, rift := range w.rifts {
		switch end := rift.To + p.CappedTTL(rift.ttl); {
		case now < rift.From:
			until = min(until, rift.From)
		case now < end:
			sites, until = sites|1<<rift.site, min(until, end)
		}
	}
	return sites, until
}
