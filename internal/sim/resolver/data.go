package resolver

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
)

// A resolver's clients are always asking for names that it has not cached, and some of those do not exist. So whatever
// is wrong with the zone's other RRsets fails it at once, however valid its DNSKEY RRset is.

// zoneData is what one version of the zone's data asks of a validator.
type zoneData struct {
	// denialBytes is the size of an NXDOMAIN.
	denialBytes int
	// algorithms holds those whose RRSIGs a published key verifies.
	algorithms profile.Algorithms
}

// A dataEra is a time in which each site serves one version, by the same transports. It lasts until the next begins.
type dataEra struct {
	from     int64
	versions []dataVersion
	gap      tcpGap
	// minor is set if it is like the last for a resolver that may ask any site.
	minor bool
}

type dataVersion struct {
	zoneData
	sites uint64
}

// indexData follows each change of the zone's data from the signer to each site.
func (w *World) indexData() {
	signed, versions := w.dataVersions()
	w.dataSigned = versions
	for _, version := range versions {
		w.largestDenial = max(w.largestDenial, version.denialBytes)
	}
	moments := w.tcpGapEdges()
	for i := range w.Sites {
		site := &w.Sites[i]
		for _, at := range signed[1:] {
			moments = append(moments, site.Receives(at))
		}
		var bad []keyset.Span
		for _, span := range w.BadData {
			if from, to := site.Receives(span.From), site.Receives(span.To); from < to {
				bad = append(bad, keyset.Span{From: from, To: to})
			}
		}
		w.badData = append(w.badData, keyset.Merge(bad))
	}
	moments = append(moments, keyset.Always)
	slices.Sort(moments)
	for _, at := range slices.Compact(moments) {
		era := dataEra{from: at}
		era.gap, _ = w.tcpGapAt(at)
		for i := range w.Sites {
			isNewest := func(v int) bool { return w.Sites[i].Receives(signed[v+1]) > at }
			data := versions[sort.Search(len(signed)-1, isNewest)]
			v := slices.IndexFunc(era.versions, func(v dataVersion) bool { return v.zoneData == data })
			if v < 0 {
				v, era.versions = len(era.versions), append(era.versions, dataVersion{zoneData: data})
			}
			era.versions[v].sites |= 1 << i
		}
		if n := len(w.dataEras); n > 0 {
			last := &w.dataEras[n-1]
			era.minor = slices.Equal(era.versions, last.versions) &&
				!era.gap.covers(w.openSites) && !last.gap.covers(w.openSites)
		}
		w.dataEras = append(w.dataEras, era)
	}
}

// dataVersions returns each version, and when it leaves the signer. The first has always been there.
func (w *World) dataVersions() (signed []int64, versions []zoneData) {
	known := keyset.Span{From: w.Sets[0].From, To: w.End}
	moments := []int64{known.From}
	for _, key := range w.ZoneKeys {
		moments = append(moments, key.Signing.From, key.Signing.To, key.Published.From, key.Published.To)
	}
	moments = slices.DeleteFunc(moments, func(at int64) bool { return !known.Contains(at) })
	slices.Sort(moments)
	for _, at := range slices.Compact(moments) {
		data := zoneData{denialBytes: w.DenialBytes(at)}
		for _, key := range w.VerifiableZoneKeys(at) {
			data.algorithms |= 1 << key.Algorithm
		}
		if len(versions) == 0 || data != versions[len(versions)-1] {
			signed, versions = append(signed, at), append(versions, data)
		}
	}
	return signed, versions
}

// dataState is how the zone's data stands for a program at some moment.
type dataState struct {
	// bad has a bit for each site whose bad RRSIGs the program meets, or still remembers as bogus (bogus_ttl).
	// badCached has one for each whose bad RRSIGs a shared cache may still hold.
	bad, badCached uint64
	// out has one for each site that is out of service meanwhile.
	out uint64
	era int32
}

// inService returns those of some sites that are not out, unless all are.
func (d dataState) inService(sites uint64) uint64 { return cmp.Or(sites&^d.out, sites) }

