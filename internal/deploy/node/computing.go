package node

import (
	"context"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
)

// A coordinator needs only one replica to finish a run, and nobody but its workers need be able to call it.
// So while it computes, it says so to a replica, whose status passes that on to those who wait.
const (
	tellEvery = time.Second
	// believeFor outlasts the move to another replica.
	believeFor = 4 * time.Second
)

func (c coordinatorPart) keepTelling(ctx context.Context) {
	for parallel.Sleep(ctx, tellEvery) {
		if c.Computing() {
			call, cancel := context.WithTimeout(ctx, believeFor)
			_ = c.journal.TellComputing(call) // It is repeated.
			cancel()
		}
	}
}

// hearsay is when a replica was last told that a coordinator is computing.
type hearsay struct{ at atomic.Pointer[time.Time] }

func (h *hearsay) hear() { h.at.Store(new(time.Now())) }

func (h *hearsay) holds() bool {
	at := h.at.Load()
	return at != nil && time.Since(*at) < believeFor
}

// Computing implements service.Service. The client and its replica may each reach nodes that the other does not.
func (c *Client) Computing(ctx context.Context) bool {
	own, _ := c.Status(ctx)
	return own.Computing() || c.Client.Computing(ctx)
}
