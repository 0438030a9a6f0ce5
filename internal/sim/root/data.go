package root

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// ZoneData is what one version of the zone's data asks of a validator.
type ZoneData struct {
	// DenialBytes is the size of an NXDOMAIN.
	DenialBytes int
	// Algorithms holds those whose RRSIGs a published key verifies.
	Algorithms profile.Algorithms
}

// A DataEra is a time in which each site serves one version, by the same transports. It lasts until the next begins.
type DataEra struct {
	from     int64
	Versions []DataVersion
	Gap      TCPGap
	// minor is set if it is like the last for a resolver that may ask any site.
	minor bool
}

// A DataVersion is what some sites serve, with a bit for each.
type DataVersion struct {
	ZoneData
	Sites uint64
}

// indexData follows each change of the zone's data from the signer to each site.
func (w *World) indexData() {
	signed, versions := w.dataVersions()
	w.DataSigned = versions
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
		era := DataEra{from: at}
		era.Gap, _ = w.tcpGapAt(at)
		for i := range w.Sites {
			isNewest := func(v int) bool { return w.Sites[i].Receives(signed[v+1]) > at }
			data := versions[sort.Search(len(signed)-1, isNewest)]
			v := slices.IndexFunc(era.Versions, func(v DataVersion) bool { return v.ZoneData == data })
			if v < 0 {
				v, era.Versions = len(era.Versions), append(era.Versions, DataVersion{ZoneData: data})
			}
			era.Versions[v].Sites |= 1 << i
		}
		if n := len(w.DataEras); n > 0 {
			last := &w.DataEras[n-1]
			era.minor = slices.Equal(era.Versions, last.Versions) &&
				!era.Gap.Covers(w.OpenSites) && !last.Gap.Covers(w.OpenSites)
		}
		w.DataEras = append(w.DataEras, era)
	}
}

// dataVersions returns each version, and when it leaves the signer. The first has always been there.
func (w *World) dataVersions() (signed []int64, versions []ZoneData) {
	known := keyset.Span{From: w.Sets[0].From, To: w.End}
	moments := []int64{known.From}
	for _, key := range w.ZoneKeys {
		moments = append(moments, key.Signing.From, key.Signing.To, key.Published.From, key.Published.To)
	}
	moments = slices.DeleteFunc(moments, func(at int64) bool { return !known.Contains(at) })
	slices.Sort(moments)
	for _, at := range slices.Compact(moments) {
		data := ZoneData{DenialBytes: w.DenialBytes(at)}
		for _, key := range w.VerifiableZoneKeys(at) {
			data.Algorithms |= 1 << key.Algorithm
		}
		if len(versions) == 0 || data != versions[len(versions)-1] {
			signed, versions = append(signed, at), append(versions, data)
		}
	}
	return signed, versions
}

// A debut is when the first zone-signing key of an algorithm is published or signs.
type debut struct {
	algorithm uint8
	at        int64
}

func (w *World) noteDebut(key keyset.ZoneKey) {
	at := min(key.Published.From, key.Signing.From)
	if !slices.ContainsFunc(w.debuts, func(d debut) bool { return d.algorithm == key.Algorithm && d.at <= at }) {
		w.debuts = append(w.debuts, debut{key.Algorithm, at})
	}
}

// UnreadFrom returns the first of an algorithm that a program lacks, or keyset.Never.
func (w *World) UnreadFrom(p *profile.Profile) int64 {
	from := keyset.Never
	for _, d := range w.debuts {
		if !p.Algorithms.Has(d.algorithm) {
			from = min(from, d.at)
		}
	}
	return from
}

// DataState is how the zone's data stands for a program at some moment.
type DataState struct {
	// Bad has a bit for each site whose bad RRSIGs the program meets, or still remembers as bogus (bogus_ttl).
	// BadCached has one for each whose bad RRSIGs a shared cache may still hold.
	Bad, BadCached uint64
	// out has one for each site that is out of service meanwhile.
	out uint64
	Era int32
}

// InService returns those of some sites that are not out, unless all are.
func (d DataState) InService(sites uint64) uint64 { return cmp.Or(sites&^d.out, sites) }

// DataAt returns that, and when it may change. For one that may ask any site, minor eras are part of the one before.
func (w *World) DataAt(p *profile.Profile, now int64, anySite bool) (d DataState, until int64) {
	next := sort.Search(len(w.DataEras), func(i int) bool { return w.DataEras[i].from > now })
	d.Era, until = int32(next-1), keyset.Never
	for anySite && w.DataEras[d.Era].minor {
		d.Era--
	}
	for anySite && next < len(w.DataEras) && w.DataEras[next].minor {
		next++
	}
	if next < len(w.DataEras) {
		until = w.DataEras[next].from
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
		d.Bad, d.BadCached = lingering(p.BogusTTL), lingering(w.DataTTL+p.BogusTTL)
	}
	for i := 0; i < len(w.Sites) && d.Bad != 0; i++ {
		out, changes := keyset.Within(w.Sites[i].Outages[keyset.UDP], now)
		until = min(until, changes)
		if out {
			d.out |= 1 << i
		}
	}
	return d, until
}

// WorstData returns the largest denial at some sites, and the algorithms that all of them have.
func (w *World) WorstData(d DataState, sites uint64) ZoneData {
	worst := ZoneData{Algorithms: ^profile.Algorithms(0)}
	for _, v := range w.DataEras[d.Era].Versions {
		if v.Sites&sites != 0 {
			worst = ZoneData{max(worst.DenialBytes, v.DenialBytes), worst.Algorithms & v.Algorithms}
		}
	}
	return worst
}

// DenialSizes yields that of a site's denials, in each part of a span.
func (w *World) DenialSizes(site int, span keyset.Span) iter.Seq2[keyset.Span, int] {
	return func(yield func(keyset.Span, int) bool) {
		for i, era := range w.DataEras {
			part := keyset.Span{From: max(era.from, span.From), To: span.To}
			if i+1 < len(w.DataEras) {
				part.To = min(part.To, w.DataEras[i+1].from)
			}
			if part.From < part.To && !yield(part, w.WorstData(DataState{Era: int32(i)}, 1<<site).DenialBytes) {
				return
			}
		}
	}
}
