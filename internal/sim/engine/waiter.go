package engine

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
)

// To settle the cut-offs in the watched spans, each resolver runs until its first
// attempt there, and waits. The waiting ones then go on in order of time, as under
// the plain scheduler. Outside the spans, the task's cut-offs are taken on trust.
//
// There are two ways to keep that order. A storm is huge and brief, so its
// resolvers stay on their workers and move in step (window.go). A starved site is
// small and lasts for months, so its resolvers are gathered on one (gathering.go).

// waiter is a resolver with all that it needs to go on later.
type waiter struct {
	resolver.Resolver
	env       resolver.Surroundings
	behaviour population.Behaviour
	key       draw.Key
}

// sleeper is a waiter in less than half the room.
type sleeper struct {
	behaviour population.Behaviour
	key       draw.Key
	state     []byte
}

// entry is a waiter and the moment of the attempt at which it waits.
type entry struct {
	due resolver.Moment
	*waiter
}

// watch is the network of a settlement.
type watch struct {
	outside *load.Gate
	spans   load.Spans
	end     int64
	// open is the first moment that is not decided. settled holds the decisions before it.
	open    resolver.Moment
	settled resolver.Network
	// ahead answers from open on, for a copy of a waiter. Without it, the waiter stops there.
	ahead resolver.Network
	// Of the waiter that was last resumed: where it stopped, and whether a decision dropped one of its attempts.
	stoppedAt resolver.Lane
	dropped   bool
}

func newWatch(s *scene, spans load.Spans) *watch {
	return &watch{outside: s.gate, spans: spans, end: spans.Hull().To}
}

func (w *watch) Admit(lane resolver.Lane, now int64, draw uint32) (resolver.Admission, int64) {
	watched, until := keyset.Within(w.spans[lane], now)
	switch {
	case !watched:
		admission, openUntil := w.outside.Admit(lane, now, draw)
		return admission, min(openUntil, until)
	case lane.Moment(now) < w.open:
		admission, openUntil := w.settled.Admit(lane, now, draw)
		w.dropped = w.dropped || admission == resolver.Dropped
		return admission, min(openUntil, until, w.open.Second())
	case w.ahead != nil:
		return w.ahead.Admit(lane, now, draw)
	}
	w.stoppedAt = lane
	return resolver.Undecided, now
}

// resume runs a waiter to its next undecided attempt, and returns its moment or Never.
func (w *watch) resume(x *waiter) resolver.Moment {
	if w.dropped = false; x.Run(w.end) {
		return resolver.Never
	}
	return x.Next()
}

// enlist runs a shard's resolvers, and shows those that have to wait to keep, which says whether it kept the waiter.
// If involved is not nil, the others are known not to wait.
func (w *watch) enlist(s *scene, o *orders, index int, involved *load.Members, keep func(int, entry) bool) error {
	half := s.job.memos.firstHalf(o, index)
	if involved == nil && half != nil {
		involved = &half.touched
	}
	if involved != nil && involved.Len() == 0 {
		return nil
	}
	shard, err := s.job.roster.Shard(index)
	if err != nil {
		return err
	}
	var drawn population.Resolver
	next := new(waiter)
	for i := range shard.Len() {
		if involved != nil && !involved.Has(i) {
			continue
		}
		if shard.Draw(i, &drawn); !addsLoad(&drawn) {
			continue
		}
		first := &next.behaviour
		*first, next.key = drawn.Behaviours[0], drawn.Key
		next.env = s.surround(first)
		next.env.Network = w
		if state := half.state(i); len(state) > 0 {
			next.Restore(&next.env, next.key, first, state)
		} else {
			next.Start(&next.env, next.key, first)
		}
		due := w.resume(next)
		if due == resolver.Never {
			continue
		}
		if next.Detach(w.end); keep(i, entry{due, next}) {
			next = new(waiter)
		}
	}
	return s.failure()
}
