package root

import (
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// PurposeSite is that of the draws which choose a root site.
var PurposeSite = draw.NewPurpose("root site")

// HomeOf draws the root site that a resolver asks first, unless it has only one.
func (w *World) HomeOf(key draw.Key) int {
	left := key.For(PurposeSite).Below(0, draw.Billion)
	for i := range w.Sites {
		left -= w.Sites[i].Share
		if left < 0 {
			return i
		}
	}
	return 0
}

// SitesAskedBy returns a bit for each site that a behaviour may come to ask itself.
func (w *World) SitesAskedBy(b *population.Behaviour) uint64 {
	switch {
	case len(b.Upstreams) > 0 && !b.ForwardFirst:
		return 0
	case b.Site == population.None:
		return w.OpenSites
	}
	return 1 << w.PinOf(b)
}

// Soonest returns how long after its signing a set can first reach a behaviour.
func (w *World) Soonest(b *population.Behaviour) int64 {
	if b.Site != population.None && len(b.Upstreams) == 0 {
		return w.Sites[w.PinOf(b)].Soonest
	}
	return w.Fastest
}

// ServesSignedBy reports whether any site has a set that one of some keys signs, from one moment to another.
func (w *World) ServesSignedBy(keys keyset.Keys, from, to int64) bool {
	signed := func(s Stretch) bool { return SignersOf(&w.Sets[s.Set])&keys != 0 }
	return slices.ContainsFunc(w.Served, func(site Served) bool {
		return slices.ContainsFunc(site.Between(from, to), signed)
	})
}

// Publication returns from when until when any of some sites has served a key before a moment, and all of them.
func (w *World) Publication(key keyset.Keys, sites uint64, before int64) (some, all keyset.Span) {
	none := keyset.Span{From: keyset.Never, To: keyset.Always}
	some, all = none, keyset.Span{From: keyset.Always, To: keyset.Never}
	for ; sites != 0; sites &= sites - 1 {
		own := none
		for _, s := range w.Served[bits.TrailingZeros64(sites)].Between(keyset.Always, before-1) {
			if w.Sets[s.Set].Published&key != 0 {
				own = keyset.Span{From: min(own.From, s.From), To: min(s.To, before)}
			}
		}
		some = keyset.Span{From: min(some.From, own.From), To: max(some.To, own.To)}
		all = keyset.Span{From: max(all.From, own.From), To: min(all.To, own.To)}
	}
	return some, all
}

// RevokedAtAll returns the keys that each of some sites serves with the revoke bit.
func (w *World) RevokedAtAll(sites uint64, at int64) keyset.Keys {
	revoked := ^keyset.Keys(0)
	for ; sites != 0; sites &= sites - 1 {
		set, _ := w.Timeline.Served(bits.TrailingZeros64(sites), at)
		revoked &= w.Sets[set].Revoked
	}
	return revoked
}

// GainsSigner reports whether any site gets a set in a span that a further key signs.
func (w *World) GainsSigner(span keyset.Span) bool {
	next, _ := slices.BinarySearch(w.signersGained, span.From+1)
	return next < len(w.signersGained) && w.signersGained[next] < span.To
}

func (w *World) findSignersGained() (moments []int64) {
	for _, site := range w.Served {
		for i, next := range site.Stretches[1:] {
			if SignersOf(&w.Sets[next.Set])&^SignersOf(&w.Sets[site.Stretches[i].Set]) != 0 {
				moments = append(moments, next.From)
			}
		}
	}
	slices.Sort(moments)
	return moments
}

// IsUneventful reports whether no site gets another set in a span, or comes back into service.
func (w *World) IsUneventful(span keyset.Span) bool {
	anyEnds := func(outages []keyset.Span) bool {
		return slices.ContainsFunc(outages, func(outage keyset.Span) bool { return span.Contains(outage.To) })
	}
	for i := range w.Sites {
		if len(w.Served[i].Between(span.From, span.To-1)) > 1 || slices.ContainsFunc(w.Sites[i].Outages[:], anyEnds) {
			return false
		}
	}
	return true
}
