package record

import (
	"slices"
	"testing"
)

var gated = Script{Phases: []string{"baseline", "revoke"}, Irreversible: []bool{false, true}}

// approvedStep is a sound record: a step is refused, and then saved with an approval.
func approvedStep() []*Call {
	entries := []Entry{
		{Kind: "register", Actual: true},
		{Kind: "approval", Actor: "bob", Note: "b", Approves: "seal", Reason: "why"},
		{Kind: "report"},
		{Kind: "step", Step: "revoke", Actor: "ann", Note: "c", Reason: "why", Approvers: []string{"bob"}},
	}
	calls := []*Call{
		{Kind: Step, Actor: "ann", Note: "a", Due: Refused, Outcome: Refused},
		{Kind: Approve, Actor: "bob", Note: "b", Due: Done, Outcome: Done},
		{Kind: Step, Actor: "ann", Note: "c", Outcome: Done, Saw: &Report{Seal: "seal"}},
		{Kind: ReadJournal, Outcome: Done, Journal: &Journal{Entries: entries}},
	}
	for _, call := range calls {
		call.Run = "real"
	}
	return calls
}

func expectBroken(t *testing.T, name string, violations []Violation, promise Promise) {
	t.Helper()
	if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise == promise }) {
		t.Errorf("%s: %q is not reported as broken", name, promise)
	}
}

func TestDoctoredApprovalsAreRejected(t *testing.T) {
	if violations := CheckApprovals(approvedStep(), gated, 1); len(violations) > 0 {
		t.Fatal(violations)
	}
	expectBroken(t, "too few", CheckApprovals(approvedStep(), gated, 2), Seconded)
	for name, test := range map[string]struct {
		breaks Promise
		doctor func([]*Call, []Entry)
	}{
		"not as due":     {Seconded, func(c []*Call, _ []Entry) { c[1].Due = Refused }},
		"one's own":      {Seconded, func(c []*Call, e []Entry) { c[1].Actor, e[1].Actor = "ann", "ann" }},
		"another seal":   {Seconded, func(_ []*Call, e []Entry) { e[1].Approves = "other" }},
		"another reason": {Seconded, func(_ []*Call, e []Entry) { e[1].Reason = "whim" }},
		"amended":        {Seconded, func(_ []*Call, e []Entry) { e[2].Kind = "amend" }},
		"recovered":      {Seconded, func(_ []*Call, e []Entry) { e[2].Kind = "recovery" }},
		"void":           {Seconded, func(_ []*Call, e []Entry) { e[2].Kind, e[2].Approvers = "void", e[3].Approvers }},
		"names another":  {Seconded, func(_ []*Call, e []Entry) { e[3].Approvers = []string{"cy"} }},
		"refused, saved": {Final, func(_ []*Call, e []Entry) { e[3].Note = "a" }},
		"lost":           {Saved, func(_ []*Call, e []Entry) { e[1].Note = "" }},
		"never ends":     {OnlyTime, func(c []*Call, _ []Entry) { c[3].Outcome = Unknown }},
	} {
		calls := approvedStep()
		test.doctor(calls, calls[3].Journal.Entries)
		expectBroken(t, name, CheckApprovals(calls, gated, 1), test.breaks)
	}
}
