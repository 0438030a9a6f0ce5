package coordinator

import (
	"slices"
	"time"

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
	// A conductor is told of so many idle workers, or of one for each few of its crew, in case it loses some.
	fewestReserves, reserveOneIn = 6, 4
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
	theft := c.theft()
	candidates, wanted := c.candidates(p, theft), c.threadsWanted(p, theft)
	begun := p.conductor != ""
	threads, lack := 0, int64(p.shards)*bytesPerShard
	for _, w := range candidates {
		if w.hired {
			threads, lack = threads+w.Threads, lack-w.Memory/int64(2+2*w.plays)
		}
	}
	if !begun && len(candidates) > 0 {
		c.appoint(p, candidates, wanted)
	}
	for _, w := range candidates {
		hand := link.Hand{Name: w.Name, Instance: w.Instance, Threads: w.Threads, Speed: w.speed}
		hand.Coordinator, hand.Memory = w.home, w.Memory
		useful := p.shards >= fewestShardsShared && w.speed >= leastSpeed && !w.stalls
		free := w.plays == 0 || !begun && (!w.withSibling || 2*threads < wanted)
		quickens := threads+w.Threads/2 < wanted && (useful && free || p.failures > 0)
		switch {
		case w.hired:
		case quickens || lack > 0 || len(p.crew) == 0:
			brief.Hired, p.crew = append(brief.Hired, hand), append(p.crew, w.Instance)
			threads, lack = threads+w.Threads, lack-w.Memory/int64(2+2*w.plays)
		case useful && w.plays == 0 && len(p.crew) > 1 &&
			len(brief.Reserves) < max(fewestReserves, len(p.crew)/reserveOneIn):
			brief.Reserves = append(brief.Reserves, hand)
		case useful && w.maySpare() && len(brief.Spares) < len(brief.Hired) && len(p.crew) > 1 && !begun &&
			p.turn() < lastTurn:
			brief.Spares, p.spares = append(brief.Spares, hand), append(p.spares, w.Instance)
		}
	}
	return brief
}

// appoint chooses the conductor, and puts the candidates in the order in which it should hire them.
func (c *Coordinator) appoint(p *ledPlay, all []candidate, wanted int) {
	first := bestConductor(all, p.deposed)
	workers := min((wanted-1)/all[first].Threads+1, len(all))
	podium := strongerPodium(c.podiums(p), all[first].Threads, all[first].Memory, workers, p.shards)
	if podium == nil {
		all[0], all[first] = all[first], all[0]
		p.conductor = all[0].Instance
		sortCandidates(all[1:], all[0].home)
		return
	}
	p.conductor, p.onPodium = podium.Instance, true
	if workers <= mostNear {
		sortCandidates(all, podium.Name)
	}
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
