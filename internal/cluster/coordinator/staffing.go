package coordinator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/population"
)

const (
	// fewestShardsShared is the least for which a play is worth exchanges between workers.
	fewestShardsShared = 8
	// conductorsThreads is about how many a conductor can keep busy.
	conductorsThreads = 8
	// bytesPerShard is what a play needs to be quick.
	bytesPerShard = population.ShardSize * 1500
	// A worker with less than leastSpeed is hired only for its memory.
	leastSpeed = 0.4
	// mostReserves is how many idle workers a conductor is told of, in case it loses one of its crew.
	mostReserves = 6
	// For more than mostNear workers, a hop costs less than one coordinator's cueing them all and adding them up.
	mostNear = 32
)

// siblings lists the plays of one's rehearsal, with itself. The lock is held.
func (c *Coordinator) siblings(p *ledPlay) []*ledPlay {
	return slices.DeleteFunc(slices.Clone(c.plays), func(other *ledPlay) bool {
		return other.order.Inputs != p.order.Inputs
	})
}

// hire finds a play a conductor if it has none, and returns a brief with the workers that it should add to its crew.
func (c *Coordinator) hire(p *ledPlay) link.Brief {
	c.mu.Lock()
	defer c.mu.Unlock()
	brief := link.Brief{Key: p.key, Began: p.began, Small: p.small}
	if p.conductor == "" && (c.adopt(p) || c.mustWait(p)) || p.conductor != "" && c.expectsWorkers() {
		return brief
	}
	candidates, wanted := c.candidates(p), c.threadsWanted(p)
	begun := p.conductor != ""
	threads, lack := 0, int64(p.shards)*bytesPerShard
	for _, w := range candidates {
		if slices.Contains(p.crew, w.Instance) {
			threads, lack = threads+w.Threads, lack-w.Memory/int64(2+2*w.plays)
		}
	}
	if !begun && len(candidates) > 0 {
		first := bestConductor(candidates, p.deposed)
		workers := min((wanted-1)/candidates[first].Threads+1, len(candidates))
		if podium := strongerPodium(c.podiums(p), candidates[first], workers, p.shards); podium != nil {
			p.conductor, p.onPodium = podium.Instance, true
			if workers <= mostNear {
				sortCandidates(candidates, podium.Coordinator)
			}
		} else {
			candidates[0], candidates[first] = candidates[first], candidates[0]
			p.conductor = candidates[0].Instance
			sortCandidates(candidates[1:], candidates[0].Coordinator)
		}
	}
	for _, w := range candidates {
		hand := link.Hand{Name: w.Name, Instance: w.Instance, Threads: w.Threads, Speed: w.speed}
		hand.Coordinator, hand.Memory = w.Coordinator, w.Memory
		useful := p.shards >= fewestShardsShared && w.speed >= leastSpeed && !w.stalls
		free := w.plays == 0 || !begun && (!w.withSibling || 2*threads < wanted)
		quickens := threads+w.Threads/2 < wanted && (useful && free || p.failures > 0)
		switch {
		case slices.Contains(p.crew, w.Instance):
		case quickens || lack > 0 || len(p.crew) == 0:
			brief.Hired, p.crew = append(brief.Hired, hand), append(p.crew, w.Instance)
			threads, lack = threads+w.Threads, lack-w.Memory/int64(2+2*w.plays)
		case useful && w.plays == 0 && len(p.crew) > 1 && len(brief.Reserves) < mostReserves:
			brief.Reserves = append(brief.Reserves, hand)
		case useful && w.maySpare() && len(brief.Spares) < len(brief.Hired) && len(p.crew) > 1 && !begun &&
			p.turn() < lastTurn:
			brief.Spares, p.spares = append(brief.Spares, hand), append(p.spares, w.Instance)
		}
	}
	return brief
}

