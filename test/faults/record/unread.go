package record

import (
	"fmt"
	"slices"
)

// The rule for a step that names no seal. If it needs a reason, it also needs a seal once, since the last step,
// somebody else has changed the seal, or one objection has followed another.

// sinceStep is what has happened to a real rollover since its last step.
type sinceStep struct {
	amenders []string
	shown    [][]string // the objections of each complete report that had any
}

// objections lists those of a complete report, by the fault-free decisions.
func (c *checker) objections(s state) (all []string) {
	for _, p := range c.truth.Report(s.inputs).Phases[s.saved:] {
		if p.Decision != "go" {
			all = append(all, p.Step+" is "+p.Decision)
		}
	}
	if s.turned != nil {
		all = append(all, fmt.Sprint("turned ", s.turned))
	}
	if s.notRoutine > 0 {
		all = append(all, fmt.Sprint(s.notRoutine, " are not routine"))
	}
	return all
}

func (r *replayer) noteShown() {
	if !r.actual || !r.complete(r.state) || r.undated != nil || r.turning {
		return
	}
	if all := r.objections(r.state); all != nil {
		r.since.shown = append(slices.Clip(r.since.shown), all)
	}
}

// lacksSeal reports whether the rule forbids an irreversible step. Just then, it may be refused despite its reason.
func (c *checker) lacksSeal(call *Call, s state) bool {
	all := c.objections(s)
	if call.Saw != nil || all == nil || s.since.amenders == nil {
		return false
	}
	isAnother := func(actor string) bool { return actor != call.Actor }
	hasFollowed := func(objection string) bool {
		return slices.ContainsFunc(s.since.shown, func(had []string) bool { return !slices.Contains(had, objection) })
	}
	return slices.ContainsFunc(s.since.amenders, isAnother) || slices.ContainsFunc(all, hasFollowed)
}
