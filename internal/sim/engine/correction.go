package engine

import (
	"context"

	"halvard.example/rollcall/report"
)

// A correction looks for shares that pass the check, where the first ones fail it in a phase that is otherwise a go.
// The sites then answered a surplus that the census did not foresee. It is added to the demand, and the trial is
// repeated. If the check passes, the run takes those shares and the records that follow from them.
//
// Phases are corrected one after the other, so none depends on a later one. A surplus errs towards too much.
// So where the limits do not bear it, the phase keeps the shares that it had, and its load is not confirmed.
type correction struct {
	trial
	// phase is the one that is being corrected, and surpluses counts how often one has been added to it.
	phase, surpluses int
	// passed holds the shares for the phases before it, or nil if none of those was corrected.
	passed *solution
}

// mostSurpluses bounds the cost of correcting a phase, and that of a retrial.
const mostSurpluses = 6

// newCorrection begins with the verdicts of a trial. It returns nil if they need no correction.
func newCorrection(first *trial) *correction {
	c := &correction{trial: *first, phase: first.firstOverCapacity()}
	if c.phase == c.job.Phases() || c.job.plan.Limits == nil {
		return nil
	}
	c.provisional = true
	if c.phase < c.firstPhase { // The phase's report is known, but its correction shapes the later ones too.
		c.firstPhase = c.phase
		c.follow(c.solution)
	}
	return c
}

// advance sets the next task once a trial has its verdicts. It leaves none if the correction is over.
func (c *correction) advance(ctx context.Context, progress func(share float64)) error {
	if c.next != nil {
		return nil
	}
	if failing := c.firstOverCapacity(); failing > c.phase && c.isGo() {
		c.passed = new(c.solution)
		c.phase, c.surpluses = failing, 0
	}
	if c.phase == c.job.Phases() || c.surpluses == mostSurpluses || !c.isGo() {
		return nil
	}
	c.surpluses++
	return c.beginAgain(ctx, c.job.root.Phases[c.phase].To, progress)
}

// isGo reports whether the phase that is being corrected is a go by its records.
func (c *correction) isGo() bool { return c.phases[c.phase-c.firstPhase].Decision == report.Go }

// firstOverCapacity returns the first phase that fails the check, or the number of phases if none does.
func (t *trial) firstOverCapacity() int {
	first := t.job.Phases()
	for _, u := range ofKind(t.findings, report.OverCapacity) {
		first = min(first, t.job.root.PhaseAt(u.At.Unix()-t.job.plan.Start.Unix()))
	}
	return first
}
