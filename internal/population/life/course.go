package life

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// AllTime is what Holds returns for a behaviour that is not confined to some time.
var AllTime = keyset.Span{From: keyset.Always, To: keyset.Never}

// Common returns the time that two spans share. If there is none, it ends no later than it begins.
func Common(a, b keyset.Span) keyset.Span {
	return keyset.Span{From: max(a.From, b.From), To: min(a.To, b.To)}
}

// Holds returns the time for which the behaviour may be the resolver's.
func (b *Behaviour) Holds() keyset.Span { return cmp.Or(b.Only, AllTime) }

// BelievedIn returns the time in which the facts up to then gave this behaviour. It ends with keyset.Never, unless the
// behaviour is a forecast that later facts have replaced.
func (b *Behaviour) BelievedIn() keyset.Span { return cmp.Or(b.Believed, AllTime) }

// HoldOnly narrows what Holds returns.
func (b *Behaviour) HoldOnly(from, to int64) {
	holds := Common(b.Holds(), keyset.Span{From: from, To: to})
	if holds.From >= holds.To {
		b.Only = keyset.Span{From: keyset.Never, To: keyset.Never}
	} else if holds != AllTime {
		b.Only = holds
	}
}

// StandForAnything makes it one that fails at all times, and so do its clients.
func (b *Behaviour) StandForAnything() {
	b.LossPPB, b.Mends = draw.Billion, nil
	b.Only = keyset.Span{}
	b.Born, b.Outages = keyset.Always, nil
}

// StandsForAnything reports whether it is the forecast of an opaque row without candidates.
func (b *Behaviour) StandsForAnything() bool { return b.WasOpaque && b.LossPPB == draw.Billion }

// StickTo makes it one that has always had just some keys, and gets others only from its owner, after its last look.
func (b *Behaviour) StickTo(keys keyset.Keys) {
	b.SetObservation(Observation{At: b.ObservedAt, Anchors: keys, Observed: true})
	b.Updates, b.AnchorRefresh = Manual, AnchorRefresh{}
	b.SeenBefore, b.Installs = []Observation{{At: keyset.Always, Anchors: keys}}, nil
}

// RunsIn returns for how much of a span it runs, since the last mend before its last look that let it learn from
// key sets of some size.
func (b *Behaviour) RunsIn(span keyset.Span, size int) int64 {
	span.From = max(span.From, b.Born, -input.MaxDuration)
	for i := 0; i < len(b.Mends) && b.Mends[i].At < b.ObservedAt; i++ {
		if at := b.Mends[i].At; !b.At(at-1).canLearn(size) && b.At(at).canLearn(size) {
			span.From = max(span.From, at)
		}
	}
	seconds := max(span.To-span.From, 0)
	for _, outage := range b.Outages {
		out := Common(span, outage)
		seconds -= max(out.To-out.From, 0)
	}
	return seconds
}

// canLearn reports whether none of its settings is a plain reason to miss a key in a set of some size.
func (b *Behaviour) canLearn(size int) bool {
	carries := b.TCP || size <= b.EDNS && (b.Fragments || size <= b.Unfragmented())
	return b.TracksKeys() && b.State == Kept && carries && b.LossPPB < draw.Billion/2 &&
		max(b.ClockOffset, -b.ClockOffset) < input.Day
}

// IsGivenKeys reports whether a helper, an install or a promise may give it any from one second to another.
func (b *Behaviour) IsGivenKeys(first, last int64) bool {
	return b.AnchorRefresh != AnchorRefresh{} ||
		slices.ContainsFunc(b.Installs, func(i Install) bool { return first <= i.At && i.At <= last }) ||
		slices.ContainsFunc(b.Mends, func(m Mended) bool { return first <= m.At && m.At <= last && m.Keys != 0 })
}

// SettledAfter returns from when the resolver's keys no longer turn on how it fared before a second: it had them
// all, is seen again, or has had the time to learn them.
func (b *Behaviour) SettledAfter(second int64, t *keyset.Timeline) int64 {
	if second == keyset.Always || second == keyset.Never {
		return second
	}
	seen, had := b.NextSeen(second), t.InitialSigners
	for i := range len(b.SeenBefore) + 1 {
		o := b.Observation(i)
		if (!o.Observed || o.At < second) && (b.Updates != Automatic || o.HasLearned) {
			had = t.InitialSigners | b.KeysShown(o, t)
		}
	}
	var published, revoked keyset.Keys
	for _, set := range t.Sets[:t.SetAt(second)+1] {
		published, revoked = published|set.Published, revoked|set.Revoked
	}
	switch {
	case revoked != 0: // It may have kept that key.
		return seen
	case published&^had == 0:
		return second
	}
	return min(seen, b.learnedBy(second, t))
}

// learnedBy returns the end of the first time after a second that is long enough to learn a key, and in which nothing
// is out: a hold-down, after the longest wait for a probe (RFC 5011 section 2.3). That is keyset.Never if the root has
// by then switched its signers, or has meanwhile withdrawn a key or served a set that is not valid.
func (b *Behaviour) learnedBy(second int64, t *keyset.Timeline) int64 {
	first := t.SetAt(second)
	needs := b.Profile.HoldDown(t.Sets[first].TTL) + rfc5011.QueryInterval(keyset.Never, keyset.Never)
	outages := slices.Clone(b.Outages)
	for i := range t.Sites {
		site := &t.Sites[i]
		outages = slices.Concat(outages, site.Outages[keyset.UDP], site.Outages[keyset.TCP], site.Frozen)
	}
	learned := max(second, b.Born) + needs
	for _, outage := range keyset.Merge(outages) {
		if outage.From < learned {
			learned = max(learned, min(outage.To, keyset.Never-needs)+needs)
		}
	}
	sets := t.Sets[:t.SetAt(learned)+1]
	for i, set := range sets {
		until := learned
		if i+1 < len(sets) {
			until = sets[i+1].From
		}
		disturbs := t.Sets[first].Published&^set.Published != 0 || set.TTL > t.Sets[first].TTL ||
			set.Expiration < min(until, t.End)
		if set.From >= 0 && t.InitialSigners&^set.Signers != 0 || i >= first && disturbs {
			return keyset.Never
		}
	}
	return learned
}
