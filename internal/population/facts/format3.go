package facts

import "slices"

// Format 3 did not keep which row gave a look, so two imports that share some days seem to be one. But a run's journal
// has every population that the run has had, and those show which days an import can only have repeated.

// Arrivals follows one resolver's looks through those populations.
type Arrivals struct {
	looks Set
	// ends has each date that was the latest when it arrived, and late those that arrived after a later one.
	ends, late Dates
}

// ofArrivals is the row of the note that keeps them. It is stored as retracted, so that only withoutRepeats sees it.
const ofArrivals RowNumber = -12

// With takes the resolver's facts in the next population.
func (a Arrivals) With(facts Set) Arrivals {
	looks := slices.DeleteFunc(slices.Clone(facts), func(f Fact) bool { return f.Retracted || !f.isPlainLook() })
	var added Dates
	for _, look := range looks {
		if i, known := a.looks.find(&look); known {
			look.Dates = look.Dates.without(a.looks[i].Dates)
		}
		added = added.with(look.Dates)
	}
	a.looks, a.late = looks, a.late.with(added.upTo(a.ends.Last()))
	if added.Last() > a.ends.Last() {
		a.ends = a.ends.with(on(added.Last()))
	}
	return a
}

// NoteIn returns the resolver's facts with a note of the arrivals, if there were several and it has none.
func (a Arrivals) NoteIn(facts Set) Set {
	if a.ends == on(a.ends.Last()) || slices.ContainsFunc(facts, func(f Fact) bool { return f.Row == ofArrivals }) {
		return facts
	}
	return slices.Clone(facts).With(Fact{
		Field: fieldGroup, Retracted: true, Row: ofArrivals, Dates: a.ends, With: string(a.late),
	})
}

// withoutRepeats takes from a statement the looks that it cites and that an earlier import is known to have given.
func (s statement) withoutRepeats(facts Set) statement {
	i := slices.IndexFunc(facts, func(f Fact) bool { return f.Row == ofArrivals && f.isOn(s.date) })
	if i < 0 {
		return s
	}
	before, late := facts[i].Dates.upTo(s.date.Last()-1).Last(), Dates(facts[i].With)
	var own []Fact
	for _, f := range s.facts {
		if f.Row == cited && f.Dates != "" {
			f.Dates = f.Dates.without(f.Dates.upTo(before).without(late))
			if f.Dates == "" {
				continue
			}
		}
		own = append(own, f)
	}
	s.facts = own
	return s
}
