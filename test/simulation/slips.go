package simulation

import (
	"cmp"
	"slices"
	"time"

	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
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

// reimage starts the first replicas anew from images of their disks and folders, or else the voters of any earlier
// time. Removed ones come back too. Some member must be none of them, or else nothing would be left of the history.
func (c *cluster) reimage() {
	past, saved := pick(c.world, []replica.Roster{c.rosters[0], pick(c.world, c.rosters)}), len(c.audit.order)
	names := past.Names(replica.Voter)
	later := slices.DeleteFunc(c.members(), func(r *replicaNode) bool { return slices.Contains(names, r.name) })
	if c.violation != nil || len(later) == 0 {
		return
	}
	c.note("reimaged", "%s, as of roster %d", names, past.Version)
	if len(later) == len(c.members()) {
		c.counts["only removed ones reimaged"]++
	}
	for _, name := range names {
		r := c.named(name)
		c.outage(r.process, true, c.span(time.Second))
		r.disk, r.folder = cmp.Or(r.pasts[past.Version], r.pasts[0]).Clone(), folder{}
	}
	c.runUntil(c.now+2*longestFault, func() bool {
		for _, name := range names {
			if r := c.named(name); r.up && r.core.Status().CaughtUp && r.machine.applied < saved {
				c.violate("promise 1: the journal has forked: %s has begun a second history", r.name)
			}
		}
		return false
	})
}

// replaceEveryMachine sets all replicas up anew, without their disks and folders. Only one coordinator is left to say
// that there was a journal, and it calls one replica a second.
func (c *cluster) replaceEveryMachine() {
	i := slices.IndexFunc(c.coordinators, func(c *coordinator) bool { return c.remembers })
	if c.violation != nil || len(c.replicas) == 1 || i < 0 {
		return
	}
	witness, founders := c.coordinators[i], c.replicas[:len(c.replicas[0].founders)]
	c.note("all replaced", "and %s remembers", witness.name)
	for _, r := range c.replicas {
		r.crash(true)
		r.disk, r.folder = disk.NewMemory(), folder{}
	}
	for _, r := range founders {
		c.schedule(c.span(time.Second), r.start)
	}
	turn := 0
	witness.every(time.Second, func() {
		r := founders[turn%len(founders)]
		turn++
		witness.post(r.process, c.roundTrip/2, func() { r.rememberedBy = []string{witness.name} })
	})
	c.runUntil(c.now+longestFault, func() bool {
		if slices.ContainsFunc(founders, func(r *replicaNode) bool { return r.up && r.core.Status().CaughtUp }) {
			c.violate("promise 1: the journal has forked: new machines have begun a second history")
		}
		return false
	})
}
