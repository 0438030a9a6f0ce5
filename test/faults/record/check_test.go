package record

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// The made-up rollover has three resolvers. Its odd plans move the irreversible step, and plans 2 and 3
// have limits, which only plan 2 meets.
var script = Script{
	Phases: []string{"baseline", "switch", "revoke"}, Irreversible: []bool{false, false, true}, Movable: []int{2},
}

type truth struct{}

func (truth) Identify(planHash, _ string) (plan, population int, ok bool) {
	plan = slices.Index([]string{"plan-0", "plan-1", "plan-2", "plan-3"}, planHash)
	return plan, 0, plan >= 0
}

func (truth) Report(in Inputs) *Report {
	report := &Report{Resolvers: 3}
	for phase, step := range script.Phases {
		digest := fmt.Sprint(step, "-", min(phase, in.Plan%2))
		decision := map[bool]string{true: "go"}[in.Plan == 2 || in.Plan == 3 && phase == 0]
		report.Phases = append(report.Phases, Phase{
			Step: step, Complete: true, Validates: 2, Fails: 1, Digest: digest, Decision: decision,
		})
	}
	return report
}

func (truth) Export(Inputs, int) *Export { return export("a validates", "b validates", "c fails") }

func (truth) Answer(Kind, Inputs) string { return "the answer" }

// export reads rows of an id, a verdict and an optional cause.
func export(rows ...string) *Export {
	text := "resolver,group,owner,phase,verdict,cause,,,,,,\n"
	for _, row := range rows {
		cells := append(strings.Fields(row), "")
		text += fmt.Sprintf("%s,,,,%s,%s,,,,,,\n", cells[0], cells[1], cells[2])
	}
	e, err := ReadExport(strings.NewReader(text))
	if err != nil {
		panic(err)
	}
	return e
}

// story is a record that a test doctors. Its calls follow one another without overlap.
type story struct {
	calls    map[string]*Call
	journals map[string][]Entry
	lengths  map[*Call]int // of the journal that a call read
}

const final = -1

// honestStory has a step that is refused, an amendment that closes the gate, and a branch.
func honestStory() *story {
	report := func(step string, plan int, digest string) Entry {
		return Entry{Kind: "report", Step: step, Plan: fmt.Sprint("plan-", plan), Seal: Seal{Digest: digest}, Epoch: 2}
	}
	s := &story{calls: map[string]*Call{}, lengths: map[*Call]int{}, journals: map[string][]Entry{
		"run": {
			{Kind: "register", Note: "rehearse", Plan: "plan-0"},
			report("baseline", 0, "baseline-0"),
			{Kind: "step", Step: "switch", Note: "switch", Plan: "plan-0"},
			report("switch", 0, "switch-0"),
			{Kind: "safe-point", Step: "revoke", Plan: "plan-0", Seal: Seal{Digest: "switch-0"}},
			{Kind: "amend", Note: "amend", Plan: "plan-1", Supersedes: []int{4, 5}},
			report("switch", 1, "switch-1"),
			{Kind: "safe-point", Step: "revoke", Plan: "plan-1", Seal: Seal{Digest: "switch-1"}},
			{Kind: "step", Step: "revoke", Note: "revoke", Plan: "plan-1"},
		},
		"twig": {{Kind: "branch", Note: "branch", Plan: "plan-0", Parent: "run"}},
	}}
	sealed := truth{}.Report(Inputs{Plan: 1}).Phases
	partial := []Phase{sealed[0], {Step: "switch", Unknown: 3}}

	s.add("missing", Call{Kind: ReadReport, Outcome: Refused})
	s.add("rehearse", Call{Kind: Rehearse})
	s.add("switch", Call{Kind: Step, Phase: 1})
	s.add("repeat", Call{Kind: Step, Phase: 1})
	s.lengths[s.add("early journal", Call{Kind: ReadJournal})] = 4
	s.add("amend", Call{Kind: Amend, Inputs: Inputs{Plan: 1, Population: Keep}})
	s.add("too soon", Call{Kind: Step, Phase: 2, Outcome: Refused})
	s.add("partial", Call{Kind: ReadReport, Report: &Report{Resolvers: 3, Phases: partial}})
	s.add("partial export", Call{
		Kind: ReadVerdicts, Phase: 1, Export: export("a unknown not-computed", "b unknown not-computed",
			"c unknown not-computed"),
	})
	s.add("complete", Call{Kind: ReadReport, Report: &Report{Resolvers: 3, Phases: sealed[:2], Seal: "seal"}})
	s.add("export", Call{Kind: ReadVerdicts, Phase: 1, Export: export("c fails", "a validates", "b validates")})
	s.add("revoke", Call{Kind: Step, Phase: 2})
	s.add("branch", Call{Kind: Branch, Run: "twig", Parent: "run", Phase: 1})
	s.lengths[s.add("twig's journal", Call{Kind: ReadJournal, Run: "twig"})] = final
	s.lengths[s.add("last journal", Call{Kind: ReadJournal})] = final
	return s
}

