package remedy

import (
	"strings"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
)

// In luckyOwners the seed decides who is stale, and a fleet restarts on day 84.
const luckyOwners = `groups:
  - name: g
    count: 400
    owner: {zipf: {among: 40, exponent: 0.6}}
    updates: {mix: [{share: 12%, value: manual}, {share: 88%}]}
  - {name: fleet, count: 60, owner: maker, restarts: {at: 84d}}`

func TestLeversSideBySideFindTheSameEveryTime(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const slow = `groups:
  - {name: slow, count: 20, updates: package, installs: [{at: {uniform: [20d, 75d]}, anchors: [K1, K2]}]}`
	type outcome struct {
		Options    string
		NotEnough  []Lever
		Rehearsals int
	}
	var outcomes [3]outcome
	var all sync.WaitGroup
	for i := range outcomes {
		all.Go(func() {
			result := find(t, limited, groups(slow))
			outcomes[i] = outcome{summaries(result), result.NotEnough, result.Rehearsals}
		})
	}
	all.Wait()
	for _, other := range outcomes[1:] {
		if diff := cmp.Diff(outcomes[0], other); diff != "" || !strings.Contains(other.Options, "\nlater") {
			t.Errorf("the options are %q, and the searches differ by %s", other.Options, diff)
		}
	}
}

func TestADearMixtureBeginsWithWhatAnEarlierLeverLearnedOfLuck(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	dearSearch := func(planText string) *search {
		s := newTestSearch(t, planText, groups(luckyOwners))
		s.allowance = fewestRehearsals
		return s
	}
	teacher := dearSearch(brief)
	must.Have(teacher.beyondLuck(t.Context(), levers[0]))
	if teacher.lesson == nil {
		t.Fatal("the fewest owners for one seed were safe with the others")
	}
	mix := func(lesson *bar) (rehearsals int) {
		s, result := dearSearch(brief+starved), new(Result)
		s.lesson = lesson
		if err := s.pullTogether(t.Context(), []lever{mixed}, result, Query{}); err != nil || len(result.Options) != 1 {
			t.Fatalf("there are %d options: %v", len(result.Options), err)
		}
		if o := result.Options[0]; o.Goes < enoughSeeds || goes(t, o) < enoughSeeds {
			t.Errorf("%s It is a go with %d seeds, and with %d new ones.", o.Summary, o.Goes, goes(t, o))
		}
		return s.scratch.Rehearsals()
	}
	if taught, untaught := mix(teacher.lesson), mix(nil); taught >= untaught {
		t.Errorf("it takes %d rehearsals with the lesson, and %d without", taught, untaught)
	}
	impossible := &bar{seed, []int64{1000, 1000, 1000, 1000}}
	mix(impossible)
}

func TestOnlyTrialsThatAreReadKeepTheirRecords(t *testing.T) {
	t.Parallel()
	s := newTestSearch(t, limited, groups(luckyOwners))
	everyone := must.Have(s.mendEveryone(t.Context(), s.base))
	later := must.Have(s.try(t.Context(), change{plan: delayOf(s.plan, 1, 1).of(s.plan)}))
	if !strings.HasSuffix(everyone.Run, journal.RecordsSuffix) || strings.HasSuffix(later.Run, journal.RecordsSuffix) {
		t.Errorf("the trial of every owner is %s, and that of a date %s", everyone.Run, later.Run)
	}
}

func TestCapacityIsNotTriedForATroubleThatComesBeforeAnyOverload(t *testing.T) {
	t.Parallel()
	// The switch on day 60 strands the bank.
	for storm, wantTried := range map[string]bool{"30d": true, "90d": false} {
		s := newTestSearch(t, limited+starved, groups(strings.Replace(stormAndStale, "30d", storm, 1)))
		before := len(s.paid)
		found := must.Have(s.leastCapacity(t.Context(), s.base))
		if tried := len(s.paid) > before; found != nil || tried != wantTried {
			t.Errorf("with a storm at %s, capacity is tried: %t, and found: %t", storm, tried, found != nil)
		}
	}
}
