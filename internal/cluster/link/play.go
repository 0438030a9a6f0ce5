package link

import (
	"fmt"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

// A Brief asks a worker to conduct a play, or to go on with that. A leader sends the next as soon as it has the
// Report, and a conductor that gets none for some seconds gives up.
type Brief struct {
	// Key names the play, however far it has come. Began is by the leader's clock, and lines plays up for memory.
	Key   string
	Began time.Time
	// Play is the packed engine.Play. Without it, a worker that is not conducting it answers ErrGone.
	Play []byte
	// Hired holds workers to add to the crew. Reserves holds idle ones, who may take the place of any that it loses.
	Hired, Reserves []Hand
	// Heard is the Serial of the last report that told a play.
	Heard int
	// Stop says that the play is no longer needed.
	Stop bool
}

// PlayKey returns the Key of a Brief for one of an order's plays.
func (o Order) PlayKey(play *engine.Play) string {
	return journal.Hash(fmt.Append(nil, o.Inputs, play.Key()))[:32]
}

// A Hand is a worker in a crew.
type Hand struct {
	Name, Instance string
	Threads        int
	// Speed is that of one of its threads, where 1 is usual.
	Speed float64
}

// A Report answers a Brief, once there is news or a moment has passed.
type Report struct {
	Progress float64
	// Told, unless it has been heard, is the packed engine.Play as it last stood. Serial tells that from any other
	// that the worker has had, of any play.
	Told   []byte
	Serial int
	// Done says that it is the result, and Resigned that the conductor is too slow to go on.
	Done, Resigned bool
	// Crew holds the instances of those who work on the play. Barred holds those who may not, for now, of whom some are
	// Slow.
	Crew, Barred, Slow []string
}

// A Cue is one of a conductor's for one troupe. To repeat it is harmless, and gives the same answer.
type Cue struct {
	Seat
	// Number counts the play's cues.
	Number int
	Packed []byte
}

// A Seat is the place of one troupe in a play.
type Seat struct {
	// ID is drawn by the conductor.
	ID      uint64
	Shards  dispatch.Range
	Casting engine.Casting
	// Began is as in the Brief.
	Began time.Time
}

// A Pace is how long a worker took for some shards of a round.
type Pace struct {
	Instance string
	Shards   int
	Took     time.Duration
}
