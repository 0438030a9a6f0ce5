package simulation

import (
	"slices"
	"time"
)

// replaceCutOff is an administrator who keeps replacing replicas that are only cut off.
// Each replaced process then returns, on the other side of a partition from its replacement.
func (c *cluster) replaceCutOff() {
	if c.now >= stormTime || len(c.replicas) == 1 {
		return
	}
	c.schedule(c.upTo(8*time.Second), c.replaceCutOff)
	old := pick(c.world, []*replicaNode{c.leader(), pick(c.world, c.members())})
	if old.replaced != nil || !old.status.CaughtUp || !c.mayGoBad(old) {
		return
	}
	next, away := newReplicaNode(c, old.founders, old.place), time.Second+c.upTo(2*time.Second)
	next.replaced, c.replicas[old.place] = old, next
	c.note("replaced", "%s, which is cut off for %s", old.name, away)
	c.separate([]*process{old.process}, c.processes, away)
	next.start()
	c.lasting(away + longestFault)
	c.schedule(away, func() {
		side := slices.DeleteFunc(c.some(), func(p *process) bool { return p == next.process })
		c.separate(append(side, old.process), c.processes, c.upTo(longestFault))
	})
}

// stopReplaced ends those processes for good.
func (c *cluster) stopReplaced() {
	for _, r := range c.replicas {
		if old := r.replaced; old != nil {
			old.crash(false)
			old.boot = func() { old.crash(false) }
		}
	}
}

// reimageFounders starts the first replicas anew with empty disks, the removed ones too.
// One of them must still be a member, and some member none of them. Otherwise nobody would call them.
func (c *cluster) reimageFounders() {
	founders, saved := c.replicas[:len(c.replicas[0].founders)], len(c.audit.order)
	later := slices.DeleteFunc(c.members(), func(r *replicaNode) bool { return slices.Contains(founders, r) })
	if c.violation != nil || len(later) == 0 || len(later) == len(c.members()) {
		return
	}
	c.note("reimaged", "the first %d replicas", len(founders))
	for _, r := range founders {
		c.outage(r.process, true, c.span(time.Second))
		r.disk = r.images[0].Clone()
	}
	c.runUntil(c.now+2*longestFault, func() bool {
		for _, r := range founders {
			if r.up && r.core.Status().CaughtUp && r.machine.applied < saved {
				c.violate("promise 1: the journal has forked: %s has begun a second history", r.name)
			}
		}
		return false
	})
}
