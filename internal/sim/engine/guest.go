package engine

import "halvard.example/rollcall/internal/sim/resolver"

// guest is a waiter at a gathering.
type guest struct {
	// entry has the moment before which the guest is known to make no watched attempt.
	entry
	clerk *clerk
	// edition counts its drafts. The bookings of all but the last are void.
	index, edition int32
	// ahead is the resolver at the end of the stretch, as last drafted. arrived is set once that has come true.
	arrived bool
	// retrying is set from a drop until it is served. It then has no draft, and books one moment at a time.
	retrying bool
	ahead    resolver.Resolver
}

// draft runs a copy of the guest to a second as if it were always served, and has its clerk note the attempts.
func (x *guest) draft(until int64) {
	if x.due.Second() >= until {
		return
	}
	if x.arrived {
		x.Resolver, x.arrived = x.ahead, false
	}
	c, noted := x.clerk, x.clerk.attempts
	x.revise()
	x.retrying, x.env.Meter, c.network.open = false, c, resolver.At(until, resolver.StageLife)
	x.CopyTo(&x.ahead)
	x.ahead.Run(until)
	x.ahead.CopyTo(&c.spare)
	c.spare.Finish(until)                       // a fetch is metered only when it ends
	if x.env.Meter = nil; c.attempts == noted { // Many come only once, with a storm.
		x.Resolver = x.ahead
		x.due = c.network.resume(x.waiter)
	}
}

// retry runs a guest that has just been dropped to its next attempt, and has its clerk note that.
func (x *guest) retry() {
	c := x.clerk
	x.revise()
	if x.retrying, x.due = true, c.network.resume(x.waiter); x.due != resolver.Never {
		var room [4]resolver.Attempt
		for _, attempt := range x.Attempts(room[:0]) {
			c.Add(attempt.Lane, x.due.Second(), 1, 1)
		}
	}
}

// revise makes the guest's bookings void.
func (x *guest) revise() {
	x.edition++
	x.clerk.booker = booking{guest: x.index, edition: x.edition}
}

// wake runs the guest itself up to a moment, and reports whether it was dropped on the way.
func (x *guest) wake(open resolver.Moment) (dropped bool) {
	network := x.clerk.network
	network.open, network.dropped = open, false
	x.Run(open.Second() + 1)
	return network.dropped
}

// clerk is the network and the meter of some guests.
type clerk struct {
	network *watch
	booker  booking
	// notes holds the series on the watched lanes that reach the second from, and attempts their sum.
	from     int64
	notes    []note
	attempts int64
	spare    resolver.Resolver
}

// note is a series of one guest's attempts.
type note struct {
	booking
	lane                 resolver.Lane
	first, period, count int64
}

func (c *clerk) begin(from int64) { c.from, c.notes, c.attempts = from, c.notes[:0], 0 }

// Add implements model.Meter.
func (c *clerk) Add(lane resolver.Lane, first, period, count int64) {
	if len(c.network.spans[lane]) > 0 && first+(count-1)*period >= c.from {
		c.notes, c.attempts = append(c.notes, note{c.booker, lane, first, period, count}), c.attempts+count
	}
}

// AddEach implements model.Meter.
func (c *clerk) AddEach(lane resolver.Lane, times resolver.Times, period int64) {
	for at := range times.All() {
		c.Add(lane, at, period, 1)
	}
}

// AddBackground implements model.Meter. Background load takes no part in a lottery.
func (*clerk) AddBackground(resolver.Lane, int64, int64, int64) {}
