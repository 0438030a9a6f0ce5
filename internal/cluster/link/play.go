package link

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

// A Brief asks a worker or a podium to conduct a play, or to go on. A leader sends the next as soon as it has the
// Report, and a conductor that gets none for some seconds gives up.
type Brief struct {
	// Key names the play, however far it has come. Began is by the leader's clock, and lines plays up for memory.
	Key   string
	Began time.Time
	// Attempt is drawn each time that a leader takes the play up. The Stop of an earlier one does not end it.
	Attempt uint64
	// Play is the packed engine.Play. Without it, a worker that is not conducting it answers ErrGone.
	Play []byte
	// Hired holds workers to add to the crew. Reserves holds idle ones, who may take the place of any that it loses.
	Hired, Reserves []Hand
	// Spares holds further idle ones, who may play second copies of its troupes until they are given other work.
	Spares []Hand
	// Heard is the Serial of the last report that told a play.
	Heard int
	// Small is as in the Report of an earlier conductor.
	Small bool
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
	// Coordinator is the one that it was last known to serve.
	Coordinator string
	Threads     int
	Memory      int64
	// Speed is that of one of its threads, where 1 is usual.
	Speed float64
	// Podium is as in a Node.
	Podium bool
}

// A Report answers a Brief, once there is news or a moment has passed.
type Report struct {
	Progress float64
	// Told, unless it has been heard, is the packed engine.Play as it last stood. Serial tells that from any other
	// that the worker has had, of any play.
	Told   []byte
	Serial int
	// Done says that it is the result, Resigned that another conductor should go on, and Small that the exchanges are
	// not worth a network.
	Done, Resigned, Small bool
	// Crew holds the instances of those who work on the play. Barred holds those who may not, for now, of whom some are
	// Slow.
	Crew, Barred, Slow []string
}

// A Cue is one of a conductor's. To repeat it is harmless, and gives the same answers.
type Cue struct {
	// Number counts the play's cues.
	Number int
	Packed []byte
	// Seat is set on its way to a worker, and Seats on its way to the coordinators that gather their answers.
	Seat
	Seats []Seat
	// Hear takes the parcels of Seats while the call lasts, and must not block. A link carries them back to it.
	Hear func(*Parcel)
}

// For returns the cue for one of its Seats.
func (c *Cue) For(seat Seat) *Cue { return &Cue{Number: c.Number, Packed: c.Packed, Seat: seat} }

// A Parcel is the sum of some seats' answers to a Cue, or else their Mishap.
type Parcel struct {
	Slips []Slip
	// Told is an encoded troupe.Answer.
	Told []byte
	Mishap
}

// A Slip says which worker has answered for a seat, and for how long the gatherer held that.
type Slip struct {
	Seat   uint64
	Worker string
	Held   time.Duration
	// Trail is the seat's, if the answer is taken.
	Trail uint64
}

// A Seat is the place of one troupe in a play.
type Seat struct {
	// ID is drawn by the conductor.
	ID uint64
	// Worker is the Instance that has the troupe. Spare, unless empty, has a copy, and the first answer counts.
	Worker, Spare string
	// Trail is a hash of the answers that the conductor has taken. Each answer is a change to those, and the frontier
	// rests on their findings. So a copy may go on only if it has given the very same.
	Trail uint64
	// Only a cue that begins afresh needs the rest.
	Shards  dispatch.Range
	Casting engine.Casting
	// Budget is the lesser of both copies' workers, if it begins with a spare.
	Budget int64
	// Began is as in the Brief.
	Began time.Time
}

// TrailWith returns the Trail that follows from an encoded answer.
func (s *Seat) TrailWith(told []byte) uint64 { return xxh3.HashSeed(told, s.Trail) }

// A Pace is how long a worker took for some shards of a round.
type Pace struct {
	Instance string
	Shards   int
	Took     time.Duration
}
