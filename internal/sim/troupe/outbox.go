package troupe

import (
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/plan"
)

// An outbox holds what a part will answer.
type outbox struct {
	// loads holds those of each stripe, and then the beats of each.
	loads  [2 * Stripes][]Point
	bounds []Point
	// recent may hold where a point is in its stripe, by a hash of all but its amount. Most tries of a storm join one,
	// and most that are withdrawn are sent again at once.
	recent [1 << 13]int32
	used   bool
	// sheets adds up the tries of the page at hand, by their site and way. written lists those that have any.
	sheets  [plan.MaxSites << 2]*sheet
	written []uint8
}

type sheet struct {
	written bool
	seconds load.Seconds
	amounts [load.PageSeconds]load.Rate
}

func (o *outbox) addInPage(second int64, site uint8, way load.Way, amount load.Rate) {
	name := uint8(figureOf(site, way))
	s := o.sheets[name]
	if s == nil || !s.written {
		s = o.openSheet(name)
	}
	s.seconds.Add(second)
	s.amounts[second] += amount
}

func (o *outbox) openSheet(name uint8) *sheet {
	if o.sheets[name] == nil {
		o.sheets[name] = new(sheet)
	}
	o.sheets[name].written, o.written = true, append(o.written, name)
	return o.sheets[name]
}

// endPage makes points of the sheets, for a page that begins at some second.
func (o *outbox) endPage(zero int64) {
	list := &o.loads[pageOf(zero)&(Stripes-1)]
	for _, name := range o.written {
		s := o.sheets[name]
		for word, seconds := range s.seconds {
			for ; seconds != 0; seconds &= seconds - 1 {
				second := word*64 + bits.TrailingZeros64(seconds)
				if amount := s.amounts[second]; amount != 0 {
					*list = append(*list, Point{amount, int32(zero) + int32(second), Figure(name)})
				}
				s.amounts[second] = 0
			}
		}
		s.written, s.seconds = false, load.Seconds{}
		o.used = true
	}
	o.written = o.written[:0]
}

func (o *outbox) add(at int64, figure Figure, amount load.Rate) {
	list := &o.loads[at>>load.PageBits&(Stripes-1)]
	if figure.Period() != 0 {
		list = &o.loads[Stripes+at>>load.PageBits&(Stripes-1)]
	}
	place := &o.recent[(uint32(at)+uint32(figure)*0x9e3779b1>>16)%uint32(len(o.recent))]
	if int(*place) < len(*list) {
		if p := &(*list)[*place]; p.At == int32(at) && p.Figure == figure {
			p.Amount += amount
			return
		}
	}
	*place, o.used = int32(len(*list)), true
	if len(*list) == cap(*list) {
		*list = slices.Grow(*list, max(len(*list), 16))
	}
	*list = append(*list, Point{amount, int32(at), figure})
}

// sift drops the points that have come to nothing.
func (o *outbox) sift() {
	for stripe := 0; stripe < len(o.loads) && o.used; stripe++ {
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
		if list := o.loads[Stripes+stripe]; len(list) > 0 {
			a.Beats[stripe], o.loads[Stripes+stripe] = append(a.Beats[stripe], list), list[:0]
		}
	}
	if len(o.bounds) > 0 {
		a.Bounds, o.bounds = append(a.Bounds, o.bounds), o.bounds[:0]
	}
	o.used = false
}
