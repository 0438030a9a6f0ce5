package record

import "testing"

// turnStory has an amendment that brings limits which are met. It turns the phases of a real rollover into a go.
func turnStory() *story {
	const (
		changed = "set other limits"
		turned  = "turned switch into a go"
	)
	s := &story{calls: map[string]*Call{}, lengths: map[*Call]int{}, journals: map[string][]Entry{"run": {
		{Kind: "register", Note: "register", Plan: "plan-0", Actual: true},
		result("report", 0, 0, 0), result("forecast", 1, 1, 0), result("forecast", 2, 2, 0),
		{Kind: "step", Step: "switch", Note: "switch", Plan: "plan-0", Performed: "Monday"}, // 5
		result("report", 1, 1, 0), result("safe-point", 2, 1, 0),
		{Kind: "amend", Note: "limit", Plan: "plan-2", Supersedes: []int{2, 4, 6, 7}, Changes: []string{changed}, Routine: true},
		result("report", 0, 0, 2), result("report", 1, 1, 2), result("forecast", 2, 2, 2),
		{Kind: "turn", Step: "baseline", Plan: "plan-2", Changes: []string{turned}}, // 12
		result("safe-point", 2, 1, 2),
		{Kind: "step", Step: "revoke", Note: "revoke", Plan: "plan-2", Performed: "Friday", Reason: "agreed"}, // 14
	}}}
	s.entry(12).Amendment = chain("run", s.journals["run"]).Entries[7].Hash
	phases := truth{}.Report(Inputs{Plan: 2}).Phases
	read := &Report{
		Resolvers: 3, Phases: phases[:2], Forecast: phases[2:], Seal: "seal", Decision: "go",
		Amendments: []Amendment{{Changes: []string{changed, turned}}},
	}

	s.add("register", Call{Kind: Rehearse, Actual: true})
	s.add("switch", Call{Kind: Step, Phase: 1, Performed: "Monday"})
	s.add("limit", Call{Kind: Amend, Inputs: Inputs{Plan: 2, Population: Keep}})
	s.add("read", Call{Kind: ReadReport, Report: read})
	s.add("no reason", Call{Kind: Step, Phase: 2, Performed: "Friday", Saw: read, Outcome: Refused})
	s.add("revoke", Call{Kind: Step, Phase: 2, Performed: "Friday", Saw: read, Reason: "agreed"})
	s.lengths[s.add("last journal", Call{Kind: ReadJournal})] = final
	return s
}

func TestDoctoredTurnsFail(t *testing.T) {
	tryDoctorings(t, turnStory, []doctoring{
		{"a turn is left out", Visible, "untold", func(s *story) { s.drop(12, 12) }},
		{"a turn is told twice", Visible, "did not happen", func(s *story) { s.insert(13, *s.entry(12)) }},
		{"a turn comes early", Visible, "did not happen", func(s *story) { s.insert(10, *s.entry(12)) }},
		{"a turn names no amendment", Visible, "did not happen", func(s *story) { s.entry(12).Amendment = "" }},
		{"a turn needs no reason", Gated, "no reason after", func(s *story) {
			s.entry(14).Reason, s.calls["revoke"].Reason = "", ""
		}},
		{"a turn is not shown", Visible, "does not show", func(s *story) { s.calls["read"].Report.Amendments = nil }},
		{"a turn is shown without what changed", Visible, "does not show", func(s *story) {
			shown := &s.calls["read"].Report.Amendments[0]
			shown.Changes = shown.Changes[1:]
		}},
		{"an amendment is shown twice", Visible, "does not show", func(s *story) {
			read := s.calls["read"].Report
			read.Amendments = append(read.Amendments, read.Amendments[0])
		}},
	})
}

// undoneStory has the limits removed and put back before any report, so that nothing but that speaks against the step.
func undoneStory() *story {
	removed := []string{"removed the limits"}
	s := &story{calls: map[string]*Call{}, lengths: map[*Call]int{}, journals: map[string][]Entry{"run": {
		{Kind: "register", Note: "register", Plan: "plan-2", Actual: true},
		{Kind: "step", Step: "switch", Note: "switch", Plan: "plan-2"},
		{Kind: "amend", Note: "loosen", Plan: "plan-0", Loosens: removed, NotRoutine: []string{"the limits"}}, // 3
		{Kind: "amend", Note: "undo", Plan: "plan-2", Routine: true},
		result("report", 0, 0, 2), result("report", 1, 1, 2), result("forecast", 2, 2, 2), result("safe-point", 2, 1, 2),
		{Kind: "step", Step: "revoke", Note: "revoke", Plan: "plan-2", Reason: "agreed"}, // 9
	}}}
	phases := truth{}.Report(Inputs{Plan: 2}).Phases
	read := &Report{
		Resolvers: 3, Phases: phases[:2], Forecast: phases[2:], Seal: "seal", Decision: "go",
		Amendments: []Amendment{{removed, true}},
	}

	s.add("register", Call{Kind: Rehearse, Actual: true, Inputs: Inputs{Plan: 2}})
	s.add("switch", Call{Kind: Step, Phase: 1})
	s.add("loosen", Call{Kind: Amend, Inputs: Inputs{Population: Keep}})
	s.add("undo", Call{Kind: Amend, Inputs: Inputs{Plan: 2, Population: Keep}})
	s.add("read", Call{Kind: ReadReport, Report: read})
	s.add("no reason", Call{Kind: Step, Phase: 2, Saw: read, Outcome: Refused})
	s.add("revoke", Call{Kind: Step, Phase: 2, Saw: read, Reason: "agreed"})
	s.lengths[s.add("last journal", Call{Kind: ReadJournal})] = final
	return s
}

func TestDoctoredClassesFail(t *testing.T) {
	tryDoctorings(t, undoneStory, []doctoring{
		{"it needs no reason", Gated, "not routine", func(s *story) { s.entry(9).Reason, s.calls["revoke"].Reason = "", "" }},
		{"it passes for routine", Visible, "being routine", func(s *story) { s.entry(3).NotRoutine = nil }},
		{"its undoing does not", Visible, "being routine", func(s *story) { s.entry(4).Routine = false }},
		{"the report does not say so", Visible, "does not show", func(s *story) {
			s.calls["read"].Report.Amendments[0].NotRoutine = false
		}},
	})
}
