package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// One history.
//
// The first replicas may all come back with empty or old disks after the cluster has outgrown them. They are then
// "all replicas" to each other, and no disk says otherwise. Hence:
//
//  12. A replica heeds any roster that a caller says is committed, as in point 10. Until it has caught up, it first
//      listens for as long as such a call may take, and neither stands nor votes meanwhile. Whoever knows of a
//      change or a recovery keeps calling the founders, and every replica that has been removed.
//  13. A replica gives no vote to an empty log unless it knows that no history has begun. A lone one makes no new file.
//      Any member's word that one has begun is enough, and the listening of point 12 leaves time for that.
//  14. A history's first leader draws a label for it. Replicas that have committed under different labels never talk.
//
// The last keeps two histories from being mixed, if nothing could tell the founders of the second about the first.

// ListenTicks outlasts the gap between a peer's hellos, and a post that went to a machine which was down.
const ListenTicks = int(postTimeout/TickInterval) + greetingTicks/2

// mayLead applies points 10, 12 and 13 to a log.
func (c *Core) mayLead(log lineage) bool {
	return !c.listening() && log.rosters.newest >= c.knownRoster && !c.startsOver(log)
}

func (c *Core) listening() bool { return !c.caughtUp && c.listened < c.cfg.Listen }

// startsOver reports whether a log is empty although the cluster has a history.
func (c *Core) startsOver(log lineage) bool {
	return log == lineage{} && !c.alone() &&
		(c.cfg.Founded || c.cfg.Identity.Era > 0 || len(c.cfg.RememberedBy()) > 0)
}

// allLost reports whether point 13 holds every replica back.
func (c *Core) allLost() bool {
	hope := func(p *peer) bool { return p.boot == 0 || p.log != lineage{} }
	return c.startsOver(c.store.lineage()) && c.knownRoster == 0 && !slices.ContainsFunc(c.peers, hope)
}

// heed applies point 12. Whoever leads without that roster has been deposed, or leads a second history.
func (c *Core) heed(committed uint64) {
	if committed <= c.knownRoster {
		return
	}
	c.knownRoster = committed
	c.stopOn(c.Flush())
	if c.store.newestRoster().Version < committed && c.raft.BasicStatus().RaftState != raft.StateFollower {
		c.restartRaft()
	}
}

// remind makes the calls of point 12 that the hellos to its peers may not.
func (c *Core) remind() {
	if max(c.cfg.KnownRoster, c.store.savedRoster.Version) == 0 && c.cfg.Identity.Era == 0 {
		return
	}
	removed := Roster{Seats: c.store.roster.Outgrown}.Names(Voter, Learner)
	for _, p := range c.others(slices.Concat(c.cfg.Identity.Members, removed)) {
		if (p.boot == 0 || c.ticks-p.heard > greetingTicks) && !c.store.roster.succeeded(p.name) {
			c.send(p, Message{reminder: true})
		}
	}
}

// found draws a short label, if this replica is about to write the first entry.
func (c *Core) found() {
	if !c.store.lineage().continued && !c.alone() {
		c.store.label = c.boot >> 40 &^ settled
	}
}

// settled is the bit that a message adds to its sender's label, once that has committed an entry.
const settled = 1

func (c *Core) history() uint64 {
	if c.store.hard.GetCommit() > c.store.origin.Index {
		return c.store.label | settled
	}
	return c.store.label
}

// follows reports whether a leader's message may be heeded, and first takes on its origin and label.
func (c *Core) follows(p *peer, m *raftpb.Message, history uint64) bool {
	if p.log.rosters.newest < c.knownRoster {
		return false
	}
	if p.log.origin.Index > c.store.origin.Index {
		c.store.origin = ownOrigin{Origin: p.log.origin, Copied: true}
	}
	if c.history()&settled == 0 && m.GetTerm() >= c.raft.BasicStatus().GetTerm() {
		c.store.label = history &^ settled
	}
	return true
}

// sharesHistory reports whether a peer's messages may be heeded.
func (c *Core) sharesHistory(p *peer, theirs lineage, history uint64) bool {
	difference := ""
	switch own := c.history(); {
	case !c.store.lineage().joins(theirs):
		difference = fmt.Sprintf("%s was restored from %s, but %s from %s",
			p.name, theirs.origin, c.cfg.Identity.Name, c.store.origin)
	case own&history&settled != 0 && own != history:
		difference = fmt.Sprintf("%s holds a journal that began apart from that of %s", p.name, c.cfg.Identity.Name)
	}
	if difference != "" && p.foreign == "" {
		c.cfg.Log.Error("two replicas hold different histories", "error", difference, "fix", foreignFix)
	}
	p.foreign = difference
	return difference == ""
}

const foreignFix = "start the one that has the wrong history with an empty data folder"
