package record

import "testing"

// lostStep is a sound record: a step is saved and read, and a recovery says that it may be missing.
func lostStep() ([]*Call, *Recovery) {
	first, lacking := Entry{Kind: "register", Hash: "1"}, []string{"revoke"}
	before := &Journal{Entries: []Entry{first, {Kind: "step", Step: "revoke", Hash: "2"}}}
	after := &Journal{Entries: []Entry{first, {Kind: "recovery", MayLack: lacking, Hash: "3"}}}
	return []*Call{
		{Kind: Step, Phase: 1, Outcome: Done, Sent: 1, Answered: 2},
		{Kind: ReadJournal, Outcome: Done, Journal: before, Sent: 3, Answered: 4},
		{Kind: ReadRun, Outcome: Unknown, Sent: 6, Answered: 7},
		{Kind: ReadJournal, Outcome: Done, Journal: after, Sent: 9, Answered: 10},
	}, &Recovery{Lost: 5, Restarted: 8, Runs: []Gap{{Head: "1", MayLack: lacking}}}
}

func TestDoctoredRecoveriesAreRejected(t *testing.T) {
	calls, recovery := lostStep()
	if violations := CheckRecovery(calls, gated, *recovery); len(violations) > 0 {
		t.Fatal(violations)
	}
	for name, test := range map[string]struct {
		breaks Promise
		doctor func([]*Call, *Recovery)
	}{
		"went on":      {Told, func(c []*Call, _ *Recovery) { c[2].Outcome = Done }},
		"not listed":   {Told, func(_ []*Call, r *Recovery) { r.Runs = nil }},
		"not saved":    {Told, func(c []*Call, _ *Recovery) { c[3].Journal.Entries[1].Kind = "report" }},
		"another head": {Told, func(_ []*Call, r *Recovery) { r.Runs[0].Head = "2" }},
		"no word":      {Told, func(_ []*Call, r *Recovery) { r.Runs[0].MayLack[0] = "destroy" }},
		"a fork":       {OneChain, func(c []*Call, _ *Recovery) { c[1].Journal.Entries[0].Hash = "4" }},
		"an error":     {OnlyTime, func(c []*Call, _ *Recovery) { c[0].Outcome = Broken }},
	} {
		calls, recovery := lostStep()
		test.doctor(calls, recovery)
		expectBroken(t, name, CheckRecovery(calls, gated, *recovery), test.breaks)
	}
}
