package simulation

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal/replica"
)

// mostReplicas bounds those that a schedule ever starts.
const mostReplicas = 10

// changeMembers is an administrator who adds and removes replicas throughout the storm, and never waits for an answer.
// Removed replicas are left running.
func (c *cluster) changeMembers() {
	if c.now >= stormTime || len(c.replicas) == 1 {
		return
	}
	c.schedule(c.upTo(time.Second), c.changeMembers)
	members := c.roster().Names(replica.Voter, replica.Learner)
	change := replica.Change{Remove: pick(c.world, []string{members[0], pick(c.world, members)})}
	if next := len(members) + len(c.roster().Former); next < mostReplicas && c.chance(30*(6-len(members))) {
		if next == len(c.replicas) {
			c.replicas = append(c.replicas, newReplicaNode(c, c.replicas[0].founders, next))
			c.outage(c.replicas[next].process, false, c.span(time.Second))
		}
		change = replica.Change{Add: replica.Seat{Name: replicaName(next), Part: replica.Learner}}
	}
	c.serial++
	change.Since, change.Warrant = max(c.leader().status.Applied, 1), fmt.Sprint("change ", c.serial)
	c.sendChange(change)
}

// sendChange sends one copy, and maybe a late one.
func (c *cluster) sendChange(change replica.Change) {
	if c.now < stormTime && c.chance(40) {
		c.schedule(c.span(longestDelay), func() { c.sendChange(change) })
		c.lasting(longestDelay)
	}
	r := pick(c.world, []*replicaNode{c.leader(), pick(c.world, c.replicas)})
	r.handle(r.life, func() {
		r.use(func() {
			r.core.Change(change, func(_ any, err error) {
				if fault.KindOf(err) == fault.Refused {
					c.note("change refused", "%v", err)
					c.refusedChanges = append(c.refusedChanges, change.Warrant)
				}
			})
		})
	})
}

func replicaName(place int) string { return fmt.Sprint("replica-", place+1) }

func (c *cluster) named(name string) *replicaNode {
	return c.replicas[slices.IndexFunc(c.replicas, func(r *replicaNode) bool { return r.name == name })]
}

func (c *cluster) roster() replica.Roster { return c.rosters[len(c.rosters)-1] }

// members returns the replicas that the latest roster lists.
func (c *cluster) members() (members []*replicaNode) {
	for _, name := range c.roster().Names(replica.Voter, replica.Learner) {
		members = append(members, c.named(name))
	}
	return members
}

// seated demands that all replicas apply the same rosters.
func (c *cluster) seated(roster replica.Roster) {
	if roster.Version == uint64(len(c.rosters)) {
		if slices.Contains(c.refusedChanges, roster.Warrant) && roster.Warrant != c.roster().Warrant {
			c.violate("promise 1: %s was saved after its refusal", roster.Warrant)
		}
		c.rosters = append(c.rosters, roster)
		c.note("roster", "%v", roster.Seats)
		c.audit.earlierVoters, c.audit.voters = c.audit.voters, 0
		c.audit.rosterVersion = roster.Version
		for _, name := range roster.Names(replica.Voter) {
			c.audit.voters |= 1 << c.named(name).place
		}
		if c.audit.voters%(1<<len(c.replicas[0].founders)) == 0 {
			c.counts["no founder left"]++
		}
	} else if !reflect.DeepEqual(roster, c.rosters[roster.Version]) {
		c.violate("promise 1: the journal has forked: there are two rosters of version %d", roster.Version)
	}
}

// mayGoBad keeps to the promises' one assumption: disks that are bad, and not yet caught up, are a minority of
// the present voters. Those of removed replicas do not count.
func (c *cluster) mayGoBad(victim *replicaNode) bool {
	sound := func(r *replicaNode) bool { // The disk of a replaced process is an old one.
		return !r.bad && r.replaced == nil && r.name != victim.name
	}
	return 2*len(slices.DeleteFunc(c.members(), sound)) < len(c.roster().Names(replica.Voter))
}
