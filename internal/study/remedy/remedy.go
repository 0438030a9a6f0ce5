// Package remedy looks for the smallest changes that turn a run into a go.
//
// There are five levers: owners mend their resolvers, steps come later, sites gain capacity, a step moves clear of a
// large response, or a fleet spreads its restarts. Each has a search of its own, in the file of its name, and
// mixture.go combines them if none is enough. No lever can touch a limit or remove a resolver.
// [Size] is the search for capacity on its own, and also goes below what the sites have.
//
// Estimates decide only what to rehearse next. An option is offered once
// its files have been written, read back, rehearsed and found to be a go,
// and seeds.go has found that it does not rest on the luck of one seed.
package remedy

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
)

// Study is the name under which a Result is kept with its run.
const Study = "remedy"

// Result is what a search found.
type Result struct {
	Run  string `json:"run"`
	Seed uint64 `json:"seed"`
	// Seeds are all of the run's, if it has several. Every option is a go on each.
	Seeds []uint64 `json:"seeds,omitempty"`
	// SeedOf is set if the run only computes a seed of another.
	SeedOf string `json:"seed_of,omitempty"`
	// Output is the folder into which the options were written, as it was named.
	Output string `json:"output,omitempty"`
	// Actual is set for a real rollover. Only its current phase and its forecast then count.
	Actual bool `json:"actual,omitempty"`
	// Decision and Reason are those of the run's plan as it stands.
	Decision report.Decision `json:"decision"`
	Reason   string          `json:"reason"`
	// Basis is the run's. Every option rests on it too.
	report.Basis
	// Amendments are the run's own that made a go easier to get. Every option rests on them too.
	Amendments []report.Amendment `json:"amendments,omitempty"`
	// Warnings say what the run's saved findings hold against its forecast. No option answers them.
	Warnings []string `json:"warnings,omitempty"`
	// Past names a phase of a real rollover that is over and was not a go. No option can change it.
	Past string `json:"past,omitempty"`
	// Options are each a go in every phase. There are none for a run that is one already.
	Options []*Option `json:"options"`
	// NotEnough names the levers that had something to try, and found no go.
	NotEnough []Lever `json:"not_enough"`
	// Closest is the best that was tried, if there is no option and anything helped at all.
	Closest *Option `json:"closest,omitempty"`
	// TestFirst is the fewest owners whose unknown resolvers, if they all proved sound, would
	// leave the run within its limits, or else Closest.
	TestFirst []Owner `json:"test_first,omitempty"`
	// Ownerless counts an inventory's resolvers in trouble that name no owner. No option mends them.
	Ownerless  analysis.Tally `json:"ownerless"`
	Rehearsals int            `json:"rehearsals"`
	// Stopped is set if the search was ended from outside. Its Options hold, but it might have found others.
	Stopped bool `json:"stopped,omitempty"`
}

// Lever is a kind of change.
type Lever string

// The levers, in the order of their options.
const (
	Owners   Lever = "owners"
	Later    Lever = "later"
	Capacity Lever = "capacity"
	Response Lever = "response"
	Spread   Lever = "spread"
	Mixture  Lever = "mixture"
	// Wait is a checkpoint alone, for resolvers that have recovered.
	Wait Lever = "checkpoint"
)

// Query says what to find besides the options.
type Query struct {
	// Letters asks for a letter to each owner that an option has mend its resolvers.
	Letters bool
	// Now, unless zero, is the time by the clock. If every option is Overdue by then, the search is made again from it.
	Now time.Time
	// Found, unless nil, is called whenever an option has joined the result. That may renumber the others.
	Found func(*Result) error
}

// Find searches for options. It leaves the run as it is, and its own rehearsals in scratch.
// If ctx ends once the run has been read, it returns what it has, together with the error.
func Find(ctx context.Context, scratch *sweep.Scratch, run journal.Run, query Query) (*Result, error) {
	result, err := findFrom(ctx, scratch, run, query, time.Time{})
	inTime := func(o *Option) bool { return result.Overdue(o, query.Now) == "" }
	if err != nil || len(result.Options) == 0 || slices.ContainsFunc(result.Options, inTime) {
		return result, err
	}
	again, err := findFrom(ctx, scratch, run, query, run.Today(query.Now))
	if again == nil || len(again.Options) == 0 {
		result.Stopped = err != nil
		return result, err
	}
	again.Rehearsals += result.Rehearsals
	return again, err
}

