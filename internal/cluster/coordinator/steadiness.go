package coordinator

import (
	"math"
	"slices"
)

// A virtual machine whose host is crowded waits for a processor whenever it wakes. A round hardly shows that, but a
// play waits for its slowest troupe many times a second. See journal/who-conducts.md.

// A theft is what the hosts take from the median worker, as in link.Node.Stolen.
type theft float64

// usualTheft is called with the lock held.
func (c *Coordinator) usualTheft() theft {
	var stolen []float64
	for _, worker := range c.liveWorkers {
		stolen = append(stolen, worker.Stolen)
	}
	if len(stolen) == 0 {
		return 0
	}
	slices.Sort(stolen)
	return theft(stolen[(len(stolen)-1)/2])
}

// stalls reports whether a machine loses far more than is usual.
func (t theft) stalls(stolen float64) bool {
	const far = 0.83
	return t.kept(stolen) < far
}

// kept returns the part of a usual machine's time that one has, up to all of it.
func (t theft) kept(stolen float64) float64 {
	const least = 0.05
	return min(max(1-stolen, least)/max(1-float64(t), least), 1)
}

// ofWorker returns what is left of a worker's worth for a play, given also its coordinator's loss.
func (t theft) ofWorker(own, coordinators float64) float64 {
	return math.Pow(t.kept(own), 3) * t.kept(coordinators)
}

// ofPodium is ofWorker for one of those. The other threads make up for some of a stall.
func (t theft) ofPodium(stolen float64) float64 { return math.Pow(t.kept(stolen), 1.5) }

// putUpWithStalls overlooks those of the best candidates, as far as a crew would else lack over a fifth of its threads.
func putUpWithStalls(all []candidate, wanted int) {
	const spareOneIn = 5
	lack := wanted - wanted/spareOneIn
	for _, w := range all {
		if !w.stalls && w.plays == 0 {
			lack -= w.Threads
		}
	}
	for i, w := range all {
		if w.stalls && w.plays == 0 && lack > 0 {
			all[i].stalls, lack = false, lack-w.Threads
		}
	}
}
