package resolver

import (
	"cmp"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A resolver's clients are always asking for names that it has not cached, and some of those do not exist. So whatever
// is wrong with the zone's other RRsets fails it at once, however valid its DNSKEY RRset is.

// meetsTCPGap reports whether there is ever no TCP at any site that the resolver may end up at.
func (r *Resolver) meetsTCPGap() bool {
	sites := r.rootSites()
	return slices.ContainsFunc(r.World.DataEras, func(era root.DataEra) bool {
		return era.Gap.Covers(sites) || r.profile.WaitsForTCP && era.Gap.UDPOnly&sites != 0
	})
}

// dataSites returns a bit for each site whose data the resolver may get. An opaque cache is taken to ask any.
func (r *Resolver) dataSites() uint64 { return cmp.Or(r.sites(), r.World.OpenSites) }

// cannotRead reports whether any of some sites has data without an algorithm that the resolver supports, or without
// one that its anchors make it insist on (needs_every_algorithm, RFC 4035 section 2.2).
func (r *Resolver) cannotRead(d root.DataState, sites uint64, anchors keyset.Keys) bool {
	w, p := r.World, r.profile
	if p.NeedsEveryAlgorithm && w.AlgorithmsOf(anchors)&^w.WorstData(d, sites).Algorithms != 0 {
		return true
	}
	return slices.ContainsFunc(w.DataEras[d.Era].Versions,
		func(v root.DataVersion) bool { return v.Sites&sites != 0 && v.Algorithms&p.Algorithms == 0 })
}

// unreadable is cannotRead as things stand.
func (r *Resolver) unreadable() bool {
	return r.cannotRead(r.life.data, r.dataSites(), r.store.Trusted)
}

// mayEndUpAt reports whether a behaviour may keep the bogus reply of one of the bad among some sites. One that asks
// the root itself goes on to other sites (tries_when_bogus).
func mayEndUpAt(b *population.Behaviour, bad, sites uint64) bool {
	bad &= sites
	return bad != 0 && (bad == sites || len(b.Upstreams) > 0 || bits.OnesCount64(bad) >= b.Profile.TriesWhenBogus)
}

// mayGetCachedBadData reports whether a shared cache may still hand on bad RRSIGs that the root no longer serves.
func (r *Resolver) mayGetCachedBadData() bool {
	return r.life.data.BadCached != 0 && len(r.Upstreams) > 0 && r.life.data.BadCached&r.dataSites() != 0
}

// dataTrouble returns why the zone's data fails the resolver, or NoCause.
func (r *Resolver) dataTrouble() verdict.Cause {
	switch {
	case r.unreadable():
		return verdict.UnsupportedAlgorithm
	case r.life.data.Bad != 0 && mayEndUpAt(r.behaviour, r.life.data.Bad, r.life.data.InService(r.dataSites())):
		return verdict.BadSignatures
	}
	return r.denialTrouble()
}
