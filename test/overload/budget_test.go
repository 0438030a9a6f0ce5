package overload

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/population/populationtest/storm"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

func TestTheWholePlayContradictsNoneThatWasCutShort(t *testing.T) { cutShort(t, randomCase) }

func TestNoFailureIsSureThatRestsOnWhatTheRootTakesBack(t *testing.T) { cutShort(t, storm.TakenBack) }

// cutShort compares whole plays with those that have a budget at random. A drop may move the end of a failure across
// that of a phase, so a few that the whole play lacks are only counted.
func cutShort(t *testing.T, draw func(seed uint64) populationtest.Case) {
	t.Helper()
	var ended, failures, contradicted atomic.Uint64
	t.Cleanup(func() {
		t.Logf("%d of %d plays ended early; of the %d failures in their later phases, %d are contradicted",
			ended.Load(), *cases, failures.Load(), contradicted.Load())
		if *cases >= 12 && ended.Load() < *cases/6 {
			t.Error("too few ended early for this test to mean anything")
		}
		if contradicted.Load() > failures.Load()/10_000 {
			t.Error("that is too many")
		}
	})
	eachOf(t, draw, func(t *testing.T, c populationtest.Case, seed uint64) {
		whole := playAll(t, jobOf(t, c, seed))
		budget := whole.randomBudget(seed)
		cut := rehearse(t, must.Have(whole.WithBudget(budget)))
		compareShares(t, whole.shares(), cut.shares())
		for phase, p := range cut.phases {
			want := whole.phases[phase]
			if p.Decision != report.Undecided && p.Decision != want.Decision {
				t.Errorf("%s is %s with a budget of %d, but %s when all is played", p.Step, p.Decision, budget, want.Decision)
			}
			if !p.PlayedUntil.IsZero() {
				failures.Add(uint64(p.Fails))
				contradicted.Add(failuresContradicted(t, whole, cut, phase))
			} else if p.Digest != want.Digest {
				t.Errorf("%s was played to its end, but has other records", p.Step)
			}
		}
		if last := cut.phases[len(cut.phases)-1]; !last.PlayedUntil.IsZero() {
			ended.Add(1)
			if report.Decisive(whole.phases).Decision == report.Go {
				t.Errorf("a budget of %d ended the play of a go", budget)
			}
		}
	})
}

func TestEveryFailureAfterThePlaysEndIsOneOfTheWholePlay(t *testing.T) {
	const seed = 504409
	whole := playAll(t, jobOf(t, randomCase(seed), seed))
	cut := rehearse(t, must.Have(whole.WithBudget(whole.randomBudget(seed))))
	var wrong error
	if count := failuresContradicted(t, whole, cut, len(cut.phases)-1); count > 0 {
		wrong = fmt.Errorf("%d fail only in the play that was cut short", count)
	}
	known.Issue(t, wrong)
}

func (r rehearsal) randomBudget(seed uint64) int64 {
	return 1 + rand.New(rand.NewPCG(seed, 69)).Int64N(r.events()+1)
}

func (r rehearsal) events() (most int64) {
	for _, p := range r.phases {
		if p.Played != nil {
			most = max(most, p.Played.Events)
		}
	}
	return most
}

// failuresContradicted also fails the test for a resolver that validates only in the play that was cut short.
func failuresContradicted(t *testing.T, whole, cut rehearsal, phase int) (count uint64) {
	t.Helper()
	records, step := whole.records(t, phase), whole.phases[phase].Step
	for i, record := range cut.records(t, phase) {
		switch record.Verdict {
		case records[i].Verdict, verdict.Unknown:
		case verdict.Fails:
			if count == 0 {
				t.Logf("%s fails of %s in %s, but not when all is played", cut.id(i), record.Cause, step)
			}
			count++
		default:
			t.Fatalf("%s validates in %s, but has %+v when all is played", cut.id(i), step, records[i])
		}
	}
	return count
}

func TestTheDaysAfterThePlayHaveTheLoadOfARootThatDropsNothing(t *testing.T) {
	for _, count := range []int64{2000, 20000} { // The second has a sampled census.
		c := trial{ttl: "2d", end: "97h", step: "revoke: [K1]", sites: oneSite(100)}.with(fmt.Sprintf(
			"count: %d, software: flooder, updates: automatic, anchors: [K1, K2], born: {uniform: [61m, 90m]}", count))
		p := rehearse(t, must.Have(jobOf(t, c, 1).WithBudget(5000))).phases[1]
		udp, want := p.Sites[0].UDP, count*input.Day/10
		if p.PlayedUntil.IsZero() || udp.Dropped == 0 {
			t.Fatalf("the play of %d was to drop queries and then end, but dropped %d", count, udp.Dropped)
		}
		if got := udp.Daily[3]; got < want*97/100 || got > want*103/100 {
			t.Errorf("%d resolvers offer %d queries on the last day, want about %d", count, got, want)
		}
	}
}