func (s *story) add(name string, call Call) *Call {
	call.Client, call.Note = name, name
	call.Outcome = cmp.Or(call.Outcome, Done)
	if call.Guest == "" && call.Kind != ReadRevocations {
		call.Run = cmp.Or(call.Run, "run")
	}
	call.Sent = time.Duration(len(s.calls)) * time.Minute
	call.Answered = call.Sent + time.Second
	s.calls[name] = &call
	return &call
}

func (s *story) entry(seq int) *Entry { return &s.journals["run"][seq-1] }

func (s *story) drop(first, last int) {
	s.journals["run"] = slices.Delete(s.journals["run"], first-1, last)
}

func (s *story) insert(seq int, entry Entry) {
	s.journals["run"] = slices.Insert(s.journals["run"], seq-1, entry)
}

// delay moves a call to just after another.
func (s *story) delay(name, after string) {
	s.calls[name].Sent = s.calls[after].Answered + time.Second
	s.calls[name].Answered = s.calls[name].Sent + time.Second
}

// chain numbers and hashes entries, so that a doctored journal is not caught by its hashes alone.
func chain(run string, entries []Entry) *Journal {
	journal, previous := &Journal{}, ""
	for i, entry := range entries {
		entry.Seq, entry.Hash = i+1, ""
		entry.text = text(entry)
		entry.Hash = entry.link(run, previous)
		entry.text, previous = text(entry), entry.Hash
		journal.Entries = append(journal.Entries, entry)
		if entry.Kind == "safe-point" {
			journal.LastSafePoint = entry.Step
		}
	}
	return journal
}

func text(entry Entry) string {
	data, err := json.Marshal(entry)
	if err != nil {
		panic(err)
	}
	return string(data)
}

// publish gives each reader its journal, or the head of that.
func (s *story) publish() {
	entries := chain("run", s.journals["run"]).Entries
	if twig := s.journals["twig"]; twig != nil {
		twig[0].ParentHead = cmp.Or(twig[0].ParentHead, entries[len(entries)-1].Hash)
	}
	for call, length := range s.lengths {
		if call.Standing != nil {
			call.Standing.Head = entries[length-1].Hash
			continue
		}
		entries := s.journals[call.Run]
		if length != final {
			entries = entries[:length]
		}
		call.Journal = chain(call.Run, entries)
	}
}

func (s *story) check() []Violation {
	return Check(slices.Collect(maps.Values(s.calls)), script, truth{})
}

func TestHonestRecordsPass(t *testing.T) {
	for name, vary := range map[string]func(*story){
		"as told": func(*story) {},
		"a step is saved long after its client gave up": func(s *story) {
			s.delay("revoke", "too soon")
			s.calls["revoke"].Outcome = Unknown
		},
		"a branch is saved long after its client gave up": func(s *story) {
			s.delay("branch", "repeat")
			s.calls["branch"].Outcome = Unknown
		},
		"a step whose client gave up is never saved": func(s *story) {
			s.calls["revoke"].Outcome = Unknown
			s.drop(9, 9)
		},
		"a step is refused with a colleague's copy": func(s *story) {
			call := s.add("colleague", Call{
				Kind: Step, Phase: 2, Outcome: Refused, Message: "has been refused or withdrawn",
			})
			s.calls["too soon"].Answered = s.calls["export"].Answered
			call.Sent, call.Answered = s.calls["export"].Sent, s.calls["export"].Answered
		},
		"a slow read returns an old journal": func(s *story) { s.calls["early journal"].Answered = time.Hour },
		"many slow readers overlap": func(s *story) {
			for i := range 60 {
				call := s.add(fmt.Sprint("reader ", i), Call{Kind: ReadJournal})
				call.Sent, call.Answered = time.Duration(i), time.Hour
				s.lengths[call] = 4 - i/15
			}
		},
	} {
		s := honestStory()
		vary(s)
		s.publish()
		if violations := s.check(); violations != nil {
			t.Errorf("%s: %v", name, violations)
		}
	}
}

type doctoring struct {
	name    string
	promise Promise
	says    string
	doctor  func(*story)
}

func (d doctoring) expect(t *testing.T, violations []Violation) {
	t.Helper()
	if !slices.ContainsFunc(violations,
		func(v Violation) bool { return v.Promise == d.promise && strings.Contains(v.Detail, d.says) }) {
		t.Errorf("%s: want %q with %q, got %v", d.name, d.promise, d.says, violations)
	}
}

