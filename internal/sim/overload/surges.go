package overload

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"halvard.example/rollcall/keyset"
)

// A surge is the series of one class that start close together, among enough others to stand out from the steady load.
// Series that do not are in the steady load only.
type surge struct {
	class int32
	// block is when they start.
	block keyset.Span
	// series all have a count that is positive, and an end.
	series []series
	// sharp is set if they crowd into some seconds of the block, and are not spread over it.
	sharp, resumed bool
	// rest is the blocks that follow without a break, of a slow surge. One wave stands for them all.
	rest []surge
}

// blockSeconds is the length of a block, unless a cycle is too short for that.
const blockSeconds = 256

// findSurges returns the surges in order of time.
func (s *solver) findSurges(all iter.Seq[series]) []surge {
	cycles, crowded := map[int32][]series{}, s.crowded(all)
	var single []series
	for one := range all {
		if one.every != 0 {
			cycles[one.every] = append(cycles[one.every], one)
		} else if crowded[s.placeOf(one)] {
			single = append(single, one)
		}
	}
	surges := s.singleSurges(single)
	for _, every := range slices.Sorted(maps.Keys(cycles)) {
		surges = s.appendCycleSurges(surges, int64(every), cycles[every])
	}
	slices.SortStableFunc(surges, func(a, b surge) int { return cmp.Compare(a.block.From, b.block.From) })
	return s.joinSlowSurges(surges)
}

// joinSlowSurges keeps a surge of hours from becoming thousands of waves. None is joined across a phase's start.
func (s *solver) joinSlowSurges(all []surge) (joined []surge) {
	const mostSeconds = 64 * blockSeconds
	// By class: the place of its last slow surge, and when that ends.
	last, ends := make([]int, len(s.classes)), slices.Repeat([]int64{keyset.Never}, len(s.classes))
	for _, next := range all {
		if next.sharp {
			joined = append(joined, next)
			continue
		}
		from, longest := next.block.From, min(mostSeconds, int64(s.classes[next.class].Period)/4)
		if i := last[next.class]; ends[next.class] == from && joined[i].resumed == next.resumed && from < joined[i].block.From+longest && s.calendar.PhaseAt(from-1) == s.calendar.PhaseAt(from) {
			joined[i].rest = append(joined[i].rest, next)
		} else {
			last[next.class], joined = len(joined), append(joined, next)
		}
		ends[next.class] = next.block.To
	}
	return joined
}

const fewestInSurge = 4

// standsOut reports whether the series that start at a site in one block are more than
// chance brings, and more than a few seconds of its steady fetches.
func (s *solver) standsOut(site int, from, count int64, expected float64) bool {
	const fewSeconds = 8
	steady := s.steadyAt(site, from)
	return float64(count) >= times(fewestInSurge, s.calendar.census.weight(site, from))+times(fewSeconds, steady)+times(1.5, expected)
}

func (s *solver) steadyAt(site int, at int64) float64 {
	return max(s.steadyByBin[s.calendar.bin(at)*len(s.calendar.Sites)+site], 0)
}

// spikes reports whether the series that start in one second are more than chance brings, given the mean of its block.
func (s *solver) spikes(site int, at, count int64, mean float64) bool {
	weight := s.calendar.census.weight(site, at)
	chance := max(times(5, math.Sqrt(times(weight, mean))), times(2, math.Sqrt(times(weight, s.steadyAt(site, at)))))
	return float64(count) > times(fewestInSurge-1, weight)+mean+chance
}

// blockOf returns the block that holds a second. No block reaches beyond its phase.
func (s *solver) blockOf(second int64) keyset.Span {
	phase, from := s.calendar.Phases[s.calendar.PhaseAt(second)], second-second%blockSeconds
	return keyset.Span{From: max(from, phase.From), To: min(from+blockSeconds, phase.To)}
}

// placeOf numbers the block and site of a single series.
func (s *solver) placeOf(one series) int {
	return int(one.first/blockSeconds)*len(s.calendar.Sites) + int(s.classes[one.source].Home)
}

// crowded says of each place whether its single series may stand out. Most are loners, and leaving them out saves sorting them.
func (s *solver) crowded(all iter.Seq[series]) []bool {
	sites := len(s.calendar.Sites)
	counts := make([]int32, (int(s.calendar.End/blockSeconds)+1)*sites)
	for one := range all {
		if one.every == 0 {
			counts[s.placeOf(one)] += int32(one.count)
		}
	}
	crowded := make([]bool, len(counts))
	for place, count := range counts {
		from := int64(place/sites) * blockSeconds
		for at := from; count >= fewestInSurge && at < min(from+blockSeconds, s.calendar.End); at = s.blockOf(at).To {
			crowded[place] = crowded[place] || s.standsOut(place%sites, at, int64(count), 0) || s.spikes(place%sites, at, int64(count), 0)
		}
	}
	return crowded
}

func (s *solver) singleSurges(all []series) (surges []surge) {
	all = tidySeries(all)
	for len(all) > 0 {
		block, n := s.blockOf(int64(all[0].first)), 0
		for n < len(all) && int64(all[n].first) < block.To {
			n++
		}
		surges, all = s.appendSurges(surges, block, all[:n], nil), all[n:]
	}
	return surges
}

