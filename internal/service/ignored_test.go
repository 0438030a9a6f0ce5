package service_test

import (
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

func TestARealRolloverLosesNoNoteOfARepeatedRehearse(t *testing.T) {
	for actual, want := range map[bool][]string{true: {"first", "racing", "second"}, false: {"first"}} {
		c, ctx := servicetest.New(), t.Context()
		late := atOnce(t, c)
		repeated := request("r", servicetest.Plan, "baseline")
		if actual {
			repeated.Actual, repeated.Through = true, ""
		}
		for _, note := range []string{"first", "racing", "second", "first", "second", ""} {
			repeated.Note = note
			if note == "racing" {
				must.Have(c.Cancel(ctx, service.RunRequest{Run: "r"}))
				if must.Have(late.Rehearse(t.Context(), repeated)).Halted == "" {
					t.Error("a late copy undid a cancellation")
				}
			} else {
				must.Have(c.Rehearse(ctx, repeated))
			}
		}
		var notes []string
		for _, entry := range must.Have(c.Journal(ctx, "r")).Entries {
			if entry.Note != "" {
				notes = append(notes, entry.Note)
			}
		}
		if !slices.Equal(notes, want) {
			t.Errorf("with actual %v, the notes are %q", actual, notes)
		}
	}
}

func TestNoStepOrCorrectionIgnoresItsSeal(t *testing.T) {
	c, ctx := realRollover(t, soundClinic, 2), t.Context()
	read := must.Have(c.Run(ctx, "real")).Approval
	correction := performed("publish", 11)
	correction.Correct, correction.Reason = true, "see the minutes"
	correction.Approval = read
	must.Have(realRollover(t, soundClinic, 2).Step(ctx, correction))

	must.Have(c.Amend(ctx, service.AmendRequest{
		Run: "real", Plan: edited(limitedPlan, "revoke: [K1]|remove: [K1]"), Reason: "the key is lost",
	}))
	c.Compute(t, "real")
	step := performed("revoke", 80)
	step.Approval = read
	for _, stale := range []service.StepRequest{correction, step} {
		_, err := c.TryStep(ctx, stale)
		wantKind(t, err, fault.Refused, "seal")
		_, err = c.Step(ctx, stale)
		wantKind(t, err, fault.Refused, "seal")
	}
	must.Have(c.Step(ctx, performed("revoke", 80)))
	must.Have(c.Step(ctx, step)) // A saved step again succeeds, whatever seal it names.
}

func TestOnlyTheExactRepeatOfACorrectionPassesWithAnOldSeal(t *testing.T) {
	c, correction := realRollover(t, soundClinic, 2), performed("publish", 11)
	correction.Correct, correction.Reason = true, "see the minutes"
	correction.Approval = must.Have(c.Run(t.Context(), "real")).Approval
	must.Have(c.Step(t.Context(), correction))
	must.Have(c.Step(t.Context(), correction))
	correction.Note = "another note"
	_, err := c.Step(t.Context(), correction)
	wantKind(t, err, fault.Refused, "seal")
}

func TestASeedThatContradictsTheSeedsIsRefused(t *testing.T) {
	for seed, want := range map[uint64]fault.Kind{0: "", 1: "", 4: "", 5: fault.BadInput, 42: fault.BadInput} {
		both := request("r", servicetest.Plan, "baseline")
		both.Seed, both.Seeds = seed, []uint64{4, 5}
		if _, err := servicetest.New().Rehearse(t.Context(), both); fault.KindOf(err) != want {
			t.Errorf("seed %d: got %v", seed, err)
		}
	}
}

func TestAStudyOfASeedsRunEndsWithTheNextStep(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	must.Have(c.Rehearse(ctx, service.RehearseRequest{
		Run: "real", Plan: text(limitedPlan), Population: text(lucky), Actual: true, Seeds: []uint64{2, 3},
	}))
	twin := func() journal.Run { return must.Have(service.Shown(ctx, c, must.Have(c.Run(ctx, "real-seed-3")))) }
	shown := func() bool { return must.Have(service.KeptResult[string](ctx, c, twin(), "remedy")) != nil }
	for i, step := range []string{"publish", "switch"} {
		studied := twin()
		if err := service.KeepResult(ctx, c, studied, "remedy", "before "+step); err != nil || !shown() {
			t.Fatalf("before %s, the study is not shown: %v", step, err)
		}
		must.Have(c.Step(ctx, performed(step, 10+50*i)))
		if shown() {
			t.Errorf("it is still shown after %s", step)
		}
		wantKind(t, service.KeepResult(ctx, c, studied, "remedy", "too late"), fault.Refused, "changed")
	}
}

func TestANewModelMarksThePromisesThatAnEarlierReleaseMissed(t *testing.T) {
	for date, promised := range map[string]bool{"50d": false, "70d": true} {
		c, ctx := realRollover(t, soundClinic, 2), t.Context()
		joined := soundClinic + "  - {name: bank, count: 1, installs: [{at: " + date + ", anchors: [K1, K2]}]}\n"
		other := must.Have(c.Rehearse(ctx, service.RehearseRequest{
			Run: "other", Plan: text(limitedPlan), Population: text(joined), Through: "baseline",
		}))
		unmarked := journal.Amend{
			Outline: journal.Outline{Inputs: other.Inputs, Resolvers: 26, Users: other.Users, Phases: other.Phases},
			After:   must.Have(c.Run(ctx, "real")).Position(),
		}
		unmarked.Model = "earlier"
		must.Have(c.Store.Write(ctx, journal.Command{Run: "real", Amend: &unmarked}))

		must.Have(c.Amend(ctx, service.AmendRequest{Run: "real", NewModel: true}))
		err := revokeWithoutReason(t, c)
		shown := shownChanges(must.Have(c.Report(ctx, "real")))
		refused := err != nil && strings.Contains(err.Error(), "promises")
		if strings.Contains(shown, "promised installs") != promised || refused != promised {
			t.Errorf("an install on %s: the report shows %q, and the step gives %v", date, shown, err)
		}
	}
}
