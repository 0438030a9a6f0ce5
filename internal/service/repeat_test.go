package service_test

import (
	"cmp"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

func TestEachWordingOfAWriteKeepsItsAnswer(t *testing.T) {
	for _, kind := range []string{"rehearse", "amend", "signals"} {
		t.Run(kind, func(t *testing.T) {
			c := servicetest.New()
			record := request("r", servicetest.Plan, "")
			record.Actual = true
			inputs := must.Have(c.Rehearse(t.Context(), record)).Inputs
			c.Compute(t, "r")
			write := func(s service.Service, note string) (err error) {
				switch kind {
				case "rehearse":
					record.Note = note
					_, err = s.Rehearse(t.Context(), record)
				case "amend":
					_, err = s.Amend(t.Context(), service.AmendRequest{Run: "r", Plan: text(servicetest.Plan), Note: note})
				default:
					_, err = s.SaveSignals(t.Context(),
						service.SignalsRequest{Run: "r", Inputs: inputs, Signals: finding(0, 40), Note: note})
				}
				return err
			}
			late := atOnce(t, c)
			flawed := late
			flawed.Flaw = fault.BadInputf("a stray parameter")
			for _, note := range []string{"first", "second"} {
				if err := write(late, note); err != nil {
					t.Fatal(err)
				}
			}
			wantKind(t, write(flawed, "refused"), fault.BadInput, "stray")
			if write(late, "refused") == nil {
				t.Error("the earlier copy of a refused write succeeds")
			}
			for _, note := range []string{"first", "second"} {
				if err := cmp.Or(write(flawed, note), write(late, note)); err != nil {
					t.Errorf("the repeat of the saved write %q gives %v", note, err)
				}
			}
			entries := must.Have(c.Journal(t.Context(), "r")).Entries
			if slices.ContainsFunc(entries, func(e journal.Entry) bool { return e.Note == "refused" }) {
				t.Error("the note of a refused write is saved")
			}
		})
	}
}

func TestALateCopyOfAColleaguesFindingAddsNothing(t *testing.T) {
	for _, actual := range []bool{true, false} {
		c, creation := servicetest.New(), request("r", servicetest.Plan, "")
		creation.Actual = actual
		inputs := must.Have(c.Rehearse(t.Context(), creation)).Inputs
		c.Compute(t, "r")
		save := func(s service.Service, actor, note string) string {
			found := service.SignalsRequest{Run: "r", Inputs: inputs, Signals: finding(0, 40), Note: note}
			return must.Have(s.SaveSignals(service.WithActor(t.Context(), actor), found)).Head
		}
		late := atOnce(t, c)
		save(late, "first", "seen")
		save(late, "second", "seen")
		if save(c, "first", "") != save(late, "second", "seen") {
			t.Errorf("with actual %v, the copy got an entry after its repeat was answered", actual)
		}
	}
}

func TestASavedCorrectionAgainSucceedsWithWhatItNamed(t *testing.T) {
	c, ctx := realRollover(t, soundClinic, 2), t.Context()
	read := must.Have(c.Run(ctx, "real"))
	correction := performed("publish", 11)
	correction.Correct, correction.Reason = true, "see the minutes"
	correction.Approval, correction.Inputs = read.Approval, &read.Inputs
	must.Have(c.Step(ctx, correction))
	c.Compute(t, "real")
	saved := len(must.Have(c.Journal(ctx, "real")).Entries)

	if _, err := c.Step(ctx, correction); err != nil {
		t.Errorf("the repeat gives %v", err)
	}
	correction.Reason = "another reason"
	_, err := c.Step(ctx, correction)
	wantKind(t, err, fault.Refused, "")
	if now := len(must.Have(c.Journal(ctx, "real")).Entries); now != saved {
		t.Errorf("the journal grew from %d to %d entries", saved, now)
	}
}
