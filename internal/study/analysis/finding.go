package analysis

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

// Trouble says how badly a resolver fares. The constants run from least to worst.
type Trouble uint8

// Broken is still failing at a phase's end, or fails for longOutage within one. Interrupted fails for less.
// AtRisk also covers one that trusts a stolen key at the end of the last phase that is looked at.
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

func troubleOf(record *verdict.Record) Trouble {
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
	// atStake is the rest of the plan, if it is at risk.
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

// shardLives holds a shard's records in some phases, until it is released.
type shardLives struct {
	run     *records.Run
	phases  []*records.Phase
	byPhase *[plan.MaxSteps + 1][]verdict.Record
	// first is the index of the shard's first resolver.
	first, length int
	// life is room for one resolver's records.
	life []verdict.Record
}

func readLives(run *records.Run, phases []*records.Phase, number int) (_ *shardLives, err error) {
	first, end := run.Span(number)
	l := &shardLives{
		run: run, phases: phases, first: first, length: end - first, life: make([]verdict.Record, len(phases)),
		byPhase: recordRoom.Get().(*[plan.MaxSteps + 1][]verdict.Record),
	}
	for k, phase := range phases {
		l.byPhase[k], err = phase.RecordsOf(l.byPhase[k], number)
		if err != nil {
			return nil, err
		}
	}
	last, t := len(phases)-1, run.Job.Timeline()
	stolen := t.Phases[t.PhaseAt(phases[last].End()-1)].Stolen
	for i := 0; i < l.length && stolen != 0; i++ {
		if r := &l.byPhase[last][i]; r.Trusts&stolen != 0 && !r.AtRisk() {
			r.Risk = verdict.StolenKey
		}
	}
	return l, nil
}

func (l *shardLives) release() { recordRoom.Put(l.byPhase) }

// trouble returns the worst of the resolver at a position. If it has any, life then holds its records.
func (l *shardLives) trouble(i int) Trouble {
	sound := true
	for k := range l.life {
		r := &l.byPhase[k][i]
		sound = sound && r.Verdict == verdict.Validates && r.Risk == verdict.NoCause
	}
	if sound {
		return noTrouble
	}
	for k := range l.life {
		l.life[k] = l.byPhase[k][i]
	}
	return worstTrouble(l.phases, l.life)
}

// finding leaves out whose the resolver is.
func (l *shardLives) finding(i int) Finding {
	worst := l.trouble(i)
	if worst == noTrouble {
		return Finding{}
	}
	return newFinding(l.run, l.phases, l.first+i, l.life, worst)
}

// findTroubles appends a finding for each of a shard's resolvers that has any trouble, or is unknown.
// Unless only is nil, it looks at no more than those sorted indexes. It leaves to identify whose they are.
func findTroubles(
	findings []Finding, run *records.Run, phases []*records.Phase, number int, only []int,
) ([]Finding, error) {
	first, end := run.Span(number)
	only = only[sort.SearchInts(only, first):sort.SearchInts(only, end)]
	if only != nil && len(only) == 0 {
		return findings, nil
	}
	lives, err := readLives(run, phases, number)
	if err != nil {
		return nil, err
	}
	defer lives.release()
	for i := range lives.length {
		if _, listed := slices.BinarySearch(only, first+i); only != nil && !listed {
			continue
		}
		if worst := lives.trouble(i); worst != noTrouble {
			findings = append(findings, newFinding(run, phases, lives.first+i, lives.life, worst))
		}
	}
	return findings, nil
}

// worstTrouble takes a resolver's record for each of the phases, and clears the risks whose outcome they show.
func worstTrouble(phases []*records.Phase, life []verdict.Record) (worst Trouble) {
	for k := range life {
		if life[k].AtRisk() && outcomeShown(phases[k:], life[k:]) {
			life[k].Risk = verdict.NoCause
		}
		worst = max(worst, troubleOf(&life[k]))
	}
	return worst
}

// identify says whose some of a shard's findings are, and who answers for them. Only a resolver that fails behind
// a cache needs more of its row than a listing has.
func identify(run *records.Run, phases []*records.Phase, number int, findings []Finding) error {
	if len(findings) == 0 {
		return nil
	}
	load := run.Job.Roster().Listing
	if slices.ContainsFunc(findings, func(f Finding) bool { return f.failsUpstream() }) {
		load = run.Job.Roster().Shard
	}
	shard, err := load(number)
	for i := 0; i < len(findings) && err == nil; i++ {
		f := &findings[i]
		if f.Trouble == Unknown { // It is only counted.
			f.Users = shard.Users(f.index - shard.First)
			continue
		}
		f.Resolver = run.Describe(shard, f.index-shard.First)
		if f.failsUpstream() {
			phase := slices.IndexFunc(phases, func(p *records.Phase) bool { return p.Step == f.Phase })
			f.culprit, err = phases[phase].Culprit(shard, f.index-shard.First, f.cause)
		}
	}
	return err
}

func (f *Finding) failsUpstream() bool {
	return f.cause == verdict.UpstreamFailing && (f.Trouble == Broken || f.Trouble == Interrupted)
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

// newFinding takes a resolver's record for each of the phases.
func newFinding(run *records.Run, phases []*records.Phase, index int, life []verdict.Record, worst Trouble) Finding {
	k, cause := tellingPhase(life, worst)
	phase, record := phases[k], life[k]
	f := Finding{
		Trouble: worst, Phase: phase.Step, Forecast: phase.Forecast,
		cause: cause, index: index, culprit: index,
	}
	for _, r := range life {
		f.SecondsFailing += r.SecondsFailing
	}
	switch worst {
	case AtRisk:
		f.atStake = run.Job.Plan().End - phase.End()
	case Interrupted, Broken:
		f.FirstFailure = run.Job.Plan().Time(record.FirstFailure)
	}
	f.Cause, f.Remedy = f.cause.String(), f.cause.Remedy()
	return f
}

// tellingPhase returns the cause of a resolver's worst trouble, and the position of the record that best shows it.
func tellingPhase(life []verdict.Record, worst Trouble) (telling int, main verdict.Cause) {
	first := slices.IndexFunc(life, func(r verdict.Record) bool { return troubleOf(&r) == worst })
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
			if longer || cause == main && main != verdict.NoCause && troubleOf(&r) > troubleOf(&life[telling]) {
				telling, main = k, cause
			}
		}
	}
	return telling, main
}
