package journal

import (
	"cmp"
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
	// Outgrown is set if it failed for want of memory. A Claim then lets it go on too.
	Outgrown Memory `json:"outgrown,omitzero"`
}

// Memory holds a cluster's budgets, in bytes: the largest of a worker, the sum of the workers', and the leader's.
type Memory struct {
	Worker      int64 `json:"worker,omitempty"`
	Workers     int64 `json:"workers,omitempty"`
	Coordinator int64 `json:"coordinator,omitempty"`
}

// Exceeds reports whether it has more of anything that a run has outgrown. There, zero is for what did not matter.
func (m Memory) Exceeds(outgrown Memory) bool {
	more := func(has, had int64) bool { return had > 0 && has > had }
	return more(m.Worker, outgrown.Worker) || more(m.Workers, outgrown.Workers) ||
		more(m.Coordinator, outgrown.Coordinator)
}

// more names what would exceed it.
func (m Memory) more() string {
	switch {
	case m.Coordinator > 0 && m.Worker > 0:
		return fmt.Sprintf("a worker with over %d MiB, or else a coordinator with over %d MiB",
			m.Worker>>20, m.Coordinator>>20)
	case m.Coordinator > 0:
		return fmt.Sprintf("a coordinator with over %d MiB", m.Coordinator>>20)
	case m.Workers > m.Worker:
		return fmt.Sprintf("a worker with over %d MiB, or over %d MiB on all workers", m.Worker>>20, m.Workers>>20)
	}
	return fmt.Sprintf("a worker with over %d MiB", m.Worker>>20)
}

// AwaitsMemory reports whether the run has stopped only until its cluster has more.
func (r Run) AwaitsMemory() bool { return r.Outgrown != Memory{} && r.Alarm == "" }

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
	if b == nil || !b.Computing() && !b.AwaitsMemory() {
		return
	}
	b.Halted, b.Outgrown = cancelledBy+c.Actor, Memory{}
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
	b.Outgrown = c.Halt.Outgrown
	b.append(c.At, Entry{Kind: KindHalt, Actor: b.Coordinator, Epoch: b.Epoch, Reason: b.Halted})
	l.changed(b, c)
	return nil
}

// refuses reports whether the run is halted, and a command would go on computing it.
func (b *runRecord) refuses(c Command) bool {
	computes := c.Sealing != nil || c.Alarm != nil || c.Halt != nil
	return b.Halted != "" && (computes || c.Claim != nil && !b.AwaitsMemory())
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

// wakeForMemory lets a run go on after a claim, with the others that its seeds belong to.
func (l *Ledger) wakeForMemory(b *runRecord, c Command) {
	c.Actor, b = c.Claim.Coordinator, cmp.Or(l.run(b.SeedOf), b)
	family := []*runRecord{b}
	for _, s := range b.Seeds {
		family = append(family, l.run(s.Run))
	}
	for _, member := range family {
		if member != nil && member.AwaitsMemory() {
			l.wakeRun(member, c)
		}
	}
}

func (l *Ledger) wakeRun(b *runRecord, c Command) {
	if b.Halted != "" {
		b.Halted, b.Outgrown = "", Memory{}
		b.append(c.At, Entry{Kind: KindResume, Actor: c.Actor})
		l.changed(b, c)
	}
}
