package overload

import (
	"slices"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/keyset"
)

// A recorder turns a solver's ticks into Shares, within a bound on their memory.
//
// Up to its limit it keeps every row. From then on it keeps one for each window of time, which serves the same load in
// all. That blurs bursts, but no go rests on shares. The windows are so long that no plan takes half as much again.
type recorder struct {
	shares *Shares
	// limit counts services, at 12 bytes each.
	limit int
	// allocator, unless nil, may refuse room for more rows, once the solver's context has ended.
	allocator memory.Allocator
	// last is the latest row, which has held since the second since.
	last  []service
	since int64

	// window is the present one, up to the last row's beginning. load sums up how many times its capacity each
	// lane was offered in each of its seconds. It is nil while every row is kept.
	window keyset.Span
	load   load
}

// Many legs may be waiting to be joined, so each has a lower limit.
const mostServices, mostInLeg = 1 << 24, 1 << 21

func newRecorder(t *keyset.Timeline, limit int) *recorder {
	return &recorder{shares: &Shares{timeline: t}, limit: limit}
}

// add begins a row, unless the last one says the same and may go on.
func (r *recorder) add(from int64, row []service, cut bool) {
	if r.last != nil && !cut && slices.Equal(r.last, row) {
		return
	}
	switch s := r.shares; {
	case r.load != nil:
		r.reach(from)
		if cut || !slices.EqualFunc(r.last, row, mayBeBlurred) {
			r.closeWindow()
		}
	case len(s.services)+len(s.from) > r.limit:
		r.load, r.window = make(load, len(row)), keyset.Span{From: from, To: from}
	default:
		r.keep(from, row, cut)
	}
	r.last, r.since = append(r.last[:0], row...), from
}

func (r *recorder) keep(from int64, row []service, cut bool) {
	s := r.shares
	needed := len(s.services) + 2*len(row) // One is for the row that ends them all.
	if needed <= cap(s.services) || memory.Reserve(r.allocator, &s.services, needed+needed/4) == nil {
		s.add(from, row, cut)
	}
}

// mayBeBlurred reports whether two services differ only in their load.
func mayBeBlurred(a, b service) bool {
	for transport, share := range a.shares {
		if min(share, Refused+1) != min(b.shares[transport], Refused+1) {
			return false
		}
	}
	return a.bytes == b.bytes
}

// reach enters the last row in the windows up to a second.
func (r *recorder) reach(until int64) {
	length := sharpSeconds * int64(len(r.last)+1)
	for w := &r.window; w.To < until; {
		end := min(w.To-w.To%length+length, until)
		for site := range r.load {
			for transport, share := range r.last[site].shares {
				if share > Refused {
					r.load[site][transport] += float64(end-w.To) / share.chance()
				}
			}
		}
		w.To = end
		if end%length == 0 {
			r.closeWindow()
		}
	}
}

func (r *recorder) closeWindow() {
	w := r.window
	if w.From == w.To {
		return
	}
	row := slices.Clone(r.last)
	for site := range row {
		for transport, load := range r.load[site] {
			if load > 0 {
				row[site].shares[transport] = shareOf(float64(w.To-w.From) / load)
			}
		}
	}
	t := r.shares.timeline
	r.keep(w.From, row, t.Phases[t.PhaseAt(w.From)].From == w.From)
	r.window.From = w.To
	clear(r.load)
}

// upTo returns the rows so far, given the second that the solver has reached.
func (r *recorder) upTo(now int64) *Shares {
	if r.load != nil {
		r.reach(now)
		r.closeWindow()
	}
	return r.shares
}

// join appends the rows that others have from a second on.
func (r *recorder) join(later *Shares, from int64) {
	first, begins := slices.BinarySearch(later.from, int32(from))
	for i := first - int(bit(!begins)); i < len(later.from); i++ {
		r.add(max(int64(later.from[i]), from), later.row(i), int64(later.from[i]) >= from && later.startsPhase(i))
	}
}