// appendCycleSurges follows those who restart at one gap, turn by turn.
func (s *solver) appendCycleSurges(surges []surge, every int64, changes []series) []surge {
	changes = tidySeries(changes)
	length, sites := max(min(blockSeconds, every/8), 1), len(s.calendar.Sites)
	// By block of a turn: the resolvers by site, and by second and class.
	type slot struct {
		counts []int64
		series map[series]int64
		// seconds holds the resolvers by second and site, and most the highest of those that each site has had.
		seconds map[[2]int32]int64
		most    []int64
	}
	slots, members := map[int64]*slot{}, make([]int64, sites)
	var used []int64
	for turn := int64(0); turn < s.calendar.End; turn += every {
		// Only a block with a change, or with somebody in it already, can have a surge.
		for _, change := range changes {
			if int64(change.first) >= turn+every {
				break
			}
			if offset := (int64(change.first) - turn) / length * length; slots[offset] == nil {
				slots[offset], used = &slot{make([]int64, sites), map[series]int64{}, map[[2]int32]int64{}, make([]int64, sites)}, append(used, offset)
			}
		}
		slices.Sort(used)
		for _, offset := range used {
			here, whole := slots[offset], keyset.Span{From: turn + offset, To: min(turn+offset+length, turn+every, s.calendar.End)}
			for from := whole.From; from < whole.To; {
				block := keyset.Span{From: from, To: min(whole.To, s.calendar.Phases[s.calendar.PhaseAt(from)].To)}
				for ; len(changes) > 0 && int64(changes[0].first) < block.To; changes = changes[1:] {
					change, home := changes[0], s.classes[changes[0].source].Home
					here.series[series{first: change.first - int32(turn), source: change.source}] += change.count
					second := [2]int32{change.first - int32(turn), int32(home)}
					here.seconds[second] += change.count
					here.most[home] = max(here.most[home], here.seconds[second])
					here.counts[home], members[home] = here.counts[home]+change.count, members[home]+change.count
				}
				expected, surging := make([]float64, sites), false
				for site, count := range here.counts {
					expected[site] = float64(members[site]*length) / float64(every)
					surging = surging || s.standsOut(site, from, count, expected[site]) || s.spikes(site, from, min(here.most[site], count), float64(count)/float64(length))
				}
				if from = block.To; surging {
					surges = s.appendSurges(surges, block, s.turnOf(here.series, turn, every, block), expected)
				}
			}
		}
	}
	return surges
}

// turnOf returns the single series that one turn of a cycle begins in a block.
func (s *solver) turnOf(counts map[series]int64, turn, every int64, block keyset.Span) (all []series) {
	for one, count := range counts {
		if first := turn + int64(one.first); count > 0 && block.Contains(first) {
			end := min(halfwayAfterLast(first, int64(s.classes[one.source].Period), first+every), first+every)
			all = append(all, series{first: int32(first), end: int32(min(end, s.calendar.End)), source: one.source, count: count})
		}
	}
	slices.SortFunc(all, compareSeries)
	return all
}

// appendSurges takes the series of one block, in order. Expected may be nil.
func (s *solver) appendSurges(surges []surge, block keyset.Span, all []series, expected []float64) []surge {
	type sum struct {
		count, second, inSecond, most int64
		// soFar is how many have started, and skew the most by which that has differed from an even spread.
		soFar int64
		skew  float64
	}
	sums := make([]sum, len(s.calendar.Sites))
	for _, one := range all {
		site := &sums[s.classes[one.source].Home]
		if site.second != int64(one.first) {
			site.second, site.inSecond = int64(one.first), 0
		}
		site.count, site.inSecond = site.count+one.count, site.inSecond+one.count
		site.most = max(site.most, site.inSecond)
	}
	for _, one := range all {
		site := &sums[s.classes[one.source].Home]
		even := float64(site.count*(int64(one.first)-block.From)) / float64(block.To-block.From)
		site.skew = max(site.skew, even-float64(site.soFar), float64(site.soFar)-even-float64(site.most))
		site.soFar += one.count
	}
	slices.SortStableFunc(all, func(a, b series) int {
		return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(bit(a.resumed), bit(b.resumed)))
	})
	for n := 0; len(all) > 0; all, n = all[n:], 0 {
		for n < len(all) && all[n].source == all[0].source && all[n].resumed == all[0].resumed {
			n++
		}
		class := &s.classes[all[0].source]
		site, usual := sums[class.Home], 0.0
		if expected != nil {
			usual = expected[class.Home]
		}
		spike := s.spikes(int(class.Home), block.From, site.most, float64(site.count)/float64(block.To-block.From))
		if spike || s.standsOut(int(class.Home), block.From, site.count, usual) {
			weight := s.calendar.census.weight(int(class.Home), block.From)
			sharp := spike || site.skew > max(times(2, math.Sqrt(times(weight, float64(site.count)))), float64(site.count)/64)
			surges = append(surges, surge{class: all[0].source, block: block, series: all[:n], sharp: sharp, resumed: all[0].resumed})
		}
	}
	return surges
}