func TestDoctoredJournalsFail(t *testing.T) {
	for _, d := range []doctoring{
		{"a saved step vanishes", Saved, "acknowledged", func(s *story) { s.drop(9, 9) }},
		{"a step is saved twice", Saved, "not the next step", func(s *story) { s.insert(4, *s.entry(3)) }},
		{"a step is skipped", Saved, "not the next step", func(s *story) { s.entry(3).Step = "revoke" }},
		{"a step saves itself", Saved, "nobody asked", func(s *story) { s.entry(3).Note = "" }},
		{"a step has another actor", Saved, "its operator", func(s *story) { s.entry(3).Actor = "somebody" }},
		{"a refused step is saved", Saved, "the refused", func(s *story) { s.entry(9).Note = "too soon" }},
		{"an amendment is applied twice", Saved, "a second time", func(s *story) { s.insert(7, *s.entry(6)) }},
		{"an amendment moves a saved step", Saved, "rewrites", func(s *story) {
			s.add("late", Call{Kind: Amend, Inputs: Inputs{Population: Keep}})
			s.insert(10, Entry{Kind: "amend", Note: "late", Plan: "plan-0"})
		}},
		{"a plan comes from nowhere", Saved, "nobody sent", func(s *story) { s.entry(6).Plan = "other" }},
		{"a step changes the plan", Saved, "without an amendment", func(s *story) { s.entry(3).Plan = "plan-1" }},
		{"a run registers itself", Saved, "begins a run", func(s *story) { s.entry(1).Note = "" }},
		{"a run has another seed", Saved, "other inputs", func(s *story) { s.calls["rehearse"].Inputs.Seed++ }},
		{"a rehearsal goes too far", Saved, "aims further", func(s *story) {
			s.insert(2, Entry{Kind: "target", Through: "revoke", Plan: "plan-0"})
		}},
		{"an amendment saves another plan", Saved, "not the amendment", func(s *story) {
			s.calls["amend"].Inputs.Plan = 3
		}},
		{"a report comes before its step", Saved, "is not saved", func(s *story) { s.drop(3, 3) }},
		{"a rehearsal has a forecast", Saved, "forecasts no step", func(s *story) {
			s.insert(3, result("forecast", 1, 1, 0))
		}},
		{"an acknowledged amendment vanishes", Saved, "acknowledged", func(s *story) {
			s.add("lost", Call{Kind: Amend, Inputs: Inputs{Plan: 3, Population: Keep}})
		}},
		{"a rehearsal of another plan is acknowledged", Saved, "acknowledged", func(s *story) {
			s.add("lost", Call{Kind: Rehearse, Inputs: Inputs{Plan: 3}})
		}},
		{"a digest is wrong", Identical, "fault-free digest", func(s *story) { s.entry(2).Seal.Digest = "other" }},
		{"a stale result is sealed", Identical, "fault-free digest", func(s *story) {
			s.entry(7).Seal = s.entry(4).Seal
		}},
		{"a phase is sealed twice", Counted, "a second time", func(s *story) { s.insert(3, *s.entry(2)) }},
		{"the gate is open", Gated, "incomplete report", func(s *story) { s.drop(7, 8) }},
		{"there is no safe point", Gated, "no current safe point", func(s *story) { s.drop(8, 8) }},
		{"a safe point comes early", Gated, "does not rest", func(s *story) { s.drop(7, 7) }},
		{"an amendment keeps an old report", Gated, "outdated", func(s *story) { s.entry(6).Supersedes = nil }},
		{"an amendment keeps an old safe point", Gated, "no current safe point", func(s *story) {
			s.entry(6).Supersedes = []int{4}
			s.drop(8, 8)
		}},
		{"a deposed coordinator writes", OneChain, "deposed", func(s *story) { s.entry(7).Epoch = 1 }},
		{"a branch has no root", OneChain, "parent's history", func(s *story) {
			s.journals["twig"][0].ParentHead = "other"
		}},
		{"an alarm stops the run", OnlyTime, "of a kind", func(s *story) {
			s.insert(10, Entry{Kind: "alarm", Plan: "plan-1"})
		}},
	} {
		s := honestStory()
		d.doctor(s)
		s.publish()
		d.expect(t, s.check())
	}
}

