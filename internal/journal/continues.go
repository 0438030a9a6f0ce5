package journal

import (
	"fmt"
	"maps"
	"slices"
)

// Continues returns nil if a ledger is an earlier one, or has gone on from it. Otherwise it says what would be lost
// with that one. Entries are chained, so a run that passes through the earlier head holds all that led there.
func (l *Ledger) Continues(earlier *Ledger) error {
	runs, err := earlier.Runs()
	if err != nil {
		return err
	}
	deletions, shared := l.Deletions(), l.sharedVersion(earlier)
	for _, run := range runs {
		if slices.ContainsFunc(deletions, func(d Deletion) bool { return d.removed(run, shared) }) {
			continue
		}
		if history, _ := l.History(run.Name); !history.Holds(run.Head) { // A missing run has no entries.
			return fmt.Errorf("it holds entries of run %s that the journal lacks", run.Name)
		}
		later, _ := l.Run(run.Name) // It has entries, so it is there.
		// A recovery raises every version, also if it has lost the earlier one.
		movedOn := later.Version > run.Version && (Era(later.Version) == Era(run.Version) || run.Version <= shared)
		for kind, study := range run.Studies {
			if next, kept := later.Studies[kind]; !kept || next != study && !movedOn {
				return fmt.Errorf("it holds a study of run %s that the journal lacks", run.Name)
			}
		}
	}
	for _, revocation := range earlier.Revocations() {
		if l.CheckKeys(revocation.Key) == nil {
			return fmt.Errorf("it holds a revocation of %s that the journal lacks", revocation.Member)
		}
	}
	return nil
}

// sharedVersion returns a version up to which two ledgers were one: that of the last request that both remember.
func (l *Ledger) sharedVersion(other *Ledger) (version uint64) {
	other.mu.RLock()
	theirs := maps.Clone(other.receipts)
	other.mu.RUnlock()
	l.mu.RLock()
	defer l.mu.RUnlock()
	for id, r := range theirs {
		if l.receipts[id] == r {
			version = max(version, r.Version)
		}
	}
	return version
}

// removed reports whether a deletion is known to have taken away this very run of another ledger, and later than the
// state given. The two ledgers were one up to the shared version.
func (d Deletion) removed(run Run, shared uint64) bool {
	i := slices.Index(d.Runs, run.Name)
	if i < 0 || run.Actual || d.Version <= run.Version {
		return false
	}
	if i < len(d.Remains) && !d.Remains[i].CreatedAt.IsZero() {
		return d.Remains[i].CreatedAt.Equal(run.CreatedAt)
	}
	return run.Created < shared
}
