package remedy

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/study/sweep"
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
		t.Fatalf("only dates are polled, by %d: %v", s.dateGrain, err)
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

func TestAnOptionThatPollsHaveFoundIsRehearsed(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	s := newTestSearch(t, fewHours+"sites: [{name: a, udp_per_second: 20}]", groups(pushed+`
  - {name: sound, count: 10, users: 100000}
  - {name: bank, count: 12000, users: 3, owner: {zipf: {among: 1000, exponent: 0.5}}, validation: off}`))
	s.allowance, s.dearPlay = fewestRehearsals, 0
	result := new(Result)
	if err := s.findScreen(t.Context(), 100); err != nil || s.seedGrain == 0 {
		t.Fatalf("only dates are polled, by %d: %v", s.dateGrain, err)
	}
	if err := s.pullTogether(t.Context(), levers[:1], result, Query{}); err != nil || len(result.Options) != 1 {
		t.Fatalf("there are %d options: %v", len(result.Options), err)
	}
	o := result.Options[0]
	if own := o.trial.own; own.Run == "" || own.Decision != report.Go || !sweep.Strained(own) || len(o.Owners) > 800 {
		t.Errorf("with %d owners, run %q is %s", len(o.Owners), own.Run, own.Decision)
	}
	if exact := must.Have(s.trySeedsUnlimited(t.Context(), o.trial)); exact.goes() < o.SeedsWithRoom {
		t.Errorf("%d seeds are said to have room, but only %d are a go", o.SeedsWithRoom, exact.goes())
	}
	for owners, want := range map[int]bool{1: true, len(o.Owners): false} {
		some := change{s.plan, o.trial.owners[:owners], o.trial.tasks}
		if futile := must.Have(s.seemsFutile(t.Context(), s.base, some)); futile != want {
			t.Errorf("asking %d owners seems futile: %t", owners, futile)
		}
	}
}

func TestTheLotteriesOfALargePopulationAreDearWithoutManyEvents(t *testing.T) {
	s := &search{dearPlay: 20_000_000}
	for resolvers, want := range map[int64]bool{50_000: false, 2_000_000: true} {
		played := report.Phase{Played: &report.Played{Events: 1_000_000, Lotteries: 4}}
		if s.isDearToPlay(report.Report{Resolvers: resolvers, Phases: []report.Phase{played}}) != want {
			t.Errorf("four lotteries of %d resolvers are dear: %t", resolvers, !want)
		}
	}
}
