package rig

import (
	"testing"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

func TestAResolverBeginsWithAnInitialSignerThatOnlyItsStateShows(t *testing.T) {
	const k1, k2, other keyset.Keys = 1, 2, 4
	for name, c := range map[string]struct{ image, learned, want keyset.Keys }{
		"a stale image":            {other, k1, k1},
		"a new key is not assumed": {other, k1 | k2, k1},
		"the image has the signer": {k1, k1, 0},
		"neither has it":           {other, k2, 0},
	} {
		link := Link{Program: "unbound"}
		link.Updates, link.Born = population.Automatic, keyset.Always
		link.Anchors, link.Observed = c.image, true
		link.ObservedAt, link.HasLearned = 9*day, true
		link.Learned = []population.Learned{{Key: c.learned, PendingSince: keyset.Always}}
		trial := &Trial{Timeline: &keyset.Timeline{InitialSigners: k1}, Links: []Link{link}}
		var got keyset.Keys
		if given := newLife(trial, link).given; given != nil {
			got = given.Anchors
		}
		if got != c.want {
			t.Errorf("%s: its first state holds %b, want %b", name, got, c.want)
		}
	}
}
