package root

import (
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// World is a timeline, indexed for the questions that resolvers ask. It is safe for concurrent use.
type World struct {
	*keyset.Timeline
	Foresight Foresight
	// Worlds has that of each layout, and Lasts is the time of this one.
	Worlds []*World
	Lasts  keyset.Span
	// changes holds the first TTL of each layout so far but the first, and Leftovers the times for which copies may
	// last from a site that was in a rift as this one began.
	changes, Leftovers []keyset.Span
	// LastBadData is when a site that this one retires last served bad RRSIGs of the zone's data, or keyset.Always.
	LastBadData int64
	// Served holds what each site serves, and signer the newest set at each time.
	Served []Served
	signer Served
	// Unloaded are the shares of a root that drops nothing.
	Unloaded *load.Shares
	// Eras holds the first of each run of sets with the same keys, and EraOf each set's place in that list.
	Eras  []*keyset.KeySet
	EraOf []int32
	// FirstOfEra holds the place of each of Eras among the sets.
	FirstOfEra []int32
	// eraGone holds when the last site ceases to serve each of Eras.
	eraGone []int64
	// Retractions holds the times from when the root takes something back until no cache has it.
	Retractions []keyset.Span
	// signersGained holds when any site gets a set that a further key signs, in order.
	signersGained []int64
	// Discord holds the times in which it may matter which site is asked.
	Discord []keyset.Span
	// Quarrels holds those in which even a resolver with an ordinary clock may accept one site's set and not another's.
	Quarrels []keyset.Span
	// Vouchers holds, for each of those, the signers of each set. It has only such as no fetch in that time can cost a
	// resolver, and none if an ordinary clock may reject a set.
	Vouchers [][]keyset.Keys
	// OneSiteOut holds the times in which any of several sites that resolvers choose from is out.
	OneSiteOut []keyset.Span
	expiries   []Expiry
	rifts      []rift
	relics     []relic
	// gone holds GoneBy of each set, and longestTTL that of any set up to it.
	gone, longestTTL []int64
	// Servers describes each site, and OpenServers each kind among those that have a share.
	Servers, OpenServers []Server
	// DataSigned holds each version of the zone's data, and DataEras which the sites serve when.
	DataSigned []ZoneData
	DataEras   []DataEra
	// Ailing holds the times in which some site is out, or serves a set that is unsound or has expired.
	Ailing  []keyset.Span
	Hazards []Hazard
	// badData holds, for each site, the times in which it serves zone data with bad RRSIGs.
	badData [][]keyset.Span
	// OpenSites has a bit for each site that has a share.
	OpenSites uint64
	// Apart holds the time from when one site may be well behind another, if ever.
	Apart []keyset.Span
	// Sizes holds the size of the sets as they are signed, each time it changes, and sizeOf each set's place there.
	Sizes  []Size
	sizeOf []int32
	debuts []debut
	// Cosigning holds the time of each zone-signing key that signs the key set too.
	Cosigning []keyset.Span
	// Fastest and Slowest bound the propagation delays so far, and Validity is the life of any signature.
	Fastest, Slowest, Validity int64
}

// A Size is that of the key sets which are signed in a span.
type Size struct {
	keyset.Span
	Bytes int32
}

// Served is the key sets of one site, in order of time.
type Served struct {
	// Stretches begin at keyset.Always, and the last ends at keyset.Never.
	Stretches []Stretch
	// stretchOfBlock holds the one in force at the start of each block of time, from the timeline's first set.
	stretchOfBlock []int32
	firstBlock     int64
}

// Stretch is a time in which one set is handed out. Set indexes the timeline's sets.
type Stretch struct {
	keyset.Span
	Set int32
}

// NoSet stands for the lack of a key set.
const NoSet = -1

const blockBits = 16

func indexWorld(t *keyset.Timeline) *World {
	w := &World{Timeline: t, Unloaded: load.Alone(t), Fastest: keyset.Never}
	w.Validity = t.Sets[0].Expiration - t.Sets[0].Inception
	for i, site := range t.Sites {
		w.Fastest, w.Slowest = min(w.Fastest, site.Soonest), max(w.Slowest, site.Propagation)
		w.Served = append(w.Served, indexServed(t, func(at int64) (int, int64) { return t.Served(i, at) }))
	}
	w.signer = indexServed(t, func(at int64) (int, int64) {
		if set := t.SetAt(at); set+1 < len(t.Sets) {
			return set, t.Sets[set+1].From
		}
		return len(t.Sets) - 1, keyset.Never
	})
	var longestTTL int64
	for i := range t.Sets {
		set := &t.Sets[i]
		if i == 0 || !set.SameKeys(&t.Sets[i-1]) {
			w.Eras, w.FirstOfEra = append(w.Eras, set), append(w.FirstOfEra, int32(i))
		}
		longestTTL = max(longestTTL, set.TTL)
		w.EraOf, w.longestTTL = append(w.EraOf, int32(len(w.Eras)-1)), append(w.longestTTL, longestTTL)
		if i == 0 || set.Bytes != t.Sets[i-1].Bytes {
			if i > 0 {
				w.Sizes[len(w.Sizes)-1].To = set.From
			}
			w.Sizes = append(w.Sizes, Size{keyset.Span{From: set.From, To: keyset.Never}, int32(set.Bytes)})
		}
		w.sizeOf = append(w.sizeOf, int32(len(w.Sizes)-1))
	}
	w.gone, w.Apart = w.findGone(), w.findApart()
	w.Discord, w.OneSiteOut = w.findDiscord(), w.findOutages()
	w.findRifts()
	w.findQuarrels()
	w.Ailing = w.findAiling()
	w.Hazards = w.findHazards()
	w.findRelics()
	w.findRetractions()
	w.signersGained = w.findSignersGained()
	w.indexServers()
	w.indexData()
	for _, key := range t.ZoneKeys {
		w.noteDebut(key)
		if key.SignsKeySet {
			w.Cosigning = append(w.Cosigning, key.Signing)
		}
	}
	return w
}

func indexServed(t *keyset.Timeline, served func(at int64) (set int, until int64)) (s Served) {
	s.firstBlock = t.Sets[0].From
	for from := keyset.Always; from < keyset.Never; {
		set, until := served(from)
		s.Stretches, from = append(s.Stretches, Stretch{keyset.Span{From: from, To: until}, int32(set)}), until
		for s.firstBlock+int64(len(s.stretchOfBlock))<<blockBits < min(until, t.End) {
			s.stretchOfBlock = append(s.stretchOfBlock, int32(len(s.Stretches)-1))
		}
	}
	return s
}

// At returns the place of the stretch that holds a second.
func (s *Served) At(now int64) int {
	i := int(s.stretchOfBlock[min(max(now-s.firstBlock, 0)>>blockBits, int64(len(s.stretchOfBlock)-1))])
	for s.Stretches[i].To <= now {
		i++
	}
	return i
}

// SetAt returns the set of a second.
func (s *Served) SetAt(now int64) int32 { return s.Stretches[s.At(now)].Set }

// Between returns the stretches from that of one second to that of another.
func (s *Served) Between(from, to int64) []Stretch { return s.Stretches[s.At(from) : s.At(to)+1] }

// SetAt is the timeline's, without a search.
func (w *World) SetAt(at int64) int { return int(w.signer.SetAt(at)) }

// SignedAt returns the last set to leave the signer by a moment.
func (w *World) SignedAt(at int64) *keyset.KeySet { return &w.Sets[w.SetAt(at)] }

// PublishedAt returns the keys of that set.
func (w *World) PublishedAt(at int64) keyset.Keys { return w.SignedAt(at).Published }

// SignsLarger returns the first time, from a second on, in which the signer's newest set has more than so many bytes.
func (w *World) SignsLarger(bytes int32, from int64) keyset.Span {
	for _, size := range w.Sizes[w.sizeOf[w.Served[0].SetAt(from)]:] {
		if size.Bytes > bytes && size.To > from {
			return size.Span
		}
	}
	return keyset.Span{From: keyset.Never, To: keyset.Never}
}
