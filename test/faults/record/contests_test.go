package record

import (
	"maps"
	"slices"
	"testing"
)

// tryContest checks that a story passes as told, and fails with each doctoring.
func tryContest(t *testing.T, tell func(*story), doctorings []doctoring) {
	t.Helper()
	check := func(doctor func(*story)) []Violation {
		s := &story{calls: map[string]*Call{}}
		tell(s)
		doctor(s)
		return CheckContests(slices.Collect(maps.Values(s.calls)))
	}
	if violations := check(func(*story) {}); violations != nil {
		t.Fatal(violations)
	}
	for _, d := range doctorings {
		d.expect(t, check(d.doctor))
	}
}

// read adds a read of the journal of the run with a seed, which shows the writes of the named calls.
func (s *story) read(name string, seed uint64, writes ...string) {
	s.add(name, Call{Kind: ReadJournal, Journal: &Journal{Entries: []Entry{{Kind: "register", Seed: seed}}}})
	for _, write := range writes {
		s.show(name, write)
	}
}

// show makes a read of the journal show one more write.
func (s *story) show(read, write string) {
	journal := s.calls[read].Journal
	journal.Entries = append(journal.Entries, Entry{Kind: entryKinds[s.calls[write].Kind], Note: s.calls[write].Note})
}

// repeat adds a copy of a request.
func (s *story) repeat(name, original string) { s.add(name, *s.calls[original]).Note = original }

func TestDoctoredNamesakesFail(t *testing.T) {
	first := Inputs{Seed: 1}
	tryContest(t, func(s *story) {
		s.add("waiter", Call{Kind: Rehearse, Inputs: first, Outcome: Done, ExitCode: 3}).Answered = never - 1
		s.add("step", Call{Kind: Step, Phase: 1, Inputs: first, Request: "a"})
		s.add("same step", Call{Kind: Step, Phase: 1, Inputs: first, Request: "b"})
		s.read("journal", 1, "step")
		s.calls["journal"].Journal.Entries[0].Note = "waiter"
		s.add("delete", Call{Kind: Delete, Inputs: first})
		s.add("rival", Call{Kind: Delete, Inputs: first})
		s.add("loser", Call{Kind: Delete, Inputs: first, Outcome: Refused})
		s.add("namesake", Call{Kind: Rehearse, Inputs: Inputs{Seed: 2}})
		s.repeat("late copy", "same step")
		s.add("late amendment", Call{Kind: Amend, Inputs: first, Request: "c", Outcome: Refused})
		s.read("last journal", 2)
		s.add("notes", Call{Kind: ReadDeletions, Deletions: []Deletion{{Note: "delete"}}})
	}, []doctoring{
		{"a waiter prints its namesake's report", Identity, "report of seed 2", func(s *story) {
			s.calls["waiter"].Outcome, s.calls["waiter"].Report = Done, &Report{Seed: 2}
		}},
		{"a waiter that saved its run exits with 2", Final, "yet it is saved", func(s *story) {
			s.calls["waiter"].Outcome, s.calls["waiter"].ExitCode = Refused, 2
		}},
		{"an answered request acts on a namesake", Identity, "another run", func(s *story) {
			s.show("last journal", "late copy")
		}},
		{"a late write acts on a namesake", Identity, "another run", func(s *story) {
			s.calls["late amendment"].Outcome = Done
			s.show("last journal", "late amendment")
		}},
		{"an answered request acts later", Final, "after it had been answered", func(s *story) {
			s.read("later", 1, "step", "same step")
		}},
		{"a request acts twice", Final, "twice", func(s *story) { s.show("journal", "step") }},
		{"a repeat gets another answer", Final, "two answers", func(s *story) {
			s.calls["late copy"].Outcome = Refused
		}},
		{"a step is lost", Saved, "lacks it", func(s *story) { s.read("later", 1) }},
		{"one of two deletions panics", OnlyTime, "broken", func(s *story) { s.calls["rival"].Outcome = Broken }},
		{"a deletion takes the namesake", Identity, "second deletion", func(s *story) {
			s.calls["notes"].Deletions = []Deletion{{Note: "delete"}, {Note: "rival"}}
		}},
		{"a refused deletion is saved", Final, "yet it is saved", func(s *story) {
			s.calls["notes"].Deletions[0].Note = "loser"
		}},
		{"all deletions are refused", Stopped, "no deletion", func(s *story) {
			s.calls["delete"].Outcome, s.calls["rival"].Outcome = Refused, Refused
			s.calls["notes"].Deletions = nil
		}},
		{"a namesake is refused", OnlyTime, "no reason", func(s *story) { s.calls["namesake"].Outcome = Refused }},
		{"a namesake vanishes", OnlyTime, "no reason", func(s *story) {
			s.add("gone", Call{Kind: ReadJournal, Outcome: Refused})
		}},
	})
}

