package coordinator

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
)

// A candidate is a worker that could have a seat in a play.
type candidate struct {
	// member is the worker itself, or the peer that relays for it.
	member          dispatch.MemberID
	threads, shards int
	// lot differs from play to play, so that those which go on at once mostly have different workers.
	lot uint64
}

// seated counts the shards that each member, or its workers, have in a play. The lock is held.
//
// A casting needs only so many workers. The rest count as full, and so stay spare. A relay
// chooses again for its part, since the leader may not yet know which of its workers are lost.
func (c *Coordinator) seated(w work) map[dispatch.MemberID]int {
	order := w.order.Play
	if order == nil || order.Casting == nil && order.Cue == nil {
		return nil
	}
	shards, vacant := map[dispatch.MemberID]int{}, w.shards.Len()
	for _, worker := range c.candidates(order, w.local || order.Casting == nil) {
		free := max(worker.threads*order.PerThread-worker.shards, 0)
		shards[worker.member] += worker.shards
		if vacant <= 0 {
			shards[worker.member] += free
		}
		vacant -= free
	}
	return shards
}

// candidates lists this coordinator's, and unless local is set the peers' too. Those with a seat come first.
func (c *Coordinator) candidates(order *link.Play, local bool) (all []candidate) {
	seed := xxh3.HashString(order.ID)
	for id, m := range c.members {
		add := func(w *link.Node, up bool) {
			next := candidate{member: id, shards: order.Seated[w.Instance], lot: xxh3.HashStringSeed(w.Instance, seed)}
			if up && c.pool.Live(id) {
				next.threads = w.Threads
			}
			all = append(all, next)
		}
		if !m.peer {
			add(&m.status.Node, true)
		}
		for i := 0; i < len(m.status.Workers) && !local; i++ {
			add(&m.status.Workers[i], m.status.Workers[i].Up)
		}
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Or(b.shards-a.shards, cmp.Compare(a.lot, b.lot)) })
	return all
}
