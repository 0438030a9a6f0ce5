package importer

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/plan"
)

// slots infers the zone-signing keys' series from the bundles in which each key appears.
type slots struct {
	// starts has the plan's time for each bundle, and then the plan's end.
	starts []int64
	gap    int64
	// keys is in order of succession.
	keys []zskLife
}

// zskLife has the first and the last bundle that hold a key.
type zskLife struct {
	dnskey.Key
	first, last int
}

func newSlots(bundles []bundle, p *plan.Plan) *slots {
	s := &slots{gap: p.Zone.ResignEvery}
	for i, b := range bundles {
		s.starts = append(s.starts, b.inception-p.Start.Unix())
		for _, m := range b.members {
			known := slices.IndexFunc(s.keys, func(k zskLife) bool { return k.Key == m.key && k.last == i-1 })
			if known >= 0 {
				s.keys[known].last = i
			} else if m.flags == dnskey.ZSK {
				s.keys = append(s.keys, zskLife{m.key, i, i})
			}
		}
	}
	s.starts = append(s.starts, p.End)
	slices.SortStableFunc(s.keys, func(a, b zskLife) int {
		return cmp.Or(cmp.Compare(a.Algorithm, b.Algorithm), cmp.Compare(a.last, b.last), cmp.Compare(a.first, b.first))
	})
	return s
}

// series lets keys of one algorithm succeed each other, and keys of different algorithms sign side by side.
func (s *slots) series() (all []plan.Series) {
	for i, key := range s.keys {
		next := plan.Series{Algorithm: key.Algorithm, Bits: key.Bits, Overlap: s.gap}
		if i == 0 || s.keys[i-1].Algorithm != key.Algorithm {
			if key.first > 0 {
				next.From = &s.starts[key.first]
			}
			all = append(all, next)
		} else if roll, current := s.roll(s.keys[i-1], key), &all[len(all)-1]; current.Bits == key.Bits {
			current.Rolls = append(current.Rolls, roll)
		} else {
			current.Until, current.Overlap = &roll.At, roll.Until-roll.At
			next.From, next.Overlap = &roll.At, roll.At-roll.From
			all = append(all, next)
		}
		all[len(all)-1].Until = nil
		if key.last+2 < len(s.starts) {
			all[len(all)-1].Until = &s.starts[key.last+1]
		}
	}
	// A plan would let series that meet overlap. Between two algorithms, no bundle of these does.
	for i, ending := range all {
		for j, next := range all {
			meet := ending.Until != nil && next.From != nil && *ending.Until == *next.From
			if meet && ending.Algorithm != next.Algorithm {
				all[i].Overlap, all[j].Overlap = 0, 0
			}
		}
	}
	return all
}

// firstMisplaced returns the first bundle whose zone-signing keys are not those that a zone publishes for its time.
func (s *slots) firstMisplaced(zone plan.Zone) (bundle int, found bool) {
	type life struct {
		algorithm   uint8
		bits        int
		from, until int64
	}
	end, surplus := s.starts[len(s.starts)-1], map[life]int{}
	for _, key := range s.keys {
		surplus[life{key.Algorithm, key.Bits, s.starts[key.first], s.starts[key.last+1]}]--
	}
	for _, series := range zone.ZSK {
		rolls := zone.RollsOf(series, end)
		for i, next := range rolls[1:] {
			surplus[life{series.Algorithm, series.Bits, max(rolls[i].From, 0), min(next.Until, end)}]++
		}
	}
	first := end
	for key, count := range surplus {
		if count != 0 {
			first = min(first, key.from)
		}
	}
	bundle, _ = slices.BinarySearch(s.starts[:len(s.starts)-2], first)
	return bundle, first < end
}

// roll follows the root's practice: the new key signs from the last bundle that also holds the old one.
func (s *slots) roll(old, next zskLife) plan.Roll {
	roll := plan.Roll{From: s.starts[next.first], At: s.starts[old.last], Until: s.starts[old.last+1]}
	switch {
	case next.first == 0: // it was published in an earlier response
		roll.From -= s.gap
	case next.first < old.last:
	case old.last+2 == len(s.starts): // it takes over in a later response
		roll.At = min(roll.From+s.gap, roll.Until)
	default:
		roll.At = (roll.From + roll.Until) / 2
	}
	return roll
}
