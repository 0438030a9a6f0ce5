package journal_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

// A rollover is the record "real", driven by commands of one format.
type rollover struct {
	*journal.Ledger
	format int
}

func newRollover(format int, plan string) rollover {
	return rollover{journal.NewLedger(), format}.begin(plan)
}

func (r rollover) begin(plan string) rollover {
	register := journal.Register{Outline: outline(journal.Inputs{Plan: plan, Population: "first"}), Actual: true}
	must.Have(r.apply(journal.Command{Register: &register}))
	must.Have(r.apply(journal.Command{Claim: &journal.Claim{Coordinator: "c1"}}))
	return r
}

func (r rollover) apply(c journal.Command) (journal.Run, error) {
	c.Format = r.format
	c.Run = "real"
	c.Note = "note"
	outcome, _ := r.Apply(must.Have(json.Marshal(c))).(journal.Outcome)
	return outcome.Run, outcome.Err
}

func (r rollover) run() journal.Run { return must.Have(r.Run("real")) }

func (r rollover) objections(run journal.Run) string {
	var shown report.Report
	must.Have(0, r.Object(&shown, run, journal.Found{}, time.Time{}))
	return shown.Objections.String()
}

func (r rollover) sealAll(decision report.Decision) journal.Run {
	seals := computed(r.run())
	for i := range seals {
		seals[i].Report.Decision = decision
	}
	return must.Have(r.apply(offer("real", r.run().Epoch, seals)))
}

// sealWith gives one phase a decision, and the others a go.
func (r rollover) sealWith(step string, decision report.Decision) {
	seals := computed(r.run())
	for i := range seals {
		seals[i].Report.Decision = report.Go
		if seals[i].Report.Step == step {
			seals[i].Report.Decision = decision
		}
	}
	must.Have(r.apply(offer("real", r.run().Epoch, seals)))
}

func (r rollover) amend(plan, population string, loosens ...string) {
	o := outline(journal.Inputs{Plan: plan, Population: population})
	amend := journal.Amend{Outline: o, After: r.run().Position(), Loosens: loosens, Routine: true}
	must.Have(r.apply(journal.Command{Amend: &amend}))
}

func (r rollover) revoke(seal string) error {
	step := journal.Step{ID: "revoke", After: r.run().Position(), PerformedAt: time.Unix(1, 0), Approval: seal}
	_, err := r.apply(journal.Command{Step: &step})
	return err
}

func TestTheSealCoversTheForecast(t *testing.T) {
	r := newRollover(journal.CommandFormat, "revoke!,remove")
	read := r.sealAll(report.Go)
	r.amend("revoke!,remove@2", "first")
	now := r.sealAll(report.Go)
	if *now.Phases[0].Seal != *read.Phases[0].Seal {
		t.Fatal("moving the last step changed the current phase")
	}
	if r.revoke(read.Approval) == nil {
		t.Error("the step was saved on a forecast that nobody had read")
	}
	if err := r.revoke(now.Approval); err != nil {
		t.Error(err)
	}
}

func TestAnAmendmentIsShownOnceWithItsTurn(t *testing.T) {
	r := newRollover(journal.CommandFormat, "revoke!")
	r.sealAll(report.NoGo)
	r.amend("revoke!", "fewer", "dropped one")
	before := r.run()
	got := r.sealAll(report.Go).Amendments
	if len(got) != 1 || len(got[0].Turned) != 2 || got[0].Changes[0] != "dropped one" || len(got[0].Changes) != 3 {
		t.Errorf("the amendments are %+v", got)
	}
	if len(before.Amendments[0].Turned) > 0 {
		t.Error("the turn changed a state that had been read before it")
	}
}

func TestInFormat6AnExemptAmendmentFinishesAnothersTurn(t *testing.T) {
	for _, padded := range []bool{false, true} {
		r := newRollover(6, "revoke!")
		r.sealAll(report.NoGo)
		if padded {
			r.amend("revoke!", "padded")
			if run := r.sealAll(report.NoGo); len(run.Amendments) > 0 {
				t.Errorf("nothing has turned yet, but the amendments are %+v", run.Amendments)
			}
		}
		observed := outline(journal.Inputs{Plan: "revoke!", Population: "observed"})
		exempt := journal.Amend{Outline: observed, After: r.run().Position(), Exempt: true}
		must.Have(r.apply(journal.Command{Amend: &exempt}))
		run := r.sealAll(report.Go)
		if err := r.revoke(run.Approval); (err != nil) != padded || (len(run.Amendments) == 1) != padded {
			t.Errorf("padded %t: the step gives %v, with the amendments %+v", padded, err, run.Amendments)
		}
	}
}

