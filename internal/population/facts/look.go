package facts

import (
	"cmp"
	"math/bits"

	"halvard.example/rollcall/internal/population/life"
	"halvard.example/rollcall/keyset"
)

// A look is what a resolver trusted at one moment, as a row says it.
type look struct {
	event
	anchors, learned string
	// trusted is unknown if drawn is set.
	trusted keyset.Keys
	// whole is set for a signal from which no other look has taken a key.
	whole bool
	// confirms is set for a signal that shows nothing but what is forecast during a hold-down.
	confirms bool
	state
}

func (w *World) newLook(e event, anchors, learned string) look {
	l := look{event: e, anchors: anchors, learned: learned, state: w.state(learned)}
	l.trusted = l.accepted
	if l.accepted == 0 {
		image, plain := w.anchors(anchors)
		l.trusted, l.drawn = life.Trusted(image, l.accepted, l.pending), l.drawn || !plain
	}
	return l
}

// repeats reports whether a look shows just what an earlier one with a date does.
func (l *look) repeats(earlier *look) bool {
	return earlier.at != noDate && earlier.anchors == l.anchors && earlier.learned == l.learned
}

// holding returns a look like another, at a resolver that trusts just some keys.
func (w *World) holding(l look, keys keyset.Keys) look {
	keys = w.orOther(keys)
	if l.accepted == 0 {
		return w.newLook(l.event, w.asAnchors(keys), "")
	}
	return w.newLook(l.event, l.anchors, w.asLearned(keys, 0, 0))
}

// lacks reports whether a look is without a key of the plan that another has.
func (w *World) lacks(l, other *look) bool {
	return !l.drawn && !other.drawn && w.ofPlan(other.trusted)&^l.trusted != 0
}

// worse returns what stands of two looks, if nothing shows which came first.
func (w *World) worse(a, b look) look {
	switch aLacks, bLacks := w.lacks(&a, &b), w.lacks(&b, &a); {
	case aLacks && bLacks:
		return w.holding(a, a.trusted&b.trusted)
	case aLacks:
		return a
	case bLacks:
		return b
	}
	count := func(keys keyset.Keys) int { return bits.OnesCount32(uint32(w.ofPlan(keys))) }
	aImage, _ := w.anchors(a.anchors)
	bImage, _ := w.anchors(b.anchors)
	// A signal shows neither the hold-downs nor the image.
	if cmp.Or(compareFlags(a.Source == Signal, b.Source == Signal), cmp.Compare(count(a.pending), count(b.pending)),
		cmp.Compare(b.timer, a.timer), cmp.Compare(count(aImage), count(bImage))) <= 0 {
		return a
	}
	return b
}

// storedDate returns a look's observed_at, as it was written if that is known.
func (d *derivation) storedDate(l *look) string {
	switch l.at {
	case d.date(l.written):
		return given(l.written)
	case noDate:
		return ""
	}
	return d.dateText(l.at)
}
