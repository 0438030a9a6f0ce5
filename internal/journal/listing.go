package journal

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
)

// The names that commands give to the runs that they make for themselves.
var (
	// forecastBranch forecasts a step on another date than planned.
	forecastBranch = regexp.MustCompile(`^(.+)-forecast-[0-9a-f]{8}$`)
	backOutBranch  = regexp.MustCompile(`^(hold|back-out)-[0-9a-f]{10}$`)
	// sweepRun tells those of format 1, whose sweeps had no names.
	sweepRun = regexp.MustCompile(`^sweep-[0-9a-f]{12}$`)
)

// Listed reports whether an operator asked for the run itself. The others are
// the work of a sweep, of a seed, of a back-out, or of a step whose date had to be forecast.
func (r Run) Listed() bool {
	s := Summary{
		Name: r.Name, Parent: r.Parent, SeedOf: r.SeedOf, Background: r.Background, Sweeps: r.Sweeps, actual: r.Actual,
	}
	return !s.InSweep() && !s.GoesWithParent() && !s.forecasts()
}

// InSweep reports whether the run is the work of some sweep, and nobody has adopted it.
func (s *Summary) InSweep() bool {
	return s.Background && !s.actual && (len(s.Sweeps) > 0 || sweepRun.MatchString(s.Name))
}

// GoesWithParent reports whether a command made the run for the sake of its parent, and nobody has adopted it.
func (s *Summary) GoesWithParent() bool {
	return s.Background && s.Parent != "" && (s.SeedOf != "" || s.forecasts() || backOutBranch.MatchString(s.Name))
}

func (s *Summary) forecasts() bool {
	parts := forecastBranch.FindStringSubmatch(s.Name)
	return parts != nil && parts[1] == fmt.Sprintf("%.40s", s.Parent)
}

// Reported counts the phases, from the first on, that have a seal or a forecast.
func (r Run) Reported() int {
	if phase := slices.IndexFunc(r.Phases, func(p Phase) bool { return p.Latest() == nil }); phase >= 0 {
		return phase
	}
	return len(r.Phases)
}

// NoReport says why a run has no complete report, and whether one will come.
func (r Run) NoReport() error {
	if stopped := r.Stopped(); stopped != nil {
		return stopped
	}
	return fault.Refusedf("run %s has no complete report yet", r.Name).WithFix("wait until `rollcall report` shows one")
}

// Halting says in a word why a run is Halted.
func (r Run) Halting() string {
	if strings.HasPrefix(r.Halted, cancelledBy) {
		return "cancelled"
	}
	return "stopped"
}

// RulingOn returns a phase's ruling as far as seals show it: without a reason, a margin or a cause.
func (r Run) RulingOn(phase int) report.Ruling {
	var reports []report.Phase
	for _, sealed := range r.ReportsFor(phase) {
		known := report.Phase{Step: r.Phases[phase].Step}
		if sealed != nil {
			known.Complete, known.Decision = true, sealed.Decision
		}
		reports = append(reports, known)
	}
	ruling := report.RuleOn(r.AllSeeds(), reports, phase > r.Saved)
	ruling.Reason = ""
	return ruling
}

// Ruling is RulingOn all the phases that the run's report shows, but for those that a trial has behind it.
func (r Run) Ruling() report.Ruling {
	var rulings []report.Ruling
	for i, phase := range r.Phases {
		if i >= r.Behind() && (phase.Latest() != nil || r.Awaits(i)) {
			rulings = append(rulings, r.RulingOn(i))
		}
	}
	return report.Together(rulings)
}

// Behind counts the phases that are over in a real rollover's trial, once that has come as far. Nothing can change
// them, so it is judged by the others, as the gate would judge it.
func (r Run) Behind() int {
	if r.Actual || r.Origin.Past > r.Saved {
		return 0
	}
	return r.Origin.Past
}

// DecidedAt words the step of the run's Ruling, to follow its decision: " at switch".
// A trial's go says from which step on it holds. It is otherwise empty where no single step decides: in a go,
// and where all are undecided, as they are without limits.
func (r Run) DecidedAt() string {
	ruling := r.Ruling()
	decided := func(p Phase) bool { return p.Latest() != nil && p.Latest().Decision != report.Undecided }
	switch {
	case ruling.Decision == report.Go && r.Behind() > 0:
		return " from " + r.Phases[r.Behind()].Step + " on"
	case ruling.Decision == report.Go || ruling.Open:
		return ""
	case ruling.Decision == report.Undecided && !slices.ContainsFunc(r.Phases, decided):
		return ""
	case ruling.Forecast:
		return " at " + ruling.Step + " (forecast)"
	}
	return " at " + ruling.Step
}

// Reservation is report.Warnings in a few words, to follow a go in a list. It is empty if there are none.
func (r Run) Reservation() string {
	switch {
	case r.Watch.Departs():
		return "but the root departs"
	case r.Signals.Lags():
		return "but signals lag"
	}
	return ""
}

// RecordsSuffix ends the name of a background run whose records somebody is about to read.
const RecordsSuffix = "-records"

// KeepsRecords reports whether workers should keep a run's verdict blocks, which they can always compute again.
// A sweep's would evict those that people read. A back-out's branches are compared as soon as they are sealed.
func (r Run) KeepsRecords() bool {
	return !r.Background || r.Parent != "" || strings.HasSuffix(r.Name, RecordsSuffix)
}
