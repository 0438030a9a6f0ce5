package traffic

import (
	"cmp"
	"slices"
	"sort"

	"halvard.example/rollcall/keyset"
)

// A Fleet is sources that fetch the key set in step.
type Fleet struct {
	// Number counts from 1, the largest first.
	Number, Sources int
	// Bursts holds the times in which they did, in order.
	Bursts []keyset.Span
	// Period is 0 unless the bursts come regularly, for as long as the captures last.
	Period int64

	middles []int64
}

type fetch struct {
	source *Source
	at     int64
}

// FindFleets gives each source its Fleet, if it has one.
//
// Bursts that have most of their sources in common are one fleet's. Others fall into a burst by chance, so a source
// belongs to the fleet with which it fetched most often, or else to the largest.
func (t *Traffic) FindFleets(ttl int64) (fleets []*Fleet) {
	bursts := t.series(ttl).bursts()
	attended := map[*Source][]attendance{}
	for i, fetches := range t.fetchesIn(bursts, ttl) {
		if len(fetches) < smallestFleet {
			continue
		}
		fleet := fleetOf(fetches, attended)
		if fleet == nil {
			fleet = &Fleet{Number: len(fleets)}
			fleets = append(fleets, fleet)
		}
		fleet.add(bursts[i], fetches, attended)
	}
	sizes := make([]int, len(fleets))
	for i, fleet := range fleets {
		sizes[i], fleet.Sources = fleet.Sources, 0
	}
	for source, own := range attended {
		own = slices.DeleteFunc(own, func(a attendance) bool { return a.bursts < a.fleet.quorum(source) })
		if len(own) > 0 {
			most := slices.MaxFunc(own, func(a, b attendance) int {
				return cmp.Or(a.bursts-b.bursts, sizes[a.fleet.Number]-sizes[b.fleet.Number])
			})
			source.Fleet, source.InStep = most.fleet, uint32(most.last)
			most.fleet.Sources++
		}
	}
	for source := range attended {
		if source.Fleet != nil && source.Fleet.Sources < smallestFleet {
			source.Fleet, source.InStep = nil, 0
		}
	}
	return t.rank(fleets)
}

// quorum returns the bursts that a member must be in: over half, as far as its queries were kept.
func (f *Fleet) quorum(s *Source) int {
	if len(s.asked) < mostAsked {
		return len(f.Bursts)/2 + 1
	}
	forgotten := sort.Search(len(f.Bursts), func(i int) bool { return f.Bursts[i].From > int64(s.asked[0]) })
	return max((len(f.Bursts)-forgotten)/2+1, min(len(f.Bursts), 2))
}

// rank drops the fleets that are too small, and gives the others their numbers and periods.
func (t *Traffic) rank(fleets []*Fleet) []*Fleet {
	fleets = slices.DeleteFunc(fleets, func(f *Fleet) bool { return f.Sources < smallestFleet })
	slices.SortStableFunc(fleets, func(a, b *Fleet) int { return b.Sources - a.Sources })
	covered := t.Covered()
	for i, f := range fleets {
		f.Number = i + 1
		if len(f.Bursts) < 2 {
			continue
		}
		period, last := periodOf(f.middles), f.Bursts[len(f.Bursts)-1]
		from, to := last.From+period, last.To+period+period/100
		if covered.Seconds(from, to) < to-from { // Otherwise the next was due, and did not come.
			f.Period = period
		}
	}
	return fleets
}

// fetchesIn returns, for each burst, the first fetch of each source in it.
func (t *Traffic) fetchesIn(bursts []keyset.Span, ttl int64) [][]fetch {
	within := make([][]fetch, len(bursts))
	var fetches []int64
	for _, source := range t.Sources {
		fetches = source.appendFetches(fetches[:0], ttl)
		previous := -1
		for _, at := range fetches {
			i := sort.Search(len(bursts), func(i int) bool { return bursts[i].To > at })
			if i < len(bursts) && bursts[i].Contains(at) && i != previous {
				within[i], previous = append(within[i], fetch{source, at}), i
			}
		}
	}
	return within
}

// An attendance counts the bursts of a fleet in which one source fetched.
type attendance struct {
	fleet  *Fleet
	bursts int
	last   int64
}

// fleetOf returns the fleet whose last burst shares more than half of its sources with another, each way, or nil.
func fleetOf(fetches []fetch, attended map[*Source][]attendance) (best *Fleet) {
	shared := map[*Fleet]int{}
	for _, f := range fetches {
		for _, a := range attended[f.source] {
			shared[a.fleet]++
		}
	}
	for fleet, count := range shared {
		if 2*count > max(len(fetches), fleet.Sources) &&
			(best == nil || cmp.Or(count-shared[best], best.Number-fleet.Number) > 0) {
			best = fleet
		}
	}
	return best
}

func (f *Fleet) add(burst keyset.Span, fetches []fetch, attended map[*Source][]attendance) {
	var sum int64
	for _, one := range fetches {
		own := attended[one.source]
		i := slices.IndexFunc(own, func(a attendance) bool { return a.fleet == f })
		if i < 0 {
			i, own = len(own), append(own, attendance{fleet: f})
			attended[one.source] = own
		}
		own[i].bursts++
		own[i].last = one.at
		sum += one.at
	}
	f.Sources = len(fetches)
	f.Bursts, f.middles = append(f.Bursts, burst), append(f.middles, sum/int64(len(fetches)))
}
