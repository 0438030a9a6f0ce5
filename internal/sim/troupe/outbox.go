package troupe

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
)

// An outbox holds what a part will answer.
type outbox struct {
	// loads holds those of each stripe, and then the beats of each. lists holds what sift has left of their pieces.
	loads  [2 * Stripes]pile[Point]
	lists  [2 * Stripes][][]Point
	bounds []Point
	// recent may hold where a point is in its stripe, by a hash of all but its amount. Most tries of a storm join one,
	// and most that are withdrawn are sent again at once.
	recent [1 << 11]struct {
		at, place int32
		figure    Figure
	}
	used bool
}

// empty ends the life of the last answer.
func (o *outbox) empty() {
	for stripe := 0; stripe < len(o.loads) && o.used; stripe++ {
		o.loads[stripe].cut(0, &sparePoints)
		o.lists[stripe] = slices.Delete(o.lists[stripe], 0, len(o.lists[stripe]))
	}
	o.bounds, o.used = o.bounds[:0], false
}

// pileOf returns that of a point.
func (o *outbox) pileOf(p Point) *pile[Point] {
	o.used = true
	if p.Period() != 0 {
		return &o.loads[Stripes+p.stripe()]
	}
	return &o.loads[p.stripe()]
}

func (o *outbox) add(at int64, figure Figure, amount load.Rate) {
	point := Point{amount, int32(at), figure}
	points := o.pileOf(point)
	known := &o.recent[(uint32(at)+uint32(figure)*0x9e3779b1>>16)%uint32(len(o.recent))]
	if known.at == int32(at) && known.figure == figure && int(known.place) < points.len() {
		if p := points.at(int(known.place)); p.At == int32(at) && p.Figure == figure {
			p.Amount += amount
			return
		}
	}
	known.at, known.figure = int32(at), figure
	known.place = int32(points.len())
	*points.push(&sparePoints) = point
}

// Push is append for a list that may grow long. It leaves less garbage on the way.
func Push(list []Point, p Point) []Point {
	if len(list) == cap(list) {
		list = append(make([]Point, 0, len(list)+max(len(list)/2, 16)), list...)
	}
	return append(list, p)
}

// sift lists the points that have not come to nothing.
func (o *outbox) sift() {
	for stripe := 0; stripe < len(o.loads) && o.used; stripe++ {
		for number := range o.loads[stripe].pieces {
			list, kept := o.loads[stripe].piece(number), 0
			for _, p := range list {
				list[kept] = p
				kept += oneIf(p.Amount != 0)
			}
			if kept > 0 {
				o.lists[stripe] = append(o.lists[stripe], list[:kept])
			}
		}
	}
}

func (o *outbox) handIn(a *Answer) {
	for stripe := 0; stripe < Stripes && o.used; stripe++ {
		a.Loads[stripe] = append(a.Loads[stripe], o.lists[stripe]...)
		a.Beats[stripe] = append(a.Beats[stripe], o.lists[Stripes+stripe]...)
	}
	if len(o.bounds) > 0 {
		a.Bounds = append(a.Bounds, o.bounds)
	}
}
