package resolver

import "halvard.example/rollcall/rfc5011"

// Plain reports whether the event leaves the resolver's anchors, its life and all timers but those of fetches alone.
func (e *Effect) Plain() bool {
	return !e.started && !e.rescheduled && !e.Forgets && e.Dating == rfc5011.Dating{} && e.Inherited == None &&
		e.changes&(inStore|inLife) == 0
}

// NextFetch returns when either fetch timer is next due.
func (r *Resolver) NextFetch() int64 {
	return min(r.Timers.Fetch[Probe].Due, r.Timers.Fetch[Refetch].Due)
}

// Struggle is Follow for a Plain fetch that keeps the dates of a resolver that is not counted. It leaves the State
// behind, but for what its Lots go by. So CatchUp must come before any other event, and before the phase ends.
func (r *Resolver) Struggle(e *Effect, next *Shape, now int64) {
	r.behind |= e.changes
	r.followTimers(e, now, 0)
	r.cache.period, r.cache.probeGap = next.state.cache.period, next.state.cache.probeGap
	if e.Shows {
		r.Account.enter(r, now, e.Failure)
	}
}

// CatchUp gives a resolver that has struggled the Shape to which it has come.
func (r *Resolver) CatchUp(s *Shape) {
	r.assume(s, r.behind)
	r.behind = 0
}
