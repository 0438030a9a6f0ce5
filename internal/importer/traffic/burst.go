package traffic

import (
	"maps"
	"math"
	"math/bits"
	"slices"

	"halvard.example/rollcall/keyset"
)

const (
	// falseAlarms bounds the chance that sources which fetch at random show a burst anywhere in the captures.
	falseAlarms = 0.001
	// leastRise is how many times the usual rate a burst has at least. The busy hours of a day stay below that.
	leastRise = 4
	// smallestFleet is the fewest sources that make one.
	smallestFleet = 3
)

// burstWidths are the lengths of the windows in which fetches are counted.
var burstWidths = []int64{2, 10, 60, 600}

// A series is the fetches that began in each second.
type series struct {
	sites []Site
	// rates has the mean at each site, in fetches a second.
	rates []float64
	// seconds has those with any fetch, in order, and before the fetches before each and in all.
	seconds, before []int64
}

func (t *Traffic) series(ttl int64) *series {
	s := &series{sites: t.Sites, rates: make([]float64, len(t.Sites)), before: []int64{0}}
	counts := map[int64]int64{}
	var fetches []int64
	for _, source := range t.Sources {
		fetches = source.appendFetches(fetches[:0], ttl)
		for _, at := range fetches {
			counts[at]++
		}
		for sites := source.sites; sites != 0; sites &= sites - 1 {
			s.rates[bits.TrailingZeros64(sites)] += float64(len(fetches)) / float64(bits.OnesCount64(source.sites))
		}
	}
	for i, site := range t.Sites {
		s.rates[i] /= float64(max(site.Covered.Total(), 1))
	}
	s.seconds = slices.Sorted(maps.Keys(counts))
	for i, at := range s.seconds {
		s.before = append(s.before, s.before[i]+counts[at])
	}
	return s
}

// usual returns the mean rate of the sites that were being captured at any time in a span.
func (s *series) usual(from, to int64) (rate float64) {
	for i, site := range s.sites {
		if site.Covered.Seconds(from, to) > 0 {
			rate += s.rates[i]
		}
	}
	return rate
}

// bursts returns the times that have more fetches than chance explains, in order.
func (s *series) bursts() (bursts []keyset.Span) {
	var crowded []keyset.Span // These are positions in seconds.
	for _, width := range burstWidths {
		end := 0
		for first, at := range s.seconds {
			for end < len(s.seconds) && s.seconds[end] < at+width {
				end++
			}
			if s.isCrowded(at, at+width, s.before[end]-s.before[first]) {
				crowded = append(crowded, keyset.Span{From: int64(first), To: int64(end - 1)})
			}
		}
	}
	for _, span := range keyset.Merge(crowded) {
		bursts = s.appendCores(bursts, int(span.From), int(span.To))
	}
	return slices.DeleteFunc(bursts, func(burst keyset.Span) bool {
		first, _ := slices.BinarySearch(s.seconds, burst.From)
		end, _ := slices.BinarySearch(s.seconds, burst.To)
		return !s.isCrowded(burst.From, burst.To, s.before[end]-s.before[first])
	})
}

// isCrowded goes by Chernoff's bound on the tail of a Poisson distribution.
func (s *series) isCrowded(from, to, fetches int64) bool {
	// The time begins at a fetch, so that one is no surprise.
	count, expected := float64(fetches-1), s.usual(from, to)*float64(to-from)
	return count >= leastRise*expected &&
		count*math.Log(count/expected)-count+expected > math.Log(float64(len(s.seconds)*len(burstWidths))/falseAlarms)
}

// appendCores appends the dense parts of the seconds from first to last, since a wide window that holds a brief burst
// is crowded too. Each is the stretch with the most fetches beyond a rate between the usual one and the window's.
func (s *series) appendCores(cores []keyset.Span, first, last int) []keyset.Span {
	usual := s.usual(s.seconds[first], s.seconds[last]+1)
	dense := float64(s.before[last+1]-s.before[first]) / float64(s.seconds[last]+1-s.seconds[first])
	rise := max(dense/usual, leastRise)
	// At this rate a second is as likely to be of the burst as not. Each further fetch adds log(rise) to the odds.
	between := usual * (rise - 1) / math.Log(rise)
	enough := -math.Log(falseAlarms) / math.Log(rise)
	var gain, best float64
	var core keyset.Span
	for i := first; i <= last; i++ {
		if i > first {
			gain -= between * float64(s.seconds[i]-s.seconds[i-1]-1)
		}
		if gain <= 0 || gain < best-2*enough {
			if best >= enough {
				cores = appendJoined(cores, core)
			}
			gain, best = 0, 0
			core.From = s.seconds[i]
		}
		gain += float64(s.before[i+1]-s.before[i]) - between
		if gain > best {
			best, core.To = gain, s.seconds[i]+1
		}
	}
	if best >= enough {
		cores = appendJoined(cores, core)
	}
	return cores
}

// appendJoined takes a pause that is shorter than either side for a thin stretch of one burst.
func appendJoined(cores []keyset.Span, next keyset.Span) []keyset.Span {
	for n := len(cores) - 1; n >= 0 && next.From-cores[n].To < max(next.To-next.From, cores[n].To-cores[n].From); n-- {
		next.From, cores = cores[n].From, cores[:n]
	}
	return append(cores, next)
}
