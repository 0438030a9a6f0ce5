package journal

import (
	"slices"
	"sort"

	"halvard.example/rollcall/internal/base/fault"
)

// A receipt is the answer that a request id was given.
type receipt struct {
	// Run is the name of the run that the request was carried out on, or withdrawn.
	Run    string `json:"run"`
	Intent string `json:"intent,omitempty"`
	// Version is that of the journal just afterwards. It is zero in a ledger of format 1 or 2.
	Version uint64 `json:"version"`
}

// withdrawn is no run's name.
const withdrawn = "/"

// remember notes what has just become of a command's request id.
func (l *Ledger) remember(c Command, run string) { l.keepReceipt(c, run, l.version) }

func (l *Ledger) keepReceipt(c Command, run string, version uint64) {
	switch {
	case c.RequestID == "":
	case l.format < formatDatedReceipts:
		l.receipts[c.RequestID], l.dirty[requestPrefix+c.RequestID] = receipt{Run: run}, true
	default:
		l.receipts[c.RequestID], l.dirty[receiptPrefix+c.RequestID] = receipt{run, c.Attempt.Intent, version}, true
	}
}

// recall returns the outcome of a command whose request id has been answered, or may have been.
func (l *Ledger) recall(c Command) (outcome Outcome, ok bool) {
	r, known := l.receipts[c.RequestID]
	switch {
	case !known && c.Format >= formatDatedReceipts && l.mayHaveForgotten(c):
		return Outcome{Err: ErrForgotten}, true
	case !known:
		return Outcome{}, false
	case r.Run == withdrawn:
		return Outcome{Err: ErrWithdrawn}, true
	case !r.isFor(c):
		return Outcome{Err: fault.BadInputf("the request id was already used for run %s", r.Run).
			WithFix("give each request a random id")}, true
	}
	return Outcome{Run: l.stateSince(r.Run, r.Version)}, true
}

// isFor tells a repeat from another request with the same id.
func (r receipt) isFor(c Command) bool {
	if r.Intent != "" && c.Attempt.Intent != "" {
		return r.Intent == c.Attempt.Intent
	}
	return c.Run == "" || c.Run == r.Run
}

// Recall returns what Apply would, if the command's request id has been answered already.
func (l *Ledger) Recall(c Command) (outcome Outcome, ok bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	c.Format = CommandFormat
	outcome, ok = l.recall(c)
	if err := l.failure(); err != nil {
		return Outcome{Err: err}, true
	}
	return outcome, ok
}

// stateSince returns the run that had a name at a version, or the news that it has been deleted since.
// At version zero, it is whichever run had the name last.
func (l *Ledger) stateSince(name string, version uint64) Run {
	if b := l.peek(name); b != nil && (version == 0 || b.Created < version) {
		return b.state()
	}
	for _, d := range l.deletionsAfter(version - 1) {
		if d.Name == name || slices.Contains(d.Runs, name) {
			return d.run(name)
		}
	}
	deletion, _ := l.lastDeletion(name)
	return deletion.run(name)
}

func (l *Ledger) deletionsAfter(version uint64) []Deletion {
	return l.deletions[sort.Search(len(l.deletions), func(i int) bool { return l.deletions[i].Version > version }):]
}
