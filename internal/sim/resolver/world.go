package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

const (
	hour = 3600
	day  = 24 * hour
)

// World is a timeline, indexed for the questions that resolvers ask. It is safe for concurrent use.
type World struct {
	*keyset.Timeline
	// eras groups the sets that differ only in their signatures' dates; eraOf is by set.
	eras  []era
	eraOf []int32
	// setByBlock holds the set in force at the start of each block of time.
	setByBlock []int32
	// rough holds the times around a ZSK roll that is too quick for some cache.
	// roughWithinDay holds those of them that matter to one that asks the root, and keeps nothing for over a day.
	rough, roughWithinDay []keyset.Span
	// zoneAlgorithms holds those of all the zone-signing keys.
	zoneAlgorithms profile.Algorithms

	fastest, slowest int64 // propagation delays
	longestTTL       int64
	// Signatures are valid from backdated before they are made until spare after the last site replaces them.
	backdated, spare int64
	validity         int64
}

// era is a run of consecutive sets with the same keys, signers, TTL and size.
type era struct {
	keyset.Span
	first *keyset.KeySet
	// keysFrom and keysUntil bound the run of eras around it that differ only in size.
	keysFrom, keysUntil int64
}

const blockBits = 14

// NewWorld indexes a timeline.
func NewWorld(t *keyset.Timeline) *World {
	w := &World{Timeline: t, fastest: keyset.Never, spare: keyset.Never}
	for _, site := range t.Sites {
		w.fastest, w.slowest = min(w.fastest, site.Propagation), max(w.slowest, site.Propagation)
	}
	first := &t.Sets[0]
	w.backdated, w.validity = first.From-first.Inception, first.Expiration-first.Inception
	for i := range t.Sets {
		set := &t.Sets[i]
		w.longestTTL = max(w.longestTTL, set.TTL)
		w.spare = min(w.spare, set.Expiration-min(w.replacedAt(int32(i)), t.End)-w.slowest)
		w.addToEra(set)
	}
	for at := first.From; at < t.End+1<<blockBits; at += 1 << blockBits {
		w.setByBlock = append(w.setByBlock, int32(t.SetAt(at)))
	}
	for _, key := range t.ZoneKeys {
		w.zoneAlgorithms |= 1 << key.Algorithm
	}
	w.joinEras()
	w.rough, w.roughWithinDay = w.findRoughTimes(keyset.Never), w.findRoughTimes(day)
	return w
}

func (w *World) addToEra(set *keyset.KeySet) {
	last := len(w.eras) - 1
	if last < 0 || !sameKeys(w.eras[last].first, set) || w.eras[last].first.Bytes != set.Bytes {
		if last >= 0 {
			w.eras[last].To = set.From
		}
		w.eras = append(w.eras, era{Span: keyset.Span{From: set.From, To: keyset.Never}, first: set})
	}
	w.eraOf = append(w.eraOf, int32(len(w.eras)-1))
}

func sameKeys(a, b *keyset.KeySet) bool {
	return a.Published == b.Published && a.Revoked == b.Revoked && a.Signers == b.Signers && a.TTL == b.TTL
}

func (w *World) joinEras() {
	first := 0
	for i := range w.eras {
		if i+1 < len(w.eras) && sameKeys(w.eras[i].first, w.eras[i+1].first) {
			continue
		}
		for k := first; k <= i; k++ {
			w.eras[k].keysFrom, w.eras[k].keysUntil = w.eras[first].From, w.eras[i].To
		}
		first = i + 1
	}
}

// findRoughTimes returns the times in which a resolver with the given longest TTL could
// hold a set that does not match the zone's data, or fetch one that will not.
func (w *World) findRoughTimes(maxTTL int64) (rough []keyset.Span) {
	const slowFetches = 2 * hour // more than tries can delay a renewal
	for i := range w.Sets {
		set := &w.Sets[i]
		life := min(set.TTL, maxTTL) + slowFetches
		heldUntil := min(w.replacedAt(int32(i)), w.End) + w.slowest + life
		if newData := set.ZoneUntil + w.fastest; newData < heldUntil {
			rough = append(rough, keyset.Span{From: max(set.From, newData-life), To: heldUntil})
		}
		if oldData := set.ZoneSince + w.slowest + min(w.DataTTL, maxTTL); oldData > set.From {
			rough = append(rough, keyset.Span{From: set.From, To: min(oldData, heldUntil)})
		}
	}
	return keyset.Merge(rough)
}

// Lanes returns the number of lanes.
func (w *World) Lanes() int { return len(w.Sites) * int(keyset.Transports) }

// Capacity returns the attempts that a lane serves each second.
func (w *World) Capacity(lane Lane) int64 { return w.Sites[lane.Site()].Capacity[lane.Transport()] }

// setAt returns the last set to leave the signer by the given time.
func (w *World) setAt(at int64) int32 {
	block := min(max(at-w.Sets[0].From, 0)>>blockBits, int64(len(w.setByBlock)-1))
	set := w.setByBlock[block]
	for w.replacedAt(set) <= at {
		set++
	}
	return set
}

func (w *World) replacedAt(set int32) int64 {
	if int(set)+1 == len(w.Sets) {
		return keyset.Never
	}
	return w.Sets[set+1].From
}

func (w *World) era(set int32) *era { return &w.eras[w.eraOf[set]] }

// alikeUntil returns when the keys next change, or the size crosses a buffer or the point of fragmenting.
func (w *World) alikeUntil(set int32, buffer int) int64 {
	i, bytes := w.eraOf[set], w.Sets[set].Bytes
	for ; w.eras[i].To < w.eras[i].keysUntil; i++ {
		next := w.eras[i+1].first.Bytes
		if next > buffer != (bytes > buffer) || next > keyset.UnfragmentedBytes != (bytes > keyset.UnfragmentedBytes) {
			break
		}
	}
	return w.eras[i].To
}

// pickSite draws a site by share, leaving one out.
func (w *World) pickSite(key draw.Key, n int64, except int) int {
	total := int64(draw.Billion)
	if except >= 0 {
		total -= w.Sites[except].Share
	}
	left := key.Below(n, total)
	for i := range w.Sites {
		if i == except {
			continue
		}
		if left -= w.Sites[i].Share; left < 0 {
			return i
		}
	}
	return (except + 1) % len(w.Sites)
}

func (w *World) supportedKeys(p *profile.Profile) (keys keyset.Keys) {
	for i := range w.Keys {
		if p.Algorithms.Has(w.Keys[i].Algorithm) {
			keys |= 1 << i
		}
	}
	return keys
}

// unreadable reports whether the zone's data is signed only with algorithms that a program lacks, and when that may change.
func (w *World) unreadable(p *profile.Profile, now int64) (unreadable bool, until int64) {
	if w.zoneAlgorithms&^p.Algorithms == 0 {
		return false, keyset.Never
	}
	unreadable, until = true, keyset.Never
	for i := range w.ZoneKeys {
		key := &w.ZoneKeys[i]
		switch from, to := key.Signing.From+w.fastest, key.Signing.To+w.fastest; {
		case !p.Algorithms.Has(key.Algorithm):
		case now < from:
			until = min(until, from)
		case now < to:
			unreadable, until = false, min(until, to)
		}
	}
	return unreadable, until
}
