package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// correctHoldDowns dates later those that a host's files show, if its clock is behind and the import was not told so.
// It reports whether there were any.
func (d *derivation) correctHoldDowns() (corrected bool) {
	in := value.CursorAt(d.row[value.ClockOffset])
	if value.Op(in.Byte()) != value.OpNumber || given(d.row[value.ClockSetAfter]) != "" {
		return false
	}
	behind := -in.Int()
	for i := range d.facts {
		look := &d.facts[i]
		if behind <= 0 || look.Field != fieldKeys || look.Source != Files || look.Dates == "" {
			continue
		}
		wasTold := slices.ContainsFunc(d.facts, func(f Fact) bool {
			return f.Field == value.ClockOffset && f.Source == Files && look.Dates.within(f.Dates)
		})
		if s := d.state(look.With); s.pending != 0 && !s.drawn && !wasTold {
			seen := look.Dates.Last()
			for _, days := range look.Dates.appendRuns(nil) {
				seen = min(seen, days.first)
			}
			look.With, corrected = d.asLearned(s.accepted, s.pending, min(s.timer+behind, seen)), true
		}
	}
	return corrected
}
