package resolver

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// World is a timeline, indexed for the questions that resolvers ask. It is safe for concurrent use.
type World struct {
	*keyset.Timeline
	Planned *keyset.Timeline
	// layouts has the World of each, and lasts is the time of this one.
	layouts []*World
	lasts   keyset.Span
	// changes holds the first TTL of each layout so far but the first, and leftovers the times for which copies may
	// last from a site that was in a rift as this one began.
	changes, leftovers []keyset.Span
	// lastBadData is when a site that this one retires last served bad RRSIGs of the zone's data, or keyset.Always.
	lastBadData int64
	// Served holds what each site serves, and signer the newest set at each time.
	Served []Served
	signer Served
	// unloaded are the shares of a root that drops nothing.
	unloaded *load.Shares
	// eras holds the first of each run of sets with the same keys, and eraOf each set's place in that list.
	eras  []*keyset.KeySet
	eraOf []int32
	// firstOfEra holds the place of each of eras among the sets.
	firstOfEra []int32
	// eraGone holds when the last site ceases to serve each of eras.
	eraGone []int64
	// retractions holds the times from when the root takes something back until no cache has it.
	retractions []keyset.Span
	// signersGained holds when any site gets a set that a further key signs, in order.
	signersGained []int64
	// discord holds the times in which it may matter which site is asked.
	discord []keyset.Span
	// quarrels holds those in which even a resolver with an ordinary clock may accept one site's set and not another's.
	quarrels []keyset.Span
	// vouchers holds, for each of those, the signers of each set. It has only such as no fetch in that time can cost a
	// resolver, and none if an ordinary clock may reject a set.
	vouchers [][]keyset.Keys
	// oneSiteOut holds the times in which any of several sites that resolvers choose from is out.
	oneSiteOut []keyset.Span
	rifts      []rift
	relics     []relic
	// longestTTL is that of any key set.
	longestTTL int64
	// servers describes each site, and openServers each kind among those that have a share.
	servers, openServers []server
	// dataSigned holds each version of the zone's data, and dataEras which the sites serve when.
	dataSigned []zoneData
	dataEras   []dataEra
	// largestDenial is that of any version, in bytes.
	largestDenial int
	// ailing holds the times in which some site is out, or serves a set that is unsound or has expired.
	ailing  []keyset.Span
	hazards []hazard
	// badData holds, for each site, the times in which it serves zone data with bad RRSIGs.
	badData [][]keyset.Span
	// openSites has a bit for each site that has a share, and everFrozen for each that is frozen at any time.
	openSites, everFrozen uint64
	// longestFreeze is that of any site, and firstFreeze when the first begins, or keyset.Never.
	longestFreeze, firstFreeze int64
	// sizes holds the size of the sets as they are signed, each time it changes, and sizeOf each set's place there.
	sizes  []size
	sizeOf []int32
	// zoneAlgorithms holds those of all the zone-signing keys.
	zoneAlgorithms profile.Algorithms
	// cosigning holds the time of each of those that signs the key set too.
	cosigning []keyset.Span
	// fastest and slowest are propagation delays, and validity is the life of any signature.
	fastest, slowest, validity int64
	// spare is how far a clock may usually be ahead, before signatures end sooner by it than the TTL does.
	spare int64
	// margins holds that time for each set that is replaced, the least first. The last is keyset.Never.
	margins []margin
}

