package journal

import (
	"strconv"

	"halvard.example/rollcall/report"
)

// ResultOf is what two results must share to be the same: the hash of the whole report, as a seal has it.
// So a release that changes a report's text must raise the model's version.
func ResultOf(phase report.Phase) string { return Hash(mustEncode(phase)) }

const (
	// formatWholeResults holds a key to its whole report, and lets a later model end an alarm.
	formatWholeResults = 6
	// Before modelWholeResults, an update could give other figures than a fresh run. Coordinators of those models go on
	// during an upgrade.
	modelWholeResults = 6
)

func (in Inputs) modelNumber() int {
	n, _ := strconv.Atoi(in.Model) // Anything else comes before all numbers.
	return n
}

// endsAlarmOf reports whether a command moves a run to a later model. That keeps none of the results in doubt.
func (c Command) endsAlarmOf(b *runRecord) bool {
	return c.Format >= formatWholeResults && c.Amend != nil && c.Amend.modelNumber() > b.modelNumber()
}
