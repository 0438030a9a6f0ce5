package coordinator

import (
	"math"
	"slices"
)

// A virtual machine whose host is crowded waits for a processor whenever it wakes. A round hardly shows that, but a
// play waits for its slowest troupe many times a second. See journal/who-conducts.md.

// A theft is what their hosts take from the workers of a cluster, as in link.Node.Stolen.
type theft struct {
	// usual is the median. A worker stalls if it loses more than tolerated, which a fifth do at most.
	usual, tolerated float64
	// steady is the share of the threads that do not.
	steady float64
}

// theft is called with the lock held.
func (c *Coordinator) theft() theft {
	const worstOneIn, far = 5, 0.17
	var stolen []float64
	for _, worker := range c.liveWorkers {
		stolen = append(stolen, worker.Stolen)
	}
	if len(stolen) == 0 {
		return theft{steady: 1}
	}
	slices.Sort(stolen)
	t := theft{usual: stolen[(len(stolen)-1)/2]}
	t.tolerated = max(stolen[len(stolen)-1-len(stolen)/worstOneIn], t.usual+far*(1-t.usual))
	all := 0
	for _, worker := range c.liveWorkers {
		all += worker.Threads
		if worker.Stolen <= t.tolerated {
			t.steady += float64(worker.Threads)
		}
	}
	t.steady /= float64(max(all, 1))
	return t
}

// kept returns the part of a usual machine's time that one has, up to all of it.
func (t theft) kept(stolen float64) float64 {
	const least = 0.05
	return min(max(1-stolen, least)/max(1-t.usual, least), 1)
}

// ofWorker returns what is left of a worker's worth for a play, given also its coordinator's loss.
func (t theft) ofWorker(own, coordinators float64) float64 {
	kept := t.kept(own)
	return kept * kept * kept * t.kept(coordinators)
}

// ofPodium is ofWorker for one of those. The other threads make up for some of a stall.
func (t theft) ofPodium(stolen float64) float64 { return math.Pow(t.kept(stolen), 1.5) }
