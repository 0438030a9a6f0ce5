package journal_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

func TestAnOlderReplicasIrreversibleStepIsWithdrawn(t *testing.T) {
	const older = journal.CommandFormat - 1
	r := newRollover(older, "publish,revoke!")
	step := func(id, requestID string) []byte {
		return must.Have(json.Marshal(journal.Command{
			Format: older, Run: "real", Note: "note", RequestID: requestID, Step: &journal.Step{
				ID: id, After: r.run().Position(), PerformedAt: time.Unix(1, 0), Approval: r.run().Approval,
			},
		}))
	}
	outcome := func(command []byte) error { return r.Apply(command).(journal.Outcome).Err }
	veto := func(command []byte, sure bool) []byte {
		substitute, said := r.Veto(command)
		if said != sure {
			t.Errorf("sure is %t for %s", said, command)
		}
		return substitute
	}
	r.sealAll(report.Go)
	if publish := step("publish", "a"); veto(publish, true) != nil || outcome(publish) != nil {
		t.Fatal("a reversible step was not saved")
	}

	r.sealAll(report.Go)
	revoke := step("revoke", "b")
	if _, sure := journal.NewLedger().Veto(revoke); sure {
		t.Error("a ledger that has yet to hear of the run is sure")
	}
	for _, command := range [][]byte{veto(revoke, false), revoke} { // A late copy may reach an older leader.
		if err := outcome(command); !errors.Is(err, journal.ErrWithdrawn) {
			t.Errorf("got %v for %s", err, command)
		}
	}
	if r.run().Saved != 1 || r.Format() != older {
		t.Errorf("%d steps are saved, in format %d", r.run().Saved, r.Format())
	}

	repeat := step("revoke", "c")
	must.Have(0, outcome(step("revoke", "before-the-upgrade")))
	if veto(repeat, false) != nil {
		t.Error("the repeat of a saved step was vetoed")
	}
}

// olderRecord has saved its revocation with a reason, under the last release.
func olderRecord(turned bool) rollover {
	r := rollover{journal.NewLedger(), journal.CommandFormat - 1}
	first := outline(journal.Inputs{Plan: "revoke!,destroy!", Population: "first"})
	must.Have(r.apply(journal.Command{Register: &journal.Register{Outline: first, Actual: true}}))
	must.Have(r.apply(journal.Command{Claim: &journal.Claim{Coordinator: "c1"}}))
	if turned {
		r.sealAll(report.NoGo)
		r.amend(first.Plan, "second")
	}
	run := r.sealAll(report.Go)
	must.Have(r.apply(journal.Command{Step: &journal.Step{
		ID: "revoke", After: run.Position(), PerformedAt: time.Unix(1, 0), Approval: run.Approval, Reason: "so",
	}}))
	return r
}

func TestAnOlderStepsReasonForATurnAnswersForTheTerms(t *testing.T) {
	for _, turned := range []bool{true, false} {
		r := olderRecord(turned)
		inputs := r.run().Inputs
		r.format, inputs.Model = journal.CommandFormat, "6"
		run := must.Have(r.apply(journal.Command{Amend: &journal.Amend{Outline: outline(inputs), After: r.run().Position()}}))
		if (run.TermsSince > 0) != turned {
			t.Errorf("turned %t: the terms count from entry %d", turned, run.TermsSince)
		}
	}
}
