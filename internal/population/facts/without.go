package facts

// Without returns the set as it would be had an update, which made one set of another, brought only labels and looks.
func (s Set) Without(before, after Set) Set {
	kept := Set{}
	for _, f := range s {
		brought, was := after.find(&f)
		known, wasKnown := before.find(&f)
		switch {
		case !was || f.Retracted || isLabel(f.Field) || f.isPlainLook():
		case wasKnown && after[brought].Dates == before[known].Dates:
		case wasKnown:
			f.Dates = f.Dates.without(after[brought].Dates.without(before[known].Dates))
		default:
			f.Dates = f.Dates.without(after[brought].Dates)
			if f.isUndated() || f.Dates == "" {
				continue
			}
		}
		kept = append(kept, f)
	}
	return kept
}
