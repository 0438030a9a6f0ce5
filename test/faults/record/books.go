package record

import (
	"slices"
	"strings"
)

// bookEntries holds the kind of entry that each write to a real rollover's books saves.
var bookEntries = map[Kind]string{
	RehearseSeeds: "register", Step: "step", Update: "amend", Correct: "correction", SaveSignals: "signals",
	Mistake: "amend", Retract: "amend", SaveLook: "watch", NewModel: "model-change",
	Rehearse: "register", Amend: "amend", Approve: "approval", TakeBack: "void",
}

// CheckBooks returns every violation in a record of real rollovers with several seeds, whose clerks update rows,
// correct a date and save signals. All copies of a write share their note, whether a command or a request carries
// them. Each rollover ends with a read of its journal and of its complete report.
//
// The function replay returns the report that the given writes lead to, one after the other and without a fault.
func CheckBooks(calls []*Call, replay func(saved []*Call) *Report) []Violation {
	return checkEachRun(calls, func(b books) { b.check(replay) })
}

func checkEachRun(calls []*Call, check func(books)) []Violation {
	c, runs := new(checker), map[string][]*Call{}
	for _, call := range calls {
		runs[call.Run] = append(runs[call.Run], call)
	}
	for _, own := range runs {
		b := books{checker: c, calls: own}
		for _, call := range own {
			if call.Journal != nil {
				b.reads = append(b.reads, call)
			}
		}
		check(b)
	}
	return c.violations
}

// books are the calls about one rollover, in the order of their answers.
type books struct {
	*checker
	calls, reads []*Call
}

func (b books) check(replay func([]*Call) *Report) {
	last := b.calls[len(b.calls)-1]
	if len(b.reads) == 0 || last.Report == nil || !last.Report.Whole() {
		b.broke(OnlyTime, "the rollover does not end with its reports: %v", last)
		return
	}
	final := b.finalEntries()
	for _, call := range b.calls {
		switch {
		case call.Outcome == Broken || call.Outcome == Refused && call.Due != Refused && !b.wasOvertaken(call, final):
			b.broke(OnlyTime, "%v", call)
		case bookEntries[call.Kind] != "":
			b.checkWrite(call, final)
		}
	}
	got, want := last.Report, replay(b.saved(final))
	if got.Resolvers != want.Resolvers || got.Decision != want.Decision ||
		!slices.Equal(got.everyPhase(), want.everyPhase()) || !slices.Equal(got.Seeds, want.Seeds) {
		b.broke(Identical, "%v shows %+v, but its saved writes give %+v", last, got, want)
	}
}

// finalEntries returns those of the last journal, which must hold all that the others have shown.
func (b books) finalEntries() []Entry {
	final := b.reads[len(b.reads)-1].Journal.Entries
	for _, read := range b.reads {
		if !begins(final, read.Journal.Entries) {
			b.broke(OneChain, "%v shows entries that the last journal lacks", read)
		}
	}
	return final
}

func begins(entries, first []Entry) bool {
	sameHash := func(a, b Entry) bool { return a.Hash == b.Hash }
	return slices.EqualFunc(first, entries[:min(len(first), len(entries))], sameHash)
}

// wasOvertaken reports whether a finding was refused because an amendment had replaced its forecast.
// No other write has a reason to be refused.
func (b books) wasOvertaken(write *Call, final []Entry) bool {
	says := func(words string) bool { return strings.Contains(write.Message, words) }
	rival := func(other *Call) bool {
		amends := other.Kind == Update || other.Kind == Correct
		return amends && other.Sent < write.Answered && countSaved(final, other) > 0
	}
	unfinished := says("has no complete report yet")
	// The second answer is for the repeat of a request that got the first.
	amended := (says("has been amended since") || says("has been refused or withdrawn")) &&
		slices.ContainsFunc(b.calls, rival)
	return write.Kind == SaveSignals && (unfinished || amended)
}

func (b books) checkWrite(write *Call, final []Entry) {
	times := countSaved(final, write)
	switch {
	case times > 1:
		b.broke(Saved, "%v was saved %d times", write, times)
	case write.Outcome == Done && times == 0:
		b.broke(Saved, "%v is not in the last journal", write)
	case write.Outcome == Refused && times > 0:
		b.broke(Final, "%v is in the last journal", write)
	}
	for _, read := range b.reads {
		if write.Outcome == Done && read.Sent > write.Answered && countSaved(read.Journal.Entries, write) == 0 {
			b.broke(Saved, "%v is missing from %v", write, read)
		}
	}
}

// saved returns one copy of each saved write, in the journal's order.
func (b books) saved(final []Entry) (writes []*Call) {
	for _, entry := range final {
		if i := slices.IndexFunc(b.calls, entry.cameFrom); i >= 0 {
			writes = append(writes, b.calls[i])
		}
	}
	return writes
}

func (e Entry) cameFrom(write *Call) bool {
	// Of a run that has the new model already, only the note is kept.
	fits := e.Kind == bookEntries[write.Kind] || write.Kind == NewModel && e.Kind == bookEntries[Amend]
	return fits && e.Note == write.Note && e.Actor == write.Actor
}

func countSaved(entries []Entry, write *Call) (count int) {
	for _, entry := range entries {
		if entry.cameFrom(write) {
			count++
		}
	}
	return count
}
