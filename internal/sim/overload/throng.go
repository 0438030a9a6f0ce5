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
// Beats of unlike rhythms can meet too. For those in whole minutes that is bounded twice, and the lesser holds: by the
// sum of each one's largest throng, and by how many more keep one second of the minute than keep the others.
// The odd ones can meet anybody, so the largest throng of each is added.

// A rhythm is a period. Those who keep the same second of it keep one beat.
type rhythm struct {
	period int32
	// movedBy is zero, or a gap of restarts that each move the beat. Two turns of that are under way at any time, so
	// two of its beats can meet.
	movedBy int32
	// byChance is set if the period is an odd gap that was drawn. It meets others no more often than steady fetches do.
	byChance bool
}

func (r rhythm) odd() bool { return !inWholeMinutes(r.period) || !inWholeMinutes(r.movedBy) }

func (r rhythm) compare(other rhythm) int {
	return cmp.Or(int(r.period-other.period), int(r.movedBy-other.movedBy), int(bit(r.byChance)-bit(other.byChance)))
}

// A keptRhythm has the mean rate of all who keep it, by bin. That is a part of the steady load.
type keptRhythm struct {
	rhythm
	means []float32
}

// A throng is the queries of those who keep one beat within a span. Its rhythm is a place among its outlet's.
type throng struct {
	keyset.Span
	rhythm int
	size   float64
}

// An outlet is one way in which a site's resolvers load the root.
type outlet struct {
	home uint8
	kind outletKind
	// buffer is the largest of those whose replies are truncated.
	buffer int32
	// throngs holds those to come, in order, and present those that have begun, in the order of their rhythms.
	throngs []throng
	present []rhythmCrests
	rhythms []keptRhythm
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

type rhythmCrests struct {
	rhythm int
	crests crests
}

func (o outlet) clone() outlet {
	o.present = each(o.present, func(p rhythmCrests) rhythmCrests {
		return rhythmCrests{p.rhythm, slices.Clone(p.crests)}
	})
	return o
}

// begin moves the throngs that begin before a second to those present.
func (o *outlet) begin(before int64) {
	byRhythm := func(p rhythmCrests, rhythm int) int { return p.rhythm - rhythm }
	for ; len(o.throngs) > 0 && o.throngs[0].From < before; o.throngs = o.throngs[1:] {
		t := &o.throngs[0]
		i, known := slices.BinarySearchFunc(o.present, t.rhythm, byRhythm)
		if !known {
			o.present = slices.Insert(o.present, i, rhythmCrests{rhythm: t.rhythm})
		}
		o.present[i].crests.add(crest{t.size, t.To})
	}
}

// most returns a bound on what those in step send through it in any second of a tick, which lies in a bin.
// It leaves out a throng that is no more than chance makes of the steady fetches of its own rhythm.
func (o *outlet) most(tick keyset.Span, bin int, home *site) float64 {
	o.begin(tick.To)
	// Each period may also have a beat with too few for a throng, and their probes.
	periods, _ := slices.BinarySearch(o.periodsSince, tick.To)
	sum := times(float64(2*(fewestInSurge-1)*periods), home.weight)
	var largest, odd, oddMean float64
	for i := range o.present {
		r, size := &o.rhythms[o.present[i].rhythm], o.present[i].crests.highest(tick.From)
		mean := min(float64(r.means[bin]), home.steady, size)
		meeting := size + times(size-mean, float64(bit(r.movedBy > 0)))
		switch {
		case !r.odd():
			sum += meeting
		case !r.byChance:
			odd, oddMean = odd+meeting, oddMean+mean
			continue
		}
		if size > mostByChance(mean, home.weight) {
			largest = max(largest, size)
		}
	}
	o.present = slices.DeleteFunc(o.present, func(p rhythmCrests) bool { return len(p.crests) == 0 })
	if len(o.onTheMinute) > 0 {
		largest = max(largest, min(sum, float64(o.onTheMinute[bin])))
	}
	return largest + odd - min(oddMean, home.steady)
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
		if size := o.most(tick, bin, &s.sites[o.home]); s.row.tooLarge(o.buffer, o.home, true) {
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
			if thronged > 0 && s.row.services[i].shares[transport] != Out {
				// It is a count and not a mean, so no second is sharper.
				load := s.traffic.floods[i][transport] + (home.steady+thronged)/sharper
				s.gauge.meters[i][transport].need(load, tick.From, home)
			}
		}
	}
}
