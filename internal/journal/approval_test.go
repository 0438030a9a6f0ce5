package journal_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

// newGuarded returns a rollover that needs two approvals for each of its steps.
func newGuarded(decision report.Decision) rollover {
	r := rollover{journal.NewLedger(), journal.CommandFormat}
	inputs := journal.Inputs{Plan: "revoke!,destroy!", Population: "first"}
	must.Have(r.apply(journal.Command{Register: &journal.Register{Outline: outline(inputs), Actual: true, Approvals: 2}}))
	must.Have(r.apply(journal.Command{Claim: &journal.Claim{Coordinator: "c1"}}))
	r.sealAll(decision)
	return r
}

// act carries out "WHO VERB [REASON]". Each person's key is their name.
func (r rollover) act(line string) error {
	words := append(strings.Fields(line), "")
	run := r.run()
	next, c := run.Phases[run.Saved+1].Step, journal.Command{Actor: words[0], Key: words[0]}
	switch words[1] {
	case "approves":
		c.Approve = &journal.Approve{Step: next, Seal: run.Approval, Reason: words[2]}
	case "guesses":
		c.Approve = &journal.Approve{Step: next, Seal: words[2]}
	case "regrets":
		c.Approve = &journal.Approve{Step: next, TakeBack: true}
	case "steps":
		c.Step = &journal.Step{
			ID: next, After: run.Position(), PerformedAt: time.Unix(1, 0), Approval: run.Approval, Reason: words[2],
		}
	case "shuts-out":
		c.ShutOut = &journal.ShutOut{Keys: words[2:3]}
	case "dismisses":
		c.ShutOut = &journal.ShutOut{Member: words[2], Keys: []string{"a generation"}}
	case "rotates":
		c.ShutOut = &journal.ShutOut{Role: journal.RoleOfAuthority, Keys: []string{"old"}}
	case "recovers":
		c.Recover = true
	case "restores":
		c.Restored = true
	case "amends":
		r.amend(run.Plan, words[2])
		r.sealAll(report.Go)
		return nil
	}
	_, err := r.apply(c)
	return err
}

func TestAnIrreversibleStepNeedsOtherOperators(t *testing.T) {
	// What begins with "!" is refused.
	for story, decision := range map[string]report.Decision{
		"!ann steps, bob approves, !ann steps, cy approves, ann steps, !ann steps":         report.Go,
		"bob approves, bob approves, bob approves why, !ann steps":                         report.Go,
		"ann approves, bob approves, !ann steps, !bob steps, cy steps":                     report.Go,
		"!bob guesses, !bob guesses 0123456789abcdef":                                      report.Go,
		"bob approves, cy approves, cy regrets, !ann steps, cy approves, ann steps":        report.Go,
		"bob approves, cy approves, root shuts-out cy, !ann steps, di approves, ann steps": report.Go,
		"bob approves, cy approves, root dismisses cy, !ann steps, di approves, ann steps": report.Go,
		"bob approves, cy approves, root rotates, !ann steps":                              report.Go,
		"bob approves, cy approves, root recovers, !ann steps":                             report.Go,
		"bob approves, cy approves, root restores, bob approves, !ann steps, cy approves":  report.Go,
		"bob approves, cy approves, ann amends other, !ann steps":                          report.Go,
		"bob approves, cy approves, ann amends other, ann amends first, !ann steps":        report.Go,
		"bob approves, cy approves why, !ann steps why, ann steps":                         report.Go,
		"!bob approves, bob approves why, cy approves whim, !ann steps why, !ann steps":    report.NoGo,
		"bob approves why, cy approves why, !ann steps whim, !ann steps, ann steps why":    report.NoGo,
	} {
		r := newGuarded(decision)
		for line := range strings.SplitSeq(story, ", ") {
			line, refused := strings.CutPrefix(line, "!")
			if err := r.act(line); refused && fault.KindOf(err) != fault.Refused || !refused && err != nil {
				t.Errorf("in %q, %q gives: %v", story, line, err)
				break
			}
		}
		if err := r.Verify(); err != nil {
			t.Errorf("%q: %v", story, err)
		}
	}
}

func TestAStepOnAnotherDateNeedsAndNamesItsApprovers(t *testing.T) {
	r := newGuarded(report.Go)
	dated := outline(journal.Inputs{Plan: "revoke!@2,destroy!", Population: "first"})
	forecast := apply(r.Ledger, journal.Command{Run: "late", Register: &journal.Register{Outline: dated, Target: 2}}).Run
	apply(r.Ledger, journal.Command{Run: "late", Claim: &journal.Claim{Coordinator: "c1"}})
	apply(r.Ledger, offer("late", 1, computed(forecast)))
	step := journal.Command{Actor: "ann", Step: &journal.Step{
		ID: "revoke", After: r.run().Position(), PerformedAt: time.Unix(1, 0), Approval: r.run().Approval,
		Dated: &dated, Forecast: "late",
	}}
	for _, approver := range []string{"bob", "cy"} {
		head := r.run().Head
		if _, err := r.apply(step); fault.KindOf(err) != fault.Refused || r.run().Head != head {
			t.Fatalf("before %s approved: %v", approver, err)
		}
		must.Have(0, r.act(approver+" approves"))
	}
	must.Have(r.apply(step))
	if !slices.ContainsFunc(must.Have(r.History("real")).Entries, func(e journal.Entry) bool {
		return e.Kind == journal.KindStep && slices.Equal(e.Approvers, []string{"bob", "cy"})
	}) {
		t.Error("the step does not name them")
	}
}

