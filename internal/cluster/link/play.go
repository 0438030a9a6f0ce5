package link

import (
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/sim/engine"
)

// Play is an order for the troupes of one. With neither a Casting nor a Cue, it dismisses them.
type Play struct {
	// Began is by its leader's clock, in nanoseconds since 1970.
	Began int64
	// ID is drawn by the leader.
	ID string
	// Casting asks for seats, whose troupes are made at their first cue. The assigned range counts the shards that are
	// Vacant. A thread gets PerThread of them before a further worker gets any.
	Casting   *engine.Casting
	Vacant    []dispatch.Range
	PerThread int
	// Seated counts the shards that each worker has already, by its Instance.
	Seated map[string]int
	// Cue is a packed troupe.Cue for those workers. If Seats is set too, the seats that it does not list are given up.
	Cue   []byte
	Seats []uint64
}

// Offered returns the vacant shards that an assigned range stands for.
func (p *Play) Offered(assigned dispatch.Range) (offered []dispatch.Range) {
	for _, vacant := range p.Vacant {
		if from, to := max(assigned.From, 0), min(assigned.To, vacant.Len()); from < to {
			offered = append(offered, dispatch.Range{From: vacant.From + from, To: vacant.From + to})
		}
		assigned.From, assigned.To = assigned.From-vacant.Len(), assigned.To-vacant.Len()
	}
	return offered
}

// A Seat is a worker's promise to keep the troupe for a range, or its word that the troupe has had a cue.
type Seat struct {
	ID     uint64
	Shards dispatch.Range
	// Worker comes only with the promise.
	Worker *Node
	// Took is how long the troupe worked on the cue. Its answer is among those told, unless it is gone for a Failure.
	Took    time.Duration
	Failure *fault.Error
}

// Polls reports whether the order goes to everybody whom it concerns, and makes do with whoever answers.
func (o *Order) Polls() bool {
	return o.Collect != nil || o.Discard != nil || o.Play != nil && o.Play.Casting == nil
}
