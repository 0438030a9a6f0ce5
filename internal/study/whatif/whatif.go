// Package whatif changes a few fields of a run's plan, and rehearses the result beside the run.
package whatif

import (
	"cmp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// A Field is one value of a plan, as text.
type Field struct {
	// Key is unique in a Draft, and has none of the users' text.
	Key, Label string
	// Blank says what an empty value means.
	Blank      string
	Was, Value string
	// Fixed is set for what a real rollover has already done.
	Fixed bool
	Error error

	// set is nil for a step's date.
	set func(p *plan.Plan, text string) error
}

// Changed reports whether the value is not the run's.
func (f *Field) Changed() bool { return strings.TrimSpace(f.Value) != f.Was }

// A Draft is a run's plan with other values.
type Draft struct {
	// Dates has those of the steps, and then the end.
	Dates, Zone, Capacity, Limits []*Field
	// MoveLater moves the later steps and the end along with a step.
	MoveLater bool
	// Plan is nil while a field has an Error.
	Plan *plan.Plan

	run  journal.Run
	past int
	base *plan.Plan
}

// New returns a draft with the first of the values that are given for each field's key.
func New(run journal.Run, base *plan.Plan, values map[string][]string, moveLater bool) (*Draft, error) {
	d := &Draft{run: run, past: run.Past(), base: base, MoveLater: moveLater}
	d.addFields()
	for _, f := range d.fields() {
		f.Value = f.Was
		if given := values[f.Key]; len(given) > 0 && !f.Fixed {
			f.Value = given[0]
		}
	}
	// Each round marks a field and goes on without it, so that all mistakes show at once.
	for changes, sound := d.Changes(), true; ; sound = false {
		p, err := d.with(changes)
		if err == nil && sound {
			d.Plan = p
		}
		if err == nil || len(changes) == 0 {
			return d, err
		}
		i := d.blame(changes, err)
		changes[i].Error = Reword(err)
		changes = slices.Delete(changes, i, i+1)
	}
}

func (d *Draft) fields() []*Field { return slices.Concat(d.Dates, d.Zone, d.Capacity, d.Limits) }

// Changes returns the fields that differ from the run's plan.
func (d *Draft) Changes() []*Field {
	return slices.DeleteFunc(d.fields(), func(f *Field) bool { return !f.Changed() })
}

// Unamendable says why the run, if it is a real rollover, cannot be amended to the draft's Plan.
// Before the first step, a trial may change the start that the record has fixed.
func (d *Draft) Unamendable() error {
	if !d.run.Actual || d.Plan == nil {
		return nil
	}
	return plan.CheckAmendment(d.base, d.Plan, d.past)
}

// blame finds the last of some changes that their error needs.
func (d *Draft) blame(changes []*Field, flaw error) int {
	for i := range changes {
		if _, err := d.with(changes[:i+1]); err != nil && err.Error() == flaw.Error() {
			return i
		}
	}
	return len(changes) - 1
}

// Reword takes out of an error what speaks of a file or a flag.
func Reword(err error) error {
	plain := *fault.From(err)
	plain.File, plain.Line = "", 0
	if fault.CodeOf(err) == sweep.Overtakes {
		plain.Fix = "move the later steps along"
	}
	return fault.New(plain.Kind, "%s", plain.Error())
}

// with returns the run's plan after some changes.
func (d *Draft) with(changes []*Field) (*plan.Plan, error) {
	p, err := d.base.Validated()
	if err != nil {
		return nil, err
	}
	p.GiveMaxTTL(p.GivenMaxTTL())
	var dates []sweep.Setting
	for _, f := range changes {
		if f.set == nil {
			dates = append(dates, sweep.Setting{Name: f.Label, Value: strings.TrimSpace(f.Value)})
		}
	}
	if end := d.Dates[len(p.Steps)]; slices.Contains(changes, end) {
		p.End = plan.Never
	}
	err = sweep.Reschedule(p, dates, d.MoveLater)
	for _, f := range changes {
		if f.set != nil && err == nil {
			err = f.set(p, strings.TrimSpace(f.Value))
		}
	}
	if err == nil {
		p, err = p.Validated()
	}
	if err != nil {
		return nil, err
	}
	_, err = keyset.Build(p)
	if d.past > 0 {
		err = cmp.Or(err, plan.CheckAmendment(d.base, p, d.past))
	}
	return p, err
}
