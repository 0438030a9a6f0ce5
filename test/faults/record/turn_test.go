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
		{Kind: "amend", Note: "limit", Plan: "plan-2", Supersedes: []int{2, 4, 6, 7}, Changes: []string{changed}}, // 8
		result("report", 0, 0, 2), result("report", 1, 1, 2), result("forecast", 2, 2, 2),
		{Kind: "turn", Step: "baseline", Plan: "plan-2", Changes: []string{turned}}, // 12
		result("safe-point", 2, 1, 2),
		{Kind: "step", Step: "revoke", Note: "revoke", Plan: "plan-2", Performed: "Friday", Reason: "agreed"}, // 14
	}}}
	s.entry(12).Amendment = chain("run", s.journals["run"]).Entries[7].Hash
	phases := truth{}.Report(Inputs{Plan: 2}).Phases
	read := &Report{
		Resolvers: 3, Phases: phases[:2], Forecast: phases[2:], Seal: "seal", Decision: "go",
		Amendments: []Amendment{{[]string{changed, turned}}},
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

// setbackStory has a switch that is no go, and then turns into one. A later amendment leaves it a go, but changes the
// population and a date, which may hide that it would be no go again.
func setbackStory() *replayer {
	entries := []Entry{
		result("report", 1, 1, 0), result("report", 1, 1, 3),
		{Kind: "amend", Hash: "amendment", Plan: "plan-2", Population: "other", Model: "6"},
		{Kind: "turn", Seq: 4, Step: "switch", Plan: "plan-2", Amendment: "amendment"},
	}
	entries[1].Seal.Decision = "go"
	c := &checker{script: script, truth: truth{}, runs: map[string]*history{"run": {entries: entries}}}
	return &replayer{checker: c, run: "run", entry: entries[3]}
}

func TestDoctoredSetbacksExcuseNoTurn(t *testing.T) {
	if !setbackStory().followsASetback() {
		t.Fatal("the honest turn is not accepted")
	}
	for name, doctor := range map[string]func([]Entry){
		"it was always a go":      func(e []Entry) { e[0].Seal.Decision = "go" },
		"another phase was no go": func(e []Entry) { e[0].Step = "baseline" },
		"the setback came later":  func(e []Entry) { copy(e, []Entry{e[1], e[2], e[0]}) },
		"only a date has changed": func(e []Entry) { e[2].Population = "" },
		"no date has changed":     func(e []Entry) { e[1].Plan = "plan-2" },
		"it is of this release":   func(e []Entry) { e[2].Model = "7" },
		"it names another entry":  func(e []Entry) { e[2].Kind = "step" },
	} {
		r := setbackStory()
		doctor(r.runs["run"].entries)
		if r.followsASetback() {
			t.Errorf("%s: the turn is accepted", name)
		}
	}
}
