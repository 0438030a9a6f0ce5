package remedy

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
)

// impatient ends a search when it begins one rehearsal too many.
type impatient struct {
	servicetest.Eager
	left atomic.Int64
	stop context.CancelFunc
}

func (i *impatient) Rehearse(ctx context.Context, request service.RehearseRequest) (journal.Run, error) {
	if i.left.Add(-1) < 0 {
		i.stop()
		return journal.Run{}, ctx.Err()
	}
	return i.Eager.Rehearse(ctx, request)
}

func stoppingAfter(t *testing.T, rehearsals int64, planText, people string) (context.Context, *sweep.Scratch, journal.Run) {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	svc, scratch := &impatient{Eager: servicetest.Eager{Cluster: servicetest.New()}, stop: stop}, sweep.NewScratch("test")
	svc.left.Store(rehearsals)
	scratch.Service, scratch.Threads = svc, 1
	return ctx, scratch, svc.Start(t, service.RehearseRequest{Run: "first", Seed: seed}, planText, groups(people))
}

func TestAStoppedSearchGivesItsBestTryAndCallsNothingUntestedAGo(t *testing.T) {
	t.Parallel()
	const people = "groups: [{name: sound, count: 1, users: 70}, {name: bank, count: 1, users: 30, validation: off}]"
	tries := 0
	for rehearsals := int64(1); ; rehearsals += 2 {
		ctx, scratch, run := stoppingAfter(t, rehearsals, fewHours, people)
		told := 0
		result, err := Find(ctx, scratch, run, Query{Found: func(*Result) error { told++; return nil }})
		if result == nil || result.Stopped != errors.Is(err, context.Canceled) || told != len(result.Options) {
			t.Fatalf("after %d rehearsals it has told of %d options, and returns %+v, %v", rehearsals, told, result, err)
		}
		if o := result.Closest; o != nil {
			tries++
			if o.Decision == report.Go || o.Reason == "" {
				t.Errorf("after %d rehearsals the closest is %s: %s", rehearsals, o.Decision, o.Reason)
			}
		}
		if !result.Stopped {
			break
		}
	}
	if tries == 0 {
		t.Error("no search that was stopped had a try to show")
	}
}

func TestAStoppedSizeIsAGo(t *testing.T) {
	t.Parallel()
	ctx, scratch, run := stoppingAfter(t, 6, fewHours+starved, pushed)
	var last string
	z, err := SizeAndTell(ctx, scratch, run, func(plan []byte) error { last = string(plan); return nil })
	if err == nil || !z.Stopped || z.Plan == "" || z.Plan != last || !strings.Contains(z.Outcome(), "less may do") {
		t.Fatalf("it returns %+v, %v", z, err)
	}
	if r := decide(t, parse(z.Plan), groups(pushed)); r.Decision != report.Go {
		t.Errorf("it is %s with\n%s", r.Decision, z.Plan)
	}
}

func TestLookingAheadChangesNoAnswer(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const slow = `groups:
  - {name: slow, count: 20, updates: package, installs: [{at: {uniform: [20d, 75d]}, anchors: [K1, K2]}]}`
	const sites = "sites: [{name: a, udp_per_second: 3}, {name: b, udp_per_second: 2}]"
	var answers [2]string
	var begun [2]int
	for i, threads := range []int{1, 64} {
		ctx, scratch, run := stoppingAfter(t, 1e6, limited, slow)
		scratch.Threads = threads
		result := must.Have(Find(ctx, scratch, run, Query{}))
		begun[i] = scratch.Rehearsals()
		ctx, scratch, run = stoppingAfter(t, 1e6, fewHours+sites, pushed)
		scratch.Threads = threads
		z := must.Have(Size(ctx, scratch, run))
		answers[i] = result.Outcome() + summaries(result) + z.Outcome() + z.Plan
	}
	if answers[0] != answers[1] || begun[1] <= begun[0] {
		t.Errorf("it begins %v rehearsals. Alone it finds\n%s\nand with 64 threads\n%s", begun, answers[0], answers[1])
	}
}

func TestASmallPurseEndsInAGenerousOption(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	search := func(passes int64) (*Option, int) {
		s, result := newTestSearch(t, limited, groups(luckyOwners)), new(Result)
		s.purse = passes * workOf(s.base.own)
		if err := s.pullTogether(t.Context(), levers[:1], result, Query{}); err != nil || len(result.Options) != 1 {
			t.Fatalf("with %d passes there are %d options: %v", passes, len(result.Options), err)
		}
		return result.Options[0], s.bill.rehearsals()
	}
	generous, few := search(2)
	least, many := search(1000)
	if few > 3*otherSeeds || few >= many || len(generous.Owners) < len(least.Owners) || !generous.Rough {
		t.Errorf("%d rehearsals find: %s %d find: %s", few, generous.Summary, many, least.Summary)
	}
}

func TestAnAnswerThatOnlyOverloadUndoesGetsCapacity(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	s := newTestSearch(t, fewHours+starved, groups(pushed+"  - {name: bank, count: 30, validation: off}"))
	result := new(Result)
	s.purse = 1
	if err := s.pullLevers(t.Context(), result, Query{}); err != nil || len(result.Options) != 1 || s.hope == nil {
		t.Fatalf("there are %d options, and the hope is %v: %v", len(result.Options), s.hope, err)
	}
	if o := result.Options[0]; len(o.Owners) == 0 || len(o.Capacity) == 0 || goes(t, o) < enoughSeeds {
		t.Errorf("%s %s", o.Summary, o.Outcome())
	}
}
