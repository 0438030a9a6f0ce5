package analysis

import (
	"context"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

// Trouble says how badly a resolver fares. The constants run from least to worst.
type Trouble uint8

// Broken is still failing at a phase's end, or fails for longOutage within one. Interrupted fails for less.
// Unknown is not known to have any trouble, but has no verdict in some phase.
const (
	noTrouble Trouble = iota
	Unknown
	Interrupted
	AtRisk
	Broken
)

const longOutage = input.Day

func (t Trouble) String() string {
	return [...]string{"none", "unknown", "interrupted", "at-risk", "broken"}[t]
}

// MarshalText writes the name.
func (t Trouble) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

func troubleOf(record verdict.Record) Trouble {
	switch {
	case record.Verdict == verdict.Fails && (record.FailingAtEnd || record.SecondsFailing >= longOutage):
		return Broken
	case record.AtRisk():
		return AtRisk
	case record.Verdict == verdict.Fails:
		return Interrupted
	case record.Verdict == verdict.Unknown:
		return Unknown
	}
	return noTrouble
}

// A Finding is one resolver's worst trouble.
type Finding struct {
	records.Resolver
	Trouble Trouble `json:"trouble"`
	// Cause is the one for which it fails longest, and Phase the first in which that does its worst.
	Phase  string `json:"phase"`
	Cause  string `json:"cause"`
	Remedy string `json:"remedy"`
	// Forecast is set if a real rollover has yet to reach that phase.
	Forecast bool `json:"forecast,omitempty"`
	// FirstFailure is for that phase, and SecondsFailing for all that were looked at.
	FirstFailure   time.Time `json:"first_failure,omitzero"`
	SecondsFailing int64     `json:"seconds_failing"`

	cause verdict.Cause
	// index is its own, and culprit that of the resolver that answers for its trouble.
	index, culprit int
	// atStake is SecondsFailing or, if it is at risk, the rest of the plan.
	atStake int64
}

// completePhases fetches the named phase, or every complete one. A real rollover's forecast counts too.
func completePhases(ctx context.Context, run *records.Run, step string) ([]*records.Phase, error) {
	numbers, err := run.SelectWithForecast(step)
	if err != nil {
		return nil, err
	}
	numbers = slices.DeleteFunc(numbers, func(number int) bool { return run.Phases[number].Latest() == nil })
	if len(numbers) == 0 {
		return nil, run.NoReport()
	}
	return run.Fetch(ctx, numbers)
}

// recordRoom lends out room for a shard's records in every phase, which is megabytes in a long plan.
var recordRoom = sync.Pool{New: func() any { return new([plan.MaxSteps + 1][]verdict.Record) }}

// findTroubles returns a finding for each of a shard's resolvers whose trouble is at least the given one.
func findTroubles(run *records.Run, phases []*records.Phase, number int, least Trouble) ([]Finding, error) {
	shard, err := run.Job.Roster().Shard(number)
	if err != nil {
		return nil, err
	}
	byPhase := recordRoom.Get().(*[plan.MaxSteps + 1][]verdict.Record)
	defer recordRoom.Put(byPhase)
	for k, phase := range phases {
		byPhase[k], err = phase.RecordsIn(byPhase[k], shard)
		if err != nil {
			return nil, err
		}
	}
	var findings []Finding
	life := make([]verdict.Record, len(phases))
	for i := range shard.Len() {
		for k := range life {
			life[k] = byPhase[k][i]
		}
		worst := noTrouble
		for k := range life {
			if life[k].AtRisk() && outcomeShown(phases[k:], life[k:]) {
				life[k].Risk = verdict.NoCause
			}
			worst = max(worst, troubleOf(life[k]))
		}
		if worst < least {
			continue
		}
		finding, err := newFinding(run, phases, shard, i, life, worst)
		if err != nil {
			return nil, err
		}
		findings = append(findings, finding)
	}
	return findings, nil
}

// outcomeShown reports whether later records show what came of the risk in the first: the resolver has a verdict
// once it has got the key, or once the plan has dropped the signer.
func outcomeShown(phases []*records.Phase, life []verdict.Record) bool {
	needed, dropped := phases[0].NextSigners(), false
	for k := 1; k < len(life); k++ {
		dropped = dropped || phases[k].NextSigners() != needed
		if life[k].Verdict != verdict.Unknown && (dropped || life[k].Trusts&needed != 0) {
			return true
		}
	}
	return false
}

// newFinding describes a shard's i-th resolver, given its record for each of the phases.
func newFinding(
	run *records.Run, phases []*records.Phase, shard *population.Shard, i int, life []verdict.Record, worst Trouble,
) (f Finding, err error) {
	k, cause := tellingPhase(life, worst)
	phase, record := phases[k], life[k]
	f = Finding{Resolver: run.Describe(shard, i), Trouble: worst, Phase: phase.Step, Forecast: phase.Forecast}
	f.index, f.culprit = shard.First+i, shard.First+i
	f.cause = cause
	switch worst {
	case AtRisk:
		f.atStake = run.Job.Plan().End - phase.End()
	case Interrupted, Broken:
		for _, r := range life {
			f.SecondsFailing += r.SecondsFailing
		}
		f.atStake = f.SecondsFailing
		f.FirstFailure = run.Job.Plan().Time(record.FirstFailure)
		f.culprit, err = phase.Culprit(shard, i, cause)
	}
	f.Cause, f.Remedy = f.cause.String(), f.cause.Remedy()
	return f, err
}

// tellingPhase returns the cause of a resolver's worst trouble, and the position of the record that best shows it.
func tellingPhase(life []verdict.Record, worst Trouble) (telling int, main verdict.Cause) {
	first := slices.IndexFunc(life, func(r verdict.Record) bool { return troubleOf(r) == worst })
	switch worst {
	case AtRisk:
		return first, life[first].Risk
	case Unknown:
		return first, life[first].Cause
	}
	var blame verdict.Blame
	for _, r := range life {
		blame.AddRecord(r)
	}
	for k, r := range life {
		for cause := range r.Causes() {
			longer := blame.Seconds(cause) > blame.Seconds(main)
			if longer || cause == main && main != verdict.NoCause && troubleOf(r) > troubleOf(life[telling]) {
				telling, main = k, cause
			}
		}
	}
	return telling, main
}
