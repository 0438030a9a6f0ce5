package sweep

import (
	"context"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// coarseProbes is how many dates the first pass of a search spreads over its range.
const coarseProbes = 16

// laterProbes are the strides past an answer at which a search looks whether the limit holds on.
var laterProbes = []int{1, 7, 30}

// Goal asks for the earliest date of one step at which every phase is a go on every seed.
type Goal struct {
	Step string
	// From and Until bound the dates, each as a time or a shift. By default they run
	// from the step before to two years after the planned date.
	From, Until string
	// Stride is the seconds between dates. The planned date is always one of them, if in range.
	Stride int64
	// Exhaustive tries every date in order, instead of narrowing down, and so finds a window of good dates that lies
	// between two probes. It is off because it took 160 dates for the answer that probing gave in 13. Turn it on where
	// decisions come and go with the date, and a day matters. See journal/earliest-date.md.
	Exhaustive bool
}

// A Search is a Goal whose range has been checked.
type Search struct {
	Goal
	base *Base
	grid Grid
	// planned is the variant in which the step has not moved.
	planned *Variant
	// first is the earliest of count dates.
	first int64
	count int
	// heldBack is the timing rule that keeps the search from starting before allowedFrom.
	heldBack    string
	allowedFrom time.Time
	// tried holds the outcomes by the place of their date, and lostIn is as in Found.
	tried  map[int]*Outcome
	lostIn string
}

// Found is the result of a search.
//
// A later date is not always better: it may fall on a ZSK roll or an outage, or find more stale
// devices switched on. So Found says which dates were tried, and claims nothing about the others.
type Found struct {
	Step    string    `json:"step"`
	Planned time.Time `json:"planned"`
	From    time.Time `json:"from"`
	Until   time.Time `json:"until"`
	// HeldBackBy is the timing rule that every date before AllowedFrom would break.
	// From is the first date of the search that keeps it.
	HeldBackBy  string    `json:"held_back_by,omitempty"`
	AllowedFrom time.Time `json:"allowed_from,omitzero"`
	// Earliest is nil if none of the dates that were tried stays within the limits.
	Earliest *time.Time `json:"earliest"`
	// LostIn is a phase over its limits that no date of the step can change, if that ended the search.
	LostIn string `json:"lost_in,omitempty"`
	// Run is the rehearsal of that date with the first seed.
	Run string `json:"run,omitempty"`
	// Untried counts the dates before Earliest, or in the whole range, that were passed over.
	Untried int `json:"untried"`
	// FailsLater lists the dates after Earliest that were tried and are not a go.
	FailsLater []time.Time `json:"fails_later"`
	// Tried has one outcome for each date that was tried, in order of date.
	Tried []*Outcome `json:"variants"`

	Variant *Variant `json:"-"`
}

// NewSearch checks a goal. Each axis of the grid must have a single value, which applies throughout.
func (b *Base) NewSearch(goal Goal, grid Grid) (*Search, error) {
	variants, err := b.Variants(grid, 1)
	if err != nil {
		return nil, err
	}
	s := &Search{Goal: goal, base: b, grid: grid, planned: variants[0]}
	switch {
	case len(variants) > 1:
		return nil, fault.BadInputf("a search varies only the date of %s", goal.Step).
			WithFix("give each --at and --vary a single value")
	case s.planned.Plan.Limits == nil:
		return nil, fault.BadInputf("the plan has no limits to stay within").
			WithFix("add them, or give --vary limits.users_failing=0.5%%")
	}
	if err := s.setRange(); err != nil {
		return nil, err
	}
	return s, s.skipBrokenRules()
}

func (s *Search) setRange() error {
	p := s.planned.Plan
	i, err := findStep(p, s.Step)
	if err != nil {
		return err
	}
	planned := p.Steps[i].At
	low, high := int64(0), p.End-1
	if i > 0 {
		low = p.Steps[i-1].At + 1
	}
	if s.grid.MoveLater {
		high = planned + s.roomAfter(i)
	} else if i+1 < len(p.Steps) {
		high = p.Steps[i+1].At - 1
	}
	from, until := low, planned+2*input.Year
	if s.From != "" {
		from, err = Resolve(p, planned, s.From)
		if err != nil {
			return err
		}
	}
	if s.Until != "" {
		until, err = Resolve(p, planned, s.Until)
		if err != nil {
			return err
		}
	}
	from, until = max(from, low), min(until, high)
	s.first = from + ((planned-from)%s.Stride+s.Stride)%s.Stride
	if s.first > until {
		return fault.BadInputf("there is no date to try").
			WithFix("%s can move between %s and %s", s.Step, p.Date(low), p.Date(high))
	}
	s.count = int((until-s.first)/s.Stride) + 1
	return nil
}

// roomAfter returns how far a step can move and take the later ones along. One that is given a date stays there.
func (s *Search) roomAfter(step int) int64 {
	p := s.planned.Plan
	for i := step + 1; i < len(p.Steps); i++ {
		isDated := func(axis Axis) bool { return axis.Name == p.Steps[i].ID && !isShift(axis.Values[0]) }
		if slices.ContainsFunc(s.grid.Dates, isDated) {
			return p.Steps[i].At - p.Steps[i-1].At - 1
		}
	}
	return plan.MaxLength - p.End
}

// skipBrokenRules starts the range at the first date that keeps the RFCs' waits before the step.
// A population in which nobody happens to need a wait is no reason to recommend breaking it.
func (s *Search) skipBrokenRules() error {
	v, err := s.variant(0)
	if err != nil {
		return err
	}
	result, err := check.Plan(v.Plan)
	if err != nil {
		return err
	}
	for _, finding := range result.Findings {
		if finding.Severity == check.Error && finding.Step == s.Step && finding.Earliest != nil &&
			finding.Earliest.After(s.date(0)) && finding.Earliest.After(s.allowedFrom) {
			s.heldBack, s.allowedFrom = finding.Rule, *finding.Earliest
		}
	}
	if s.heldBack == "" {
		return nil
	}
	skipped := (s.allowedFrom.Unix() - s.date(0).Unix() + s.Stride - 1) / s.Stride
	s.first += skipped * s.Stride
	s.count -= int(skipped)
	if s.count <= 0 {
		return fault.Refusedf("every date that the search would try breaks the rule %s", s.heldBack).
			WithFix("search until %s or later", input.FormatDate(s.date(0)))
	}
	return nil
}

func (s *Search) date(i int) time.Time { return s.planned.Plan.Time(s.first + int64(i)*s.Stride) }

func (s *Search) variant(i int) (*Variant, error) {
	grid := s.grid
	grid.Dates = append([]Axis{{Name: s.Step, Values: []string{input.FormatDate(s.date(i))}}}, grid.Dates...)
	variants, err := s.base.Variants(grid, 1)
	if err != nil {
		return nil, err
	}
	return variants[0], nil
}

// Plan returns the plan in which the step has not moved.
func (s *Search) Plan() *plan.Plan { return s.planned.Plan }

// Run carries out the search. It gives up without an error when the rehearsals of one sweep are spent.
func (s *Search) Run(ctx context.Context, runner *Runner) (*Found, error) {
	s.tried = map[int]*Outcome{}
	probes := coarseProbes
	if s.Exhaustive {
		probes = s.count
	}
	best, err := Earliest(s.count, probes, func(i int) (bool, error) {
		err := s.try(ctx, runner, i)
		return s.tried[i] != nil && s.tried[i].Decision == report.Go, err
	})
	if err != nil {
		return nil, err
	}
	var later []int
	for _, ahead := range laterProbes {
		later = append(later, best+ahead)
	}
	if err := s.try(ctx, runner, later...); err != nil {
		return nil, err
	}
	return s.found(best)
}

// try decides some dates side by side, as far as they are new and in range.
func (s *Search) try(ctx context.Context, runner *Runner, dates ...int) (err error) {
	dates = slices.DeleteFunc(dates, func(i int) bool { return s.tried[i] != nil || i >= s.count || s.lostIn != "" })
	variants := make([]*Variant, min(len(dates), runner.room()))
	for k := range variants {
		variants[k], err = s.variant(dates[k])
		if err != nil {
			return err
		}
	}
	outcomes, err := runner.decide(ctx, variants)
	for k, outcome := range outcomes {
		s.tried[dates[k]] = outcome
		if !s.Exhaustive {
			s.lostIn = outcome.lostBefore(s.Plan().StepIndex(s.Step))
		}
	}
	return err
}

// Earliest looks for the first of count dates that passes, and returns count if it finds none.
//
// Halving the whole range would miss a window in its middle, since the last date may fail too.
// So it walks the range in the given number of probes, and halves only the gap before the first pass.
func Earliest(count, probes int, passes func(int) (bool, error)) (int, error) {
	failed, passed := -1, count
	stride := max((count-1+probes-2)/max(probes-1, 1), 1)
	for passed-failed > 1 {
		next := (failed + passed) / 2
		if passed == count {
			next = min((failed+stride)/stride*stride, count-1)
		}
		ok, err := passes(next)
		switch {
		case err != nil:
			return count, err
		case ok:
			passed = next
		default:
			failed = next
		}
	}
	return passed, nil
}

func (s *Search) found(best int) (*Found, error) {
	p, tried := s.planned.Plan, s.tried
	found := &Found{
		Step: s.Step, Planned: p.Time(p.Steps[p.StepIndex(s.Step)].At), From: s.date(0), Until: s.date(s.count - 1),
		HeldBackBy: s.heldBack, AllowedFrom: s.allowedFrom, Untried: best, FailsLater: []time.Time{}, LostIn: s.lostIn,
	}
	for _, i := range slices.Sorted(maps.Keys(tried)) {
		found.Tried = append(found.Tried, tried[i])
		if i < best {
			found.Untried--
		} else if tried[i].Decision != report.Go {
			found.FailsLater = append(found.FailsLater, s.date(i))
		}
	}
	if best == s.count {
		return found, nil
	}
	var err error
	found.Earliest, found.Run = new(s.date(best)), tried[best].Runs[0].Run
	found.Variant, err = s.variant(best)
	return found, err
}
