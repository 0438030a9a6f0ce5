package record

import "testing"

// stoppedStory has a run that is cancelled, resumed by a step, and deleted while a report is on its way.
func stoppedStory() *story {
	s := &story{calls: map[string]*Call{}, lengths: map[*Call]int{}, journals: map[string][]Entry{"run": {
		{Kind: "register", Note: "rehearse", Plan: "plan-0"},
		{Kind: "cancel", Note: "cancel", Plan: "plan-0"},
		{Kind: "step", Step: "switch", Note: "switch", Plan: "plan-0"},
		{Kind: "resume", Plan: "plan-0"},
		result("report", 0, 0, 0),
	}}}
	s.add("rehearse", Call{Kind: Rehearse})
	s.add("cancel", Call{Kind: Cancel})
	s.add("cancel again", Call{Kind: Cancel})
	s.lengths[s.add("progress", Call{Kind: ReadProgress, Standing: &Standing{Halted: "cancelled"}})] = 2
	s.add("stopped", Call{
		Kind: ReadReport, Report: &Report{
			Resolvers: 3, Stopped: "cancelled", Phases: []Phase{{Step: "baseline", Unknown: 3}},
		},
	})
	s.add("switch", Call{Kind: Step, Phase: 1})
	s.lengths[s.add("last journal", Call{Kind: ReadJournal})] = final
	s.add("last report", Call{
		Kind: ReadReport, Report: &Report{Resolvers: 3, Phases: truth{}.Report(Inputs{}).Phases[:2], Seal: "seal"},
	})
	s.add("no notes", Call{Kind: ReadDeletions})
	s.add("delete", Call{Kind: Delete})
	s.add("gone", Call{Kind: ReadRun, Outcome: Refused})
	s.add("delete again", Call{Kind: Delete, Outcome: Refused})
	s.add("notes", Call{Kind: ReadDeletions, Deletions: []Deletion{{Note: "delete"}}})
	return s
}

func TestDoctoredStopsFail(t *testing.T) {
	tryDoctorings(t, stoppedStory, []doctoring{
		{"a run cancels itself", OnlyTime, "nobody asked to stop", func(s *story) { s.entry(2).Note = "" }},
		{"a cancellation is lost", Saved, "acknowledged", func(s *story) {
			s.drop(4, 4)
			s.drop(2, 2)
		}},
		{"a cancelled run is sealed", Stopped, "cancelled run", func(s *story) { s.drop(4, 4) }},
		{"a run resumes itself", Stopped, "resumes", func(s *story) { s.drop(3, 3); delete(s.calls, "switch") }},
		{"a report hides a cancellation", Saved, "at most 1", func(s *story) {
			s.calls["stopped"].Report.Stopped = ""
		}},
		{"the progress is stale", Saved, "at most 2", func(s *story) { s.delay("progress", "switch") }},
		{"the progress miscounts steps", Saved, "standing", func(s *story) { s.calls["progress"].Standing.Saved = 2 }},
		{"an incomplete run is said to be done", Saved, "standing", func(s *story) {
			s.calls["progress"].Standing.Fraction = 1
		}},
		{"a deleted run is read", Saved, "at most 6", func(s *story) { s.delay("last report", "delete") }},
		{"a last report is wrong", Identical, "fault-free report", func(s *story) {
			s.calls["last report"].Report.Phases[1].whole++
		}},
		{"a run goes before it is deleted", Saved, "at most 0", func(s *story) { s.delay("gone", "switch") }},
		{"the notes are stale", Saved, "at most 6", func(s *story) { s.delay("no notes", "delete") }},
		{"a note comes before its deletion", Saved, "at least 7", func(s *story) { s.delay("notes", "switch") }},
		{"a deletion leaves no note", Saved, "acknowledged", func(s *story) { s.calls["notes"].Deletions = nil }},
		{"a note blames another", Saved, "not by the operator", func(s *story) {
			s.calls["notes"].Deletions[0].Actor = "somebody"
		}},
		{"a refused deletion is saved", Final, "by the refused", func(s *story) {
			s.calls["delete"].Outcome = Refused
		}},
		{"a deleted run comes back", Stopped, "came back", func(s *story) {
			s.calls["notes"].Deletions = []Deletion{{Note: "delete"}, {Note: "delete again"}}
		}},
	})
}

func TestDoctoredStudiesFail(t *testing.T) {
	tryDoctorings(t, func() *story {
		s := honestStory()
		s.insert(10, result("report", 2, 2, 1))
		s.entry(10).Epoch = 2
		s.add("remedy", Call{Kind: Remedy, Answer: "the answer"})
		return s
	}, []doctoring{
		{"a remedy differs", Identical, "fault-free answer", func(s *story) { s.calls["remedy"].Answer = "another" }},
		{"a remedy is refused", Saved, "at most 0", func(s *story) { s.calls["remedy"].Outcome = Refused }},
	})
}

func TestDoctoredEditionsFail(t *testing.T) {
	tryDoctorings(t, func() *story {
		s := honestStory()
		s.add("none", Call{Kind: ReadStudy})
		s.add("first", Call{Kind: KeepStudy, Edition: 1})
		s.add("old", Call{Kind: ReadStudy, Edition: 1})
		s.add("second", Call{Kind: KeepStudy, Edition: 2, Outcome: Unknown})
		s.add("new", Call{Kind: ReadStudy, Edition: 2})
		return s
	}, []doctoring{
		{"an acknowledged study is lost", Kept, "has lost", func(s *story) { s.delay("none", "first") }},
		{"a study that was read is lost", Kept, "has lost", func(s *story) { s.delay("old", "new") }},
		{"a study comes from nowhere", Kept, "nobody had sent", func(s *story) { s.calls["old"].Edition = 2 }},
		{"a study is refused", OnlyTime, "refused", func(s *story) { s.calls["first"].Outcome = Refused }},
		{"a study's document is missing", OnlyTime, "refused", func(s *story) { s.calls["new"].Outcome = Refused }},
	})
}

func TestDoctoredRevocationsFail(t *testing.T) {
	tryDoctorings(t, func() *story {
		s := honestStory()
		s.add("welcome", Call{Kind: Visit, Guest: "eve"})
		s.add("empty list", Call{Kind: ReadRevocations})
		s.add("first try", Call{Kind: Revoke, Guest: "eve", Outcome: Unknown})
		s.add("list", Call{Kind: ReadRevocations, Revoked: []string{"eve"}})
		s.add("second try", Call{Kind: Revoke, Guest: "eve"})
		s.add("shut out", Call{Kind: Visit, Guest: "eve", Outcome: Refused})
		return s
	}, []doctoring{
		{"a revoked guest is let in", ShutOut, "let in", func(s *story) { s.calls["shut out"].Outcome = Done }},
		{"a guest is shut out early", OnlyTime, "before anybody", func(s *story) {
			s.calls["welcome"].Outcome = Refused
		}},
		{"a revocation is lost", ShutOut, "has lost", func(s *story) { s.delay("empty list", "second try") }},
		{"a listed revocation is lost", ShutOut, "has lost", func(s *story) { s.delay("empty list", "list") }},
		{"a revocation comes from nowhere", ShutOut, "was listed", func(s *story) { s.delay("list", "welcome") }},
		{"a revocation is refused", OnlyTime, "refused", func(s *story) { s.calls["second try"].Outcome = Refused }},
	})
}
