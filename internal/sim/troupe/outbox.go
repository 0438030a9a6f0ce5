package troupe

import (
	"halvard.example/rollcall/internal/sim/load"
)

// An outbox holds what a part will answer.
type outbox struct {
	// loads holds those of each stripe, and then the beats of each.
	loads  [2 * Stripes][]Point
	bounds []Point
	// recent may hold where a point is in its stripe, by a hash of all but its amount. Most tries of a storm join one,
	// and most that are withdrawn are sent again at once.
	recent [1 << 11]struct {
		at, place int32
		figure    Figure
	}
	used bool
	// pages holds a list for each lane of each page that has ended. They fill pieces of memory, of which room is the
	// rest of the last. spent holds those pieces, and spare those of earlier rounds.
	pages        [][]Point
	room         []Point
	spent, spare []*[4 * load.PageSeconds]Point
}

// open returns room for the points of a lane in a page.
func (o *outbox) open() *[load.PageSeconds]Point {
	if len(o.room) < load.PageSeconds {
		piece := takeSpare(&o.spare, 0)
		o.room, o.spent = piece[:], append(o.spent, piece)
	}
	return (*[load.PageSeconds]Point)(o.room)
}

// close is given the part of that which they take.
func (o *outbox) close(list []Point) {
	if len(list) > 0 {
		o.pages, o.room = append(o.pages, list), o.room[len(list):]
	}
}

func (o *outbox) add(at int64, figure Figure, amount load.Rate) {
	list := &o.loads[at>>load.PageBits&(Stripes-1)]
	if figure.Period() != 0 {
		list = &o.loads[Stripes+at>>load.PageBits&(Stripes-1)]
	}
	known := &o.recent[(uint32(at)+uint32(figure)*0x9e3779b1>>16)%uint32(len(o.recent))]
	if known.at == int32(at) && known.figure == figure && int(known.place) < len(*list) {
		if p := &(*list)[known.place]; p.At == int32(at) && p.Figure == figure {
			p.Amount += amount
			return
		}
	}
	known.at, known.figure = int32(at), figure
	known.place, o.used = int32(len(*list)), true
	*list = Push(*list, Point{amount, int32(at), figure})
}

// Push is append for a list that may grow long. It leaves less garbage on the way.
func Push(list []Point, p Point) []Point {
	if len(list) == cap(list) {
		list = withRoom(list, max(len(list)/2, 16))
	}
	return append(list, p)
}

// sift drops the points that have come to nothing.
func (o *outbox) sift() {
	for stripe := 0; stripe < len(o.loads) && o.used; stripe++ {
		list, kept := o.loads[stripe], 0
		for _, p := range list {
			list[kept] = p
			kept += oneIf(p.Amount != 0)
		}
		o.loads[stripe] = list[:kept]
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
	for _, list := range o.pages {
		a.Loads[list[0].stripe()] = append(a.Loads[list[0].stripe()], list)
	}
	if len(o.bounds) > 0 {
		a.Bounds, o.bounds = append(a.Bounds, o.bounds), o.bounds[:0]
	}
	o.spare, o.spent = append(o.spare, o.spent...), o.spent[:0]
	o.pages, o.room = o.pages[:0], nil
	o.used = false
}
