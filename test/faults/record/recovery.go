package record

import (
	"slices"
	"strings"
	"time"
)

// A Recovery is what a test knows of one.
type Recovery struct {
	// Lost is when a majority of the disks was, and Restarted when the recovered replicas were started.
	Lost, Restarted time.Duration `json:"-"`
	// Runs is what the command printed.
	Runs []Gap `json:"runs"`
}

// A Gap says what one run may lack.
type Gap struct {
	Run     string   `json:"run"`
	Head    string   `json:"head"`
	MayLack []string `json:"may_lack"`
}

// CheckRecovery returns every violation in a record that goes through the loss of a majority and a recovery.
// It ends with a read of each journal.
func CheckRecovery(calls []*Call, script Script, r Recovery) []Violation {
	return checkEachRun(calls, func(b books) {
		for _, call := range b.calls {
			switch {
			case call.Outcome == Unknown:
			case call.Kind == Visit && call.Outcome == Refused: // A revocation needs no journal.
			case call.Outcome == Broken && !strings.Contains(call.Message, "no longer knows whether"):
				b.broke(OnlyTime, "%v", call)
			case call.Sent > r.Lost && call.Answered < r.Restarted:
				b.broke(Told, "%v was answered between the loss and the recovery", call)
			}
		}
		i := slices.IndexFunc(r.Runs, func(gap Gap) bool { return gap.Run == b.calls[0].Run })
		if last := len(b.reads) - 1; last < 0 || b.reads[last].Answered < r.Restarted {
			return // It began too late for the survivors, or has been deleted.
		}
		if i >= 0 {
			b.checkGap(r.Runs[i], script, r)
		} else if b.reads[0].Answered < r.Lost && b.reads[0].Journal.Entries[0].Hash == b.firstHashAtLast() {
			b.broke(Told, "the recovery does not list %s", b.calls[0].Run)
		}
	})
}

func (b books) firstHashAtLast() string { return b.reads[len(b.reads)-1].Journal.Entries[0].Hash }

func (b books) checkGap(gap Gap, script Script, r Recovery) {
	before := slices.DeleteFunc(slices.Clone(b.reads), func(read *Call) bool { return read.Answered > r.Restarted })
	b.reads = b.reads[len(before):]
	final := b.finalEntries()
	at := slices.IndexFunc(final, func(e Entry) bool { return e.Kind == "recovery" })
	if at < 1 || final[at-1].Hash != gap.Head || !slices.Equal(final[at].MayLack, gap.MayLack) {
		b.broke(Told, "the journal of %s does not say what the command did: %v", gap.Run, gap)
		return
	}
	kept := final[:at]
	for _, read := range before {
		if seen := read.Journal.Entries; !begins(kept, seen) && !begins(seen, kept) {
			b.broke(OneChain, "%v shows another history than the one that was recovered", read)
		}
	}
	for _, call := range b.calls {
		step := script.Phases[call.Phase]
		isStep := func(e Entry) bool { return e.Kind == "step" && e.Step == step }
		if call.Kind == Step && call.Outcome == Done && call.Answered < r.Restarted &&
			!slices.ContainsFunc(kept, isStep) && !slices.Contains(gap.MayLack, step) {
			b.broke(Told, "%v is lost without a word", call)
		}
	}
}
