package dispatch

import (
	"cmp"
	"math"
	"slices"
)

// Workers go on computing when they lose their coordinator, and keep their results until the
// rehearsal ends. Whoever shares the same task out next gives each the ranges that it holds,
// and so has its answer at once, or as soon as it would have come anyway.

// regroup is how many ticks the workers of a lost coordinator are given to find another.
// It outlasts a dial that fails or an election in the journal, and then a relay's heartbeat.
const regroup = 24

// Holdings lists, by task, the ranges that a member has computed or is computing.
type Holdings map[string][]Range

// Held returns what the pool's own workers hold, as a relay tells it to its leaders.
func (p *Pool[R]) Held() Holdings {
	all := Holdings{}
	for _, m := range p.eligible(true) {
		for task, ranges := range m.held {
			all[task] = append(all[task], ranges...)
		}
	}
	for task, ranges := range all {
		all[task] = JoinRanges(ranges)
	}
	return all
}

// JoinRanges sorts some, and returns the fewest that have the same shards.
func JoinRanges(ranges []Range) (joined []Range) {
	slices.SortFunc(ranges, func(a, b Range) int { return a.From - b.From })
	for _, r := range ranges {
		if last := len(joined) - 1; last >= 0 && r.From <= joined[last].To {
			joined[last].To = max(joined[last].To, r.To)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// awaitWorkersOf keeps the shards that nobody holds for the workers of a relay that has just been lost.
func (p *Pool[R]) awaitWorkersOf(relay *member) {
	if relay.relay && relay.threads > 0 {
		p.regroupTill, p.regroupThreads = p.now+regroup, p.Threads(false)+relay.threads
		p.lostThreads = relay.threads
	}
}

// welcome follows any growth of the pool. Once most of the awaited workers are back, the rest are close behind or dead.
func (p *Pool[R]) welcome() {
	if 2*(p.regroupThreads-p.Threads(false)) < p.lostThreads {
		p.regroupTill = min(p.regroupTill, p.now+regroup/4)
	}
	p.repair()
}

// Regrouping reports whether the workers of a lost relay are still awaited.
func (p *Pool[R]) Regrouping() bool {
	return p.now < p.regroupTill && p.Threads(false) < p.regroupThreads
}

// heldShares lists what the trusted members hold of a piece, in order.
func (p *Pool[R]) heldShares(pc *piece[R]) (shares []share) {
	for _, m := range p.members {
		if !p.trusted(m) || pc.round.Local && m.relay || pc.round.failed[m] || m.memory < pc.round.LeastMemory {
			continue
		}
		for _, held := range m.held[pc.round.Task] {
			// A worker's result cannot be split, but a relay's range is that of many workers.
			part := Range{max(held.From, pc.shards.From), min(held.To, pc.shards.To)}
			if part.Len() > 0 && (part == held || m.relay) {
				// No growth of the pool moves it.
				shares = append(shares, share{shards: part, holder: m, among: math.MaxInt16})
			}
		}
	}
	slices.SortStableFunc(shares, func(a, b share) int {
		return cmp.Or(a.shards.From-b.shards.From, b.shards.To-a.shards.To)
	})
	return shares
}

// giveToHolders gives a piece's shards to those who hold them, and leaves the rest as parts without a holder.
func (p *Pool[R]) giveToHolders(pc *piece[R]) {
	rest := pc.shards
	for _, s := range p.heldShares(pc) {
		if s.holder.relay {
			s.shards.From = max(s.shards.From, rest.From)
		}
		if s.shards.From < rest.From || s.shards.Len() <= 0 {
			continue
		}
		p.leaveOpen(pc, Range{rest.From, s.shards.From})
		p.assign(pc, s)
		rest.From = s.shards.To
	}
	if rest != pc.shards {
		p.leaveOpen(pc, rest)
	}
}

func (p *Pool[R]) leaveOpen(parent *piece[R], shards Range) {
	if shards.Len() > 0 {
		p.assign(parent, share{shards: shards})
	}
}
