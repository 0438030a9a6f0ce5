package judge

import (
	"slices"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/report"
)

// A plan that ends within a TTL of its last change cannot show what that change does to the resolvers that still
// hold an older copy. But a restart empties the cache, so it is long enough for a population that all restarts.

// Freshens returns a test of whether a restart in some second surely brings the zone's last change.
// It is nil unless the phase is the last of a plan that ends too soon, with the root in order.
func (f *Frame) Freshens() func(restart int64) bool {
	t, zone := f.timeline, f.plan.Zone
	if !slices.Contains(f.checkErrors, check.EndsTooSoon) {
		return nil
	}
	soundFrom := t.SoundFrom(zone)
	if soundFrom(t.End-1) >= t.End {
		return nil
	}
	changed := f.phase.From
	for i := t.SetAt(changed) + 1; i <= t.SetAt(t.End-1); i++ {
		if t.Sets[i].Bytes > t.Sets[i-1].Bytes {
			changed = t.Sets[i].From
		}
	}
	arrival := t.Arrival(zone, changed)
	return func(restart int64) bool { return restart >= arrival && soundFrom(restart) == restart }
}

// AddFresh counts a resolver that asks the root itself, and has a restart that Freshens it.
func (t *Tally) AddFresh() { t.fresh++ }

// errorsFor returns the rules of package check that the plan breaks for the resolvers of a phase.
func (f *Frame) errorsFor(p *report.Phase, t *Tally) []string {
	if t.fresh == 0 || t.fresh < p.Validates+p.Fails+p.Unknown {
		return f.checkErrors
	}
	return slices.DeleteFunc(slices.Clone(f.checkErrors), func(rule string) bool { return rule == check.EndsTooSoon })
}
