package remedy

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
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
