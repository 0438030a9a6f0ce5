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
	r := pick(c.world, []*replicaNode{c.leader(), pick(c.world, c.replicas)})
	r.handle(r.life, func() {
		r.use(func() {
			r.core.Change(change, func(_ any, err error) {
				if fault.KindOf(err) == fault.Refused {
					c.note("change refused", "%v", err)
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
		c.rosters = append(c.rosters, roster)
		c.note("roster", "%v", roster.Seats)
		c.audit.earlierVoters, c.audit.voters = c.audit.voters, 0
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
// the voters. That goes for each earlier set of voters too, once a member has been removed, since a partition may
// keep all who know better from calling it. reimageFounders goes beyond that, on a sound network.
func (c *cluster) mayGoBad(victim *replicaNode) bool {
	bad := func(names []string) int {
		sound := func(name string) bool { // The disk of a replaced process is an old one.
			return !c.named(name).bad && c.named(name).replaced == nil && name != victim.name
		}
		return len(slices.DeleteFunc(names, sound))
	}
	for _, roster := range c.rosters {
		outgrown := roster.Version < c.roster().Version && len(roster.Former) == len(c.roster().Former)
		if !outgrown && 2*bad(roster.Names(replica.Voter, replica.Learner)) >= len(roster.Names(replica.Voter)) {
			return false
		}
	}
	return true
}