// dataAt returns that, and when it may change. For one that may ask any site, minor eras are part of the one before.
func (w *World) dataAt(p *profile.Profile, now int64, anySite bool) (d dataState, until int64) {
	next := sort.Search(len(w.dataEras), func(i int) bool { return w.dataEras[i].from > now })
	d.era, until = int32(next-1), keyset.Never
	for anySite && w.dataEras[d.era].minor {
		d.era--
	}
	for anySite && next < len(w.dataEras) && w.dataEras[next].minor {
		next++
	}
	if next < len(w.dataEras) {
		until = w.dataEras[next].from
	}
	lingering := func(seconds int64) (sites uint64) {
		for site, spans := range w.badData {
			switch i := sort.Search(len(spans), func(i int) bool { return spans[i].To+seconds > now }); {
			case i == len(spans):
			case spans[i].From > now:
				until = min(until, spans[i].From)
			default:
				sites, until = sites|1<<site, min(until, spans[i].To+seconds)
			}
		}
		return sites
	}
	if len(w.BadData) > 0 {
		d.bad, d.badCached = lingering(p.BogusTTL), lingering(w.DataTTL+p.BogusTTL)
	}
	for i := 0; i < len(w.Sites) && d.bad != 0; i++ {
		out, changes := keyset.Within(w.Sites[i].Outages[keyset.UDP], now)
		until = min(until, changes)
		if out {
			d.out |= 1 << i
		}
	}
	return d, until
}

// meetsTCPGap reports whether there is ever no TCP at any site that the resolver may end up at.
func (r *Resolver) meetsTCPGap() bool {
	sites := r.rootSites()
	return slices.ContainsFunc(r.World.dataEras, func(era dataEra) bool {
		return era.gap.covers(sites) || r.profile.WaitsForTCP && era.gap.udpOnly&sites != 0
	})
}

// dataSites returns a bit for each site whose data the resolver may get. An opaque cache is taken to ask any.
func (r *Resolver) dataSites() uint64 { return cmp.Or(r.sites(), r.World.openSites) }

// worstData returns the largest denial at some sites, and the algorithms that all of them have.
func (w *World) worstData(d dataState, sites uint64) zoneData {
	worst := zoneData{algorithms: ^profile.Algorithms(0)}
	for _, v := range w.dataEras[d.era].versions {
		if v.sites&sites != 0 {
			worst = zoneData{max(worst.denialBytes, v.denialBytes), worst.algorithms & v.algorithms}
		}
	}
	return worst
}

// cannotRead reports whether any of some sites has data without an algorithm that the resolver supports, or without
// one that its anchors make it insist on (needs_every_algorithm, RFC 4035 section 2.2).
func (r *Resolver) cannotRead(d dataState, sites uint64, anchors keyset.Keys) bool {
	w, p := r.World, r.profile
	if p.NeedsEveryAlgorithm && w.algorithmsOf(anchors)&^w.worstData(d, sites).algorithms != 0 {
		return true
	}
	return slices.ContainsFunc(w.dataEras[d.era].versions,
		func(v dataVersion) bool { return v.sites&sites != 0 && v.algorithms&p.Algorithms == 0 })
}

// unreadable is cannotRead as things stand.
func (r *Resolver) unreadable() bool {
	p := r.profile
	return (p.NeedsEveryAlgorithm || r.World.zoneAlgorithms&^p.Algorithms != 0) &&
		r.cannotRead(r.life.data, r.dataSites(), r.store.Trusted)
}

// mayEndUpAt reports whether a behaviour may keep the bogus reply of one of the bad among some sites. One that asks
// the root itself goes on to other sites (tries_when_bogus).
func mayEndUpAt(b *population.Behaviour, bad, sites uint64) bool {
	bad &= sites
	return bad != 0 && (bad == sites || len(b.Upstreams) > 0 || bits.OnesCount64(bad) >= b.Profile.TriesWhenBogus)
}

// mayGetCachedBadData reports whether a shared cache may still hand on bad RRSIGs that the root no longer serves.
func (r *Resolver) mayGetCachedBadData() bool {
	return r.life.data.badCached != 0 && len(r.Upstreams) > 0 && r.life.data.badCached&r.dataSites() != 0
}

// dataTrouble returns why the zone's data fails the resolver, or NoCause.
func (r *Resolver) dataTrouble() verdict.Cause {
	switch {
	case r.unreadable():
		return verdict.UnsupportedAlgorithm
	case r.life.data.bad != 0 && mayEndUpAt(r.behaviour, r.life.data.bad, r.life.data.inService(r.dataSites())):
		return verdict.BadSignatures
	}
	return r.denialTrouble()
}
