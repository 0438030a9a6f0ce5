package record

import (
	"slices"
	"testing"
)

// keptBooks is a sound record: a correction overtakes a finding, and is sent twice.
func keptBooks() []*Call {
	entries := []Entry{{Kind: "register", Note: "a", Hash: "1"}, {Kind: "correction", Note: "b", Hash: "2"}}
	return []*Call{
		{Kind: RehearseSeeds, Note: "a", Outcome: Done, Sent: 1, Answered: 2},
		{Kind: Correct, Note: "b", Outcome: Unknown, Sent: 3, Answered: 4},
		{Kind: Correct, Note: "b", Outcome: Done, Sent: 5, Answered: 6},
		{Kind: SaveSignals, Note: "c", Outcome: Refused, Message: "has been amended since", Sent: 3, Answered: 7},
		{Kind: ReadJournal, Outcome: Done, Journal: &Journal{Entries: slices.Clone(entries)}, Sent: 8, Answered: 9},
		{Kind: ReadJournal, Outcome: Done, Journal: &Journal{Entries: entries}, Sent: 10, Answered: 11},
		{Kind: ReadReport, Outcome: Done, Report: &Report{Resolvers: 2}, Sent: 12, Answered: 13},
	}
}

func TestDoctoredBooksAreRejected(t *testing.T) {
	replay := func(saved []*Call) *Report { return &Report{Resolvers: len(saved)} }
	if violations := CheckBooks(keptBooks(), replay); len(violations) > 0 {
		t.Fatal(violations)
	}
	add := func(read *Call, entry Entry) { read.Journal.Entries = append(read.Journal.Entries, entry) }
	for name, test := range map[string]struct {
		breaks Promise
		doctor func([]*Call)
	}{
		"saved twice":      {Saved, func(c []*Call) { add(c[5], Entry{Kind: "correction", Note: "b"}) }},
		"never saved":      {Saved, func(c []*Call) { c[3].Outcome = Done }},
		"lost at the end":  {Saved, func(c []*Call) { c[3].Outcome, c[3].Answered = Done, 11 }},
		"a stale read":     {Saved, func(c []*Call) { c[4].Journal.Entries = c[4].Journal.Entries[:1] }},
		"refused, saved":   {Final, func(c []*Call) { add(c[5], Entry{Kind: "signals", Note: "c"}) }},
		"a fork":           {OneChain, func(c []*Call) { c[4].Journal.Entries[1].Hash = "3" }},
		"no reason":        {OnlyTime, func(c []*Call) { c[3].Message = "no" }},
		"no rival":         {OnlyTime, func(c []*Call) { c[3].Answered = 2 }},
		"never finished":   {OnlyTime, func(c []*Call) { c[6].Report.Phases = []Phase{{}} }},
		"an update undone": {Identical, func(c []*Call) { c[6].Report.Resolvers-- }},
		"another seed":     {Identical, func(c []*Call) { c[6].Report.Seeds = []SeedOutcome{{Seed: 9}} }},
	} {
		calls := keptBooks()
		test.doctor(calls)
		expectBroken(t, name, CheckBooks(calls, replay), test.breaks)
	}
}
