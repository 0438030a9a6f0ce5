package analysis

import (
	"context"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

// Trouble says how badly a resolver fares. The constants run from least to worst.
type Trouble uint8

// Broken is still failing at a phase's end, or fails for longOutage within one. Interrupted fails for less.
// AtRisk also covers one that trusts a stolen key at the end of the last phase that is looked at, and one whose
// signals lack a key against its forecast.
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
	case record.Risk != verdict.NoCause:
		return AtRisk
	case record.Verdict == verdict.Fails:
		return Interrupted
	case record.Verdict == verdict.Unknown:
		return Unknown
	}
	return noTrouble
}

// remedyForLack is for a resolver that only its signals show to be at risk.
const remedyForLack = "Ask its owner to check its trust anchors, and to send its files."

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
}

// An ailment is a Finding before it is put into words, which few of them ever are.
type ailment struct {
	users, firstFailure, secondsFailing int64
	// atStake is the rest of the plan, if it is at risk.
	atStake int64
	// clients counts the users who are at stake with it, as those behind a cache that lacks a key are at the gate.
	clients int64
	trouble Trouble
	cause   verdict.Cause
	// phase is a position among those that were looked at.
	phase uint8
	// exposed is set if it trusts a stolen key at the end of the last, whatever its worst trouble.
	exposed bool
	// doubtful is set if it has candidates, of which a record has only the first one's cause.
	doubtful bool
}

func (a *ailment) finding(run *records.Run, phases []*records.Phase, of records.Resolver) Finding {
	if a.trouble == noTrouble {
		return Finding{Resolver: of}
	}
	f := Finding{
		Resolver: of, Trouble: a.trouble, Phase: phases[a.phase].Step, Forecast: phases[a.phase].Forecast,
		Cause: a.cause.String(), Remedy: a.cause.Remedy(), SecondsFailing: a.secondsFailing,
	}
	if a.onlyLacks() {
		f.Remedy = remedyForLack
	}
	if a.fails() {
		f.FirstFailure = run.Job.Plan().Time(a.firstFailure)
	}
	return f
}

func (a *ailment) onlyLacks() bool { return a.trouble == AtRisk && a.cause == verdict.NoCause }

func (a *ailment) fails() bool { return a.trouble == Broken || a.trouble == Interrupted }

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
	return run.FetchWithRows(ctx, numbers)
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
	// stolen holds the keys that the thief has in the last phase, and theft is when the first was taken.
	stolen keyset.Keys
	theft  int64
	// life is room for one resolver's records.
	life []*verdict.Record
}

func readLives(run *records.Run, phases []*records.Phase, number int) (_ *shardLives, err error) {
	first, end := run.Span(number)
	l := &shardLives{
		run: run, phases: phases, first: first, length: end - first, life: make([]*verdict.Record, len(phases)),
		byPhase: recordRoom.Get().(*[plan.MaxSteps + 1][]verdict.Record),
	}
	for k, phase := range phases {
		l.byPhase[k], err = phase.RecordsOf(l.byPhase[k], number)
		if err != nil {
			return nil, err
		}
	}
	last, t := len(phases)-1, run.Job.Timeline()
	l.stolen = t.Phases[t.PhaseAt(phases[last].End()-1)].Stolen
	for _, phase := range slices.Backward(t.Phases) {
		if phase.Stolen != 0 {
			l.theft = phase.From
		}
	}
	for i := 0; i < l.length && l.stolen != 0; i++ {
		if r := &l.byPhase[last][i]; r.Trusts&l.stolen != 0 && !r.AtRisk() {
			r.Risk = verdict.StolenKey
		}
	}
	return l, nil
}

func (l *shardLives) release() { recordRoom.Put(l.byPhase) }

// trouble returns the worst of the resolver at a position, whose records life then holds.
func (l *shardLives) trouble(i int) Trouble {
	for k := range l.life {
		l.life[k] = &l.byPhase[k][i]
	}
	return worstTrouble(l.phases, l.life)
}

// ailment leaves out the resolver's users.
func (l *shardLives) ailment(i int) ailment {
	a := ailment{trouble: l.trouble(i)}
	if a.trouble == noTrouble {
		return a
	}
	k, cause := tellingPhase(l.life, a.trouble)
	a.phase, a.cause = uint8(k), cause
	a.firstFailure = l.life[k].FirstFailure
	for _, r := range l.life {
		a.secondsFailing += r.SecondsFailing
	}
	a.exposed = l.life[len(l.life)-1].Trusts&l.stolen != 0
	if a.cause == verdict.StolenKey {
		a.atStake = max(l.run.Job.Plan().End-l.theft-a.secondsFailing, 0)
	} else if a.trouble == AtRisk {
		a.atStake = l.run.Job.Plan().End - l.phases[k].End()
	}
	return a
}

// withLack is ailment for a resolver whose signals lacked a key on a day, unless that is zero. It is at risk from then
// on, if the phases reach that day and show nothing worse.
func (l *shardLives) withLack(i int, day time.Time) ailment {
	a, p := l.ailment(i), l.run.Job.Plan()
	if day.IsZero() || a.trouble >= AtRisk {
		return a
	}
	second := day.Unix() - p.Start.Unix()
	if k := slices.IndexFunc(l.phases, func(phase *records.Phase) bool { return second < phase.End() }); k >= 0 {
		a.trouble, a.cause = AtRisk, verdict.NoCause
		a.phase, a.atStake = uint8(k), p.End-second
	}
	return a
}

// worstTrouble takes a resolver's record for each of the phases, and clears the risks whose outcome they show.
func worstTrouble(phases []*records.Phase, life []*verdict.Record) (worst Trouble) {
	for k := range life {
		if life[k].Risk != verdict.NoCause && outcomeShown(phases[k:], life[k:]) {
			life[k].Risk = verdict.NoCause
		}
		worst = max(worst, troubleOf(life[k]))
	}
	return worst
}

// outcomeShown reports whether later records show what came of the risk in the first: the resolver has a verdict
// once it has got the key, or once the plan has dropped the signer.
func outcomeShown(phases []*records.Phase, life []*verdict.Record) bool {
	needed, dropped := phases[0].NextSigners(), false
	for k := 1; k < len(life); k++ {
		dropped = dropped || phases[k].NextSigners() != needed
		if life[k].Verdict != verdict.Unknown && (dropped || life[k].Trusts&needed != 0) {
			return true
		}
	}
	return false
}

// tellingPhase returns the cause of a resolver's worst trouble, and the position of the record that best shows it.
func tellingPhase(life []*verdict.Record, worst Trouble) (telling int, main verdict.Cause) {
	first := slices.IndexFunc(life, func(r *verdict.Record) bool { return troubleOf(r) == worst })
	failsOtherwise := func(r *verdict.Record) bool {
		return r.Verdict == verdict.Fails && (r.Cause != life[first].Cause || r.Later != "")
	}
	switch {
	case worst == AtRisk:
		return first, life[first].Risk
	case worst == Unknown || !slices.ContainsFunc(life, failsOtherwise):
		return first, life[first].Cause
	}
	var blame verdict.Blame
	for _, r := range life {
		blame.AddRecord(*r)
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