func TestARequestFromBeforeARecoveryNeverActs(t *testing.T) {
	r := newGuarded(report.Go)
	lostVersion := r.Version() + 100 // It may have been refused there.
	must.Have(0, r.act("root recovers"))
	_, err := r.apply(journal.Command{Cancel: true, Attempt: journal.Attempt{Intent: "cancel", Since: lostVersion}})
	if !errors.Is(err, journal.ErrForgotten) {
		t.Errorf("got %v", err)
	}
}

func TestAnApprovalShowsAfterACheckpoint(t *testing.T) {
	r := newGuarded(report.Go)
	must.Have(0, r.act("bob approves"))
	r.Checkpoint()
	if shown := r.run().Approvals; len(shown) != 1 {
		t.Errorf("the run shows the approvals %v", shown)
	}
}

func TestAnApprovalThatArrivesAfterItsTakeBackIsRefused(t *testing.T) {
	r := newGuarded(report.Go)
	approval := journal.Command{
		Actor: "bob", Approve: &journal.Approve{Step: "revoke", Seal: r.run().Approval},
		Attempt: journal.Attempt{Intent: "approve", Since: r.Version()},
	}
	must.Have(0, r.act("bob regrets"))
	if _, err := r.apply(approval); err == nil {
		t.Error("the delayed approval was saved")
	}
	approval.Attempt.Since = r.Version()
	must.Have(r.apply(approval))
}

func TestATakeBackForASavedStepIsRefusedOnlyIfItComesTooLate(t *testing.T) {
	r := newGuarded(report.Go)
	for _, line := range []string{"bob approves", "carol approves", "alice steps"} {
		must.Have(0, r.act(line))
	}
	r.sealAll(report.Go)
	must.Have(0, r.act("erin approves")) // That is of the next step, and must stay.
	for actor, tooLate := range map[string]bool{"bob": true, "dave": false, "erin": true} {
		_, err := r.apply(journal.Command{Actor: actor, Approve: &journal.Approve{Step: "revoke", TakeBack: true}})
		if (err != nil) != tooLate {
			t.Errorf("%s got %v", actor, err)
		}
	}
}

// sealAfterDeparture saves a finding at a site.
func (r rollover) sealAfterDeparture(site string) string {
	looks := report.Watch{{Site: site, Departures: []report.Departure{{Kind: "signers"}}}}
	must.Have(r.apply(journal.Command{Watched: &journal.Watched{Of: r.run().Position(), Looks: looks}}))
	return r.run().Approval
}

func TestTwoRestoresOfOneBackupShareNoLaterSeal(t *testing.T) {
	for _, both := range [][]string{{}, {"ann amends second"}, {"bob approves", "cy approves", "ann steps"}} {
		restored := func() rollover {
			r := newGuarded(report.Go)
			for _, line := range append([]string{"root restores"}, both...) {
				must.Have(0, r.act(line))
			}
			r.sealAll(report.Go)
			return r
		}
		if restored().sealAfterDeparture("north") == restored().sealAfterDeparture("south") {
			t.Errorf("after %q, two findings have one seal", both)
		}
	}
}

// The gate may weigh the next step by what did not change this one's seal.
func TestTwoRestoresOfOneBackupShareNoSealOfALaterStep(t *testing.T) {
	sealAfter := func(reason string) string {
		r := newGuarded(report.Go)
		for _, line := range []string{"root restores", "bob approves" + reason, "cy approves" + reason, "ann steps" + reason} {
			must.Have(0, r.act(line))
		}
		r.sealAll(report.Go)
		return r.run().Approval
	}
	if sealAfter("") == sealAfter(" why") {
		t.Error("they have one seal")
	}
}

// The record is younger than what was kept and is registered again, or the last release's format has the recovery.
func TestNoSealComesBackAfterAGapThatTheRecordDidNotSee(t *testing.T) {
	sealAfter := func(site string, gaps ...journal.Command) string {
		s := newStored(t)
		for _, gap := range gaps {
			must.Have(rollover{s.Ledger, gap.Format}.apply(gap))
		}
		s.restart(t)
		r := rollover{s.Ledger, journal.CommandFormat}.begin("revoke!")
		r.sealAll(report.Go)
		return r.sealAfterDeparture(site)
	}
	for _, gap := range []journal.Command{
		{Format: journal.CommandFormat, Recover: true}, {Format: journal.CommandFormat - 1, Recover: true},
		{Format: journal.CommandFormat, Restored: true},
	} {
		if sealAfter("north") == sealAfter("south", gap) {
			t.Errorf("after %+v, another finding has the seal of the lost one", gap)
		}
	}
}

func TestARecoveryPassesOverTheEraOfOneThatItsLogLacks(t *testing.T) {
	eraAfter := func(recoveries ...int) uint64 {
		r := newGuarded(report.Go)
		for _, n := range recoveries {
			must.Have(r.apply(journal.Recovery(n, journal.CommandFormat)))
		}
		return journal.Era(r.Version())
	}
	if eraAfter(2) <= eraAfter(1) || eraAfter(1, 3) <= eraAfter(1, 2) {
		t.Error("the versions of the lost one are used again")
	}
}

func TestNoSealComesBackAfterItsFindingWasLost(t *testing.T) {
	lost := newGuarded(report.Go).sealAfterDeparture("north")
	for _, gap := range []string{"root recovers", "root restores"} {
		r := newGuarded(report.Go)
		must.Have(0, r.act(gap))
		if r.sealAfterDeparture("north") == lost {
			t.Errorf("after %q, another finding has the seal of the lost one", gap)
		}
	}
}
