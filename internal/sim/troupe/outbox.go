package troupe

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// An outbox holds what a part will answer.
type outbox struct {
	loads  [Stripes][]Point
	bounds []Point
	// recent may hold where a point is in its stripe, by a hash of all but its amount. Most tries of a storm join one,
	// and most that are withdrawn are sent again at once.
	recent [1 << 13]int32
	used   bool
	// crowds holds those of some figures, by a hash. crowded lists the ones that have their seconds.
	crowds       [1 << 11]crowd
	crowded      []*crowd
	spareSeconds []*[load.PageSeconds]load.Rate
}

// A crowd is one of a site's figures in a page. Once that has had many points, they are added up by the second.
type crowd struct {
	// name is the page, the site and the figure.
	name, points int32
	seconds      *[load.PageSeconds]load.Rate
}

func (o *outbox) add(at int64, site, of uint8, amount load.Rate) {
	name := int32(pageOf(at))<<10 | int32(site)<<4 | int32(of)
	c := &o.crowds[(int(pageOf(at))+int(site)*157+int(of)*619)&(len(o.crowds)-1)]
	switch {
	case c.seconds != nil && c.name == name:
		c.seconds[at&(load.PageSeconds-1)] += amount
		return
	case c.seconds != nil:
	case c.name != name:
		c.name, c.points = name, 0
	case c.points < load.PageSeconds/8:
		c.points++
	default:
		c.seconds, o.crowded = takeSpare(&o.spareSeconds, 4), append(o.crowded, c)
	}
	o.addPoint(at, site, of, amount)
}

func (o *outbox) addPoint(at int64, site, of uint8, amount load.Rate) {
	list := &o.loads[at>>load.PageBits&(Stripes-1)]
	place := &o.recent[(at+int64(site)*1531+int64(of)*331)&int64(len(o.recent)-1)]
	if int(*place) < len(*list) {
		if p := &(*list)[*place]; p.At == int32(at) && p.Site == site && p.Of == of {
			p.Amount += amount
			return
		}
	}
	*place, o.used = int32(len(*list)), true
	if len(*list) == cap(*list) {
		*list = slices.Grow(*list, max(len(*list), 16))
	}
	*list = append(*list, Point{amount, int32(at), site, of})
}

// sift makes points of the crowds, and drops those that have come to nothing.
func (o *outbox) sift() {
	for _, c := range o.crowded {
		list := &o.loads[c.name>>10&(Stripes-1)]
		point := Point{At: c.name >> 10 << load.PageBits, Site: uint8(c.name >> 4 & 63), Of: uint8(c.name & 15)}
		for _, amount := range c.seconds {
			point.Amount = amount
			if amount != 0 {
				*list = append(*list, point)
			}
			point.At++
		}
		clear(c.seconds[:])
		o.spareSeconds, *c = append(o.spareSeconds, c.seconds), crowd{}
	}
	o.crowded = o.crowded[:0]
	for stripe := 0; stripe < Stripes && o.used; stripe++ {
		kept := o.loads[stripe][:0]
		for _, p := range o.loads[stripe] {
			if p.Amount != 0 {
				kept = append(kept, p)
			}
		}
		o.loads[stripe] = kept
	}
}

func (o *outbox) handIn(a *Answer) {
	for stripe := 0; stripe < Stripes && o.used; stripe++ {
		if list := o.loads[stripe]; len(list) > 0 {
			a.Loads[stripe], o.loads[stripe] = append(a.Loads[stripe], list), list[:0]
		}
	}
	if len(o.bounds) > 0 {
		a.Bounds, o.bounds = append(a.Bounds, o.bounds), o.bounds[:0]
	}
	o.used = false
}

// watch tells of the load in the spans that the cue adds.
func (p *part) watch() {
	for site, orders := range p.cue.Sites {
		for i := 0; i < len(p.going[site]) && orders.watches(); i++ {
			if l := &p.going[site][i]; p.stands(l) {
				p.found.Watched += p.tellLine(l, orders.Watch)
			}
		}
	}
}

// tellLine is tell for a line that stands.
func (p *part) tellLine(l *line, spans []keyset.Span) (told int) {
	told = p.tell(l.place, &l.Tries, spans, 1)
	if told > 0 && !l.told {
		l.told = true
		p.keep(&p.actors[l.place], &l.Tries)
	}
	return told
}

// tell adds those of an actor's tries that lie in some spans, so many times: -1 withdraws them.
// Otherwise it vouches for each that is taken to be answered. It returns their number.
func (p *part) tell(place int32, t *load.Tries, spans []keyset.Span, sign load.Rate) (tries int) {
	if len(spans) == 0 || int64(t.Last) < spans[0].From || int64(t.First) >= spans[len(spans)-1].To {
		return 0
	}
	of, vouches := uint8(t.Way-1), sign >= 0 && t.Answered != 0 && p.trustOf(t.Site, t.Way).present.Least != load.All
	var lots load.Lots
	if vouches {
		lots = p.shares.Lots(p.actors[place].key, t.Answered-1)
	}
	amount, last := sign*load.Rate(t.Weight), int64(t.Last)
	for at := t.From(p.cue.Frontier); at <= last; {
		spans = endingAfter(spans, at)
		switch {
		case len(spans) == 0:
			return tries
		case at < spans[0].From:
			at = t.From(spans[0].From)
		case t.Period == load.Flowing:
			p.outbox.add(at, t.Site, of+Floods, amount)
			at = min(last+1, spans[0].To)
			p.outbox.add(at-1, t.Site, of+Ebb, -amount)
			tries++
		default:
			if sign != 0 {
				p.outbox.add(at, t.Site, of, amount)
			}
			if vouches {
				p.vouch(place, t, at, lots.Of(at), sign == 0)
			}
			at += int64(max(t.Period, 1))
			tries++
		}
	}
	return tries
}

// endingAfter returns those of some spans that do so.
func endingAfter(spans []keyset.Span, second int64) []keyset.Span {
	for step := 1; len(spans) > 0 && spans[0].To <= second; step *= 2 {
		for step > len(spans) || spans[step-1].To > second {
			step /= 2
		}
		spans = spans[step:]
	}
	return spans
}
