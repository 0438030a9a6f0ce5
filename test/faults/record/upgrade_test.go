package record

import "testing"

// upgradedBooks is a sound record. An update's refusal is lost, so it is made anew, and again after the carrying over.
func upgradedBooks() ([]*Call, []Entry) {
	entries := []Entry{{Kind: "register", Note: "r"}, {Kind: "model-change", Note: "m"}, {Kind: "amend", Note: "c"}, {}}
	calls := []*Call{
		{Kind: RehearseSeeds, Note: "r", Outcome: Broken, Message: OtherModel},
		{Kind: Update, Note: "a", Request: "A", Outcome: Unknown},
		{Kind: Update, Note: "a", Request: "A", Outcome: Refused, Message: "has been refused or withdrawn"},
		{Kind: Update, Note: "b", Retries: "a", Outcome: Refused, Message: "and this release has model 6"},
		{Kind: NewModel, Note: "m", Outcome: Done},
		{Kind: Update, Note: "c", Retries: "b", Outcome: Done}, // 5
		{Kind: ReadJournal, Outcome: Done, Journal: &Journal{Entries: entries}},
		{Kind: ReadReport, Outcome: Done, Report: new(Report)},
	}
	for i, call := range calls[1:] {
		call.Sent, call.Answered = calls[i].Answered+1, calls[i].Answered+2
	}
	return calls, entries
}

func TestDoctoredUpgradesAreRejected(t *testing.T) {
	replay := func([]*Call) *Report { return new(Report) }
	sound, _ := upgradedBooks()
	if violations := CheckUpgrade(sound, 0, replay); len(violations) > 0 {
		t.Fatal(violations)
	}
	for name, test := range map[string]struct {
		breaks Promise
		doctor func([]*Call, []Entry)
	}{
		"refused, yet saved":       {Final, func(_ []*Call, e []Entry) { e[3] = Entry{Kind: "amend", Note: "b"} }},
		"withdrawn, yet saved":     {Final, func(_ []*Call, e []Entry) { e[3] = Entry{Kind: "amend", Note: "a"} }},
		"another's registration":   {Saved, func(_ []*Call, e []Entry) { e[0].Note = "other" }},
		"an update is left untold": {OnlyTime, func(c []*Call, _ []Entry) { c[0].Kind = Update }},
		"no reason":                {OnlyTime, func(c []*Call, _ []Entry) { c[3].Message = "no" }},
		"a repeat's other reason":  {OnlyTime, func(c []*Call, _ []Entry) { c[2].Message = "no" }},
		"the reason is never told": {OnlyTime, func(c []*Call, _ []Entry) { c[3].Outcome, c[5].Retries = Unknown, "a" }},
		"no earlier copy":          {OnlyTime, func(c []*Call, _ []Entry) { c[1].Request = "other" }},
		"no other model":           {OnlyTime, func(c []*Call, e []Entry) { c[0].Outcome, e[1].Kind = Done, "amend" }},
		"before the upgrade":       {OnlyTime, func(c []*Call, _ []Entry) { c[3].Answered = -1 }},
		"after the carrying over":  {OnlyTime, func(c []*Call, _ []Entry) { c[3].Sent = c[5].Sent }},
		"never saved":              {OnlyTime, func(c []*Call, _ []Entry) { c[5].Outcome = Unknown }},
	} {
		calls, entries := upgradedBooks()
		test.doctor(calls, entries)
		expectBroken(t, name, CheckUpgrade(calls, 0, replay), test.breaks)
	}
}
