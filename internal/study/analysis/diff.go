package analysis

import (
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/study/export"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// The kinds of change. Changed is any change to or from unknown.
const (
	Repaired = "repaired"
	Broke    = "broken"
	Changed  = "changed"
	Added    = "added"
	Retired  = "retired"
)

// DiffQuery says what to compare.
type DiffQuery struct {
	// Phase is the only phase to compare. Empty means all that the runs have in common.
	Phase string
	// AtEnd compares who is failing at each phase's end, instead of the verdicts for the whole phase.
	AtEnd bool
	// ByTime also counts a resolver that fails in both runs: as broken if it fails for longer, and
	// as repaired if for less.
	ByTime bool
	// ByOwner asks for Diff.Owners.
	ByOwner bool
	// Examples is how many resolvers to name for each phase.
	Examples int
	// List, unless nil, receives every change. It is not closed.
	List export.Writer[Change] `json:"-"`
}

// A Diff sums up how one run differs from another. Resolvers are paired by id, and phases by step.
type Diff struct {
	Before  string       `json:"before"`
	After   string       `json:"after"`
	Added   Tally        `json:"added"`
	Retired Tally        `json:"retired"`
	Phases  []*PhaseDiff `json:"phases"`
	// Skipped names the phases that either run lacks or has not completed.
	Skipped []string `json:"skipped"`
	// Unplayed names those of Phases before whose end either run's play of overload ended.
	Unplayed []string `json:"unplayed,omitempty"`
	// Owners has the changes with the most users first.
	Owners []*OwnerChange `json:"owners,omitempty"`
}

// Uncompared names the phases that may have changes which the Diff lacks.
func (d *Diff) Uncompared() []string { return slices.Concat(d.Skipped, d.Unplayed) }

// A PhaseDiff counts the resolvers of both runs whose verdict differs in one phase.
type PhaseDiff struct {
	Step string `json:"step"`
	// Forecast is set if either run is a real rollover that has yet to take the step.
	Forecast bool `json:"forecast,omitempty"`
	// DecisionBefore and DecisionAfter are the phase's standing against each plan's limits, on all its seeds.
	DecisionBefore report.Decision `json:"decision_before"`
	DecisionAfter  report.Decision `json:"decision_after"`
	// OnOtherSeeds is set if they differ only because of further seeds on which one of the runs was not judged.
	OnOtherSeeds bool `json:"on_other_seeds,omitempty"`

	// Changed counts those that are unknown in one of the runs.
	Changed     Tally         `json:"changed"`
	Repaired    Tally         `json:"repaired"`
	Broken      Tally         `json:"broken"`
	Transitions []*Transition `json:"transitions"`
	// Examples has the changes with the most users first.
	Examples []Change `json:"examples"`
}

// A Transition counts the changes between two verdicts and causes.
type Transition struct {
	Move
	Tally
}

// A Move is a resolver's verdict and cause in each of the two runs.
type Move struct {
	Before      string `json:"before" parquet:"before,dict"`
	BeforeCause string `json:"before_cause" parquet:"before_cause,dict"`
	After       string `json:"after" parquet:"after,dict"`
	AfterCause  string `json:"after_cause" parquet:"after_cause,dict"`
}

// A Change is one resolver's difference in one phase. An added or retired resolver has no phase or move.
type Change struct {
	records.Resolver
	Kind  string `json:"change" parquet:"change,dict"`
	Phase string `json:"phase" parquet:"phase,dict"`
	Move
}

// Header implements export.Row.
func (Change) Header() []string {
	return []string{
		"resolver", "group", "owner", "users", "change", "phase", "before", "before_cause", "after", "after_cause",
	}
}

// AppendCells implements export.Row.
func (c Change) AppendCells(cells []string) []string {
	return append(cells, c.ID, c.Group, c.Owner, strconv.FormatInt(c.Users, 10), c.Kind, c.Phase,
		c.Before, c.BeforeCause, c.After, c.AfterCause)
}

// A standing is the part of a record that is compared.
type standing struct {
	verdict verdict.Verdict
	cause   verdict.Cause
}

// A shift is a Move before it is put into words.
type shift struct {
	was, is standing
	// eased is set if it still fails, but for less time.
	eased bool
}

func (s shift) move() Move {
	return Move{s.was.verdict.String(), s.was.cause.String(), s.is.verdict.String(), s.is.cause.String()}
}

func (s shift) kind() string {
	switch {
	case s.was.verdict == verdict.Unknown || s.is.verdict == verdict.Unknown:
		return Changed
	case s.is.verdict == verdict.Fails && !s.eased:
		return Broke
	}
	return Repaired
}

func (p *PhaseDiff) add(s shift, tally Tally) {
	switch s.kind() {
	case Changed:
		p.Changed.merge(tally)
	case Repaired:
		p.Repaired.merge(tally)
	case Broke:
		p.Broken.merge(tally)
	}
	move := s.move()
	at := slices.IndexFunc(p.Transitions, func(t *Transition) bool { return t.Move == move })
	if at < 0 {
		at, p.Transitions = len(p.Transitions), append(p.Transitions, &Transition{Move: move})
	}
	p.Transitions[at].merge(tally)
}