func TestCommandsOfFormat2ReplayWithoutTurns(t *testing.T) {
	r := newRollover(2, "revoke!")
	r.sealAll(report.NoGo)
	r.amend("revoke!", "padded")
	run := r.sealAll(report.Go)
	if err := r.revoke(run.Approval); err != nil || len(run.Amendments) > 0 {
		t.Errorf("the step gives %v, with the amendments %+v", err, run.Amendments)
	}
	// The fingerprints of that format lack the decision, which is no contradiction.
	r.format = journal.CommandFormat
	run = r.sealAll(report.Go)
	if run.Alarm != "" {
		t.Error(run.Alarm)
	}
}

func TestCommandsOfFormat3ReplayWithOneDateForEarlyEvidence(t *testing.T) {
	day := func(n int) time.Time { return time.Date(2027, 4, n, 0, 0, 0, 0, time.UTC) }
	// Each amendment is the day on which it is entered, and that of its latest evidence.
	for _, c := range []struct {
		amendments [][2]int
		refused    bool
	}{
		{[][2]int{{5, 10}}, true},
		{[][2]int{{9, 10}}, false},
		{[][2]int{{5, 10}, {15, 14}}, true},
		{[][2]int{{5, 10}, {6, 4}}, false},
	} {
		r := newRollover(3, "revoke!")
		r.sealAll(report.Go)
		for _, days := range c.amendments {
			o := outline(journal.Inputs{Plan: "revoke!", Population: day(days[1]).String()})
			o.LastObserved = day(days[1])
			amend := journal.Amend{Outline: o, After: r.run().Position(), Exempt: true}
			must.Have(r.apply(journal.Command{At: day(days[0]), Amend: &amend}))
		}
		step := journal.Step{ID: "revoke", After: r.run().Position(), PerformedAt: day(20)}
		step.Approval = r.sealAll(report.Go).Approval
		if _, err := r.apply(journal.Command{At: day(20), Step: &step}); (err != nil) != c.refused {
			t.Errorf("%v: got %v", c.amendments, err)
		}
	}
}

func TestALagThatFormat3DroppedStandsAfterTheNextAmendment(t *testing.T) {
	r := newRollover(3, "revoke!")
	for _, found := range []report.Signals{
		{Day: time.Unix(2, 0), Sources: 400, Keys: []string{"K1"}},
		{Day: time.Unix(1, 0), Sources: 400, Keys: []string{"K1", "K2"}, Lagging: []string{"K2"}},
	} {
		must.Have(r.apply(journal.Command{Observe: &journal.Observe{Of: r.run().Inputs, Signals: found}}))
	}
	if r.run().Signals.Lags() {
		t.Error("commands of format 3 were applied by a later rule")
	}
	r.format = journal.CommandFormat
	r.amend("revoke!", "of the new model")
	if !r.run().Signals.Lags() {
		t.Error("the lag is still lost")
	}
}

func TestInFormat6DatesThatWereNoGoUnderFormat3CountWithTheNewModel(t *testing.T) {
	for _, first := range []report.Decision{report.NoGo, report.Go} {
		r := newRollover(3, "revoke!@1")
		r.sealAll(first)
		amend := func(day int64, population, model string, exempt bool) journal.Run {
			o := outline(journal.Inputs{Plan: fmt.Sprint("revoke!@", day), Population: population, Model: model})
			if r.format > 3 {
				o.Phases[1].From = time.Unix(day, 0)
			}
			must.Have(r.apply(journal.Command{Amend: &journal.Amend{Outline: o, After: r.run().Position(), Exempt: exempt}}))
			return r.sealAll(report.Go)
		}
		amend(2, "first", "", true)
		r.format = 6
		amend(2, "first", "new", false)
		if turned := amend(2, "mended", "new", false).Turned; turned != nil {
			t.Errorf("after a %s, on the later date: %s", first, turned)
		}
		if turned := amend(1, "mended", "new", true).Turned; (turned == nil) != (first == report.Go) {
			t.Errorf("after a %s, on the first date: %q", first, turned)
		}
	}
}

func TestAForecastMayBeAmendedToEndBeforeItsStep(t *testing.T) {
	const plan, branch = "publish,revoke!,remove,destroy!", "real-forecast-20300720"
	for _, format := range []int{3, journal.CommandFormat} {
		r := newRollover(format, plan)
		for _, id := range []string{"publish", "revoke", "remove"} {
			run := r.sealAll(report.Go)
			step := journal.Step{ID: id, After: run.Position(), PerformedAt: time.Unix(1, 0), Approval: run.Approval}
			must.Have(r.apply(journal.Command{Step: &step}))
		}
		short := apply(r.Ledger, journal.Command{Run: branch, Format: format, Branch: &journal.Branch{
			Register: journal.Register{Outline: outline(journal.Inputs{Plan: plan, Population: "other"})},
			Parent:   "real", ParentInputs: r.run().Inputs, Shared: 3,
		}})
		amend := journal.Amend{Outline: outline(journal.Inputs{Plan: "publish"}), After: short.Run.Position()}
		encoded := must.Have(json.Marshal(journal.Command{Run: branch, Format: format, Amend: &amend}))
		if amended, _ := r.Apply(encoded).(journal.Outcome); len(amended.Run.Phases) != 2 {
			t.Fatalf("format %d: the branch gives %v, and its amendment %v", format, short.Err, amended.Err)
		}
		r.format = journal.CommandFormat
		o := outline(journal.Inputs{Plan: plan, Population: "first", Model: "new"})
		must.Have(r.apply(journal.Command{Amend: &journal.Amend{Outline: o, After: r.run().Position()}}))
	}
}

