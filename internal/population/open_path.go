package population

import (
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// Captures leave open whether a resolver gets fragments, which matters only once a site sends any. An amendment can
// bring that about, so it must not make a cache opaque in the past. Where nothing else is open, the two candidates are
// therefore courses: clients meet each, and the one without fragments counts only from then on.

// hasOpenPath reports whether an opaque row's candidates are just those two.
func (d *drawing) hasOpenPath() bool {
	list := d.field(value.Candidates)
	if list.count != 2 || d.assuming(facts.AssumedPath) != 0b10 {
		return false
	}
	with, without := d.recipeOf(0), d.recipeOf(1)
	for f := range with {
		if f != value.Fragments && f != value.Assumed && d.terms[with[f]] != d.terms[without[f]] {
			return false
		}
	}
	return true
}

// dateOpenPath has the second half of such a resolver's behaviours hold from the first site that sends fragments.
func (d *drawing) dateOpenPath(r *Resolver) {
	from := facts.FragmentsFrom(d.roster.timeline)
	for k := len(r.Behaviours) / 2; k < len(r.Behaviours) && from != keyset.Never; k++ {
		r.Behaviours[k].HoldOnly(from, keyset.Never)
	}
}
