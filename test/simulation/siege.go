package simulation

import (
	"cmp"
	"context"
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

// cramp fills a minority of the disks in the storm. After it each replica may restart, or a full one be emptied.
func (c *cluster) cramp() {
	end := c.lasting(stormTime + siegeTime)
	for _, i := range c.random.Perm(len(c.replicas))[:len(c.replicas)/2] {
		r := c.replicas[i]
		var fill func()
		patient := c.chance(60) // No journal begins beside a full disk.
		fill = func() {
			if patient && !r.folder.founded && c.now < stormTime+longestFault {
				c.schedule(time.Second, fill)
				return
			}
			c.note("cramped", "%s", r.name)
			r.crampedUntil = end
		}
		c.schedule(c.upTo(stormTime/2), fill)
	}
	c.schedule(stormTime+longestFault, func() {
		c.weather = weather{}
		for _, r := range c.replicas {
			if c.chance(50) {
				c.outage(r.process, true, c.span(time.Second))
			} else if r.crampedUntil == end && r.folder.founded && c.mayGoBad(r) {
				c.note("emptied", "%s", r.name)
				c.outage(r.process, true, c.span(time.Second))
				r.disk = r.images[0].Clone()
				r.bad, r.emptied = true, true
			}
		}
	})
}

// carries reports whether the path to a peer takes a message of that size.
func (r *replicaNode) carries(m replica.Message, to *replicaNode) bool {
	return r.now >= max(r.narrowUntil, to.starvedUntil) || len(m.Raft) <= smallMessage && m.Page == nil
}

// inTouch reports whether some replicas hear each other, and are either a majority that is caught up and can write,
// or else all voters, of whom a cramped minority has a journal that it cannot add to.
func (c *cluster) inTouch(places uint) bool {
	voters := c.roster().Names(replica.Voter)
	var count, caughtUp, cramped int
	for _, r := range c.replicas {
		if places>>r.place&1 == 0 {
			continue
		}
		deaf := func(to *replicaNode) bool { return places>>to.place&1 != 0 && !r.reaches(to.process) }
		if !r.up || !slices.Contains(voters, r.name) || slices.ContainsFunc(c.replicas, deaf) ||
			c.now < max(r.pausedUntil, r.fullUntil, r.narrowUntil, r.starvedUntil) {
			return false
		}
		count++
		switch {
		case !r.status.CaughtUp && c.now-r.booted <= probeEvery: // It was down since the last look.
			return false
		case c.now < r.crampedUntil && r.status.Applied == 0 && !r.emptied:
			return false
		case c.now < r.crampedUntil:
			cramped++
		case r.status.CaughtUp:
			caughtUp++
		}
	}
	return count == len(voters)/2+1 && caughtUp == count || count == len(voters) && cramped > 0 && 2*cramped < count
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
			r.core.PutBlob(context.Background(), make([]byte, 2*smallMessage), func(_ any, err error) {
				if err == nil {
					r.counts["headway"]++
					saved()
				}
			})
		})
	})
}
