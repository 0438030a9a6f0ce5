package troupe

import (
	"sync"

	"halvard.example/rollcall/internal/sim/fastforward"
)

// A play files and drops billions of entries, and its lists swell and shrink with each storm. So they are made of
// pieces of one size, which all parts hand on to each other. Nothing is copied to grow, and no list keeps spare room.

const inPiece = 256

// A depot holds empty pieces, until the collector takes them.
type depot[T any] struct{ pieces sync.Pool }

var (
	spareLines     depot[line]
	spareToldLines depot[toldLine]
	sparePoints    depot[Point]
	spareRunners   depot[fastforward.Runner]
)

func (d *depot[T]) take() []T {
	if piece, ok := d.pieces.Get().(*[inPiece]T); ok {
		return piece[:]
	}
	return make([]T, inPiece)
}

// A pile is a list in pieces. The zero value is empty.
type pile[T any] struct {
	pieces [][]T
	// room is the rest of the last.
	room []T
}

func (p *pile[T]) len() int { return len(p.pieces)*inPiece - len(p.room) }

func (p *pile[T]) at(place int) *T { return &p.pieces[uint(place)/inPiece][uint(place)%inPiece] }

// push returns a new last entry, which may hold anything.
func (p *pile[T]) push(from *depot[T]) *T {
	if len(p.room) == 0 {
		p.room = from.take()
		p.pieces = append(p.pieces, p.room)
	}
	entry := &p.room[0]
	p.room = p.room[1:]
	return entry
}

// piece returns the entries in that of some number.
func (p *pile[T]) piece(number int) []T {
	if number == len(p.pieces)-1 {
		return p.pieces[number][:inPiece-len(p.room)]
	}
	return p.pieces[number]
}

// cut leaves it the first so many.
func (p *pile[T]) cut(length int, to *depot[T]) {
	kept := (length + inPiece - 1) / inPiece
	for _, piece := range p.pieces[kept:] {
		to.pieces.Put((*[inPiece]T)(piece))
	}
	clear(p.pieces[kept:])
	p.pieces, p.room = p.pieces[:kept], nil
	if length%inPiece != 0 {
		p.room = p.pieces[kept-1][length%inPiece:]
	}
}

// sift has each piece move the entries that stay to its front, and return their number.
func (p *pile[T]) sift(keep func(piece []T) int, to *depot[T]) {
	length := 0
	for number := range p.pieces {
		piece := p.piece(number)
		for kept := piece[:keep(piece)]; len(kept) > 0; {
			moved := copy(p.pieces[length/inPiece][length%inPiece:], kept)
			kept, length = kept[moved:], length+moved
		}
	}
	p.cut(length, to)
}
