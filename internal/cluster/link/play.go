package link

import (
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/sim/engine"
)

// Play is an order for the troupes of one. With neither a Casting nor a Cue, it dismisses them.
type Play struct {
	// ID is drawn by the leader.
	ID string
	// Casting asks for a seat for the assigned range. Its troupe is made at its first cue.
	Casting *engine.Casting
	// Cue is a packed troupe.Cue for all seats. If Seats is set too, those that it does not list are given up.
	Cue   []byte
	Seats []uint64
}

// A Seat is a worker's promise to keep the troupe for a range, or its word that the troupe has had a cue.
type Seat struct {
	ID      uint64
	Worker  string
	Shards  dispatch.Range
	Threads int
	// Took is how long the troupe worked on the cue. Its answer is among those told, unless it is gone for a Failure.
	Took    time.Duration
	Failure *fault.Error
}

// Polls reports whether the order goes to everybody, and makes do with whoever answers.
func (o *Order) Polls() bool {
	return o.Collect != nil || o.Discard != nil || o.Play != nil && o.Play.Casting == nil
}
