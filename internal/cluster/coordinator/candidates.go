package coordinator

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
)

// A candidate is a worker that a play could hire, or a podium. It is valid while the lock is held.
type candidate struct {
	*link.Node
	engagements
	// home names its coordinator.
	home string
	// rank is its speed with the noise left in, which is still the best guess.
	speed, rank float64
	// plays counts the others that it works on, or did at its last heartbeat. It surely has those that are booked.
	plays int
	// stalls is set if its host takes far more of its time than is usual.
	stalls bool
	// leads is set for the leader's own podium.
	leads bool
	// lot differs from rehearsal to rehearsal, so that those which begin at once mostly have different workers.
	lot uint64
}

// engagements are a worker's in the plays that are led here, as one of those sees them.
type engagements struct {
	// booked counts the other crews that it is in.
	booked int
	// taken is the room that the rehearsal's other plays have on it.
	taken int64
	// It is hired if in this crew, and spare if offered to any as one.
	hired, spare bool
	// ruledOut is set if it is barred, or listed already.
	ruledOut bool
}

// engagements returns them by instance. The lock is held.
func (c *Coordinator) engagements(p *ledPlay) map[string]engagements {
	all := make(map[string]engagements, len(c.lastUp))
	note := func(instances []string, change func(*engagements)) {
		var e engagements
		for _, instance := range instances {
			e = all[instance]
			change(&e)
			all[instance] = e
		}
	}
	for _, other := range c.plays {
		if other != p {
			note(other.crew, func(e *engagements) { e.booked++ })
		}
		if other != p && other.order.Inputs == p.order.Inputs {
			each := other.footprint.Troupe + other.footprint.Resolvers/int64(max(len(other.crew), 1))
			note(other.crew, func(e *engagements) { e.taken += each })
			note([]string{other.conductor}, func(e *engagements) { e.taken += other.footprint.Conductor })
		}
		note(other.spares, func(e *engagements) { e.spare = true })
	}
	note(p.crew, func(e *engagements) { e.hired = true })
	note(p.barred, func(e *engagements) { e.ruledOut = true })
	return all
}

// candidates lists the workers, the best first. The lock is held, and every brief calls it.
func (c *Coordinator) candidates(p *ledPlay, theft theft) []candidate {
	engaged, seed := c.engagements(p), xxh3.HashString(p.key)
	onTheWay := map[string]float64{}
	for _, podium := range c.livePodiums {
		onTheWay[podium.Name] = podium.Stolen
	}
	all, least := make([]candidate, 0, len(c.lastUp)), c.leastMemory(p.order.Claim.Run)
	for m, node := range c.liveWorkers {
		w := candidate{Node: node, engagements: engaged[node.Instance], home: node.Coordinator, plays: node.Plays}
		if m.isStranded() || w.ruledOut || w.isFull(p) || !w.hired && w.Memory < least {
			continue
		}
		engaged[w.Instance] = engagements{ruledOut: true}
		if !m.peer {
			w.home = c.node.Name
		}
		w.speed, w.lot = c.speeds.of(w.Instance), xxh3.HashStringSeed(w.Instance, seed)
		w.rank = math.Exp(c.speeds[w.Instance]) * theft.ofWorker(w.Stolen, onTheWay[w.home])
		if w.spare && !isLongest(p.lottery) { // It gives way, but only to the longest play or if nobody else will do.
			w.rank /= 2
		}
		if w.hired {
			w.plays--
		}
		w.plays, w.stalls = max(w.plays, w.booked), w.Stolen > theft.tolerated
		all = append(all, w)
	}
	sortCandidates(all, "")
	return all
}

// isFull reports whether the rehearsal's other plays leave it no room for one. The guard of its memory cannot tell them
// apart, so they take turns here.
func (w *candidate) isFull(p *ledPlay) bool {
	return !w.hired && w.taken > 0 && w.taken+p.footprint.Conductor+p.footprint.Troupe > engine.RoomIn(w.Memory)
}

// maySpare reports whether it is idle, could give the same bytes as another, and would take no processor from that.
func (w *candidate) maySpare() bool { return w.plays == 0 && !w.spare && w.Threads == 1 && !w.Crowded }

// worth is that of each of its threads.
func (w *candidate) worth() float64 { return w.rank / float64(1+w.plays+2*w.booked) }

// bestConductor goes by a worker's threads too, since the whole crew waits while it adds up their load.
func bestConductor(all []candidate, deposed []string) (best int) {
	most := 0.0
	for i, w := range all {
		worth := w.worth() * float64(min(w.Threads, conductorsThreads))
		if worth > most && !slices.Contains(deposed, w.Instance) {
			best, most = i, worth
		}
	}
	return best
}

// roomiest returns the first with the most memory.
func roomiest(all []candidate) (best int) {
	for i, w := range all {
		if w.Memory > all[best].Memory {
			best = i
		}
	}
	return best
}

// sortCandidates prefers the workers of the conductor's coordinator, since any other costs every exchange a hop.
func sortCandidates(all []candidate, near string) {
	worth := func(w *candidate) float64 {
		if w.home == near {
			return 1.4 * w.worth()
		}
		return w.worth()
	}
	slices.SortFunc(all, func(a, b candidate) int {
		if order := cmp.Compare(worth(&b), worth(&a)); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(b.Memory, a.Memory), cmp.Compare(a.lot, b.lot))
	})
}
