package facts

import (
	"sync"

	"halvard.example/rollcall/internal/population/value"
)

// A room is the memory that one derivation after another works in. Each would leave several kilobytes of garbage, and
// collecting that costs more than deriving. No Derived points into it.
type room struct {
	factRoom              []Fact
	eventRoom             []event
	seriesRoom            []series
	runRoom, obstacleRoom []run
	markRoom              []int64
	lookRoom              [3][16]look
	// dates holds some that were lately written. An update has few.
	dates [1 << 10]struct {
		at     int64
		stored string
	}
	histories    int
	statedRoom   [1]value.Row
	observedRoom [6]value.Row
}

var derivations = sync.Pool{New: func() any { return &derivation{room: new(room)} }}

func (d *derivation) begin(w *World, r Record) {
	d.factRoom, d.histories = w.withLacksKept(w.withRepeats(w.standing(d.factRoom[:0], r), r), r), 0
	*d = derivation{World: w, room: d.room, registered: r.Registered, facts: d.factRoom}
	d.dropHopefulGuesses()
}

func (r *room) dateText(at int64) string {
	known := &r.dates[uint64(at/day)%uint64(len(r.dates))]
	if known.at != at || known.stored == "" {
		known.at, known.stored = at, value.Number(value.OpDate, at)
	}
	return known.stored
}

func (r *room) roomForLooks() []look {
	if r.histories == len(r.lookRoom) {
		return nil
	}
	r.histories++
	return r.lookRoom[r.histories-1][:0]
}
