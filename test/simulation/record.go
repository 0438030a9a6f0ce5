package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

// The writes with which operators keep the record of a real rollover, and what is promised of them.

// perform records the next step, in this operator's own words. It does not always give a reason.
func (o *operator) perform(run journal.Run) {
	phase := min(run.Saved+1, len(run.Phases)-1)
	step := journal.Step{
		ID: run.Phases[phase].Step, After: run.Position(), PerformedAt: time.Unix(int64(phase), 0),
		Approval: run.Approval,
	}
	if run.Phases[phase].Irreversible && (o.cluster.finishing || o.chance(30)) {
		step.Reason = "it is time"
	}
	o.ask(run, "step "+step.ID, journal.Command{Run: run.Name, Note: "seen by " + o.name, Step: &step})
}

// correct gives one of the saved steps another date, or now and then tries the next.
func (o *operator) correct(run journal.Run) {
	in, p := run.Inputs, planOf(run.Inputs)
	place, date := min(o.random.IntN(run.Saved+1), len(p)-1), 10+o.random.Int64N(3)
	p[place] = dated(p[place], date)
	in.Plan = p.String()
	request := journal.Amend{
		Outline: outline(in, run.OtherSeeds()...), After: run.Position(), Reason: "see the minutes",
		Corrects: &journal.Correction{Step: run.Phases[place+1].Step, PerformedAt: time.Unix(date, 0)},
	}
	o.ask(run, fmt.Sprint("correct ", in), journal.Command{Run: run.Name, Amend: &request})
}

func dated(step string, date int64) string {
	id, _, _ := strings.Cut(step, "@")
	return fmt.Sprint(id, "@", date)
}

// observe saves a finding that no other write has, for a day that may be earlier than the last one's.
func (o *operator) observe(run journal.Run) {
	found := report.Signals{Day: time.Unix(1+o.random.Int64N(3), 0).UTC(), Sources: 20, Keys: []string{"K2"}}
	if o.chance(50) {
		found.Lagging = found.Keys
	}
	note := o.unique("finding")
	request := journal.Observe{Of: run.Inputs, Signals: found}
	o.ask(run, note, journal.Command{Run: run.Name, Note: note, Observe: &request})
}

// update brings fresh evidence, which is applied to the population as it stands when a copy arrives.
func (o *operator) update(run journal.Run) {
	name := o.unique("update")
	o.ask(run, name, journal.Command{Run: run.Name, Note: name, Amend: &journal.Amend{Exempt: true}})
}

func isUpdate(c journal.Command) bool { return c.Amend != nil && c.Amend.Exempt }

// updated is what the service makes of an update.
func updated(run journal.Run, name string) *journal.Amend {
	in := run.Inputs
	in.Population += updateMark + name
	return &journal.Amend{Outline: outline(in, run.OtherSeeds()...), After: run.Position(), Exempt: true}
}

// recordAudit is the part of a runAudit that follows these writes.
type recordAudit struct {
	actual     bool
	population string
	// signals is the finding that counts. All have as many sources, so it is the last one for the latest day.
	signals report.Signals
	// seeds holds, for each other seed, the inputs for which its reports have all come.
	seeds map[uint64]journal.Inputs
}

func (r *runAudit) reviewRecord(command journal.Command, e journal.Entry) {
	switch e.Kind {
	case journal.KindRegister:
		r.actual, r.seeds = e.Actual, map[uint64]journal.Inputs{}
		for _, seed := range e.Seeds {
			r.seeds[seed] = journal.Inputs{}
		}
	case journal.KindAmend:
		if isUpdate(command) && e.Population != r.population+updateMark+command.Note {
			r.violate("lost update: %s turned %s of %s into %s", command.Note, r.population, r.name, e.Population)
		} else if isUpdate(command) {
			r.counts["update"]++
		}
	case journal.KindSignals:
		if !e.Signals.Day.Before(r.signals.Day) {
			r.signals = *e.Signals
		}
	case journal.KindSeed:
		r.reviewSeed(e)
	default:
	}
	r.population = e.Population
}

// reviewCorrection lets a correction change the date of one saved step, and nothing else.
func (r *runAudit) reviewCorrection(e journal.Entry) {
	place := slices.Index(r.savedIDs, e.Step)
	if place < 0 || !r.actual {
		r.violate("promise 1: %s corrected %s, which is no saved step of a real rollover", r.name, e.Step)
		return
	}
	r.saved = slices.Clone(r.saved)
	r.saved[place] = dated(r.saved[place], e.PerformedAt.Unix())
}

// reviewSeed demands that the report on another seed is the right one for the run's inputs.
func (r *runAudit) reviewSeed(e journal.Entry) {
	in := e.SealedInputs()
	phase := slices.IndexFunc(outline(in).Phases, func(p journal.Phase) bool { return p.Step == e.Step })
	if _, known := r.seeds[in.Seed]; !known || phase < 0 || e.Seal.Digest != rightReport(in, phase).Digest {
		r.violate("promise 2: %s has a wrong report for %s on seed %d", r.name, e.Step, in.Seed)
		return
	}
	r.seeds[in.Seed] = e.Inputs
}

// reviewRealGate holds an irreversible step of a real rollover to what only such a step needs.
func (r *runAudit) reviewRealGate(e journal.Entry) {
	for _, in := range r.seeds {
		if in != e.Inputs {
			r.violate("promise 4: %s saved %s without current reports on all of its %d other seeds",
				r.name, e.Step, len(r.seeds))
		}
	}
	if r.signals.Lags() && e.Reason == "" {
		r.violate("promise 4: %s saved %s without a reason, while signals lagged", r.name, e.Step)
	}
	r.counts["real gate"]++
}

// reviewAcknowledged demands that a finding or an update, once acknowledged, is in the record exactly once.
func (a *audit) reviewAcknowledged(c journal.Command) {
	if c.Observe == nil && !isUpdate(c) {
		return
	}
	history, _ := a.ledger.History(c.Run) // Such a record is never deleted.
	entries := slices.DeleteFunc(history.Entries, func(e journal.Entry) bool { return e.Note != c.Note })
	if len(entries) != 1 {
		a.violate("final answer: %s of %s was acknowledged, and has %d entries", c.Note, c.Run, len(entries))
	}
}
