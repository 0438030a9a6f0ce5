package dispatch

// On hundreds of small machines a round's work takes less time than its waits: for a task to reach everybody, for
// whoever stalls, and for a core that has a troupe too.

// ManyMachines is about how many it takes for that.
const ManyMachines = 16

// Engage says how many of a member's threads have troupes, and no core to spare beside them.
func (p *Pool[R]) Engage(id MemberID, threads int) { p.byID[id].engaged = threads }

// SetStolen takes the part of a worker's time that its host takes away. Work that is not for all goes to the steadiest.
func (p *Pool[R]) SetStolen(id MemberID, part float64) { p.byID[id].tenthsStolen = int(10 * part) }

// CanSpareCrews reports whether a round that goes Aside would have at least half of the threads.
func (p *Pool[R]) CanSpareCrews() bool {
	engaged := 0
	for _, m := range p.eligible(false) {
		engaged += m.engaged
	}
	return engaged > 0 && 2*engaged <= p.Threads(false)
}

// threadsFor returns those that a round may use.
func (m *member) threadsFor(r *Round) int {
	if r.Aside {
		return max(m.threads-m.engaged, 0)
	}
	return m.threads
}

// scatter gives each relay its part of a round, even if one would have threads for all.
// A task can have megabytes, and one coordinator would take long to send all the copies.
func (p *Pool[R]) scatter(r *round[R], members []*member) {
	workers := filter(members, func(m *member) bool { return !m.relay })
	relays := filter(members, func(m *member) bool { return m.relay })
	weight := func(relay *member) int { return max(relay.threadsFor(&r.Round), 1) }
	soFar := sumThreads(workers)
	threads := soFar
	for _, m := range relays {
		threads += weight(m)
	}
	from := r.Shards.From + r.Shards.Len()*soFar/threads
	p.dividePart(r.root, Range{r.Shards.From, from}, workers)
	for _, m := range relays {
		soFar += weight(m)
		if to := r.Shards.From + r.Shards.Len()*soFar/threads; to > from {
			p.assign(r.root, share{Range{from, to}, m, p.Threads(r.Local)})
			from = to
		}
	}
}

// repeatRest is a hedge that waits for no tick. Among many machines some always stall for longer than a short
// round takes. So the pool's own workers repeat the rest once they have done most and have threads to spare for
// all of it, or once it is slight beside what they have done.
func (p *Pool[R]) repeatRest(r *round[R]) {
	if !r.Urgent || len(p.members) < ManyMachines {
		return
	}
	rest := filter(r.root.awaited(nil), func(pc *piece[R]) bool { return pc.running && !pc.holder.relay })
	left := 0
	for _, pc := range rest {
		left += pc.shards.Len()
	}
	const slight = 32
	idle := p.idle(r, true)
	if len(idle) == 0 || 2*left > min(r.direct, sumThreads(idle)) && slight*left > r.direct {
		return
	}
	for _, pc := range rest {
		if !pc.parent.running {
			p.divide(pc, idle)
			p.stats.Raced++
		}
	}
}
