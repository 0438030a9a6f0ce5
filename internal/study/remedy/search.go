package remedy

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A search is the state of one call to Find, or of one lever in it: see fork.
type search struct {
	scratch *sweep.Scratch
	run     journal.Run
	// seeds are the run's, with the deciding one first. A change must be a go on all.
	seeds []uint64
	// plan is the one that the levers change: planned, or that with a checkpoint.
	plan, planned *plan.Plan
	manifest      *population.Manifest
	unchanged     inputs
	mendable      [verdict.Causes]bool
	// fixed counts the steps that may not move, and past the phases that need not be a go.
	fixed, past int
	// performed counts the steps that have really been taken.
	performed int
	// now is the latest second that the run knows to have come, by a fixed step, an observation or signals.
	now int64

	// strained is set if a site is short in the run as it is, and onlyOverload if it has no other trouble.
	strained, onlyOverload bool
	// dearPlay is the events above which a go's other seeds may go unplayed.
	dearPlay int64
	// hopeful is set while a go against a root that drops nothing passes for one.
	hopeful bool
	// oneIn says how small a part of the population screens dates. It is zero if none does.
	oneIn int64
	// Polls of dates have dateGrain, and those of other seeds seedGrain.
	dateGrain, seedGrain grain
	// bars are what a change must meet beyond a go on the run's seeds.
	bars          []bar
	trials        map[inputs]*trial
	base, closest *trial
	// reports holds that of each rehearsal so far, by whichever lever.
	reports *memo.Memo[rehearsal, report.Report]
	// tallies holds the owners in trouble, by the name of a rehearsal.
	tallies *memo.Memo[string, map[string]analysis.Tally]
	// latest is the last go on the run's seeds, if only against a root that drops nothing. It may be nil.
	latest *trial
	// hope is a lever's answer that only overload has undone. It may be nil.
	hope *trial
	// paid marks the changes that have been counted against an allowance, or screened.
	paid  map[inputs]bool
	ahead *lookAhead
	// lesson is the margin that the run's own seed would have needed, for a lever's first answer to
	// be safe from chance.
	lesson *bar

	// A pull of the lever in use may make allowance trials, and has left of them.
	allowance, left int
	// Its purse is empty when the bill comes to emptyAt. At stopAt the pull ends its trials, but for the few that it
	// examines: those lead to a generous go.
	bill                   *bill
	purse, emptyAt, stopAt int64
	// It may still hold earlier trials to new bars, which keeps its answer near the last. As a lastResort it may not.
	lastResort bool
	// cutShort is set once it has asked for more.
	cutShort bool
	progress progress
}

func newSearch(ctx context.Context, scratch *sweep.Scratch, run journal.Run) (*search, error) {
	job, err := jobs.Load(ctx, scratch.Service, run.Inputs)
	if err != nil {
		return nil, err
	}
	s := &search{scratch: scratch, run: run, plan: job.Plan(), planned: job.Plan(), trials: map[inputs]*trial{}}
	s.reports, s.paid = memo.New[rehearsal, report.Report](math.MaxInt32), map[inputs]bool{}
	s.bill, s.tallies = newBill(), memo.New[string, map[string]analysis.Tally](math.MaxInt32)
	s.ahead = newLookAhead(ctx, scratch.Threads)
	s.progress.whole, s.progress.options = new(atomic.Int64), new(atomic.Int64)
	if s.plan.Limits == nil {
		return nil, fault.BadInputf("the plan of run %s has no limits, so nothing can make it a go", run.Name).
			WithFix("add some, such as limits: {users_failing: 0.5%%}, and rehearse it again")
	}
	s.seeds, err = records.DecidingFirst(ctx, scratch.Service, run)
	if err != nil {
		return nil, err
	}
	s.mendable = mendableCauses(s.plan.Limits.Except)
	s.allowance, s.dearPlay = fewestRehearsals, 20_000_000
	// A rehearsal that has run to its end is a what-if as a whole. Any other run goes on from its saved steps.
	if run.Actual || run.Saved < len(s.plan.Steps) {
		s.fixed = run.Saved
	}
	s.performed = run.Past()
	s.fixed, s.past = max(s.fixed, s.performed), s.performed
	s.now, err = job.Roster().LastObserved()
	if err != nil {
		return nil, err
	}
	if s.fixed > 0 {
		s.now = max(s.now, s.plan.Steps[s.fixed-1].At)
	}
	history, err := scratch.Service.Journal(ctx, cmp.Or(run.SeedOf, run.Name))
	if err != nil {
		return nil, err
	}
	if last := history.LastSignals(); !last.IsZero() {
		s.now = max(s.now, last.Add(day).Unix()-1-s.plan.Start.Unix())
	}
	s.manifest, err = jobs.Manifest(ctx, scratch.Service, run.Population)
	if err != nil {
		return nil, err
	}
	s.unchanged = inputs{s.plan.Hash(), s.manifest.Hash()}
	s.begin("rehearsing the plan as it is", 0)
	s.base, err = s.examine(ctx, change{plan: s.plan})
	if err != nil {
		return nil, err
	}
	s.setBudget()
	return s, s.findStrain(ctx)
}

// present is the moment before which no step may be put.
func (s *search) present() int64 {
	if s.fixed == 0 && !s.run.Actual {
		return 0
	}
	return max(s.firstDay().Unix()-s.plan.Start.Unix(), 0)
}

// allows reports whether a plan is valid, leaves alone what the run has saved, and moves no step into the past.
func (s *search) allows(p *plan.Plan) bool {
	for _, step := range p.Steps[s.fixed:] {
		if i := s.planned.StepIndex(step.ID); step.At < s.present() && (i < 0 || step.At != s.planned.Steps[i].At) {
			return false
		}
	}
	if s.fixed > 0 || s.run.Actual {
		return plan.CheckAmendment(s.planned, p, s.fixed) == nil
	}
	_, err := p.Validated()
	return err == nil
}
