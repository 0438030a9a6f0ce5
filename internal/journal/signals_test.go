package journal_test

import (
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

func finding(day, sources int64) report.Signals {
	return report.Signals{Day: time.Unix(day, 0), Sources: sources, Keys: []string{"K2"}}
}

func lag(day int64) report.Signals {
	found := finding(day, 400)
	found.Lagging = found.Keys
	return found
}

func inconclusive(day int64) report.Signals {
	found := finding(day, 400)
	found.Inconclusive = found.Keys
	return found
}

func (r rollover) observe(found report.Signals) {
	must.Have(r.apply(journal.Command{Observe: &journal.Observe{Of: r.run().Inputs, Signals: found}}))
}

// take saves a step. Unless the plan is empty, the step moves to its date in that.
func (r rollover) take(id string, at int64, plan string) error {
	step := journal.Step{ID: id, After: r.run().Position(), PerformedAt: time.Unix(at, 0), Approval: r.run().Approval}
	if plan != "" {
		step.Dated = new(outline(journal.Inputs{Plan: plan, Population: "first"}))
	}
	_, err := r.apply(journal.Command{Step: &step})
	return err
}

func TestTheSealCoversALag(t *testing.T) {
	for format, covers := range map[int]bool{3: false, journal.CommandFormat: true} {
		records := newStored(t)
		r := rollover{records.Ledger, format}.begin("revoke!")
		r.sealAll(report.Go)
		for i, news := range []report.Signals{finding(1, 400), lag(2), finding(3, 400), inconclusive(4)} {
			read := r.run().Approval
			r.observe(news)
			records.restart(t)
			r.Ledger = records.Ledger
			if changed := r.run().Approval != read; changed != (covers && i > 0) {
				t.Errorf("format %d: whether %s changed the seal is %t", format, news, changed)
			}
		}
	}
}

func TestTheSealCoversALagThatOnlyLaterNewsLifts(t *testing.T) {
	r := newRollover(journal.CommandFormat, "revoke!")
	r.sealAll(report.Go)
	for i, news := range []report.Signals{finding(9, 400), lag(2), finding(3, 400), inconclusive(4)} {
		read := r.run().Approval
		r.observe(news)
		if changed := r.run().Approval != read; changed != (i%2 == 1) {
			t.Errorf("whether %s changed the seal is %t", news, changed)
		}
	}
}

func TestSignalsAreOutdatedByAnEarlierDate(t *testing.T) {
	const performed, day, revoked = 50, 70, 100
	for name, test := range map[string]struct {
		corrected int64
		again     report.Signals
		outdated  bool
	}{
		"earlier":                     {corrected: 10, outdated: true},
		"later":                       {corrected: 60},
		"the same log again":          {10, finding(day, 400), false},
		"a later log":                 {10, finding(day+1, 200), false},
		"an earlier log":              {10, finding(day-1, 400), true},
		"a later log of few sources":  {10, finding(day+1, 199), true},
		"a later, inconclusive log":   {10, inconclusive(day + 1), true},
		"a log from after the revoke": {10, finding(revoked+1, 400), true},
	} {
		r := newRollover(journal.CommandFormat, "publish,revoke!")
		must.Have(0, r.take("publish", performed, ""))
		r.sealAll(report.Go)
		r.observe(finding(day, 400))
		must.Have(r.apply(journal.Command{Amend: &journal.Amend{
			Outline: outline(journal.Inputs{Plan: "publish@2,revoke!", Population: "first"}), After: r.run().Position(),
			Corrects: &journal.Correction{Step: "publish", PerformedAt: time.Unix(test.corrected, 0)}, Reason: "a slip",
			Exempt: true,
		}}))
		r.sealAll(report.Go)
		if test.again.Sources > 0 {
			r.observe(test.again)
		}
		err := r.take("revoke", revoked, "")
		if (err != nil) != test.outdated || err != nil && !strings.Contains(err.Error(), "saved again") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestSignalsAreOutdatedByAStepThatIsEnteredLate(t *testing.T) {
	const moved = "publish@2,revoke!"
	for _, test := range []struct {
		performed int64
		plan      string
		outdated  bool
	}{{10, moved, true}, {10, "", false}, {80, moved, false}} {
		r := newRollover(journal.CommandFormat, "publish,revoke!")
		r.sealAll(report.Go)
		r.observe(finding(70, 400))
		must.Have(0, r.take("publish", test.performed, test.plan))
		r.sealAll(report.Go)
		if err := r.take("revoke", 100, ""); (err != nil) != test.outdated {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}
