package engine

import (
	"math"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A storm is decided a window of seconds at a time, in a few rounds.
//
// The leader names a band of draws for each cut-off to lie in. An attempt outside
// the band has a sure fate, and workers only count it. From a resolver's first attempt
// inside a band, they send the tree of all that it may try next (scout.go). The leader
// follows the trees in order of time, which is exact while each cut-off is in its band.
//
// At first the bands hold every draw, and only a sample sends its trees. That shows how
// many attempts each second has, and so where to put narrower bands for a larger sample.
const windowLength = 64

// window is a run of seconds. It has a cell for each lane in each second, numbered in order of time.
type window struct {
	keyset.Span
	Sites int
	// Bands is by cell. Without it, every band holds every draw.
	Bands []band
	// OneIn says how few of the resolvers send their trees.
	OneIn int64
}

// band is where a cut-off should lie. Draws below Low are taken to be served, and those above High dropped.
type band struct{ Low, High uint32 }

func (w *window) cellsPerSecond() int { return w.Sites * int(keyset.Transports) }

func (w *window) cells() int { return int(w.To-w.From) * w.cellsPerSecond() }

func (w *window) cell(lane resolver.Lane, second int64) int {
	return int(second-w.From)*w.cellsPerSecond() + int(lane.Transport())*w.Sites + lane.Site()
}

func (w *window) place(cell int) (lane resolver.Lane, second int64) {
	transport := keyset.Transport(cell % w.cellsPerSecond() / w.Sites)
	return resolver.LaneOf(cell%w.Sites, transport), w.From + int64(cell/w.cellsPerSecond())
}

func (w *window) band(cell int) band {
	if w.Bands == nil {
		return band{High: math.MaxUint32}
	}
	return w.Bands[cell]
}

// reckoning follows one round's trees through a window.
type reckoning struct {
	*window
	world *resolver.World
	found *stepFindings
	// arrivals holds, for each moment, the nodes at which resolvers reach it. draws and attempts are by cell.
	arrivals [][]int32
	draws    [][]uint32
	attempts []int64
	// cutoffs is by cell, and noCutoff where a lane serves everybody. Those before exactUntil are not estimates.
	cutoffs    []int64
	exactUntil int
}

const noCutoff = 1 << 32

func reckon(world *resolver.World, w *window, found *stepFindings) *reckoning {
	cells := w.cells()
	r := &reckoning{
		window: w, world: world, found: found, arrivals: make([][]int32, cells/w.Sites),
		draws: make([][]uint32, cells), attempts: make([]int64, cells), cutoffs: make([]int64, cells),
	}
	if w.OneIn == 1 {
		r.exactUntil = cells
	}
	for at := 0; at < len(found.Trees); at += found.Trees.size(at) {
		r.arrive(at)
	}
	for moment := range r.arrivals {
		first := moment * w.Sites
		for cell := first; cell < first+w.Sites; cell++ {
			if !r.decide(cell) {
				r.exactUntil = min(r.exactUntil, first)
			}
		}
		for _, at := range r.arrivals[moment] {
			r.leave(int(at), moment)
		}
	}
	return r
}

// momentOf returns the index of a node's moment. It is past the last if there is no node, or the window has shrunk.
func (r *reckoning) momentOf(at int) int {
	if at == noNode {
		return len(r.arrivals)
	}
	return min(int(r.found.Trees[at].Cell)/r.Sites, len(r.arrivals))
}

// arrive enters a resolver's attempts at one moment. A second attempt there follows the first whatever its fate.
func (r *reckoning) arrive(at int) {
	trees, moment := r.found.Trees, r.momentOf(at)
	if moment == len(r.arrivals) {
		return
	}
	r.arrivals[moment] = append(r.arrivals[moment], int32(at))
	for r.momentOf(at) == moment {
		n := trees[at]
		r.draws[n.Cell] = append(r.draws[n.Cell], n.Draw)
		at = trees.after(at, n.Served > 0)
	}
}

// leave takes a resolver from a moment that is decided to its next.
func (r *reckoning) leave(at, moment int) {
	for trees := r.found.Trees; r.momentOf(at) == moment; {
		at = trees.after(at, int64(trees[at].Draw) < r.cutoffs[trees[at].Cell])
	}
	r.arrive(at)
}

// decide finds a cell's cut-off if that lies in the band. If not, it estimates one there.
func (r *reckoning) decide(cell int) (inBand bool) {
	lane, _ := r.place(cell)
	capacity, b, draws := r.world.Capacity(lane), r.band(cell), r.draws[cell]
	room := capacity - r.found.Served[cell]
	r.attempts[cell] = r.found.Served[cell] + r.found.Dropped[cell] + r.OneIn*int64(len(draws))
	doubtful := draws[:0]
	for _, draw := range draws {
		if draw < b.Low {
			room -= r.OneIn
		} else if draw <= b.High {
			doubtful = append(doubtful, draw)
		}
	}
	if room < 0 {
		r.cutoffs[cell] = int64(b.Low)
		return false
	}
	cutoff, overloaded := load.CutoffOf(doubtful, room/r.OneIn)
	if overloaded {
		r.cutoffs[cell] = int64(cutoff)
		return true
	}
	r.cutoffs[cell] = int64(b.High) + 1
	if r.attempts[cell] > capacity-room+r.OneIn*int64(len(doubtful)) {
		return false // some were taken to be dropped
	}
	r.cutoffs[cell] = noCutoff
	return true
}

// open returns the first moment that is not decided.
func (r *reckoning) open() resolver.Moment {
	lane, second := r.place(r.exactUntil)
	return lane.Moment(second)
}

// addCutoffs adds the exact cut-offs.
func (r *reckoning) addCutoffs(all load.Cutoffs) {
	for cell, cutoff := range r.cutoffs[:r.exactUntil] {
		if lane, second := r.place(cell); cutoff != noCutoff {
			all[lane] = append(all[lane], load.Cutoff{Second: int32(second), Draw: uint32(cutoff)})
		}
	}
}

// narrow returns the rest of the window with new bands, which reach so many standard deviations
// each way, and with a sample that should send no more than the given number of trees.
func (r *reckoning) narrow(deviations, mostTrees int64) *window {
	next := &window{Span: keyset.Span{From: r.open().Second(), To: r.To}, Sites: r.Sites, OneIn: 1}
	var trees int64
	// A sample's error in a lane's busiest second is passed on to the later ones, in which the dropped come back.
	mostSampled := make([]int64, r.world.Lanes())
	for cell := (next.From - r.From) * int64(r.cellsPerSecond()); cell < int64(r.cells()); cell++ {
		lane, _ := r.place(int(cell))
		mostSampled[lane] = max(mostSampled[lane], int64(len(r.draws[cell])))
		doubt := deviations * r.OneIn * squareRoot(mostSampled[lane]+1)
		b := bandFor(r.world.Capacity(lane), r.attempts[cell], doubt, deviations)
		next.Bands, trees = append(next.Bands, b), trees+r.attempts[cell]*int64(b.High-b.Low)>>32
	}
	if trees > mostTrees {
		next.OneIn = max(min(r.OneIn/2, 4*trees/mostTrees), 1)
	}
	return next
}

// bandFor returns where a cut-off lies if the attempts are within doubt of the given number.
func bandFor(capacity, attempts, doubt, deviations int64) band {
	if attempts+doubt <= capacity || capacity == 0 {
		return band{Low: math.MaxUint32, High: math.MaxUint32}
	}
	luck := deviations * (squareRoot(capacity) + 1)
	return band{Low: fraction(capacity-luck, attempts+doubt), High: fraction(capacity+luck, attempts-doubt)}
}

// fraction returns the draw below which that part of the whole lies.
func fraction(part, whole int64) uint32 {
	if part >= whole {
		return math.MaxUint32
	}
	return uint32(float64(max(part, 0)) / float64(max(whole, 1)) * math.MaxUint32)
}

func squareRoot(n int64) int64 { return int64(math.Sqrt(float64(n))) }
