package resolver

import (
	"slices"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
)

// CopyTo makes another resolver in the same state and surroundings. Either can then run without changing the other.
func (r *Resolver) CopyTo(other *Resolver) {
	if *other = *r; r.life.frozen != nil {
		frozen := *r.life.frozen
		other.life.frozen = &frozen
	}
}

// Detach gives the resolver's behaviour its own copy of its schedules, without what is over.
// Of what lies beyond a second, which the resolver must then not pass, it leaves only the first.
func (r *Resolver) Detach(until int64) {
	b, l := r.behaviour, &r.life
	b.Restarts = upcoming(b.Restarts[l.restart:], func(at int64) bool { return at >= until })
	b.Outages = upcoming(b.Outages[l.outage:], func(outage keyset.Span) bool { return outage.From >= until })
	b.Installs = upcoming(b.Installs[l.install:], func(install population.Install) bool { return install.At >= until })
	b.Learned, l.restart, l.outage, l.install = nil, 0, 0, 0
}

func upcoming[T any](schedule []T, beyond func(T) bool) []T {
	if i := slices.IndexFunc(schedule, beyond); i >= 0 {
		schedule = schedule[:i+1]
	}
	return append([]T(nil), schedule...)
}
