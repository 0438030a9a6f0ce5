package overload

import (
	"cmp"
	"math"
	"slices"

	"halvard.example/rollcall/keyset"
)

// A solver follows cohorts only roughly. It lets them end in parts, misses those who come into step a few at a time,
// and has an echo return after the period of its class, though each fetch may take some seconds more.
// So what a site needs has a second bound, which owes nothing to cohorts: the census's own count of those who keep
// one beat, which is the same second of the same period, whatever their programs, links or restarts.
// They are taken to come at any time.
//
// Beats of unlike periods can meet too. That is bounded twice, and the lesser holds: by the sum of each period's
// largest throng, and by how many more keep one second of the minute than keep the others.

// A throng is the queries of those who keep one beat within a span.
type throng struct {
	keyset.Span
	period int32
	size   float64
}

// An outlet is one way in which a site's resolvers load the root.
type outlet struct {
	home uint8
	kind outletKind
	// buffer is the largest of those whose replies are truncated.
	buffer int32
	// throngs holds those to come, in order, and present those that have begun, in the order of their periods.
	throngs []throng
	present []periodCrests
	// onTheMinute is empty or indexed by bin. periodsSince holds when each period of whole minutes is first kept.
	onTheMinute  []float32
	periodsSince []int64
}

type outletKind uint8

const (
	// atHome is all their tries over UDP, leaving those at other sites, and truncated those over TCP.
	atHome outletKind = iota
	leaving
	truncated
)

type periodCrests struct {
	period int32
	crests crests
}

func (o outlet) clone() outlet {
	o.present = each(o.present, func(p periodCrests) periodCrests {
		return periodCrests{p.period, slices.Clone(p.crests)}
	})
	return o
}

// most returns a bound on what those in step send through it in any second of a tick, which lies in a bin.
func (o *outlet) most(tick keyset.Span, bin int, weight float64) float64 {
	byPeriod := func(p periodCrests, period int32) int { return cmp.Compare(p.period, period) }
	for ; len(o.throngs) > 0 && o.throngs[0].From < tick.To; o.throngs = o.throngs[1:] {
		t := &o.throngs[0]
		i, known := slices.BinarySearchFunc(o.present, t.period, byPeriod)
		if !known {
			o.present = slices.Insert(o.present, i, periodCrests{period: t.period})
		}
		o.present[i].crests.add(crest{t.size, t.To})
	}
	// Each period may also have a beat with too few for a throng, and their probes.
	periods, _ := slices.BinarySearch(o.periodsSince, tick.To)
	largest, sum := 0.0, times(float64(2*(fewestInSurge-1)*periods), weight)
	for i := range o.present {
		size := o.present[i].crests.highest(tick.From)
		largest, sum = max(largest, size), sum+times(size, float64(bit(inWholeMinutes(o.present[i].period))))
	}
	o.present = slices.DeleteFunc(o.present, func(p periodCrests) bool { return len(p.crests) == 0 })
	if len(o.onTheMinute) == 0 {
		return largest
	}
	return max(largest, min(sum, float64(o.onTheMinute[bin])))
}

func mostByChance(mean, weight float64) float64 {
	return mean + times(rareDeviations, math.Sqrt(times(mean, weight)))
}

// allowForThrongs makes room for them at each lane, beside its floods and its steady fetches.
func (s *solver) allowForThrongs(tick keyset.Span) {
	var most [maxSites][truncated + 1]float64
	bin := s.calendar.bin(tick.From)
	for i := range s.outlets {
		o := &s.outlets[i]
		if size := o.most(tick, bin, s.sites[o.home].weight); s.row.tooLarge(o.buffer, o.home, true) {
			most[o.home][o.kind] = size
		}
	}
	s.aside.begin(&s.row)
	for i := range s.sites {
		udp, tcp := most[i][atHome], most[i][truncated]
		route := &Route{Home: uint8(i)}
		s.aside.sendOver(OverUDP, route, 0, udp)
		s.aside.sendOver(OverTCP, route, 0, tcp)
		away := most[i][leaving]
		if s.row.Share(i, OverUDP) == Out {
			away = udp
		} else if s.row.Share(i, OverTCP) == Out {
			away = min(away+tcp, udp)
		}
		if total, _ := s.row.elsewhere(route, 1, OverUDP); total > 0 {
			s.aside.sendOver(OverUDP, route, 1, away)
			s.aside.sendOver(OverTCP, route, 1, min(away, tcp))
		}
	}
	s.aside.spread()
	for i := range s.sites {
		home := &s.sites[i]
		for transport, thronged := range s.aside.offered[i] {
			if thronged > mostByChance(home.steady, home.weight) && s.row.services[i].shares[transport] != Out {
				// It is a count and not a mean, so no second is sharper.
				load := s.traffic.floods[i][transport] + (home.steady+thronged)/sharper
				s.gauge.meters[i][transport].need(load, tick.From, home)
			}
		}
	}
}
