package record

import "testing"

// upgradedBooks is a sound record: an update is refused for the model, and so is a correction whose answer is lost.
func upgradedBooks() []*Call {
	entries := []Entry{{Kind: "model-change", Note: "c", Hash: "1"}}
	return []*Call{
		{Kind: Update, Note: "a", Outcome: Refused, Message: "and this release has model 5", Sent: 1, Answered: 2},
		{Kind: Correct, Note: "b", Outcome: Unknown, Sent: 3, Answered: 4},
		{Kind: Correct, Note: "b", Outcome: Refused, Message: "has been refused or withdrawn", Sent: 5, Answered: 6},
		{Kind: ReadJournal, Outcome: Done, Journal: &Journal{Entries: entries}, Sent: 7, Answered: 8},
		{Kind: ReadReport, Outcome: Done, Report: new(Report), Sent: 9, Answered: 10},
	}
}

func TestDoctoredUpgradesAreRejected(t *testing.T) {
	replay := func([]*Call) *Report { return new(Report) }
	if violations := CheckUpgrade(upgradedBooks(), replay); len(violations) > 0 {
		t.Fatal(violations)
	}
	for name, test := range map[string]struct {
		breaks Promise
		doctor func([]*Call)
	}{
		"refused, saved":  {Final, func(c []*Call) { c[3].Journal.Entries[0] = Entry{Kind: "amend", Note: "a"} }},
		"no reason":       {OnlyTime, func(c []*Call) { c[0].Message = "no" }},
		"no earlier copy": {OnlyTime, func(c []*Call) { c[1].Note = "other" }},
		"no other model":  {OnlyTime, func(c []*Call) { c[3].Journal.Entries[0].Kind = "amend" }},
		"no refused step": {OnlyTime, func(c []*Call) { c[2].Message = "nothing to correct" }},
	} {
		calls := upgradedBooks()
		test.doctor(calls)
		expectBroken(t, name, CheckUpgrade(calls, replay), test.breaks)
	}
}
