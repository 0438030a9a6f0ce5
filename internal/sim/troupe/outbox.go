package troupe

import (
	"math/bits"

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
	recent [1 << 11]struct {
		at, place int32
		figure    Figure
	}
	used bool
	// sheets adds up the tries of the page that begins at zero, by their lane. opened lists those that have any.
	sheets [plan.MaxSites << siteShift]sheet
	opened []Figure
	zero   int32
	// spareCells holds empty ones for a page. pages holds a list for each that has ended, and room is what is left of
	// the piece of memory that they fill. spent holds all those pieces, and spareRoom those of earlier rounds.
	spareCells       []*[load.PageSeconds]load.Rate
	pages            [][]Point
	room             []Point
	spent, spareRoom [][]Point
}

// A sheet has a cell for each second of a page, or else those of a fold.
type sheet struct {
	cells   []load.Rate
	seconds *load.Seconds
}

func (s *sheet) add(second int64, amount load.Rate) {
	s.cells[int(second)&(len(s.cells)-1)] += amount
	s.seconds.Add(second)
}

// open gives a lane's sheet some cells. If those are nil, it gets its own, and endPage makes points of them.
func (o *outbox) open(lane Figure, cells []load.Rate) {
	s := &o.sheets[uint8(lane)]
	if cells == nil {
		cells = takeSpare(&o.spareCells, 0)[:]
	}
	if s.seconds == nil {
		s.seconds = new(load.Seconds)
	}
	s.cells, o.opened = cells, append(o.opened, lane)
}

// endPage closes the sheets.
func (o *outbox) endPage() {
	for _, lane := range o.opened {
		s := &o.sheets[uint8(lane)]
		if len(s.cells) == load.PageSeconds {
			cells := (*[load.PageSeconds]load.Rate)(s.cells)
			o.read(cells, s.seconds, Point{At: o.zero, Figure: lane})
			o.spareCells = append(o.spareCells, cells)
		}
		s.cells, *s.seconds = nil, load.Seconds{}
	}
	o.opened = o.opened[:0]
}

// read makes a list of the points in some seconds of a page, given its first. It leaves the cells empty.
func (o *outbox) read(cells *[load.PageSeconds]load.Rate, seconds *load.Seconds, first Point) {
	const pagesInPiece = 4
	if len(o.room) <= load.PageSeconds {
		if len(o.spareRoom) == 0 {
			o.spareRoom = append(o.spareRoom, make([]Point, pagesInPiece*load.PageSeconds))
		}
		last := len(o.spareRoom) - 1
		o.room, o.spareRoom = o.spareRoom[last], o.spareRoom[:last]
		o.spent = append(o.spent, o.room)
	}
	list, count := o.room, 0
	for word, rest := range seconds {
		for ; rest != 0; rest &= rest - 1 {
			second := (word*64 + bits.TrailingZeros64(rest)) & (load.PageSeconds - 1)
			list[count] = Point{cells[second], first.At + int32(second), first.Figure}
			count += oneIf(cells[second] != 0)
			cells[second] = 0
		}
	}
	if count > 0 {
		o.pages, o.room = append(o.pages, list[:count:count]), list[count:]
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
	o.spareRoom, o.spent = append(o.spareRoom, o.spent...), o.spent[:0]
	o.pages, o.room = o.pages[:0], nil
	o.used = false
}
