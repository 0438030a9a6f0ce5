package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// Two values of a setting with one date are a dispute. A row's settings_before has room for only one of them, but the
// change to either may have cost the resolver a key. So the record as each would have it is a forecast for good.

// isClaim reports whether a fact gives, for its dates, a setting that can have a past.
func (f *Fact) isClaim() bool {
	if f.isLook() || !f.isDated() || f.Value == "" || f.Sender != "" || f.isGuess() {
		return false
	}
	_, hasPast := value.EarlierPosition(f.setting())
	return hasPast && f.isDefinite()
}

// disputes reports whether two facts give a setting different values on some date.
func (f *Fact) disputes(other *Fact) bool {
	return f.Field == other.Field && f.Value != other.Value && f.isClaim() && other.isClaim() &&
		f.Dates.sharedWith(other.Dates) != ""
}

// disputed returns those of some facts that another disputes.
func disputed(facts []Fact) (all []*Fact) {
	claims := make([]*Fact, 0, 32)
	for i := range facts {
		if facts[i].isClaim() {
			claims = append(claims, &facts[i])
		}
	}
	for _, f := range claims {
		if slices.ContainsFunc(claims, f.disputes) {
			all = append(all, f)
		}
	}
	return all
}

// settle takes from the facts the dates on which they dispute one.
func (d *derivation) settle(winner *Fact) {
	kept := d.facts[:0]
	for _, f := range d.facts {
		if f.disputes(winner) {
			f.Dates = f.Dates.without(winner.Dates)
			if f.Dates == "" {
				continue
			}
		}
		kept = append(kept, f)
	}
	d.facts = kept
}
