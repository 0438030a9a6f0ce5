package record

import (
	"fmt"
	"slices"
	"testing"
)

// result returns a report, forecast or safe point with the true seal of a phase.
func result(kind string, step, phase, plan int) Entry {
	p := truth{}.Report(Inputs{Plan: plan}).Phases[phase]
	return Entry{
		Kind: kind, Step: script.Phases[step], Plan: fmt.Sprint("plan-", plan), Seal: Seal{p.Digest, p.Decision},
	}
}

// realStory has a revocation that is performed late, when it is no go, and then an amendment that removes the limits.
func realStory() *story {
	s := &story{calls: map[string]*Call{}, lengths: map[*Call]int{}, journals: map[string][]Entry{"run": {
		{Kind: "register", Note: "register", Plan: "plan-2", Actual: true},
		result("report", 0, 0, 2), result("forecast", 1, 1, 2), result("forecast", 2, 2, 2),
		{Kind: "step", Step: "switch", Note: "switch", Plan: "plan-2", Performed: "Monday"}, // 5
		result("report", 1, 1, 2), result("safe-point", 2, 1, 2),
		{Kind: "date", Step: "revoke", Plan: "plan-3", Supersedes: []int{4, 6, 7}}, // 8
		result("report", 1, 1, 3), result("forecast", 2, 2, 3), result("safe-point", 2, 1, 3),
		{Kind: "step", Step: "revoke", Note: "revoke", Plan: "plan-3", Performed: "Friday", Reason: "urgent"}, // 12
		result("report", 2, 2, 3),
		// 14
		{
			Kind: "amend", Note: "loosen", Plan: "plan-1", Supersedes: []int{2, 9, 13},
			Loosens: []string{"removed the limits"}, NotRoutine: []string{"the limits"},
		},
	}}}
	planned := truth{}.Report(Inputs{Plan: 2}).Phases
	read := &Report{Resolvers: 3, Phases: planned[:2], Forecast: planned[2:], Seal: "seal", Decision: "go"}
	blank := []Phase{{Step: "baseline", Unknown: 3}, {Step: "switch", Unknown: 3}, {Step: "revoke", Unknown: 3}}

	s.add("register", Call{Kind: Rehearse, Actual: true, Inputs: Inputs{Plan: 2}})
	s.add("impossible", Call{Kind: Step, Phase: 1, Timing: BeforeTheStart, Performed: "Sunday", Outcome: Refused})
	s.add("switch", Call{Kind: Step, Phase: 1, Performed: "Monday"})
	s.add("read", Call{Kind: ReadReport, Report: read})
	s.add("no reason", Call{Kind: Step, Phase: 2, Timing: AnHourLate, Performed: "Friday", Saw: read, Outcome: Refused})
	s.add("revoke", Call{Kind: Step, Phase: 2, Timing: AnHourLate, Performed: "Friday", Saw: read, Reason: "urgent"})
	s.add("delete", Call{Kind: Delete, Outcome: Refused})
	s.add("loosen", Call{Kind: Amend, Inputs: Inputs{Population: Keep}}) // its plan has the date that was planned
	s.add("loosened", Call{
		Kind: ReadReport, Report: &Report{
			Resolvers: 3, Phases: blank, Amendments: []Amendment{{[]string{"removed the limits"}, true}},
		},
	})
	s.lengths[s.add("last journal", Call{Kind: ReadJournal})] = final
	return s
}

// tryDoctorings demands that a story passes, and fails after each doctoring.
func tryDoctorings(t *testing.T, tell func() *story, doctorings []doctoring) {
	t.Helper()
	honest := tell()
	honest.publish()
	if honest.check() != nil {
		t.Fatal(honest.check())
	}
	for _, d := range doctorings {
		s := tell()
		d.doctor(s)
		s.publish()
		d.expect(t, s.check())
	}
}

func TestDoctoredRolloversFail(t *testing.T) {
	tryDoctorings(t, realStory, []doctoring{
		{"another date is saved", Performed, "another date or reason", func(s *story) {
			s.entry(5).Performed = "Tuesday"
		}},
		{"an impossible date is saved", Performed, "leaves the plan", func(s *story) {
			s.calls["switch"].Timing = BeforeTheStart
		}},
		{"the plan keeps the planned date", Performed, "leaves the plan", func(s *story) {
			s.entry(12).Plan = "plan-2"
			s.drop(8, 11)
		}},
		{"a date changes the limits", Performed, "just move", func(s *story) { s.entry(8).Plan = "plan-1" }},
		{"a date stays without its step", Performed, "without its step", func(s *story) { s.drop(12, 14) }},
		{"a write comes between a date and its step", Performed, "comes between",
			func(s *story) { s.insert(9, *s.entry(14)) }},
		{"a reader sees a date without its step", Gated, "last safe point", func(s *story) {
			s.lengths[s.add("peek", Call{Kind: ReadJournal})] = 11
		}},
		{"a date keeps the old forecast", Gated, "outdated", func(s *story) { s.entry(8).Supersedes = []int{6, 7} }},
		{"the gate opens without a forecast", Gated, "does not rest", func(s *story) { s.drop(10, 10) }},
		{"a forecast is wrong", Identical, "fault-free digest", func(s *story) { s.entry(4).Seal.Decision = "no-go" }},
		{"a forecast is saved twice", Counted, "a second time", func(s *story) { s.insert(4, *s.entry(3)) }},
		{"a saved step is forecast", Saved, "forecasts no step", func(s *story) { s.insert(6, *s.entry(3)) }},
		{"a report lacks its forecast", Identical, "fault-free report", func(s *story) {
			s.calls["read"].Report = &Report{Resolvers: 3, Phases: s.calls["read"].Report.Phases, Seal: "seal"}
		}},
		{"a step rests on an unread report", Gated, "whose seal it names", func(s *story) {
			s.calls["revoke"].Saw = truth{}.Report(Inputs{})
		}},
		{"a no-go needs no reason", Gated, "neither a go nor a reason", func(s *story) {
			s.entry(12).Reason, s.calls["revoke"].Reason = "", ""
		}},
		{"a go needs a reason", Saved, "at most 5", func(s *story) { s.calls["no reason"].Timing = OnTime }},
		{"a repeat with another date succeeds", Saved, "acknowledged", func(s *story) {
			s.add("again", Call{Kind: Step, Phase: 2})
		}},
		{"an amendment restores the planned date", Saved, "rewrites", func(s *story) { s.entry(14).Plan = "plan-0" }},
		{"a loosening is not noted", Visible, "what it loosens", func(s *story) { s.entry(14).Loosens = nil }},
		{"a loosening is not shown", Visible, "does not show", func(s *story) {
			s.calls["loosened"].Report.Amendments = nil
		}},
		{"a branch hides its parent's loosening", Visible, "does not show", func(s *story) {
			s.journals["twig"] = []Entry{{Kind: "branch", Note: "branch", Plan: "plan-1", Parent: "run"}}
			report := &Report{Resolvers: 3, Phases: slices.Clone(s.calls["loosened"].Report.Phases[:1])}
			s.add("branch", Call{
				Kind: Branch, Run: "twig", Parent: "run", Phase: 1, Inputs: Inputs{Plan: 1}, Report: report,
			})
			s.lengths[s.add("twig's journal", Call{Kind: ReadJournal, Run: "twig"})] = final
		}},
		{"the record is deleted", Saved, "real rollover", func(s *story) {
			s.calls["delete"].Outcome = Done
			s.add("notes", Call{Kind: ReadDeletions, Deletions: []Deletion{{Note: "delete"}}})
		}},
	})
}
