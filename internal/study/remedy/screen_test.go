package remedy

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/report"
)

func TestAPollRulesOutOnlyDatesThatMissByFar(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	// The grace ends on day 63, when half of 8,000 users lack the key. By day 95 only the 400 that may fail do.
	s := newTestSearch(t, limited, groups(`groups:
  - {name: slow, count: 4000, users: 2, updates: package, installs: [{at: {uniform: [27d, 99d]}, anchors: [K1, K2]}]}`))
	if err := s.findScreen(t.Context(), 500); err != nil || s.dateGrain != 24 {
		t.Fatalf("each in the poll stands for %d users: %v", s.dateGrain, err)
	}
	for days, want := range map[int]string{5: "screened out", 31: "no-go", 34: "go"} {
		got := "screened out"
		if tried := must.Have(s.tryDates(t.Context(), s.base, delayOf(s.plan, 1, days).of(s.plan), 3)); tried != nil {
			got = string(tried.Decision)
		}
		if got != want {
			t.Errorf("%d days later it is %s, want %s", days, got, want)
		}
	}
}

func TestAPollSpeaksForASeedOnlyWhereChanceCannotHaveDecided(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	// About 12,000 users never get the key, and 104,000 may fail.
	s := newTestSearch(t, limited, groups(`groups:
  - {name: large, count: 10, users: 100000}
  - {name: slow, count: 20000, users: 2, updates: package, installs: [{at: 5d, anchors: [K1, K2], share: 70%}]}`))
	s.onlyOverload = false // A go counts as that.
	if err := s.findScreen(t.Context(), 500); err != nil || s.seedGrain == 0 {
		t.Fatalf("other seeds are not polled: %v", err)
	}
	for i := range firstSeeds {
		seed := s.otherSeed(i)
		exact := must.Have(s.rehearse(t.Context(), s.plan, s.manifest, seed))
		for spare, isPolled := range map[int64]bool{-300: false, 300: false, 10_000: true} {
			taken := slices.Repeat([]int64{s.margin(exact) - spare}, len(exact.Phases))
			got := must.Have(s.withRoom(t.Context(), s.base, seed, taken))
			if got.Decision == report.Go != (spare > 0) || got.Run == "" != isPolled ||
				s.margin(got) < spare-2500 || s.margin(got) > spare+2500 {
				t.Errorf("with %d to spare, run %q is %s by %d", spare, got.Run, got.Decision, s.margin(got))
			}
		}
	}
}
