package dispatch

import (
	"cmp"
	"math"
	"slices"
)

// A run's new leader has no layout, but the workers still remember their shards.
// If it cut the job afresh, they would all have to repeat its longest round.

// reunion is how many ticks a resumed round keeps shards for workers that are still on their way.
const reunion = 2 * regroup

// Holdings lists, by job, the shards that a member computed last.
type Holdings map[string][]Range

// Hold takes a member's word on what it computed for another coordinator.
func (p *Pool[R]) Hold(id MemberID, held Holdings) {
	if m := p.byID[id]; m != nil {
		m.held = held
	}
}

// Relayed returns the ranges that this pool has lately shared out for another.
func (p *Pool[R]) Relayed() Holdings {
	held := Holdings{}
	for key, l := range p.layouts {
		if key.local && !l.background {
			held[key.job] = append(held[key.job], key.shards)
		}
	}
	return held
}

// formerShares lists what the trusted members are known to remember of a job, in order.
func (p *Pool[R]) formerShares(job string) (shares []share) {
	for _, m := range p.members {
		for _, shards := range m.held[job] {
			shares = append(shares, share{shards: shards, holder: m})
		}
	}
	for key, l := range p.layouts {
		if key.job == job && key.local {
			shares = append(shares, l.shares...)
		}
	}
	shares = filter(shares, func(s share) bool { return p.trusted(s.holder) })
	slices.SortFunc(shares, func(a, b share) int {
		return cmp.Or(a.shards.From-b.shards.From, b.shards.To-a.shards.To, cmp.Compare(a.holder.id, b.holder.id))
	})
	return shares
}

// reunite gives the shards that nobody holds back to those who remember them.
func (p *Pool[R]) reunite(r *round[R]) {
	former := p.formerShares(r.Job)
	for _, pc := range r.root.awaited(nil) {
		if pc.holder != nil {
			continue
		}
		rest := pc.shards
		for _, s := range former {
			if s.shards.From < rest.From || s.shards.To > rest.To || s.shards.Len() <= 0 {
				continue
			}
			p.leaveOpen(pc, Range{rest.From, s.shards.From})
			s.among = math.MaxInt16 // No growth of the pool is a reason to move them.
			p.assign(pc, s)
			rest.From = s.shards.To
		}
		if rest != pc.shards {
			p.leaveOpen(pc, rest)
		}
	}
}

func (p *Pool[R]) leaveOpen(parent *piece[R], shards Range) {
	if shards.Len() > 0 {
		p.assign(parent, share{shards: shards})
	}
}
