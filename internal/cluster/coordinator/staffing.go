package coordinator

import (
	"slices"
	"time"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
)

const (
	// fewestShardsShared is the least for which a play is worth exchanges between workers.
	fewestShardsShared = 8
	// conductorsThreads is about how many a conductor can keep busy.
	conductorsThreads = 8
	// A worker with less than leastSpeed is hired only for its memory.
	leastSpeed = 0.4
	// A conductor is told of so many idle workers, or of one for each few of its crew, in case it loses some.
	fewestReserves, reserveOneIn = 6, 4
	// For more than mostNear workers, a hop costs less than one coordinator's cueing them all and adding them up.
	mostNear = 32
)

// Plays that are begun together must know of each other, and then hire in turn.
const lastTurn = 3

func (p *ledPlay) turn() int {
	switch {
	case p.lottery.Number == 0:
		return 1
	case isLongest(p.lottery):
		return 2
	}
	return lastTurn
}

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
	h := hiring{ledPlay: p, begun: p.conductor != "", lack: p.footprint.Resolvers}
	h.brief = link.Brief{Key: p.key, Began: p.began, Attempt: p.attempt, Small: p.small}
	if h.begun && c.expectsWorkers() || !h.begun && (c.adopt(p) || c.mustWait(p)) {
		return h.brief
	}
	theft := c.theft()
	candidates := c.candidates(p, theft)
	h.wanted = c.threadsWanted(p, theft)
	if !h.begun && len(candidates) > 0 {
		c.appoint(p, candidates, h.wanted)
	}
	for _, w := range candidates {
		if w.hired {
			h.count(&w)
		}
	}
	for _, w := range candidates {
		if !w.hired {
			h.consider(&w)
		}
	}
	return h.brief
}

// A hiring fills in one brief.
type hiring struct {
	*ledPlay
	brief link.Brief
	begun bool
	// The crew has so many threads of those that are wanted, and lacks room for so many bytes.
	threads, wanted int
	lack            int64
}

func (h *hiring) count(w *candidate) {
	room := engine.RoomIn(w.Memory) / int64(1+w.plays)
	h.threads, h.lack = h.threads+w.Threads, h.lack-max(room-h.footprint.Troupe, room/2)
}

// consider gives a worker the first place that it suits, if any.
func (h *hiring) consider(w *candidate) {
	hand := link.Hand{
		Name: w.Name, Instance: w.Instance, Coordinator: w.home, Threads: w.Threads, Memory: w.Memory, Speed: w.speed,
	}
	switch {
	case len(h.crew) == 0, h.lack > 0, h.quickens(w):
		h.brief.Hired, h.crew = append(h.brief.Hired, hand), append(h.crew, w.Instance)
		h.count(w)
	case len(h.crew) == 1, !h.isUseful(w):
	case w.plays == 0 && len(h.brief.Reserves) < max(fewestReserves, len(h.crew)/reserveOneIn):
		h.brief.Reserves = append(h.brief.Reserves, hand)
	case w.maySpare() && h.wantsSpare():
		h.brief.Spares, h.spares = append(h.brief.Spares, hand), append(h.spares, w.Instance)
	}
}

func (h *hiring) isUseful(w *candidate) bool {
	return h.shards >= fewestShardsShared && w.speed >= leastSpeed && !w.stalls
}

// quickens reports whether the play wants a worker for its threads. One that has failed takes anybody.
func (h *hiring) quickens(w *candidate) bool {
	switch {
	case h.threads+w.Threads/2 >= h.wanted:
		return false
	case h.failures > 0:
		return true
	case h.begun: // Moving troupes pays only for an idle worker.
		return h.isUseful(w) && w.plays == 0
	}
	return h.isUseful(w) && (w.plays == 0 || w.taken == 0 || 2*h.threads < h.wanted)
}

// wantsSpare holds for the plays that hire first, as they begin.
func (h *hiring) wantsSpare() bool {
	return !h.begun && h.turn() < lastTurn && len(h.brief.Spares) < len(h.brief.Hired)
}

// appoint chooses the conductor, and puts the candidates in the order in which it should hire them.
func (c *Coordinator) appoint(p *ledPlay, all []candidate, wanted int) {
	first := bestConductor(all, p.deposed)
	if p.lacksMemory {
		first = roomiest(all)
	}
	workers := min((wanted-1)/all[first].Threads+1, len(all))
	podium := strongerPodium(c.podiums(p), all[first].Threads, all[first].Memory, workers, p)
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
	least := c.leastMemory(p.order.Claim.Run)
	for _, last := range c.lastUp {
		if slices.Contains(last.node.Conducts, p.key) && time.Since(last.at) < lately && last.node.Memory >= least &&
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
