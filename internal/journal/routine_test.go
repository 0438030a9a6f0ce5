package journal_test

import (
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

func (r rollover) amendAs(amend journal.Amend, inputs journal.Inputs) journal.Run {
	amend.Outline, amend.After = outline(inputs), r.run().Position()
	must.Have(r.apply(journal.Command{Amend: &amend}))
	return r.sealAll(report.Go)
}

func TestAnAmendmentThatNobodyClassedNeedsAReasonAtTheNextIrreversibleStep(t *testing.T) {
	const plan = "revoke!,destroy!"
	r := newRollover(journal.CommandFormat, plan)
	r.sealAll(report.Go)
	moved := journal.Amend{Changes: []string{"moved the end from a to b"}}
	run := r.amendAs(moved, journal.Inputs{Plan: plan, Population: "other", Model: "7"})
	if err := r.revoke(run.Approval); err == nil || !strings.Contains(err.Error(), "not routine") {
		t.Fatalf("got %v", err)
	}
	step := journal.Step{
		ID: "revoke", After: run.Position(), PerformedAt: time.Unix(1, 0), Approval: run.Approval, Reason: "agreed",
	}
	must.Have(r.apply(journal.Command{Step: &step}))
	run = r.sealAll(report.Go)
	if r.objections(run) != "" || len(run.Amendments) != 1 || !run.Amendments[0].NotRoutine {
		t.Errorf("after the reason, the gate says %q and the report lists %v", r.objections(run), run.Amendments)
	}
}

func TestAnEarlierReleasesAmendmentIsRoutineOnlyIfItsEntryShowsThat(t *testing.T) {
	const observed = "brought newer observations of 3 resolvers"
	for _, c := range []struct {
		loosens, changes, reason string
		routine                  bool
	}{
		{changes: observed + "; moved revoke from 2027-01-01 to 2027-02-01", routine: true},
		{changes: "moved the end from 2027-01-01 to 2027-02-01; set other limits", routine: true},
		{loosens: "dropped 5 of 1,000 users", changes: "changed the owner, users of 2 resolvers", routine: true},
		{},
		{loosens: "dropped 5 of 1,000 users"},
		{changes: observed + "; added 1 resolver"},
		{changes: "changed the users, group of 1 resolver"},
		{changes: "changed the users of 1 resolver", reason: "a retraction"},
		{changes: "changed the sites"},
		{loosens: "raised the limit after from 1h to 2h", changes: observed},
	} {
		phrases := func(text string) []string {
			return strings.FieldsFunc(strings.ReplaceAll(text, "; ", ";"), func(r rune) bool { return r == ';' })
		}
		r, inputs := newRollover(6, "revoke!"), journal.Inputs{Plan: "revoke!", Population: "other"}
		r.sealAll(report.Go)
		r.amendAs(journal.Amend{Loosens: phrases(c.loosens), Changes: phrases(c.changes), Reason: c.reason}, inputs)
		r.format, inputs.Model = journal.CommandFormat, "7"
		run := r.amendAs(journal.Amend{Routine: true}, inputs)
		isListed := len(run.Amendments) == 1 && run.Amendments[0].NotRoutine
		if err := r.revoke(run.Approval); (err == nil) != c.routine || isListed == c.routine {
			t.Errorf("%+v: the step gives %v, and the report lists %v", c, err, run.Amendments)
		}
	}
}
