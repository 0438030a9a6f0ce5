package dispatch

import (
	"cmp"
	"slices"
)

// A Whole round is a rehearsal that one worker computes by itself. It is never divided or raced: if workers are to
// spare, the coordinator recalls it. It moves only when its holder is lost, falls silent or fails.

// giveWhole picks the worker that has least of such work for its threads, or a relay if there is no worker.
func (p *Pool[R]) giveWhole(pc *piece[R], members []*member) {
	if workers := filter(members, func(m *member) bool { return !m.relay }); len(workers) > 0 {
		members = workers
	}
	holder := slices.MinFunc(members, func(a, b *member) int {
		return cmp.Or(cmp.Compare(a.wholes*b.threads, b.wholes*a.threads),
			a.loadUpTo(Unattended)-b.loadUpTo(Unattended), b.threads-a.threads)
	})
	p.assign(pc, share{shards: pc.shards, holder: holder})
}

// Vacant reports whether a member has no Whole round.
func (p *Pool[R]) Vacant(id MemberID) bool { return p.byID[id].wholes == 0 }
