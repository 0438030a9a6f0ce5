package journal

import (
	"maps"
	"slices"
	"time"
)

// eraVersions is more than a journal has between two recoveries. Each begins at a later multiple, so no version
// that was lost is used again, and a request from before the recovery is too old to act.
const eraVersions = 1 << 32

// Era rises with each recovery before a version.
func Era(version uint64) uint64 { return version / eraVersions }

// A Gap says what one run may lack after a recovery: whatever was saved after its last entry.
type Gap struct {
	Run    string `json:"run"`
	Actual bool   `json:"actual"`
	// Head and SavedAt are those of that entry, and Step is the last one that the run holds.
	Head    string    `json:"head"`
	SavedAt time.Time `json:"saved_at"`
	Step    string    `json:"step"`
	// MayLack lists the steps of its plan that it does not hold.
	MayLack []string `json:"may_lack"`
}

// namedRuns lists the runs that people have asked for by name, as opposed to those of sweeps and seeds.
func (l *Ledger) namedRuns() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.runs)), func(name string) bool {
		return l.runs[name].Background && !l.runs[name].actual || l.runs[name].SeedOf != ""
	})
}

func (b *runRecord) gap() Gap {
	last := b.Entries[len(b.Entries)-1]
	gap := Gap{b.Name, b.Actual, last.Hash, last.SavedAt, b.Phases[b.Saved].Step, []string{}}
	for _, phase := range b.Phases[b.Saved+1:] {
		gap.MayLack = append(gap.MayLack, phase.Step)
	}
	return gap
}

// Gaps returns what a recovery would now note.
func (l *Ledger) Gaps() ([]Gap, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	gaps := []Gap{}
	for _, name := range l.namedRuns() {
		if b := l.peek(name); b != nil {
			gaps = append(gaps, b.gap())
		}
	}
	return gaps, l.failure()
}

// Recovery returns the command for a cluster's nth, as replicas that read some format can apply it.
func Recovery(n, format int) Command {
	if format < formatGaps {
		return Command{Recover: true}
	}
	return Command{Recover: true, Recoveries: uint64(n)}
}

// noteRecovery enters each gap in its run. No approval outlasts it, since what ended one may be in the gap.
func (l *Ledger) noteRecovery(c Command) {
	// The survivor's log may end before the last recovery, whose era must be passed over too.
	l.version = (Era(l.version) + max(c.Recoveries, 1)) * eraVersions
	for _, name := range l.namedRuns() {
		if b := l.run(name); b != nil {
			gap := b.gap()
			b.append(c.At, Entry{
				Kind: KindRecovery, Step: gap.Step, Actor: c.Actor, Note: c.Note, MayLack: gap.MayLack,
			})
			l.void(b, c, b.approvalEntries())
			l.changed(b, c)
		}
	}
}

// AfterRestore returns the command with which a restored journal goes on. What ended an approval may have come after
// the backup. Each replica is restored by itself and must get the same bytes, so the command has no time.
func AfterRestore() []byte {
	return mustEncode(Command{
		Format: CommandFormat, Restored: true, Actor: "restore", Note: "The journal was restored from a backup",
	})
}
