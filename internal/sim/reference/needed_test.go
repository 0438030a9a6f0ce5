package reference_test

import "testing"

// In each of these random inputs, the busiest second has a kind of load that a mean over time would hide.
func TestNeededAllowsFor(t *testing.T) {
	for kind, seed := range map[string]uint64{
		"probes that meet the fetches of a fleet":             2016,
		"such probes, after an earlier series has ended":      20421,
		"probes at the end of a hold-down":                    1910,
		"a flood that ends in a burst":                        2179,
		"a flood that is brief":                               2594,
		"second tries of an echo, after loss":                 1504,
		"tries that are lost in fragments":                    4995,
		"such tries at another site":                          2216,
		"such tries, for the set of another site":             710163,
		"such tries, which meet a burst before their answer":  22899,
		"truncated replies while TCP is out":                  892,
		"such replies to a fleet that restarts":               1949,
		"those who reject the set, and wait for a site":       10014,
		"those who wait for a site, and turn back to a cache": 349,
		"a clump that is small beside UDP, and takes TCP":     5248,
		"a single query":                                      1059,
		"a try from the phase before":                         3096,
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			examine(t, newContest(t.Context(), generatePlain(seed), 1), nil)
		})
	}
	for kind, seed := range map[string]uint64{
		"those who ask on when a briefly frozen site's set expires": 201786,
		"a stray second try while a site is out":                    3000484,
		"a flood in the second in which a site's return ends it":    2002281,
		"retries that go in turn to a site with a smaller reply":    2063,
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			examine(t, newContest(t.Context(), generate(seed), 1), nil)
		})
	}
}
