package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halvard.example/rollcall/internal/journal/replica"
)

const (
	// siegeTime is how long the faults of a siege stand.
	siegeTime = 25 * time.Second
	// soon is how long a caught-up majority that is in touch may go without saving a write.
	soon = 10 * time.Second
	// probeEvery is the gap between the writes that find out.
	probeEvery = 200 * time.Millisecond
	// smallMessage is the most that a narrow path carries.
	smallMessage = 64
)

// besiege leaves a bare majority alone, just as the storm has left it, and lays lasting faults on all other replicas.
func (c *cluster) besiege() {
	c.weather = weather{}
	voters, leader := c.roster().Names(replica.Voter), c.leader()
	c.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	if i := slices.Index(voters, leader.name); i >= 0 && c.chance(70) {
		voters = append(slices.Delete(voters, i, i+1), leader.name)
	}
	end := c.lasting(siegeTime)
	for _, r := range c.replicas {
		if !slices.Contains(voters[:len(voters)/2+1], r.name) {
			c.beset(r, end)
		}
	}
	c.runUntil(end, nil)
}

func (c *cluster) beset(r *replicaNode, end time.Duration) {
	kind := pick(c.world, []string{"down", "cut", "cut", "narrow", "full", "starved", "restarting"})
	c.note("beset", "%s is %s", r.name, kind)
	switch kind {
	case "down":
		c.outage(r.process, true, siegeTime)
	case "cut":
		c.separate([]*process{r.process}, c.some(), siegeTime)
	case "narrow":
		r.narrowUntil = end
	case "full":
		r.fill(siegeTime)
	case "starved":
		c.rollBack(r, c.span(time.Second))
		r.starvedUntil = end
	case "restarting":
		for at := c.upTo(time.Second); at < siegeTime; at += time.Second + c.upTo(2*time.Second) {
			c.schedule(at, func() { c.outage(r.process, false, c.span(time.Second)) })
		}
	}
}

func (r *replicaNode) fill(length time.Duration) {
	r.fullUntil = max(r.fullUntil, r.now+length)
	r.disk.Limit(r.random.IntN(4 << 10))
	r.schedule(length, func() { r.disk.Limit(math.MaxInt) })
}

// carries reports whether the path to a peer takes a message of that size.
func (r *replicaNode) carries(m replica.Message, to *replicaNode) bool {
	return r.now >= max(r.narrowUntil, to.starvedUntil) || len(m.Raft) <= smallMessage && m.Page == nil
}

// inTouch reports whether some replicas are a majority that is caught up, can write and hears each other.
func (c *cluster) inTouch(places uint) bool {
	voters, count := c.roster().Names(replica.Voter), 0
	for _, r := range c.replicas {
		if places>>r.place&1 == 0 {
			continue
		}
		deaf := func(to *replicaNode) bool { return places>>to.place&1 != 0 && !r.reaches(to.process) }
		if !r.up || !r.status.CaughtUp || !slices.Contains(voters, r.name) || slices.ContainsFunc(c.replicas, deaf) ||
			c.now < max(r.pausedUntil, r.fullUntil, r.narrowUntil, r.starvedUntil) {
			return false
		}
		count++
	}
	return count == len(voters)/2+1
}

// demandHeadway keeps writing through such majorities, and demands that none lasts for long without saving.
func (c *cluster) demandHeadway() {
	since := map[uint]time.Duration{} // for each majority, the time since which it has saved nothing
	var probe func()
	probe = func() {
		var through []*replicaNode
		for places := range uint(1) << len(c.replicas) {
			if !c.inTouch(places) {
				delete(since, places)
				continue
			}
			since[places] = cmp.Or(since[places], c.now)
			if c.now-since[places] > soon {
				c.violate("no progress: the replicas %b have been caught up and in touch for %s", places, soon)
			}
			through = slices.DeleteFunc(slices.Clone(c.replicas), func(r *replicaNode) bool {
				return places>>r.place&1 == 0
			})
		}
		if len(through) > 0 {
			pick(c.world, through).probe(func() { clear(since) })
		}
		if c.now < stormTime+siegeTime {
			c.schedule(probeEvery, probe)
		}
	}
	probe()
}

func (r *replicaNode) probe(saved func()) {
	r.handle(r.life, func() {
		r.use(func() {
			r.core.PutBlob(make([]byte, 2*smallMessage), func(_ any, err error) {
				if err == nil {
					r.counts["headway"]++
					saved()
				}
			})
		})
	})
}
