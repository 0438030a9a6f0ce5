package record

import "testing"

// unreadStory has a colleague's amendment, after which a revocation is refused without a seal, and saved with one.
func unreadStory() *story {
	s := &story{calls: map[string]*Call{}, lengths: map[*Call]int{}, journals: map[string][]Entry{"run": {
		{Kind: "register", Note: "register", Plan: "plan-1", Actual: true},
		{Kind: "step", Step: "switch", Note: "switch", Plan: "plan-1"},
		result("report", 0, 0, 1), result("report", 1, 1, 1), result("forecast", 2, 2, 1),
		{Kind: "amend", Note: "amend", Actor: "bob", Plan: "plan-0", Supersedes: []int{4, 5}, Routine: true}, // 6
		result("report", 1, 1, 0), result("forecast", 2, 2, 0), result("safe-point", 2, 1, 0),
		{Kind: "step", Step: "revoke", Note: "revoke", Plan: "plan-0", Reason: "urgent"},
	}}}
	phases := truth{}.Report(Inputs{}).Phases
	read := &Report{Resolvers: 3, Phases: phases[:2], Forecast: phases[2:], Seal: "seal"}

	s.add("register", Call{Kind: Rehearse, Actual: true, Inputs: Inputs{Plan: 1}})
	s.add("switch", Call{Kind: Step, Phase: 1})
	s.add("amend", Call{Kind: Amend, Actor: "bob", Inputs: Inputs{Population: Keep}})
	s.add("read", Call{Kind: ReadReport, Report: read})
	s.add("no seal", Call{Kind: Step, Phase: 2, Reason: "urgent", Outcome: Refused})
	s.add("revoke", Call{Kind: Step, Phase: 2, Reason: "urgent", Saw: read})
	s.lengths[s.add("last journal", Call{Kind: ReadJournal})] = final
	return s
}

func TestDoctoredStepsWithoutASealFail(t *testing.T) {
	tryDoctorings(t, unreadStory, []doctoring{
		{"it is saved after a colleague's amendment", Gated, "names no seal", func(s *story) {
			s.calls["revoke"].Saw = nil
		}},
		{"it is refused despite its seal", Saved, "at most 7", func(s *story) {
			s.calls["no seal"].Saw = s.calls["read"].Report
		}},
		{"it is refused for one's own amendment, which brought nothing new", Saved, "at most 7", func(s *story) {
			s.calls["no seal"].Actor = "bob"
		}},
		{"it is refused for an amendment before the last step", Saved, "at most 5", func(s *story) {
			step := *s.entry(2)
			step.Plan, s.entry(6).Supersedes = "plan-0", nil
			s.insert(7, step)
			s.drop(4, 5)
			s.drop(2, 2)
			s.delay("switch", "amend")
		}},
	})
}

func TestOnesOwnAmendmentNeedsASealOnlyForANewObjection(t *testing.T) {
	c, s := &checker{script: script, truth: truth{}}, state{saved: 1}
	all := c.objections(s)
	for n := 1; n <= len(all); n++ {
		s.since = sinceStep{amenders: []string{"bob"}, shown: [][]string{all[:n], all}}
		if got := c.lacksSeal(&Call{Actor: "bob"}, s); got != (n < len(all)) {
			t.Errorf("after %q, lacksSeal is %v", s.since.shown, got)
		}
	}
}
