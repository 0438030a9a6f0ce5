package journal

import (
	"fmt"
	"slices"
)

// Halt stops the computation of a run that fails again and again. Unlike an Alarm it
// casts no doubt on any result, so the run goes on when an operator next asks for it.
type Halt struct {
	Run string `json:"run"`
	// Version is that of the run as its leader knew it. A later one makes the halt void.
	Version uint64 `json:"version"`
	Reason  string `json:"reason"`
}

// cancelledBy begins the Halted of a run that an operator has cancelled.
const cancelledBy = "it was cancelled by "

// cancellations says which of a run's sweeps no longer want it.
type cancellations struct {
	// Dormant names the sweeps that have been cancelled since they last asked for the run.
	Dormant []string `json:"dormant,omitempty"`
}

// join makes a background run part of a sweep, and reports whether it was not yet, or that sweep had been cancelled.
func (b *runRecord) join(sweep string) bool {
	joins := b.Background && sweep != "" && !slices.Contains(b.Sweeps, sweep)
	if joins {
		b.Sweeps = append(slices.Clip(b.Sweeps), sweep)
	}
	dormant := slices.Index(b.Dormant, sweep)
	if dormant >= 0 {
		b.Dormant = slices.Delete(b.Dormant, dormant, dormant+1)
	}
	return joins || dormant >= 0
}

// cancel halts a run at an operator's wish. A run with nothing to compute gets no entry.
// One that is cancelled with a sweep goes on while another sweep still wants it.
func (l *Ledger) cancel(b *runRecord, c Command) {
	for _, sweep := range c.CancelSweeps {
		if c.Format >= formatCancelledSweeps && slices.Contains(b.Sweeps, sweep) {
			l.tellSweep(b, sweep)
			if c.Format >= formatSharedSweeps && !slices.Contains(b.Dormant, sweep) {
				b.Dormant = append(b.Dormant, sweep)
			}
			l.changed(b, c)
		}
	}
	if c.Format < formatSharedSweeps || len(c.CancelSweeps) == 0 || !b.wantedBySweep() {
		l.stopComputing(b, c)
	}
	l.remember(c, b.Name) // A late repeat must not cancel what was resumed since.
}

// tellSweep has a sweep's client stop, once the run is marked as changed.
func (l *Ledger) tellSweep(b *runRecord, sweep string) {
	b.Cancels = with(b.Cancels, sweep, l.version+1)
}

func (b *runRecord) wantedBySweep() bool {
	return slices.ContainsFunc(b.Sweeps, func(sweep string) bool { return !slices.Contains(b.Dormant, sweep) })
}

func (l *Ledger) stopComputing(b *runRecord, c Command) {
	if b == nil || !b.Computing() {
		return
	}
	b.Halted = cancelledBy + c.Actor
	b.append(c.At, Entry{Kind: KindCancel, Actor: c.Actor, Note: c.Note})
	l.changed(b, c)
	for _, s := range b.Seeds {
		if c.Format >= formatSharedSweeps { // The command does not list those of a run that sweeps share.
			l.stopComputing(l.run(s.Run), c)
		}
	}
}

func (l *Ledger) halt(b *runRecord, c Command) error {
	if c.Halt.Version != b.Version {
		return ErrStale
	}
	b.Halted = fmt.Sprintf("its computation failed: %.*s", MaxNoteBytes, c.Halt.Reason)
	b.append(c.At, Entry{Kind: KindHalt, Actor: b.Coordinator, Epoch: b.Epoch, Reason: b.Halted})
	l.changed(b, c)
	return nil
}

// fromCoordinator reports whether a command is one of those that a halted run refuses.
func (c Command) fromCoordinator() bool {
	return c.Claim != nil || c.Sealing != nil || c.Alarm != nil || c.Halt != nil
}

func (c Command) asksForReports() bool {
	return c.Register != nil || c.Branch != nil || c.Step != nil || c.Amend != nil
}

// wake lets a halted run go on, after a command that asks for its reports.
func (l *Ledger) wake(c Command) {
	if c.asksForReports() {
		l.wakeRun(l.active[c.Run], c)
	}
}

func (l *Ledger) wakeRun(b *runRecord, c Command) {
	if b.Halted != "" {
		b.Halted = ""
		b.append(c.At, Entry{Kind: KindResume, Actor: c.Actor})
		l.changed(b, c)
	}
}
