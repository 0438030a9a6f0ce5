package record

import "testing"

// heededLook is a sound record: a departure is saved, and an irreversible step is refused for it.
func heededLook() []*Call {
	looks := []Look{{Site: "north", At: "noon"}}
	entries := []Entry{{Kind: "watch", Note: "a", Watch: looks, Hash: "1"}}
	return []*Call{
		{Kind: SaveLook, Note: "a", Outcome: Done, Sent: 1, Answered: 2},
		{Kind: Step, Note: "b", Due: Refused, Outcome: Refused, Message: Departure, Sent: 3, Answered: 4},
		{Kind: ReadJournal, Outcome: Done, Journal: &Journal{Entries: entries}, Sent: 5, Answered: 6},
		{Kind: ReadReport, Outcome: Done, Report: &Report{Watch: looks}, Sent: 7, Answered: 8},
	}
}

func TestDoctoredLooksAreRejected(t *testing.T) {
	replay := func([]*Call) *Report { return new(Report) }
	if violations := CheckFacts(heededLook(), replay); len(violations) > 0 {
		t.Fatal(violations)
	}
	for name, doctor := range map[string]func([]*Call){
		"the step passes":    func(c []*Call) { c[1].Outcome = Done },
		"for another reason": func(c []*Call) { c[1].Message = "no-go" },
		"not in the report":  func(c []*Call) { c[3].Report.Watch = nil },
	} {
		calls := heededLook()
		doctor(calls)
		expectBroken(t, name, CheckFacts(calls, replay), Heeded)
	}
}
