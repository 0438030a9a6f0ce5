package population

import (
	"reflect"

	"halvard.example/rollcall/keyset"
)

// A scope is all that checking a population knows of the plan, beside what deriving its rows does.
type scope struct {
	start               int64
	keyNames, siteNames []string
	otherKey            keyset.Keys
	phases              int
	// simulated runs from the origin to the end.
	simulated keyset.Span
}

func scopeOf(t *keyset.Timeline) scope {
	s := scope{
		start: t.Start.Unix(), otherKey: t.OtherKey(), phases: len(t.Phases),
		simulated: keyset.Span{From: t.Origin, To: t.End},
	}
	for _, key := range t.Keys {
		s.keyNames = append(s.keyNames, key.Name)
	}
	for _, site := range t.Sites {
		s.siteNames = append(s.siteNames, site.Name)
	}
	return s
}

// VouchesFor reports whether a row that has no error in this roster has none in another, and the same dates.
// An earlier end can only leave fewer events.
func (r *Roster) VouchesFor(other *Roster) bool {
	own, derived := r.scope, other.DerivedUnder()
	own.simulated.To = min(own.simulated.To, other.simulated.To)
	return reflect.DeepEqual(own, other.scope) && (derived == nil || reflect.DeepEqual(r.world.Outline(), derived))
}
