package journal

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
)

// forecastBranch matches the name of a branch that forecasts a step on another date than planned.
var forecastBranch = regexp.MustCompile(`^(.+)-forecast-[0-9a-f]{8}$`)

// Listed reports whether an operator asked for the run itself. The others are
// the work of a sweep, of a back-out, or of a step whose date had to be forecast.
func (r Run) Listed() bool {
	parts := forecastBranch.FindStringSubmatch(r.Name)
	forecast := parts != nil && parts[1] == fmt.Sprintf("%.40s", r.Parent)
	return !r.Background && !forecast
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

// DecidedAt words the first step that has the run's Decision, to follow that word: " at switch".
// It is empty where no single step decides: in a go, and where all are undecided, as they are without limits.
func (r Run) DecidedAt() string {
	decision := r.Decision()
	decided := func(p Phase) bool { return p.Latest() != nil && p.Latest().Decision != report.Undecided }
	if decision == report.Go || !slices.ContainsFunc(r.Phases, decided) {
		return ""
	}
	phase := 0
	for r.DecisionOf(phase) != decision {
		phase++
	}
	if phase > r.Saved {
		return " at " + r.Phases[phase].Step + " (forecast)"
	}
	return " at " + r.Phases[phase].Step
}

// RecordsSuffix ends the name of a background run whose records somebody is about to read.
const RecordsSuffix = "-records"

// KeepsRecords reports whether workers should keep a run's verdict blocks, which they can always compute again.
// A sweep's would evict those that people read. A back-out's branches are compared as soon as they are sealed.
func (r Run) KeepsRecords() bool {
	return !r.Background || r.Parent != "" || strings.HasSuffix(r.Name, RecordsSuffix)
}