// adopt reports whether somebody is conducting the play already, for an earlier leader. A worker may be between
// coordinators.
func (c *Coordinator) adopt(p *ledPlay) bool {
	const lately = 3 * time.Second
	for _, podium := range c.livePodiums {
		if slices.Contains(podium.Conducts, p.key) && !slices.Contains(p.deposed, podium.Instance) {
			p.conductor, p.onPodium = podium.Instance, true
			return true
		}
	}
	for _, last := range c.lastUp {
		if slices.Contains(last.node.Conducts, p.key) && time.Since(last.at) < lately &&
			!slices.Contains(p.deposed, last.node.Instance) {
			p.conductor, p.crew = last.node.Instance, []string{last.node.Instance}
			return true
		}
	}
	return false
}

// mustWait gives a lost coordinator's workers time to say what they conduct. It also keeps a play that has failed apart
// from its siblings, which may have taken the memory.
func (c *Coordinator) mustWait(p *ledPlay) bool {
	return c.pool.Regrouping() || slices.ContainsFunc(c.siblings(p), func(other *ledPlay) bool {
		return other.conductor != "" && p.failures+other.failures > 0
	})
}

// A candidate is a worker that a play could hire.
type candidate struct {
	link.Node
	// rank is its speed with the noise left in, which is still the best guess.
	speed, rank float64
	// plays counts the others that it works on, or did at its last heartbeat. It surely has those that are booked.
	plays, booked int
	// stalls is set if its host takes far more of its time than is usual.
	stalls bool
	// spare is set if a play has been offered it as one, and withSibling if it is in a crew of the same rehearsal.
	spare, withSibling bool
	// lot differs from rehearsal to rehearsal, so that those which begin at once mostly have different workers.
	lot uint64
}

// candidates lists them, the best first. The lock is held.
func (c *Coordinator) candidates(p *ledPlay) (all []candidate) {
	booked, seen := map[string]int{}, map[string]bool{}
	spare, withSibling := map[string]bool{}, map[string]bool{}
	for _, other := range c.plays {
		for _, instance := range other.crew {
			booked[instance]++
			withSibling[instance] = withSibling[instance] || other.order.Inputs == p.order.Inputs
		}
		for _, instance := range other.spares {
			spare[instance] = true
		}
	}
	seed := xxh3.HashString(p.key)
	theft, onTheWay := c.theft(), map[string]float64{}
	for _, podium := range c.livePodiums {
		onTheWay[podium.Name] = podium.Stolen
	}
	for m, node := range c.liveWorkers {
		w := candidate{Node: *node, speed: c.speeds.of(node.Instance), lot: xxh3.HashStringSeed(node.Instance, seed)}
		w.rank, w.spare = math.Exp(c.speeds[w.Instance]), spare[w.Instance]
		w.withSibling = withSibling[w.Instance]
		if w.spare && !isLongest(p.lottery) { // It gives way, but only to the longest play or if nobody else will do.
			w.rank /= 2
		}
		if !m.peer {
			w.Coordinator = c.node.Name
		}
		w.rank *= theft.ofWorker(w.Stolen, onTheWay[w.Coordinator])
		w.stalls = w.Stolen > theft.tolerated
		w.plays, w.booked = max(booked[w.Instance], w.Plays), booked[w.Instance]
		if slices.Contains(p.crew, w.Instance) {
			w.plays, w.booked = max(w.plays-1, 0), max(w.booked-1, 0)
		}
		stranded := m.status.Threads == 0 // Its coordinator could not fetch the inputs.
		if !stranded && !seen[w.Instance] && !slices.Contains(p.barred, w.Instance) {
			all, seen[w.Instance] = append(all, w), true
		}
	}
	sortCandidates(all, "")
	return all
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

// sortCandidates prefers the workers of the conductor's coordinator, since any other costs every exchange a hop.
func sortCandidates(all []candidate, near string) {
	worth := func(w *candidate) float64 {
		if w.Coordinator == near {
			return 1.4 * w.worth()
		}
		return w.worth()
	}
	slices.SortFunc(all, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(worth(&b), worth(&a)), cmp.Compare(b.Memory, a.Memory), cmp.Compare(a.lot, b.lot))
	})
}
