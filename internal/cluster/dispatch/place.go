package dispatch

import (
	"cmp"
	"slices"
)

// Waits before a race, in ticks.
const (
	// patience is the least time without any result. It covers scheduling noise on a busy machine.
	patience = 10
	// blindPatience applies when nobody has answered, so that there is no pace to compare with.
	blindPatience = 60
	// relayPatience multiplies the wait for a relay, which races its own workers first.
	relayPatience = 3
)

// leastRecut is the age, in ticks, below which a round is not worth starting afresh.
const leastRecut = 4

// divide splits a piece so that its takers end up with unfinished shards in proportion
// to their threads. A result has a large fixed cost, so each gets one range.
func (p *Pool[R]) divide(pc *piece[R], members []*member) { p.dividePart(pc, pc.shards, members) }

// dividePart is divide for some of a piece's shards.
func (p *Pool[R]) dividePart(pc *piece[R], shards Range, members []*member) {
	held := map[*member]int{}
	for _, other := range pc.round.root.awaited(nil) {
		if other.running {
			held[other.holder] += other.shards.Len() - other.begun
		}
	}
	takers := choose(members, held, shards.Len(), pc.round.Priority)
	threads, work := sumThreads(takers), shards.Len()
	for _, m := range takers {
		work += held[m]
	}
	from, among := shards.From, p.Threads(pc.round.Local)
	threadsSoFar, heldSoFar := 0, 0
	for _, m := range takers {
		threadsSoFar, heldSoFar = threadsSoFar+m.threads, heldSoFar+held[m]
		to := min(shards.From+(work*threadsSoFar+threads-1)/threads-heldSoFar, shards.To)
		if to > from {
			p.assign(pc, share{Range{from, to}, m, among})
			from = to
		}
	}
}

// choose picks the members who hold least, and no more than these shards can keep busy.
func choose(members []*member, held map[*member]int, shards int, priority Priority) []*member {
	few := shards < sumThreads(members)
	members = slices.Clone(members)
	slices.SortStableFunc(members, func(a, b *member) int {
		order := cmp.Compare(held[a]*b.threads, held[b]*a.threads)
		if few {
			order = cmp.Or(order, cmp.Compare(a.loadUpTo(priority)*b.threads, b.loadUpTo(priority)*a.threads),
				cmp.Compare(a.shunned, b.shunned), cmp.Compare(a.tenthsStolen, b.tenthsStolen))
		}
		return order
	})
	threads, work := 0, shards
	for i, m := range members {
		// The second test leaves out a member who already holds more than the others will.
		if threads >= shards || held[m]*threads >= work*m.threads {
			return members[:i]
		}
		threads, work = threads+m.threads, work+held[m]
	}
	return members
}

func (p *Pool[R]) poll(r *round[R]) {
	for _, m := range p.members {
		if (!m.relay || !r.Local) && p.answersPolls(m) {
			p.assign(r.root, share{shards: r.Shards, holder: m})
		}
	}
	p.endPoll(r)
}

// answersPolls also holds for a relay without workers, which has a disk of its own.
func (p *Pool[R]) answersPolls(m *member) bool {
	return p.live(m) || m.relay && !m.gone && p.now-m.heard < Silence
}

// endPoll ends a poll once no live member is left to answer.
func (p *Pool[R]) endPoll(r *round[R]) {
	if !slices.ContainsFunc(r.root.parts, func(pc *piece[R]) bool { return pc.running && p.answersPolls(pc.holder) }) {
		p.end(r, nil)
	}
}

func (p *Pool[R]) underWay(pc *piece[R]) bool { return pc.running && p.live(pc.holder) }

// repair finds a live holder for every piece that lacks one.
func (p *Pool[R]) repair() {
	for _, r := range slices.Clone(p.rounds) {
		if r.Poll {
			p.endPoll(r)
		} else {
			p.reassign(r)
		}
	}
}

