package life

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/keyset"
)

// SortInstalls orders them by time, and otherwise leaves their order.
func SortInstalls(installs []Install) {
	if len(installs) > 1 {
		slices.SortStableFunc(installs, func(x, y Install) int { return cmp.Compare(x.At, y.At) })
	}
}

// AfterFirstImage returns the date of an install that has none: after the resolver has made a state of its own image,
// and after its own installs, as far as those come before the plan's start.
func (b *Behaviour) AfterFirstImage() int64 {
	at := keyset.Always
	if b.Born < 0 {
		at = min(b.Born+1, -1)
	}
	for _, install := range b.Installs {
		if install.At < 0 {
			at = max(at, install.At)
		}
	}
	return at
}

// AddKeys puts keys into the image and the stored state with which the resolver starts.
func (b *Behaviour) AddKeys(keys keyset.Keys) {
	accepted, _ := b.Stored()
	b.Anchors |= keys
	for i := range b.Installs {
		if b.Installs[i].At < 0 {
			b.Installs[i].Anchors |= keys
		}
	}
	b.Learned = slices.DeleteFunc(b.Learned, func(l Learned) bool { return l.Key&keys != 0 })
	for ; keys != 0 && accepted != 0; keys &= keys - 1 {
		b.Learned = append(b.Learned, Learned{keys & -keys, keyset.Always})
	}
}

// StoreOldKeys has the keys of promises without a date in a state that no row shows. From its image alone, a program
// stores no key that is yet to be published.
func (b *Behaviour) StoreOldKeys(keys keyset.Keys, origin int64) {
	accepted, _ := b.Stored()
	if keys == 0 || accepted != 0 || b.Outranked(keyset.Always) || b.Updates != Automatic || b.Born >= origin {
		return
	}
	m := Mended{At: origin, Keys: keys, Then: *b.At(origin - 1)}
	m.Then.Mends = nil
	i, _ := slices.BinarySearchFunc(b.Mends, origin, func(m Mended, at int64) int { return cmp.Compare(m.At, at) })
	b.Mends = slices.Insert(b.Mends, i, m)
}

// SurelyStored returns the keys that its state has by a second, even if it has learned none since it was last seen.
func (b *Behaviour) SurelyStored(by int64, t *keyset.Timeline) keyset.Keys {
	stored := b.Observation(0).Anchors
	if b.Profile.SavesOnlyPublished {
		stored &= t.InitialSigners
	}
	for i := range len(b.SeenBefore) + 1 {
		if accepted, _ := b.Observation(i).Stored(); accepted != 0 && b.Observation(i).At <= by {
			stored = accepted
		}
	}
	return stored
}

// InstallSeenImages adds the images that its observations show to its installs. Between two, it may have had either.
func (b *Behaviour) InstallSeenImages() {
	for i, was := range b.SeenBefore {
		if is := b.Observation(i + 1); is.Anchors != was.Anchors {
			b.Installs = append(b.Installs, Install{was.At + 1, was.Anchors & is.Anchors}, Install{is.At, is.Anchors})
		}
	}
	SortInstalls(b.Installs)
}

// VerifiesThroughout reports whether its image has one of the root's signers at all times in a gap.
func (b *Behaviour) VerifiesThroughout(gap keyset.Span, t *keyset.Timeline) bool {
	lacks := func(at int64) bool {
		set := &t.Sets[t.SetAt(at)]
		return gap.From <= at && at <= gap.To && (set.Signers|set.BadSigners)&^set.Revoked&b.ImageAt(b.Anchors, at) == 0
	}
	return !lacks(gap.From) && !slices.ContainsFunc(t.Sets, func(set keyset.KeySet) bool { return lacks(set.From) }) &&
		!slices.ContainsFunc(b.Installs, func(install Install) bool { return lacks(install.At) })
}