type size struct {
	keyset.Span
	bytes int32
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
	w := &World{Timeline: t, Planned: t, unloaded: load.Alone(t), fastest: keyset.Never}
	w.validity = t.Sets[0].Expiration - t.Sets[0].Inception
	for i, site := range t.Sites {
		w.fastest, w.slowest = min(w.fastest, site.Soonest), max(w.slowest, site.Propagation)
		w.Served = append(w.Served, indexServed(t, func(at int64) (int, int64) { return t.Served(i, at) }))
	}
	w.signer = indexServed(t, func(at int64) (int, int64) {
		if set := t.SetAt(at); set+1 < len(t.Sets) {
			return set, t.Sets[set+1].From
		}
		return len(t.Sets) - 1, keyset.Never
	})
	for i := range t.Sets {
		set := &t.Sets[i]
		if i == 0 || !set.SameKeys(&t.Sets[i-1]) {
			w.eras, w.firstOfEra = append(w.eras, set), append(w.firstOfEra, int32(i))
		}
		w.eraOf, w.longestTTL = append(w.eraOf, int32(len(w.eras)-1)), max(w.longestTTL, set.TTL)
		if i == 0 || set.Bytes != t.Sets[i-1].Bytes {
			if i > 0 {
				w.sizes[len(w.sizes)-1].To = set.From
			}
			w.sizes = append(w.sizes, size{keyset.Span{From: set.From, To: keyset.Never}, int32(set.Bytes)})
		}
		w.sizeOf = append(w.sizeOf, int32(len(w.sizes)-1))
	}
	w.margins = w.findMargins()
	w.spare = w.margins[len(w.margins)/2].seconds
	w.discord, w.oneSiteOut = w.findDiscord(), w.findOutages()
	w.findQuarrels()
	w.ailing = w.findAiling()
	w.hazards = w.findHazards()
	w.findRifts()
	w.findRelics()
	w.findRetractions()
	w.signersGained = w.findSignersGained()
	w.indexServers()
	w.indexData()
	for _, key := range t.ZoneKeys {
		w.zoneAlgorithms |= 1 << key.Algorithm
		if key.SignsKeySet {
			w.cosigning = append(w.cosigning, key.Signing)
		}
	}
	return w
}

// A margin is the time that a set's signatures have beyond the TTL when it is last served.
type margin struct {
	seconds int64
	set     int
}

func (w *World) findMargins() []margin {
	margins := []margin{{seconds: keyset.Never}}
	for set := range len(w.Sets) - 1 {
		margins = append(margins, margin{w.Sets[set].Expiration - w.goneBy(set), set})
	}
	slices.SortFunc(margins, func(a, b margin) int { return cmp.Compare(a.seconds, b.seconds) })
	return margins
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

// SetAt is the timeline's, without a search.
func (w *World) SetAt(at int64) int { return int(w.signer.SetAt(at)) }

// signedAt returns the last set to leave the signer by a moment.
func (w *World) signedAt(at int64) *keyset.KeySet { return &w.Sets[w.SetAt(at)] }

func (w *World) publishedAt(at int64) keyset.Keys { return w.signedAt(at).Published }

// FirstLike returns the first set of the run with the same keys as a given one, or NoSet for that.
func (w *World) FirstLike(set int32) int32 {
	if set == NoSet {
		return NoSet
	}
	return w.firstOfEra[w.eraOf[set]]
}

// HomeOf draws the root site that a resolver asks first, unless it has only one.
func (w *World) HomeOf(key draw.Key) int {
	left := key.For(purposeSite).Below(0, draw.Billion)
	for i := range w.Sites {
		left -= w.Sites[i].Share
		if left < 0 {
			return i
		}
	}
	return 0
}

// signsLarger returns the first time, from a second on, in which the signer's newest set has more than so many bytes.
func (w *World) signsLarger(bytes int32, from int64) keyset.Span {
	for _, size := range w.sizes[w.sizeOf[w.Served[0].SetAt(from)]:] {
		if size.bytes > bytes && size.To > from {
			return size.Span
		}
	}
	return keyset.Span{From: keyset.Never, To: keyset.Never}
}

func (w *World) supportedKeys(p *profile.Profile) keyset.Keys {
	keys := w.OtherKey()
	for i := range w.Keys {
		if p.Algorithms.Has(w.Keys[i].Algorithm) {
			keys |= 1 << i
		}
	}
	return keys
}

func (w *World) algorithmsOf(keys keyset.Keys) (algorithms profile.Algorithms) {
	for i := range w.Keys {
		if keys&(1<<i) != 0 {
			algorithms |= 1 << w.Keys[i].Algorithm
		}
	}
	return algorithms
}
