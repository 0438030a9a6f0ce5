package sweep

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/report"
)

// An Outcome is what became of one variant, across the seeds.
type Outcome struct {
	Settings []Setting `json:"settings"`
	// Drawn counts how often it was, in a sweep that draws.
	Drawn int `json:"drawn,omitempty"`
	// Decision is the worst of any phase and seed, and SeedsGo counts the seeds on which every phase is a go.
	Decision report.Decision `json:"decision"`
	SeedsGo  int             `json:"seeds_go"`
	// Screened is set if it is no go even against a root that drops nothing. Its figures and runs are those of that.
	Screened bool `json:"screened,omitempty"`
	// Basis is what the decision rests on, on any of the seeds.
	report.Basis
	// BlockedBy is the earliest phase that has that decision on some seed, unless it is a go.
	BlockedBy    string `json:"blocked_by,omitempty"`
	UsersFailing Spread `json:"users_failing"`
	FailingAtEnd Spread `json:"failing_at_end"`
	AtRisk       Spread `json:"at_risk"`
	// UsersAtLimit counts the users that are failing or unknown in the time that comes nearest to a limit, or is
	// farthest over. UsersAllowed is what that limit allows, on the seed that fares worst.
	UsersAtLimit Spread `json:"users_at_limit,omitzero"`
	UsersAllowed *int64 `json:"users_allowed,omitempty"`
	// UsersExposed counts those who trust a stolen key, or may, at the end of the phase or else of the plan.
	UsersExposed *Spread     `json:"users_exposed,omitempty"`
	Runs         []Rehearsal `json:"runs"`
}

// A Spread is the range of one figure across the seeds. Of two middle values, Median is the larger.
type Spread struct {
	Min    int64 `json:"min"`
	Median int64 `json:"median"`
	Max    int64 `json:"max"`
}

// A Rehearsal is the main figures of one run.
type Rehearsal struct {
	Run    string  `json:"run"`
	Seed   uint64  `json:"seed"`
	Phases []Phase `json:"phases"`

	basis    report.Basis
	strained bool
	// blocked is the first of the phases that are AtFault, or zero.
	blocked int
}

// A Phase is the main figures of one phase.
type Phase struct {
	Step string `json:"step"`
	report.Counts
	Limit       *report.Limit    `json:"limit,omitempty"`
	Decision    report.Decision  `json:"decision"`
	PlayedUntil time.Time        `json:"played_until,omitzero"`
	Exposed     *report.Exposure `json:"exposed,omitempty"`
}

func (p Phase) usersExposed() int64 {
	if p.Exposed == nil {
		return 0
	}
	return p.Exposed.Users + p.Exposed.UsersUnknown
}

// MainFigures drops the curves and loads, of which a thousand reports hold too many.
func MainFigures(r report.Report) Rehearsal {
	rehearsal := Rehearsal{Run: r.Run, Seed: r.Seed, basis: r.Basis, strained: Strained(r)}
	if atFault := AtFault(r); len(atFault) > 0 {
		rehearsal.blocked = atFault[0]
	}
	for _, p := range r.Phases {
		figures := Phase{p.Step, p.Counts, p.Limit, p.Decision, p.PlayedUntil, p.Exposed}
		rehearsal.Phases = append(rehearsal.Phases, figures)
	}
	return rehearsal
}

// Summarise works out the rest from the Runs, with the figures of a step's phase or else of the worst.
func (o *Outcome) Summarise(step string) {
	o.Decision = report.Go
	for _, run := range o.Runs {
		o.Basis = o.With(run.basis)
		for _, phase := range run.Phases {
			o.Decision = o.Decision.Worse(phase.Decision)
		}
	}
	blocked := len(o.Runs[0].Phases)
	decides := func(p Phase) bool { return p.Decision == o.Decision }
	for _, run := range o.Runs {
		i := run.blocked + slices.IndexFunc(run.Phases[run.blocked:], decides)
		if !slices.ContainsFunc(run.Phases, func(p Phase) bool { return p.Decision != report.Go }) {
			o.SeedsGo++
		} else if i >= run.blocked && i < blocked && run.Phases[i].Limit != nil {
			blocked, o.BlockedBy = i, run.Phases[i].Step
		}
	}
	o.UsersFailing = o.Spread(step, func(p Phase) int64 { return p.UsersFailing })
	o.FailingAtEnd = o.Spread(step, func(p Phase) int64 { return p.FailingAtEnd })
	o.AtRisk = o.Spread(step, func(p Phase) int64 { return p.AtRisk })
	if last := o.Runs[0].Phases[len(o.Runs[0].Phases)-1]; last.Exposed != nil {
		o.UsersExposed = new(o.Spread(cmp.Or(step, last.Step), Phase.usersExposed))
	}
	if o.Runs[0].Phases[0].Limit != nil {
		o.againstLimits(step)
	}
}

func (o *Outcome) againstLimits(step string) {
	users := func(l *report.Limit) int64 { return l.UsersFailing + l.UsersUnknown }
	byRoom := func(a, b *report.Limit) int { return cmp.Compare(a.Allowed()-users(a), b.Allowed()-users(b)) }
	var tightest []*report.Limit
	var values []int64
	for _, run := range o.Runs {
		var limits []*report.Limit
		for _, phase := range run.Phases {
			if step == "" || step == phase.Step {
				limits = append(limits, phase.Limit)
			}
		}
		limit := slices.MinFunc(limits, byRoom)
		tightest, values = append(tightest, limit), append(values, users(limit))
	}
	o.UsersAtLimit, o.UsersAllowed = spreadOf(values), new(slices.MinFunc(tightest, byRoom).Allowed())
}

