package journal_test

import (
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

var today = time.Date(2027, 6, 1, 0, 0, 0, 0, time.UTC)

func TestALookFromAFastClockLiftsNoLaterDeparture(t *testing.T) {
	r := newRollover(journal.CommandFormat, "revoke!")
	for _, look := range []report.Look{
		{Site: "north", At: today.Add(5 * time.Hour)},
		{Site: "north", At: today, Departures: []report.Departure{{Kind: "signers"}}},
	} {
		watched := &journal.Watched{Of: r.run().Position(), Looks: report.Watch{look}}
		must.Have(r.apply(journal.Command{At: look.At, Watched: watched}))
	}
	if !r.run().Watch.Departs() {
		t.Error("the departure is lifted")
	}
}

func TestOneFastClockLetsNoLaterEvidenceComeEarly(t *testing.T) {
	r := newRollover(journal.CommandFormat, "revoke!")
	for _, at := range []time.Time{today.AddDate(1, 0, 0), today} {
		inputs := r.run().Inputs
		inputs.Population = at.String()
		amend := &journal.Amend{Outline: outline(inputs), After: r.run().Position()}
		amend.LastObserved = today.AddDate(0, 0, 8)
		must.Have(r.apply(journal.Command{At: at, Amend: amend}))
	}
	arrivals := must.Have(r.Arrivals("real"))
	if n := len(arrivals); n == 0 || !arrivals[n-1].Horizon.Equal(today.AddDate(0, 0, 1)) {
		t.Errorf("got %v", arrivals)
	}
}

func TestASlowClockMakesNoDrillOfARealStep(t *testing.T) {
	r := newRollover(journal.CommandFormat, "revoke!")
	run := r.sealAll(report.Go)
	step := &journal.Step{ID: "revoke", After: run.Position(), PerformedAt: today, Approval: run.Approval}
	step.Foreseen = &journal.Evidence{ID: "bank", Date: today}
	if _, err := r.apply(journal.Command{At: today.AddDate(0, 0, -3), Step: step}); err == nil {
		t.Error("the step needed no reason")
	}
}

func TestAVerySlowClockMakesNoDrillOfARealStep(t *testing.T) {
	for saved, isDrill := range map[time.Time]bool{today: false, today.AddDate(-2, 0, 0): true} {
		r := newRollover(journal.CommandFormat, "switch,revoke!")
		first := &journal.Step{ID: "switch", After: r.sealAll(report.Go).Position(), PerformedAt: today.AddDate(0, -1, 0)}
		must.Have(r.apply(journal.Command{At: saved, Step: first}))
		run := r.sealAll(report.Go)
		step := &journal.Step{ID: "revoke", After: run.Position(), PerformedAt: today, Approval: run.Approval}
		step.Foreseen = &journal.Evidence{ID: "bank", Date: today}
		if _, err := r.apply(journal.Command{At: today.AddDate(-1, 0, 0), Step: step}); (err == nil) != isDrill {
			t.Errorf("after a step that was saved on %s, it gives %v", saved, err)
		}
	}
}