func TestDoctoredAnswersFail(t *testing.T) {
	for _, d := range []doctoring{
		{"a journal is stale", Saved, "at most 4", func(s *story) { s.delay("early journal", "amend") }},
		{"a refused step's first copy is saved later", Final, "and yet the earlier", func(s *story) {
			s.delay("revoke", "repeat")
			s.calls["revoke"].Outcome = Unknown
		}},
		{"a step's first copy is saved long after its repeat succeeded", Saved, "at least 9", func(s *story) {
			s.delay("revoke", "too soon")
			s.calls["revoke"].Outcome = Unknown
			s.add("again", Call{Kind: Step, Phase: 2})
			s.delay("again", "revoke")
		}},
		{"the gate's report has no seal", Identical, "fault-free report", func(s *story) {
			s.calls["complete"].Report.Seal = ""
		}},
		{"a partial report has a seal", Identical, "fault-free report", func(s *story) {
			s.calls["partial"].Report.Seal = "seal"
		}},
		{"a no-go is told in vain", Certain, "does not come", func(s *story) {
			s.calls["partial"].Report.CertainNoGo = &Outlook{Step: "switch"}
		}},
		{"a partial report is a go", Gated, "is a go", func(s *story) { s.calls["partial"].Report.Decision = "go" }},
		{"a step is refused with a copy that was answered before", Saved, "at most 6", func(s *story) {
			s.add("colleague", Call{Kind: Step, Phase: 2, Outcome: Refused, Message: "has been refused or withdrawn"})
			s.delay("colleague", "complete")
		}},
		{"a step is refused with a copy that succeeded", Saved, "at most 0", func(s *story) {
			call := s.add("colleague", Call{
				Kind: Step, Phase: 1, Outcome: Refused, Message: "has been refused or withdrawn",
			})
			call.Sent, call.Answered = s.calls["switch"].Sent, s.calls["switch"].Answered
		}},
		{"a report is stale", Saved, "at most 6", func(s *story) { s.delay("partial", "complete") }},
		{"a refusal is stale", Saved, "at most 6", func(s *story) { s.delay("too soon", "complete") }},
		{"a run vanishes", Saved, "at most 0", func(s *story) { s.delay("missing", "switch") }},
		{"a step is seen before it is sent", Saved, "at most 8", func(s *story) {
			s.calls["last journal"].Sent = s.calls["export"].Sent
			s.calls["last journal"].Answered = s.calls["export"].Answered
		}},
		{"a branch is seen before its parent got that far", Saved, "at least 9", func(s *story) {
			s.delay("branch", "switch")
			s.calls["branch"].Outcome = Unknown
			s.delay("twig's journal", "repeat")
		}},
		{"history forks", OneChain, "another client", func(s *story) {
			s.entry(4).Epoch++
			s.calls["early journal"].Journal = chain("run", s.journals["run"][:4])
		}},
		{"an entry is edited", OneChain, "hash chain", func(s *story) {
			entry := &s.calls["last journal"].Journal.Entries[6]
			entry.text = strings.Replace(entry.text, `"actor":""`, `"actor":"somebody"`, 1)
		}},
		{"the last safe point is wrong", Gated, "last safe point", func(s *story) {
			s.calls["last journal"].Journal.LastSafePoint = ""
		}},
		{"a result counts twice", Counted, "4 of 3", func(s *story) {
			s.calls["complete"].Report.Phases[1].Validates++
		}},
		{"a partial report drops a resolver", Counted, "2 of 3", func(s *story) {
			s.calls["partial"].Report.Phases[1].Unknown--
		}},
		{"a partial report guesses", Identical, "fault-free report", func(s *story) {
			s.calls["partial"].Report.Phases[1] = Phase{Step: "switch", Validates: 3}
		}},
		{"a report differs beyond its counts", Identical, "fault-free report", func(s *story) {
			s.calls["complete"].Report.Phases[1].whole++
		}},
		{"an id is exported twice", Counted, "Distinct:2", func(s *story) {
			s.calls["export"].Export = export("a validates", "a validates", "c fails")
		}},
		{"an export is cut short", Identical, "fault-free export", func(s *story) {
			s.calls["export"].Export = export("a validates", "b validates")
		}},
		{"two resolvers swap verdicts", Identical, "fault-free export", func(s *story) {
			s.calls["export"].Export = export("a fails", "b validates", "c validates")
		}},
		{"a repeated step is refused", Saved, "at most 0", func(s *story) { s.calls["repeat"].Outcome = Refused }},
		{"an amendment is refused", Saved, "at most 0", func(s *story) {
			s.add("again", Call{Kind: Amend, Inputs: Inputs{Plan: 1, Population: Keep}, Outcome: Refused})
		}},
		{"an export is refused", Saved, "at most 2", func(s *story) { s.calls["export"].Outcome = Refused }},
		{"a repeated rehearsal is refused", OnlyTime, "no reason", func(s *story) {
			s.add("again", Call{Kind: Rehearse, Outcome: Refused})
		}},
		{"a repeated branch is refused", Saved, "at most 0", func(s *story) {
			s.add("again", Call{Kind: Branch, Run: "twig", Parent: "run", Phase: 1, Outcome: Refused})
		}},
		{"a command breaks", OnlyTime, "broken", func(s *story) { s.calls["repeat"].Outcome = Broken }},
	} {
		s := honestStory()
		s.publish()
		d.doctor(s)
		d.expect(t, s.check())
	}
}
