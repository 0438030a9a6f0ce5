package traffic

import (
	"slices"

	"halvard.example/rollcall/internal/base/input"
)

// appendFetches appends the first second of each fetch. Queries that follow each other closely are its tries.
func (s *Source) appendFetches(fetches []int64, ttl int64) []int64 {
	longestPause := uint32(min(30, ttl/4))
	for i, at := range s.asked {
		// Where earlier queries were dropped, the first that is left may be any try.
		if i == 0 && len(s.asked) < mostAsked || i > 0 && at-s.asked[i-1] > longestPause {
			fetches = append(fetches, int64(at))
		}
	}
	return fetches
}

// Period returns the seconds from one fetch of a key set with some TTL to the next, or 0 if no two gaps agree.
func (s *Source) Period(ttl int64) int64 {
	if fetches := s.appendFetches(make([]int64, 0, mostAsked), ttl); len(fetches) > 2 {
		return periodOf(fetches)
	}
	return 0
}

// periodOf returns the median gap between two or more times, or 0 unless most gaps are near that.
// It is the roundest number that the gaps allow.
func periodOf(times []int64) int64 {
	gaps := make([]int64, 0, mostAsked)
	for i := 1; i < len(times); i++ {
		gaps = append(gaps, times[i]-times[i-1])
	}
	slices.Sort(gaps)
	median, all := gaps[(len(gaps)-1)/2], len(gaps)
	gaps = slices.DeleteFunc(gaps, func(gap int64) bool { return distance(gap, median) > median/7+1 })
	if 2*len(gaps) <= all {
		return 0
	}
	doubt := max((gaps[len(gaps)-1]-gaps[0])/2, median/100)
	for _, unit := range []int64{input.Day, input.Hour, 10 * input.Minute, input.Minute} {
		if round := (median + unit/2) / unit * unit; round > 0 && distance(round, median) <= doubt {
			return round
		}
	}
	return median
}

func distance(a, b int64) int64 { return max(a-b, b-a) }
