package rig

import (
	"testing"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

func TestAResolverBeginsWithAnInitialSignerThatOnlyItsStateShows(t *testing.T) {
	const k1, k2, other keyset.Keys = 1, 2, 4
	install := func(at int64) []population.Install { return []population.Install{{At: at, Anchors: k2}} }
	for name, c := range map[string]struct {
		image, learned, want keyset.Keys
		installs             []population.Install
	}{
		"a stale image":               {other, k1, k1, nil},
		"a new key is not assumed":    {other, k1 | k2, k1, nil},
		"the image has the signer":    {k1, k1, 0, nil},
		"neither has it":              {other, k2, 0, nil},
		"an install after it is seen": {other, k1, k1, install(50 * day)},
		"an install while it runs":    {other, k1, k1, install(5 * day)},
		"an install before its birth": {other, k1, 0, install(-9 * day)},
	} {
		link := Link{Program: "unbound"}
		link.Updates, link.Born = population.Automatic, -day
		link.Installs = c.installs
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
