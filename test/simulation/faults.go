package simulation

import (
	"slices"
	"time"
)

// longestFault outlasts every timeout in the product.
const longestFault = 6 * time.Second

// scheduleFault keeps faults coming, often on top of each other, until the storm is over.
func (c *cluster) scheduleFault() {
	gap := pick(c.world, []time.Duration{time.Second, 2 * time.Second, 4 * time.Second})
	var next func()
	next = func() {
		if c.now < stormTime {
			pick(c.world, []func(){
				c.crashOne, c.crashOne, c.pauseOne, c.pauseOne, c.partition, c.isolate, c.isolate, c.changeWeather,
				c.rollBackOne, c.rollBackOne, c.ambush, c.ambush, c.powerLoss, c.cutPowerInWrite,
				c.fillDisks, c.slowDisks, c.slowDisks, c.slowWorker, c.loseWorkers,
			})()
			c.schedule(c.upTo(gap), next)
		}
	}
	c.changeWeather()
	c.schedule(c.span(2*time.Second), next)
}

// lasting notes that a fault goes on for a while, and returns when it ends.
func (c *cluster) lasting(length time.Duration) time.Duration {
	c.calm = max(c.calm, c.now+length)
	return c.now + length
}

// victim favours the processes whose failure matters most.
func (c *cluster) victim() *process {
	switch c.random.IntN(5) {
	case 0:
		return c.leader().process
	case 1:
		return pick(c.world, c.replicas).process
	case 2, 3:
		return pick(c.world, c.coordinators).process
	default:
		return pick(c.world, c.workers).process
	}
}

// leader returns the replica that leads the highest term, or any if none leads.
func (c *cluster) leader() *replicaNode {
	best, term := pick(c.world, c.replicas), uint64(0)
	for _, r := range c.replicas {
		if r.up && r.status.Leader == r.name && r.status.Term > term {
			best, term = r, r.status.Term
		}
	}
	return best
}

func (c *cluster) outage(p *process, powerLoss bool, length time.Duration) {
	p.crash(powerLoss)
	c.lasting(length)
	c.schedule(length, p.start)
}

func (c *cluster) crashOne() {
	p, length := c.victim(), c.span(longestFault)
	c.note("crash", "%s for %s", p.name, length)
	c.outage(p, c.chance(50), length)
}

func (c *cluster) pauseOne() { c.pause(c.victim(), c.span(longestFault)) }

func (c *cluster) pause(p *process, length time.Duration) {
	c.note("pause", "%s for %s", p.name, length)
	c.lasting(length)
	p.pause(length)
}

func (c *cluster) loseWorkers() {
	c.note("crash", "every worker")
	for _, w := range c.workers {
		c.outage(w.process, false, c.span(longestFault))
	}
}

func (c *cluster) slowWorker() {
	w := pick(c.world, c.workers)
	w.slowUntil = c.lasting(c.upTo(longestFault))
	c.note("slow", "%s until %s", w.name, w.slowUntil)
}

// cut stops what one process sends to another.
func (c *cluster) cut(from, to *process, length time.Duration) {
	from.cutUntil[to] = max(from.cutUntil[to], c.lasting(length))
}

// separate cuts some processes off from the others, in one direction or both.
func (c *cluster) separate(side, others []*process, length time.Duration) {
	outward, inward := true, true
	if c.chance(30) {
		outward = c.chance(50)
		inward = !outward
	}
	for _, a := range side {
		c.note("cut off", "%s for %s (outward %t, inward %t)", a.name, length, outward, inward)
		for _, b := range others {
			if outward && !slices.Contains(side, b) {
				c.cut(a, b, length)
			}
			if inward && !slices.Contains(side, b) {
				c.cut(b, a, length)
			}
		}
	}
}

// some returns about half of the processes.
func (c *cluster) some() []*process {
	return slices.DeleteFunc(slices.Clone(c.processes), func(*process) bool { return c.chance(50) })
}

