package root

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/profile"
)

// SignersOf returns the keys that have not been revoked and sign a set, whether or not their RRSIGs are good.
func SignersOf(set *keyset.KeySet) keyset.Keys { return (set.Signers | set.BadSigners) &^ set.Revoked }

// IsUnsound reports whether no key signs a set. A revoked one vouches only for its revocation (RFC 5011 section 2.1).
func IsUnsound(set *keyset.KeySet) bool { return set.Signers&^set.Revoked == 0 }

// FirstLike returns the first set of the run with the same keys as a given one, or NoSet for that.
func (w *World) FirstLike(set int32) int32 {
	if set == NoSet {
		return NoSet
	}
	return w.FirstOfEra[w.EraOf[set]]
}

// DifferOnlyInDates reports whether two sets have the same keys and size.
func (w *World) DifferOnlyInDates(a, b int32) bool {
	return w.EraOf[a] == w.EraOf[b] && w.Sets[a].Bytes == w.Sets[b].Bytes
}

// SupportedKeys returns those whose algorithm a program has, and OtherKey.
func (w *World) SupportedKeys(p *profile.Profile) keyset.Keys {
	keys := w.OtherKey()
	for i := range w.Keys {
		if p.Algorithms.Has(w.Keys[i].Algorithm) {
			keys |= 1 << i
		}
	}
	return keys
}

// AlgorithmsOf returns those of some keys.
func (w *World) AlgorithmsOf(keys keyset.Keys) (algorithms profile.Algorithms) {
	for i := range w.Keys {
		if keys&(1<<i) != 0 {
			algorithms |= 1 << w.Keys[i].Algorithm
		}
	}
	return algorithms
}

// FirstKeyChange returns the moment that an image without a date describes, whatever the plan's start. So a key that
// was shipped early has not been missing for ever.
func (w *World) FirstKeyChange() int64 {
	for _, era := range w.Eras {
		if era.Published != w.Eras[0].Published {
			return era.From
		}
	}
	return plan.MaxLength
}

// PublishedBy returns the keys that have been published up to a second.
func (w *World) PublishedBy(at int64) (keys keyset.Keys) {
	for _, era := range w.Eras[:w.EraOf[w.SetAt(at)]+1] {
		keys |= era.Published
	}
	return keys
}

// PublishedSince returns since when one of the keys has been in the set without a break, as of an era.
func (w *World) PublishedSince(keys keyset.Keys, era int) int64 {
	for ; era > 0; era-- {
		keys &= w.Eras[era-1].Published
		if keys == 0 {
			return w.Eras[era].From
		}
	}
	since := w.Eras[0].From
	for i := range w.Keys {
		if keys&(1<<i) != 0 {
			since = min(since, w.Keys[i].PublishedSince)
		}
	}
	return since
}

// LeftBehindIn returns the era whose step left some keys behind, given a set that none of them signs.
// That is the first with another signer, or the set's own if none has come yet.
func (w *World) LeftBehindIn(held keyset.Keys, set int32) int {
	era := int(w.EraOf[set])
	for era > 0 && SignersOf(w.Eras[era-1])&held == 0 {
		era--
	}
	for era < int(w.EraOf[set]) && SignersOf(w.Eras[era]) == 0 {
		era++
	}
	return era
}

// RevokedBefore returns the keys that are revoked in an era, or in a later one that begins before a moment.
func (w *World) RevokedBefore(era int, moment int64) (keys keyset.Keys) {
	for _, set := range w.Eras[era:] {
		if set.From < moment {
			keys |= set.Revoked
		}
	}
	return keys
}

// LeftOpenBy returns the keys that a resolver may have for a change at an unknown time up to a second. The courses of
// a gap bound only what it may lack. So it may have any that had come or gone by then, unless it later saw it revoked.
func (w *World) LeftOpenBy(second int64, dropped keyset.Keys) keyset.Keys {
	var published, revoked keyset.Keys
	steady := w.InitialSigners
	for i := range w.SetAt(second) + 1 {
		set := &w.Sets[i]
		published, revoked = published|set.Published, revoked|set.Revoked
		steady &= set.Published
	}
	return revoked | published&^steady&^dropped
}

// An Overlap is the time in which some keys could be learned.
type Overlap struct {
	// They are in the set from Published, and another key signs that at some site before Vouched.
	// No key is revoked from then until Revoked.
	Published, Vouched, Revoked int64
	// Hides is set if drops may have hidden what interrupts it.
	Hides bool
}

// OverlapOf returns that of some keys, by the sets that are signed before a moment.
func (w *World) OverlapOf(keys keyset.Keys, before int64, hides bool) Overlap {
	o := Overlap{Published: keyset.Never, Vouched: keyset.Always, Revoked: keyset.Never, Hides: hides}
	alone := false
	for i, era := range w.Eras[:w.EraOf[w.SetAt(before-1)]+1] {
		if era.Published&keys == 0 {
			continue
		}
		if !hides && !alone || o.Published == keyset.Never {
			o.Published = w.PublishedSince(keys, i)
		}
		if SignersOf(era)&^keys == 0 {
			alone = true
		} else if hides || !alone {
			o.Vouched = w.eraGone[i]
		}
		if alone && !hides && era.Revoked != 0 {
			o.Revoked = min(o.Revoked, w.eraGone[max(i-1, 0)])
		}
	}
	return o
}