// findFrom asks for nothing before a day, unless that is zero. It does not search if the plan has ended by then.
func findFrom(
	ctx context.Context, scratch *sweep.Scratch, run journal.Run, query Query, today time.Time,
) (*Result, error) {
	s, err := newSearch(ctx, scratch, run)
	if s == nil {
		return nil, err
	}
	defer s.ahead.end()
	if today.After(s.plan.Time(s.plan.End)) {
		return nil, err
	}
	if !today.IsZero() {
		s.now = max(s.now, today.Unix()-s.plan.Start.Unix())
	}
	result := &Result{
		Run: run.Name, Seed: run.Seed, Actual: run.Actual, Decision: s.base.Decision, Reason: s.base.Reason,
		Amendments: run.Amendments, Past: run.Trouble().Step, Options: []*Option{}, NotEnough: []Lever{},
		Basis: s.base.Basis, SeedOf: run.SeedOf,
	}
	if len(run.Seeds) > 0 {
		result.Seeds = run.AllSeeds()
	}
	if err == nil {
		result.Warnings, err = warningsOf(ctx, scratch, run)
	}
	if err == nil && !s.base.isGo() {
		err = s.findOptions(ctx, result, query)
	}
	if err == nil && !s.base.isGo() {
		err = s.findWhatIsLeft(ctx, result)
	}
	result.Rehearsals = s.bill.rehearsals()
	if err != nil && ctx.Err() == nil {
		return nil, err
	} else if err != nil {
		s.stop(ctx, result)
	}
	return result, err
}

func warningsOf(ctx context.Context, scratch *sweep.Scratch, run journal.Run) ([]string, error) {
	if run.Signals == nil && len(run.Watch) == 0 {
		return nil, nil
	}
	shown, err := scratch.Service.Report(ctx, run.Name)
	return report.Warnings(shown.Watch, shown.Signals), err
}

// stop gives the best try of a search that can read and rehearse no more.
func (s *search) stop(ctx context.Context, result *Result) {
	result.Stopped = true
	best := cmp.Or(s.latest, s.closest)
	if len(result.Options) > 0 || best == nil || best.key == s.unchanged {
		return
	}
	o, _ := s.describe(ctx, best) // It lacks only the counts of owners' resolvers that were not at hand.
	if o.Decision == report.Go {
		o.Decision, o.Reason = report.Undecided, "It is a go with the run's seed, but has yet to hold with others."
		if best.hoped {
			o.Reason = "It is a go against a root that drops nothing, but its overload has not been played."
		}
	}
	result.Closest = o
}

func (s *search) findOptions(ctx context.Context, result *Result, query Query) error {
	if err := s.findScreen(ctx, screenSize); err != nil {
		return err
	}
	err := s.pullLevers(ctx, result, query)
	underWay := s.run.Actual || s.performed > 0
	if err != nil || len(result.Options) > 0 || !underWay || s.closest.blocked() != s.performed {
		return err
	}
	if ok, err := s.afterCheckpoint(ctx); !ok {
		return err
	}
	result.NotEnough = []Lever{}
	if s.base.isGo() {
		return s.pullTogether(ctx, []lever{{Wait, s.progress.doing, (*search).mixture}}, result, query)
	}
	return s.pullLevers(ctx, result, query)
}

// findWhatIsLeft says what came closest, and what is not known.
func (s *search) findWhatIsLeft(ctx context.Context, result *Result) (err error) {
	open := s.base
	if len(result.Options) == 0 && s.closest.key != s.base.key {
		s.begin("trimming the closest", 0)
		closest, err := s.withoutIdleOwners(ctx, s.closest)
		if err != nil {
			return err
		}
		result.Closest, err = s.describeClosest(ctx, closest)
		if err != nil {
			return err
		}
		if s.base.Decision == report.NoGo {
			open = closest
		}
	}
	result.Ownerless, err = s.ownerless(ctx, s.base)
	if err != nil {
		return err
	}
	result.TestFirst, err = s.testFirst(ctx, open)
	return err
}

// describeClosest does not call it a go if only some seeds make it one.
func (s *search) describeClosest(ctx context.Context, t *trial) (*Option, error) {
	o, err := s.describe(ctx, t)
	if err != nil || !t.isGo() {
		return o, err
	}
	o.Decision = report.Undecided
	if s.isDearToPlay(t.own) {
		o.Reason = "It is a go with the run's seed, but was not shown to hold with others."
		return o, nil
	}
	luck, err := s.trySeeds(ctx, t, true)
	o.Goes = luck.goes()
	o.OtherSeeds = otherSeeds
	o.Reason = fmt.Sprintf("It is a go with the run's seed, but with only %d of %d other seeds.", o.Goes, otherSeeds)
	return o, err
}
