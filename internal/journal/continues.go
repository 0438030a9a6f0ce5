package journal

import (
	"fmt"
	"slices"
)

// Continues returns nil if a ledger is an earlier one, or has gone on from it. Otherwise it says what would be lost
// with that one. Entries are chained, so a run that passes through the earlier head holds all that led there.
func (l *Ledger) Continues(earlier *Ledger) error {
	runs, err := earlier.Runs()
	if err != nil {
		return err
	}
	deletions := l.Deletions()
	for _, run := range runs {
		deleted := slices.ContainsFunc(deletions, func(d Deletion) bool { return d.removed(run) })
		if history, _ := l.History(run.Name); !deleted && !history.Holds(run.Head) { // A missing run has no entries.
			return fmt.Errorf("it holds entries of run %s that the journal lacks", run.Name)
		}
	}
	for _, revocation := range earlier.Revocations() {
		if l.CheckKeys(revocation.Key) == nil {
			return fmt.Errorf("it holds a revocation of %s that the journal lacks", revocation.Member)
		}
	}
	return nil
}