// Users returns the figure by which variants are compared: UsersAtLimit, or UsersFailing for a plan without limits.
func (o *Outcome) Users() Spread {
	if o.UsersAllowed != nil {
		return o.UsersAtLimit
	}
	return o.UsersFailing
}

// WorstRun names the first of its runs that has its decision.
func (o *Outcome) WorstRun() string {
	decides := func(p Phase) bool { return p.Decision == o.Decision }
	i := slices.IndexFunc(o.Runs, func(r Rehearsal) bool { return slices.ContainsFunc(r.Phases, decides) })
	return o.Runs[i].Run
}

// markScreened takes back each phase's go, which was not played.
func (o *Outcome) markScreened() {
	o.Screened, o.SeedsGo = true, 0
	for _, run := range o.Runs {
		for i := range run.Phases {
			run.Phases[i].Decision = run.Phases[i].Decision.Worse(report.Undecided)
		}
	}
}

// lostBefore returns one of the first phases that is over its limits on any seed, or nothing.
func (o *Outcome) lostBefore(phases int) string {
	for _, run := range o.Runs {
		for _, p := range run.Phases[:phases] {
			if p.Decision == report.NoGo || p.PlayedUntil.IsZero() && p.Limit != nil && p.Limit.Margin < 0 {
				return p.Step
			}
		}
	}
	return ""
}

// Spread takes a figure from the given phase of each run, or else from the phase in which it is largest.
func (o *Outcome) Spread(step string, figure func(Phase) int64) Spread {
	values := make([]int64, len(o.Runs))
	for i, run := range o.Runs {
		for _, phase := range run.Phases {
			if step == "" || step == phase.Step {
				values[i] = max(values[i], figure(phase))
			}
		}
	}
	return spreadOf(values)
}

func spreadOf(values []int64) Spread {
	slices.Sort(values)
	return Spread{values[0], values[len(values)/2], values[len(values)-1]}
}

// Premises returns the sentences that say what any of some outcomes rests on.
func Premises(outcomes ...*Outcome) []string {
	var all report.Basis
	for _, o := range outcomes {
		all = all.With(o.Basis)
	}
	return all.Premises()
}

// A Row is one phase of one rehearsal, as a line of a table.
type Row struct {
	Settings     []Setting `json:"settings" parquet:"settings,list"`
	Seed         uint64    `json:"seed" parquet:"seed"`
	Run          string    `json:"run" parquet:"run"`
	Phase        string    `json:"phase" parquet:"phase"`
	Validates    int64     `json:"validates" parquet:"validates"`
	Fails        int64     `json:"fails" parquet:"fails"`
	Unknown      int64     `json:"unknown" parquet:"unknown"`
	NewlyFailing int64     `json:"newly_failing" parquet:"newly_failing"`
	FailingAtEnd int64     `json:"failing_at_end" parquet:"failing_at_end"`
	AtRisk       int64     `json:"at_risk" parquet:"at_risk"`
	UsersFailing int64     `json:"users_failing" parquet:"users_failing"`
	UsersAtRisk  int64     `json:"users_at_risk" parquet:"users_at_risk"`
	UsersUnknown int64     `json:"users_unknown" parquet:"users_unknown"`
	Decision     string    `json:"decision" parquet:"decision"`
	// PlayedUntil is empty unless the play ended before the phase did. CSV, whose columns are fixed, lacks it.
	PlayedUntil string `json:"played_until,omitempty" parquet:"played_until"`
	// UsersExposed trust a stolen key at the phase's end, or may. CSV lacks that too.
	UsersExposed int64 `json:"users_exposed,omitempty" parquet:"users_exposed"`
}

// Rows returns every phase of every rehearsal.
func Rows(outcomes []*Outcome) []Row {
	var rows []Row
	for _, outcome := range outcomes {
		for _, run := range outcome.Runs {
			for _, p := range run.Phases {
				until := ""
				if !p.PlayedUntil.IsZero() {
					until = p.PlayedUntil.Format(time.RFC3339)
				}
				rows = append(rows, Row{
					outcome.Settings, run.Seed, run.Run, p.Step, p.Validates, p.Fails, p.Unknown, p.NewlyFailing,
					p.FailingAtEnd, p.AtRisk, p.UsersFailing, p.UsersAtRisk, p.UsersUnknown,
					string(p.Decision), until, p.usersExposed(),
				})
			}
		}
	}
	return rows
}

// Header implements export.Row. Each axis has a column.
func (r Row) Header() []string {
	var header []string
	for _, s := range r.Settings {
		header = append(header, s.Name)
	}
	return append(header, "seed", "run", "phase", "validates", "fails", "unknown", "newly_failing",
		"failing_at_end", "at_risk", "users_failing", "users_at_risk", "users_unknown", "decision")
}

// AppendCells implements export.Row.
func (r Row) AppendCells(cells []string) []string {
	for _, s := range r.Settings {
		cells = append(cells, s.Value)
	}
	for _, value := range []any{r.Seed, r.Run, r.Phase, r.Validates, r.Fails, r.Unknown, r.NewlyFailing,
		r.FailingAtEnd, r.AtRisk, r.UsersFailing, r.UsersAtRisk, r.UsersUnknown, r.Decision} {
		cells = append(cells, fmt.Sprint(value))
	}
	return cells
}
