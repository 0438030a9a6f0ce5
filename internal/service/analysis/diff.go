package analysis

import (
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/service/export"
	"halvard.example/rollcall/internal/service/records"
	"halvard.example/rollcall/report"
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
	// Examples is how many resolvers to name for each phase.
	Examples int
	// List, unless nil, receives every change. It is not closed.
	List export.Writer[Change]
}

// A Diff sums up how one run differs from another. Resolvers are paired by id, and phases by step.
type Diff struct {
	Before  string       `json:"before"`
	After   string       `json:"after"`
	Added   Tally        `json:"added"`
	Retired Tally        `json:"retired"`
	Phases  []*PhaseDiff `json:"phases"`
	// Skipped names the phases that are not complete in both runs.
	Skipped []string `json:"skipped"`
}

// A PhaseDiff counts the resolvers of both runs whose verdict differs in one phase.
type PhaseDiff struct {
	Step string `json:"step"`
	// DecisionBefore and DecisionAfter are the phase's standing against each plan's limits.
	DecisionBefore report.Decision `json:"decision_before"`
	DecisionAfter  report.Decision `json:"decision_after"`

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
	return []string{"resolver", "group", "owner", "users", "change", "phase", "before", "before_cause", "after", "after_cause"}
}

// AppendCells implements export.Row.
func (c Change) AppendCells(cells []string) []string {
	return append(cells, c.ID, c.Group, c.Owner, strconv.FormatInt(c.Users, 10), c.Kind, c.Phase,
		c.Before, c.BeforeCause, c.After, c.AfterCause)
}

// count adds a change to the sums.
func (d *Diff) count(change Change, examples int) {
	switch change.Kind {
	case Added:
		d.Added.add(change.Users)
	case Retired:
		d.Retired.add(change.Users)
	default:
		phase := slices.IndexFunc(d.Phases, func(p *PhaseDiff) bool { return p.Step == change.Phase })
		d.Phases[phase].add(change, examples)
	}
}

func (p *PhaseDiff) add(change Change, examples int) {
	p.Changed.add(change.Users)
	switch change.Kind {
	case Repaired:
		p.Repaired.add(change.Users)
	case Broke:
		p.Broken.add(change.Users)
	}
	at := slices.IndexFunc(p.Transitions, func(t *Transition) bool { return t.Move == change.Move })
	if at < 0 {
		at = len(p.Transitions)
		p.Transitions = append(p.Transitions, &Transition{Move: change.Move})
	}
	p.Transitions[at].add(change.Users)
	p.Examples = keepTop(p.Examples, change, examples, func(c Change) int64 { return c.Users })
}
