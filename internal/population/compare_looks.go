package population

import (
	"slices"
	"sort"

	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/keyset"
)

// A rereading says how a resolver's looks differ in a later population.
type rereading struct {
	// newer is set if all that differs is looks later than any that it had.
	newer bool
	// takenBack is set if some look is gone, and backfills if one has come that is no later than the last.
	takenBack, backfills bool
}

// reread compares the looks of the resolvers at which two readers stand: its j-th, and an earlier one's i-th.
func (r *cellReader) reread(j int, earlier *cellReader, i int) rereading {
	was, is := earlier.observations(i), r.observations(j)
	before, after := earlier.stated(i), r.stated(j)
	last := keyset.Always
	if len(was) > 0 {
		last = was[len(was)-1].At
	}
	newer := len(is) > 0 && is[len(is)-1].Observed && is[len(is)-1].At > last
	if newer && len(was) > 0 && facts.AssumedIn(&earlier.cells)&facts.AssumedLearned != 0 &&
		facts.DatesOnlyFiles(&earlier.cells) {
		was = was[:len(was)-1] // That was no look at what it trusted.
	}
	isGone := func(o Observation) bool { // Only facts keep the days inside a span.
		isSame := func(other Observation) bool { return other.At == o.At }
		return !spans(is, o) || !r.isDerived() && !slices.ContainsFunc(is, isSame)
	}
	takenBack := len(after.Retracted) > 0 && after.Retracted != before.Retracted || slices.ContainsFunc(was, isGone)
	isAdded := func(o Observation) bool { return o.At <= last && !spans(was, o) }
	backfills := slices.ContainsFunc(is, isAdded)
	return rereading{newer && !takenBack && before == after && !backfills, takenBack, backfills}
}

func (s *Shard) isDerived() bool { return s.table != nil && s.table.stated != nil }

func (r *cellReader) stated(i int) facts.Stated {
	if r.isDerived() && r.table.stated[i] != nil {
		return *r.table.stated[i]
	}
	return facts.StatedIn(&r.cells)
}

// spans reports whether some sorted observations have one, or two like it on either side of it.
func spans(all []Observation, o Observation) bool {
	i := sort.Search(len(all), func(i int) bool { return all[i].At >= o.At })
	for i+1 < len(all) && all[i+1].At == o.At && !all[i].ShowsAs(o) { // An undated look shares the first second.
		i++
	}
	return i < len(all) && all[i].ShowsAs(o) && (all[i].At == o.At || i > 0 && all[i-1].ShowsAs(o))
}

// seenWithin reports whether the i-th resolver was looked at within a span. Its row has only the first and the last
// of equal looks, so for the days between those it asks the facts.
func (s *Shard) seenWithin(i int, span keyset.Span) (bool, error) {
	all := s.observations(i)
	k := sort.Search(len(all), func(k int) bool { return all[k].At >= span.From })
	if k == 0 || k == len(all) || all[k].At < span.To || !s.isDerived() {
		return k < len(all) && all[k].At < span.To, nil
	}
	record, err := (&excerpt{roster: s.roster}).record(s.table.ids[i])
	return s.roster.world.SeenWithin(record, span), err
}
