package coordinator

import (
	"math"
	"slices"
	"time"

	"halvard.example/rollcall/internal/cluster/link"
)

// speeds holds the logarithm of how quick each worker's threads have lately been beside the others', by its instance.
type speeds map[string]float64

// of ignores small differences, which are mostly noise.
func (s speeds) of(instance string) float64 {
	const noise = 0.15
	return math.Exp(math.Copysign(max(math.Abs(s[instance])-noise, 0), s[instance]))
}

// learn takes the paces of one round, and the threads of every live worker. It forgets the others.
func (s speeds) learn(paces []link.Pace, threads map[string]int) {
	const telling = 100 * time.Millisecond
	for instance := range s {
		if threads[instance] == 0 {
			delete(s, instance)
		}
	}
	sums := map[string]link.Pace{}
	for _, p := range paces {
		sum := sums[p.Instance]
		sums[p.Instance] = link.Pace{Shards: sum.Shards + p.Shards, Took: sum.Took + p.Took}
	}
	var mean time.Duration
	found, all := map[string]float64{}, []float64(nil)
	for instance, sum := range sums {
		if busy := min(threads[instance], sum.Shards); busy > 0 && sum.Took > 0 {
			found[instance] = math.Log(float64(sum.Shards) / float64(busy) / sum.Took.Seconds())
			all, mean = append(all, found[instance]), mean+sum.Took/time.Duration(len(sums))
		}
	}
	slices.Sort(all)
	weight := 0.75 * float64(mean) / float64(mean+telling) // A short round says little.
	for instance, speed := range found {
		s[instance] += weight * (speed - all[len(all)/2] - s[instance])
	}
}

func (c *Coordinator) learnSpeeds(paces []link.Pace) {
	c.mu.Lock()
	defer c.mu.Unlock()
	threads := map[string]int{}
	for _, worker := range c.liveWorkers {
		threads[worker.Instance] = worker.Threads
	}
	c.speeds.learn(paces, threads)
}
