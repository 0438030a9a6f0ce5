package troupe

import (
	"math/bits"
	"unsafe"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/sim/fastforward"
)

// Without runners, each turn takes an actor from the origin, and a play is ten times slower. So a part that lacks the
// room for them whole keeps them folded between turns. A base is then only the words in which it differs from a
// pattern, and a head those in which it differs from its base. One that does not fit its actor's cell is forgotten.

// A cell of fewer bytes than leastFolded would hold too few, and hardly any needs more than mostFolded.
const leastFolded, mostFolded = 128, 224

// words is a Runner, which holds no pointer.
type words [unsafe.Sizeof(fastforward.Runner{}) / 4]uint32

func wordsOf(u *fastforward.Runner) *words { return (*words)(unsafe.Pointer(u)) } //nolint:gosec // It has that size.

// marks is how many words it takes to have a bit for each of those.
const marks = (len(words{}) + 31) / 32

// folded holds the runners of a part's actors.
type folded struct {
	// cells has size words for each.
	cells  []uint32
	size   int
	labels []label
	// patterns holds the first base of each node, or of another whose number ends alike.
	patterns [1 << 8]fastforward.Runner
}

// A label has the place of a cell's pattern, and how many runners it holds. The base comes first.
type label struct {
	pattern, runners uint8
	overflowed       bool
}

// newFolded takes about half of each actor's room, since its lines and tickets outgrow their ration in a storm.
func newFolded(actors int, room int64) *folded {
	size := int(min(max(room*9/16, leastFolded), mostFolded) / 4)
	return &folded{cells: memory.Fresh[uint32](actors * size), size: size, labels: memory.Fresh[label](actors)}
}

func (f *folded) cell(place int32) []uint32 { return f.cells[int(place)*f.size:][:f.size] }

// put keeps what it can of an actor's.
func (f *folded) put(place int32, u *runners) {
	u.base.Tidy()
	u.head.Tidy()
	l, cell := &f.labels[place], f.cell(place)
	*l = label{pattern: uint8(u.base.Node)}
	like := &f.patterns[l.pattern]
	if !like.Stands() {
		*like = u.base
	}
	var room [marks + len(words{})]uint32
	for _, next := range [...]*fastforward.Runner{&u.base, &u.head} {
		if !next.Stands() {
			return
		}
		used := wordsOf(next).without(wordsOf(like), &room)
		if used > len(cell) {
			l.overflowed = true
			return
		}
		cell, like = cell[copy(cell, room[:used]):], next
		l.runners++
	}
}

// without writes marks for the words that differ from some others, and then those words. It returns how many that is.
func (w *words) without(others *words, room *[marks + len(words{})]uint32) (used int) {
	used = marks
	for mark := range marks {
		var differ uint64
		for i := 32 * mark; i < min(32*mark+32, len(w)); i++ {
			differs := -uint64(w[i]^others[i]) >> 63 // A branch could not be foretold.
			differ, room[used] = differ|differs<<(i&31), w[i]
			used += int(differs)
		}
		room[mark] = uint32(differ)
	}
	return used
}

// get gives them back.
func (f *folded) get(place int32, u *runners) {
	l, cell := f.labels[place], f.cell(place)
	like, both := &f.patterns[l.pattern], [...]*fastforward.Runner{&u.base, &u.head}
	u.base.Node, u.head.Node = 0, 0
	for _, next := range both[:l.runners] {
		*next = *like
		own, used := wordsOf(next), marks
		for i, differ := range cell[:marks] {
			for ; differ != 0; differ &= differ - 1 {
				own[32*i+bits.TrailingZeros32(differ)] = cell[used]
				used++
			}
		}
		cell, like = cell[used:], next
	}
}

// runnersOf returns an actor's. If they are folded, it must be having its turn.
func (p *part) runnersOf(place int32) *runners { return &p.runners[min(int(place), len(p.runners)-1)] }

// unfoldAndTurn is turn for a part whose runners may be folded.
func (p *part) unfoldAndTurn(place int32, again bool) error {
	if p.folded == nil {
		return p.turn(place, again)
	}
	p.folded.get(place, &p.runners[0])
	defer p.folded.put(place, &p.runners[0])
	return p.turn(place, again || p.folded.labels[place].overflowed) // A base is the next best to a head.
}