func TestDoctoredWritesOfRevokedKeysFail(t *testing.T) {
	tryContest(t, func(s *story) {
		s.add("step", Call{Kind: Step, Phase: 1, Actor: "eve", Outcome: Unknown})
		s.add("stuck", Call{Kind: Amend, Actor: "eve", Outcome: Unknown})
		s.add("revoke", Call{Kind: Revoke, Guest: "eve", Outcome: Unknown})
		s.add("list", Call{Kind: ReadRevocations, Revoked: []string{"eve"}})
		s.read("journal", 0, "step")
		s.add("shut out", Call{Kind: Amend, Actor: "eve", Outcome: Refused, Message: "was revoked"})
		s.read("last journal", 0, "step")
	}, []doctoring{
		{"a saved step exits with 3", Final, "yet it is saved", func(s *story) { s.calls["step"].Outcome = Refused }},
		{"a write that was on its way is saved", ShutOut, "after its key", func(s *story) {
			s.show("last journal", "stuck")
		}},
		{"a new write is saved", ShutOut, "after its key", func(s *story) {
			s.calls["shut out"].Outcome = Done
			s.show("last journal", "shut out")
		}},
		{"a key is shut out early", OnlyTime, "no reason", func(s *story) { s.delay("shut out", "step") }},
	})
}

func TestDoctoredRacesToRecordFail(t *testing.T) {
	tryContest(t, func(s *story) {
		s.add("winner", Call{Kind: Step, Phase: 1, Actual: true})
		s.add("loser", Call{Kind: Step, Phase: 1, Actual: true, Outcome: Refused})
		s.read("journal", 0, "winner")
	}, []doctoring{
		{"both succeed, and a note is lost", Saved, "lacks it", func(s *story) { s.calls["loser"].Outcome = Done }},
		{"both are refused", OnlyTime, "no reason", func(s *story) {
			s.calls["winner"].Outcome = Refused
			s.read("journal", 0)
		}},
	})
}

func TestDoctoredSweepsFail(t *testing.T) {
	tryContest(t, func(s *story) {
		s.add("sweep", Call{Kind: Sweep, Outcome: Refused, ExitCode: 3}).Answered = never - 1
		s.add("cancel", Call{Kind: Cancel})
	}, []doctoring{
		{"a cancelled sweep runs to its end", Stopped, "went on", func(s *story) { s.calls["sweep"].Outcome = Done }},
		{"a cancelled sweep has to be killed", Stopped, "went on", func(s *story) {
			s.calls["sweep"].Outcome, s.calls["sweep"].ExitCode = Unknown, -1
		}},
		{"a sweep cancels itself", OnlyTime, "no reason", func(s *story) { delete(s.calls, "cancel") }},
	})
}

func TestDoctoredCrowdsFail(t *testing.T) {
	tryContest(t, func(s *story) {
		s.add("first try", Call{Kind: Rehearse, Outcome: Unknown})
		s.add("oldest", Call{Kind: Rehearse, Report: truth{}.Report(Inputs{})})
	}, []doctoring{
		{"a run is blamed for the others' memory", Fits, "budget", func(s *story) {
			s.calls["oldest"].Report.Stopped = "it needs more memory than the budget"
		}},
		{"a run is halted, and a repeat resumes it", Fits, "was halted", func(s *story) {
			entries := []Entry{{Kind: "register"}, {Kind: "halt"}}
			s.add("journal", Call{Kind: ReadJournal, Journal: &Journal{Entries: entries}})
		}},
		{"a run never finishes", Fits, "never", func(s *story) {
			s.add("oldest", Call{Kind: Rehearse, Outcome: Unknown, ExitCode: -1})
		}},
	})
}

func TestDoctoredRecordsOfForgetfulReplicasFail(t *testing.T) {
	for _, d := range []doctoring{
		{"an empty disk answers", Saved, "at most 0", func(s *story) { s.delay("missing", "last journal") }},
		{"an old disk answers", Saved, "at most 4", func(s *story) { s.delay("early journal", "revoke") }},
		{"an old disk votes, and the last step gives way to another write", OneChain, "another client", func(s *story) {
			s.add("other", Call{Kind: Amend, Inputs: Inputs{Population: Keep}})
			s.drop(9, 9)
			s.insert(9, Entry{Kind: "amend", Note: "other", Plan: "plan-0"})
			s.add("after the election", Call{Kind: ReadJournal, Journal: chain("run", s.journals["run"])})
		}},
	} {
		s := honestStory()
		s.publish()
		d.doctor(s)
		d.expect(t, s.check())
	}
}
