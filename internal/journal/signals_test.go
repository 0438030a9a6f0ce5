package journal_test

import (
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

func (r rollover) observe(day, sources int64, lagging ...string) {
	found := report.Signals{Day: time.Unix(day, 0), Sources: sources, Keys: []string{"K2"}, Lagging: lagging}
	must.Have(r.apply(journal.Command{Observe: &journal.Observe{Of: r.run().Inputs, Signals: found}}))
}

func TestTheSealCoversALag(t *testing.T) {
	for format, covers := range map[int]bool{3: false, journal.CommandFormat: true} {
		r := newRollover(format, "revoke!")
		read := r.sealAll(report.Go).Approval
		r.observe(1, 400)
		if r.run().Approval != read {
			t.Errorf("format %d: good news changed the seal", format)
		}
		r.observe(2, 400, "K2")
		if changed := r.run().Approval != read; changed != covers {
			t.Errorf("format %d: a lag changed the seal: %t", format, changed)
		}
	}
}

func TestSignalsAreOutdatedByACorrectionToAnEarlierDate(t *testing.T) {
	const performed, day = 50, 70
	for name, test := range map[string]struct {
		corrected, signals int64
		again              func(rollover)
		outdated           bool
	}{
		"earlier":                    {corrected: 10, signals: day, outdated: true},
		"later":                      {corrected: 60, signals: day},
		"earlier, but after the log": {corrected: 10, signals: 5},
		"the same log again":         {10, day, func(r rollover) { r.observe(day, 400) }, false},
		"a later log":                {10, day, func(r rollover) { r.observe(day+1, 200) }, false},
		"an earlier log":             {10, day, func(r rollover) { r.observe(day-1, 400) }, true},
		"a later log of few sources": {10, day, func(r rollover) { r.observe(day+1, 199) }, true},
	} {
		r := newRollover(journal.CommandFormat, "publish,revoke!")
		take := func(id string, at int64) error {
			step := journal.Step{ID: id, After: r.run().Position(), PerformedAt: time.Unix(at, 0), Approval: r.run().Approval}
			_, err := r.apply(journal.Command{Step: &step})
			return err
		}
		r.sealAll(report.Go)
		must.Have(0, take("publish", performed))
		r.observe(test.signals, 400)
		must.Have(r.apply(journal.Command{Amend: &journal.Amend{
			Outline: outline(journal.Inputs{Plan: "publish@2,revoke!", Population: "first"}), After: r.run().Position(),
			Corrects: &journal.Correction{Step: "publish", PerformedAt: time.Unix(test.corrected, 0)}, Reason: "a slip",
			Exempt: true,
		}}))
		r.sealAll(report.Go)
		if test.again != nil {
			test.again(r)
		}
		err := take("revoke", 100)
		if (err != nil) != test.outdated || err != nil && !strings.Contains(err.Error(), "saved again") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