func (p *Pool[R]) reassign(r *round[R]) {
	stranded := func() []*piece[R] {
		return slices.DeleteFunc(r.root.awaited(nil), p.underWay)
	}
	for _, pc := range stranded() {
		p.giveToHolders(pc)
	}
	if p.Regrouping() {
		return
	}
	for _, pc := range stranded() {
		members := p.preferred(r)
		if len(members) == 0 {
			return
		}
		switch {
		case r.Whole:
			p.giveWhole(pc, members)
		case pc != r.root:
			p.divide(pc, members)
		case r.Aside, r.Urgent && r.Shards.Len() < sumThreads(members):
			p.scatter(r, members)
			r.started = p.now
		default:
			p.shareOut(r, members)
			r.started = p.now
		}
		if pc != r.root {
			p.stats.Reassigned++
		}
		r.progress = p.now
	}
}

// hurry spends spare capacity on a round that could finish sooner with it.
func (p *Pool[R]) hurry(r *round[R]) {
	switch {
	case r.Poll:
		if slices.ContainsFunc(r.root.parts, func(pc *piece[R]) bool { return pc.running && !p.overdue(pc) }) {
			return
		}
		p.end(r, nil)
	case p.Regrouping(), slices.ContainsFunc(p.rounds, func(other *round[R]) bool {
		return other.Priority < r.Priority
	}):
		r.progress = p.now // Nobody is slow who is only waiting.
	default:
		p.recut(r)
		p.spread(r)
		p.race(r)
		p.help(r)
		p.hedge(r)
	}
}

// recut starts a round afresh if, with the workers who have joined since it was cut, that is
// a fifth quicker than carrying on. They may be under any relay, and only a relay's own can help it.
func (p *Pool[R]) recut(r *round[R]) {
	if r.answered || p.now-r.started < leastRecut {
		return
	}
	among := 0
	for _, pc := range r.root.awaited(nil) {
		among = max(among, pc.among)
	}
	members, left := p.preferred(r), r.Shards.Len()-r.root.progress()
	if among == 0 || among >= r.Shards.Len() || 4*left*sumThreads(members) < 5*r.Shards.Len()*among {
		return
	}
	r.root.walk(p.withdraw)
	r.root.parts = nil
	p.divide(r.root, members)
	r.started, r.progress = p.now, p.now
}

// spread starts pieces afresh when the pool has doubled since they were
// drawn, as when the first worker back from an outage was given everything.
func (p *Pool[R]) spread(r *round[R]) {
	members := p.preferred(r)
	threads := sumThreads(members)
	open := filter(r.root.awaited(nil), func(pc *piece[R]) bool {
		return pc.running && threads >= 2*pc.among && pc.shards.Len() > pc.holder.threads &&
			2*pc.begun < pc.shards.Len()
	})
	for _, pc := range open {
		p.cancel(pc)
	}
	for _, pc := range open {
		p.divide(pc, members)
		r.progress = p.now
	}
}

// race gives overdue pieces to idle members as well.
func (p *Pool[R]) race(r *round[R]) {
	overdue := filter(r.root.awaited(nil), func(pc *piece[R]) bool { return pc.running && p.overdue(pc) })
	if len(overdue) == 0 {
		return
	}
	idle := p.idle(r, r.Local)
	if len(idle) == 0 {
		return
	}
	for _, pc := range overdue {
		pc.raced = true
		p.divide(pc, idle)
		p.stats.Raced++
	}
	r.progress = p.now
	r.races++
}

// hedge is an early race, for the few shards that a worker has in hand and cannot give back. It blames nobody.
func (p *Pool[R]) hedge(r *round[R]) {
	const lull = 2
	if r.half == 0 || p.now-r.progress < lull {
		return
	}
	for _, pc := range r.root.awaited(nil) {
		late := pc.running && !pc.holder.relay && (pc.firm || pc.asked) && p.now-pc.given > r.half*3/2+1
		if !late || pc.parent.running {
			continue
		}
		if idle := p.idle(r, true); sumThreads(idle) >= pc.shards.Len() {
			p.divide(pc, idle)
			p.stats.Raced++
		}
	}
}

// overdue measures from the round's latest result, not from its start. On saturated
// processors everybody is slow but results keep coming, and a race would only add load.
func (p *Pool[R]) overdue(pc *piece[R]) bool {
	r := pc.round
	wait := blindPatience << min(r.races, 16) // A long round is likelier than a second slow member.
	if r.answered {
		wait = patience
	}
	wait += r.pace / 4
	if pc.holder.relay {
		wait *= relayPatience
	}
	return p.now-r.progress > wait<<min(r.races, 16)
}