func (c *cluster) partition() { c.separate(c.some(), c.processes, c.span(longestFault)) }

// isolate cuts one process off from all the others, or only from some, who can still reach the rest.
func (c *cluster) isolate() {
	c.separate([]*process{c.victim()}, pick(c.world, [][]*process{c.processes, c.some()}), c.upTo(longestFault))
}

func (c *cluster) changeWeather() {
	levels := []int{0, 0, 1, 5, 20}
	c.weather = weather{pick(c.world, levels), pick(c.world, levels), pick(c.world, levels)}
	c.note("weather", "%+v", c.weather)
}

func (c *cluster) rollBackOne() {
	r := pick(c.world, []*replicaNode{c.leader(), pick(c.world, c.replicas)})
	c.rollBack(r, c.span(time.Second))
}

// rollBack restarts a replica, with an old or empty disk if the cluster can bear another.
func (c *cluster) rollBack(r *replicaNode, downtime time.Duration) {
	c.outage(r.process, true, downtime)
	if !c.mayGoBad(r) {
		c.note("crash", "%s for %s", r.name, downtime)
		return
	}
	image := pick(c.world, []int{0, len(r.images) - 1, c.random.IntN(len(r.images))})
	c.note("rollback", "%s to image %d of %d, for %s", r.name, image, len(r.images), downtime)
	r.disk, r.bad = r.images[image].Clone(), true
	r.crampedUntil, r.emptied = 0, false
}

// ambush sets up what the start-up rule exists for. A minority is cut off while the others commit.
// Then some of those forget, the rest go quiet, and the minority comes back.
func (c *cluster) ambush() {
	var order []*replicaNode
	for _, i := range c.random.Perm(len(c.members())) {
		order = append(order, c.members()[i])
	}
	minority, lag := len(order)/2, 200*time.Millisecond+c.upTo(2*time.Second)
	for _, behind := range order[:minority] {
		c.note("cut off", "%s from the majority for %s", behind.name, lag)
		for _, ahead := range order[minority:] {
			c.cut(behind.process, ahead.process, lag)
			c.cut(ahead.process, behind.process, lag)
		}
	}
	c.schedule(lag, func() {
		c.rollBack(order[minority], c.span(100*time.Millisecond))
		quiet := time.Second + c.upTo(2*time.Second)
		for _, r := range order[minority+1:] {
			if c.chance(20) {
				c.rollBack(r, c.span(time.Second))
			} else {
				c.pause(r.process, quiet)
			}
		}
	})
	c.lasting(lag + 3*time.Second)
}

func (c *cluster) powerLoss() {
	c.note("power loss", "everywhere")
	for _, p := range c.processes {
		c.outage(p, true, c.span(2*time.Second))
	}
	if c.chance(50) {
		c.rollBackOne()
	}
}

func (c *cluster) cutPowerInWrite() {
	r := pick(c.world, []*replicaNode{c.leader(), pick(c.world, c.replicas)})
	r.doomed = true
	c.schedule(time.Second, func() { r.doomed = false })
	c.lasting(2 * time.Second)
}

// slowDisks widens the gap between what replicas have said and what they have saved, and may cut the power in it.
func (c *cluster) slowDisks() {
	all, length := c.chance(30), c.upTo(longestFault)
	for _, r := range c.replicas {
		if all || c.chance(40) {
			r.slowUntil, r.slowWrite = c.now+length, c.span(2*time.Second)
			r.hairTrigger = c.chance(50)
			c.schedule(length, func() { r.hairTrigger = false })
			c.note("slow disk", "%s takes %s for %s", r.name, r.slowWrite, length)
		}
	}
	c.lasting(length + 3*time.Second)
}

func (c *cluster) fillDisks() {
	all, length := c.chance(30), c.upTo(longestFault)
	for _, r := range c.replicas {
		if all || c.chance(40) {
			c.note("disk full", "%s for %s", r.name, length)
			r.fill(length)
		}
	}
	c.lasting(length + time.Second)
}
