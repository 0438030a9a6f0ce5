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
	return d.field(value.Candidates).count == 2 && d.assuming(facts.AssumedPath) == 0b10 && d.repeatsButForFragments()
}

// repeatsButForFragments reports whether the second half of the candidates does so with the first.
func (d *drawing) repeatsButForFragments() bool {
	count := int(d.field(value.Candidates).count)
	for i := range count / 2 {
		with, without := d.recipeOf(i), d.recipeOf(count/2+i)
		for f := range with {
			if f != value.Fragments && f != value.Assumed && d.terms[with[f]] != d.terms[without[f]] {
				return false
			}
		}
	}
	return count%2 == 0
}

// dateOpenPath has such a second half count only from the first site that sends fragments.
func (d *drawing) dateOpenPath(r *Resolver) {
	half := len(r.Behaviours) / 2
	if !r.OpenPath && (half == 0 || r.Behaviours[half].Fragments || !d.repeatsButForFragments()) {
		return
	}
	from := facts.FragmentsFrom(d.roster.timeline)
	for k := half; k < len(r.Behaviours); k++ {
		b := &r.Behaviours[k]
		if r.OpenPath && from != keyset.Never {
			b.HoldOnly(from, keyset.Never)
		}
		if len(b.Upstreams) == 0 && b.MTU == 0 && !r.Resized {
			b.Echo = keyset.Span{From: keyset.Always, To: from}
		}
	}
}