func TestASeedThatHasLostItsRunCanBeDeleted(t *testing.T) {
	r := rollover{journal.NewLedger(), 3}
	o := outline(journal.Inputs{Plan: "publish"})
	o.Seeds = []journal.OtherSeed{{Seed: 2, Phases: o.Phases}}
	must.Have(r.apply(journal.Command{Register: &journal.Register{Outline: o}}))
	twin := journal.Command{Run: "real-seed-2", Delete: &journal.Delete{Runs: []string{"real-seed-2"}}}
	if apply(r.Ledger, twin).Err == nil {
		t.Error("a seed was deleted without its run")
	}
	must.Have(r.apply(journal.Command{Delete: &journal.Delete{Runs: []string{"real"}}}))
	if err := apply(r.Ledger, twin).Err; err != nil {
		t.Error(err)
	}
}

func TestAStepThatKeepsOnlyItsIDHidesNoTurn(t *testing.T) {
	r := newRollover(journal.CommandFormat, "revoke!")
	sealWithNoGo := func() journal.Run {
		seals := computed(r.run())
		seals[1].Report.Decision = report.NoGo
		return must.Have(r.apply(offer("real", r.run().Epoch, seals)))
	}
	sealWithNoGo()
	r.amend("revoke,pause,retire!", "first")
	for _, id := range []string{"revoke", "pause"} {
		step := journal.Step{ID: id, After: sealWithNoGo().Position(), PerformedAt: time.Unix(1, 0)}
		must.Have(r.apply(journal.Command{Step: &step}))
	}
	if why := r.objections(sealWithNoGo()); why != "an amendment turned revoke into a go" {
		t.Errorf("the renamed step needs a reason because %q", why)
	}
}

func TestANoGoIsRememberedWhileTheReportOfItsStepIsAwaited(t *testing.T) {
	r := newRollover(journal.CommandFormat, "switch,revoke!@1")
	amend := func(day int64, population string, exempt bool) {
		o := outline(journal.Inputs{Plan: fmt.Sprint("switch,revoke!@", day), Population: population})
		o.Phases[2].From = time.Unix(day, 0)
		must.Have(r.apply(journal.Command{Amend: &journal.Amend{Outline: o, After: r.run().Position(), Exempt: exempt}}))
	}
	seals := computed(r.run())
	seals[1].Report.Decision = report.NoGo
	must.Have(r.apply(offer("real", r.run().Epoch, seals)))
	step := journal.Step{ID: "switch", After: r.run().Position(), PerformedAt: time.Unix(1, 0)}
	must.Have(r.apply(journal.Command{Step: &step}))

	amend(2, "first", true)
	r.sealAll(report.Go)
	amend(2, "mended", false)
	r.sealAll(report.Go)
	amend(1, "mended", true)
	if r.objections(r.sealAll(report.Go)) == "" {
		t.Error("the first dates have become a go without a turn")
	}
}

func TestAnAmendmentStaysNotedPastAStepWhileItsNoGoStands(t *testing.T) {
	r := newRollover(journal.CommandFormat, "scrap!,revoke!,remove,look")
	amend := func(plan string, day int64, exempt bool, revoke report.Decision) {
		o := outline(journal.Inputs{Plan: plan, Population: "first"})
		o.Phases[3].From = time.Unix(day, 0)
		must.Have(r.apply(journal.Command{Amend: &journal.Amend{Outline: o, After: r.run().Position(), Exempt: exempt}}))
		r.sealWith("revoke", revoke)
	}
	amend("scrap!,revoke!,remove@1,look", 1, true, report.NoGo)
	amend("scrap!,revoke!,remove@1,look@2", 1, false, report.NoGo)
	scrap := journal.Step{
		ID: "scrap", After: r.run().Position(), PerformedAt: time.Unix(1, 0), Approval: r.run().Approval, Reason: "agreed",
	}
	must.Have(r.apply(journal.Command{Step: &scrap}))
	r.sealWith("revoke", report.NoGo)
	amend("scrap!,revoke!,remove@2,look@2", 2, true, report.Go)
	if r.objections(r.run()) == "" {
		t.Error("other dates have brought the amendment to bear without a turn")
	}
}
