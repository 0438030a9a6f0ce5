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
	blindPatience = 100
	// relayPatience multiplies the wait for a relay, which races its own workers first.
	relayPatience = 3
)

type layoutKey struct {
	job    string
	shards Range
	local  bool
}

// A layout is who computed which part of a job's shards in its latest round.
type layout struct {
	shares  []share
	longest int // ticks of the longest round: what a newcomer would need to catch up
	used    int // tick
}

type share struct {
	shards Range
	holder *member // nil for a root, or while nobody can be found
	among  int     // threads in the pool when the share was drawn
}

func (r *round[R]) layoutKey() layoutKey { return layoutKey{r.Job, r.Shards, r.Local} }

// place makes a round's first division, as in the job's last round if there was one.
func (p *Pool[R]) place(r *round[R]) {
	members := p.preferred(r.Local)
	if len(members) == 0 || p.now < p.holdTill {
		return
	}
	r.started, r.progress = p.now, p.now
	if r.layout = p.layouts[r.layoutKey()]; r.layout == nil {
		r.layout = &layout{}
		p.divide(r.root, members)
		return
	}
	for _, s := range r.layout.shares {
		if !p.trusted(s.holder) {
			s.holder = nil
		}
		p.assign(r.root, s)
	}
	p.reassign(r)
}

func (p *Pool[R]) remember(r *round[R]) {
	if r.Poll {
		return
	}
	l := r.layout
	l.shares, l.used, l.longest = r.root.winners(nil), p.now, max(l.longest, r.longest)
	p.layouts[r.layoutKey()] = l
}

// winners appends the shares whose results counted.
func (pc *piece[R]) winners(shares []share) []share {
	if pc.byHolder {
		return append(shares, pc.share)
	}
	for _, part := range pc.parts {
		shares = part.winners(shares)
	}
	return shares
}

// divide splits a piece by threads. A result has a large fixed cost, so each member
// gets one range, and a small piece goes only to as many as it can keep busy.
func (p *Pool[R]) divide(pc *piece[R], members []*member) {
	members = slices.Clone(members)
	slices.SortStableFunc(members, func(a, b *member) int {
		return cmp.Compare(a.load*b.threads, b.load*a.threads)
	})
	threads, count := 0, 0
	for count < len(members) && threads < pc.shards.Len() {
		threads += members[count].threads
		count++
	}
	from, before, among := pc.shards.From, 0, p.Threads(pc.round.Local)
	for _, m := range members[:count] {
		before += m.threads
		to := pc.shards.From + (pc.shards.Len()*before+threads-1)/threads
		if to > from {
			p.assign(pc, share{Range{from, to}, m, among})
		}
		from = to
	}
}

func (p *Pool[R]) poll(r *round[R]) {
	for _, m := range p.eligible(r.Local) {
		p.assign(r.root, share{shards: r.Shards, holder: m})
	}
	p.endPoll(r)
}

// endPoll ends a poll once no live member is left to answer.
func (p *Pool[R]) endPoll(r *round[R]) {
	if !slices.ContainsFunc(r.root.parts, p.underWay) {
		p.end(r, nil)
	}
}

func (p *Pool[R]) underWay(pc *piece[R]) bool { return pc.running && p.live(pc.holder) }

// repair finds a live holder for every piece that lacks one.
func (p *Pool[R]) repair() {
	for _, r := range slices.Clone(p.rounds) {
		switch {
		case r.Poll:
			p.endPoll(r)
		case r.layout == nil:
			p.place(r)
		case p.now >= p.holdTill:
			p.reassign(r)
		}
	}
}

func (p *Pool[R]) reassign(r *round[R]) {
	for _, pc := range r.root.awaited(nil) {
		if p.underWay(pc) {
			continue
		}
		members := p.preferred(r.Local)
		if len(members) == 0 {
			return
		}
		p.divide(pc, members)
		p.stats.Reassigned++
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
	case r.layout == nil, p.now < p.holdTill:
	case r.Background && slices.ContainsFunc(p.rounds, func(other *round[R]) bool { return !other.Background }):
	default:
		p.spread(r)
		p.race(r)
	}
}

// spread starts pieces afresh when the pool has doubled since they were
// drawn, as when the first worker back from an outage was given everything.
func (p *Pool[R]) spread(r *round[R]) {
	members := p.preferred(r.Local)
	threads := sumThreads(members)
	open := filter(r.root.awaited(nil), func(pc *piece[R]) bool {
		return pc.running && threads >= 2*pc.among && pc.shards.Len() > pc.holder.threads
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
	idle := filter(p.eligible(r.Local), func(m *member) bool { return m.load == 0 && p.trusted(m) })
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

// overdue measures from the round's latest result, not from its start. On saturated
// processors everybody is slow but results keep coming, and a race would only add load.
func (p *Pool[R]) overdue(pc *piece[R]) bool {
	r := pc.round
	wait, pace := blindPatience, r.longest
	if r.answered {
		wait = patience
	}
	if r.layout != nil {
		pace = max(pace, r.layout.longest)
	}
	wait += pace / 4
	if pc.holder.relay {
		wait *= relayPatience
	}
	return p.now-r.progress > wait<<min(r.races, 16)
}
