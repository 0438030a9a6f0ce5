package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Headway.
//
// Heartbeats keep a leader in office, but do not show that anybody saves its entries. Hence:
//
//  17. A leader steps down if its entries get no nearer to a quorum, and leaves the next election to the others.
//  18. A change counts only on voters that can save an entry now.

const (
	// stallTicks is how long a leader bears that, beside the time that the entries take on the slowest link.
	// It doubles, up to mostDoublings times, each time that the replica steps down without a commit in between.
	stallTicks    = 60
	mostDoublings = 4
	// abstainTicks outlasts an election among the others.
	abstainTicks = 4 * electionTicks
	// liveTicks is how lately a voter must have answered its leader, to be counted on.
	liveTicks = loyaltyTicks
	// saveTicks is how much longer than a majority it may take to save an entry.
	saveTicks = quorumCheckTicks
)

// headway is a leader's watch on the entries that it had at one moment.
type headway struct {
	term, target uint64
	moved        int // the last tick at which they got nearer to a quorum
	led          int // the last tick at which this replica led
	stalled      bool
	doublings    int
	abstainUntil int
}

// standing is how well a peer has kept up with this replica as its leader.
type standing struct {
	answered int    // the tick of its last reply
	owes     uint64 // the leader's last entry when it last held all that it owed
	since    int    // the last tick at which that was not committed
	held     uint64 // the most that it has acknowledged during this watch
	fetched  string // the last page that it asked for
	page     int    // the size of that
	// It counts as pulling until tick pullsUntil, which is rest ticks after that page has arrived.
	pullsUntil, rest int
}

// watchHeadway applies point 17, once a tick.
func (c *Core) watchHeadway() {
	h, state := &c.headway, c.raft.BasicStatus()
	h.stalled = false
	if state.RaftState != raft.StateLeader || c.alone() {
		return
	}
	for _, p := range c.peers {
		if p.withheld.acked >= p.standing.owes || h.term != state.GetTerm() {
			p.standing.owes, p.standing.since = c.store.lastIndex(), c.ticks
		} else if state.GetCommit() < p.standing.owes {
			p.standing.since = c.ticks
		}
	}
	met := h.term == state.GetTerm() && state.GetCommit() >= h.target
	if met {
		h.doublings = 0
	}
	// A peer that keeps restarting has it elected again and again, which is no headway.
	if met || h.term != state.GetTerm() && (state.GetCommit() >= h.target || c.ticks-h.led > abstainTicks) {
		h.moved = c.ticks
		for _, p := range c.peers {
			p.standing.held = 0
		}
	}
	if met || h.term != state.GetTerm() {
		h.term, h.target = state.GetTerm(), c.store.lastIndex()
	}
	h.led = c.ticks
	late := c.ticks - h.moved - stallTicks<<h.doublings
	h.stalled = late > 0 && late > c.carriageTicks()+c.requestSlack()
	if h.stalled && c.majority(func(p *peer) bool { return !p.full }) { // Or else nobody could do better.
		c.stepDown("too few replicas save this leader's entries")
	} else if c.writingTicks() == stuckTicks && state.GetCommit() > c.store.lastIndex() {
		c.stepDown("the others save this leader's entries, and its own disk does not answer")
	}
}

func (c *Core) stepDown(why string) {
	c.cfg.Log.Warn("stepping down, since " + why)
	c.headway = headway{
		doublings:    min(c.headway.doublings+1, mostDoublings),
		abstainUntil: c.ticks + abstainTicks + 2*c.exchangeTicks(),
	}
	c.stopOn(c.Flush())
	c.restartRaft()
}

// carriageTicks is the longest that the entries on their way to any voter that answers may take.
func (c *Core) carriageTicks() int {
	most := 0
	for _, p := range c.electorate() {
		first, _ := c.store.FirstIndex()
		first = max(first, p.withheld.acked+1)
		if first > c.store.lastIndex() || !c.answers(p) || !c.awaits(p) {
			continue
		}
		if p.snapshotDue != 0 {
			most = max(most, p.standing.page)
		}
		entries, _ := c.store.Entries(first, c.store.lastIndex()+1, inflightPages*uint64(c.cfg.PageBytes)+MaxCommand)
		most = max(most, inflightBytes(entries, inflightPages*c.cfg.PageBytes))
	}
	return carriage(most)
}

// carriage is the ticks that so many bytes take on the slowest link.
func carriage(bytes int) int {
	return int(time.Duration(bytes) * time.Second / slowestLink / TickInterval)
}

// inflightBytes is what Raft sends of the entries before it waits: they end with the one that reaches the limit.
func inflightBytes(entries []*raftpb.Entry, limit int) (size int) {
	for _, e := range entries {
		if size < limit {
			size += len(e.GetData())
		}
	}
	return size
}

// majority reports whether this replica and the voters that pass a test are one.
func (c *Core) majority(test func(*peer) bool) bool {
	voters := c.store.roster.Names(Voter)
	return 2*len(slices.DeleteFunc(c.others(voters), test)) < len(voters)
}

// awaits reports whether a commit may depend on a peer.
func (c *Core) awaits(p *peer) bool {
	return slices.Contains(c.electorate(), p) && (p.counts() || !c.caughtUp || !c.majority((*peer).counts))
}

// noteHeadway follows a sign that a peer holds more than it did.
func (c *Core) noteHeadway(p *peer) {
	if p.withheld.acked < c.headway.target && c.headway.moved < c.ticks && c.awaits(p) {
		c.headway.moved = c.ticks
	}
}

// able applies point 18 on a leader.
func (c *Core) able(p *peer) bool {
	saves := c.ticks-p.standing.since < saveTicks+2*(c.tripTicks()+p.writeTicks)
	return p.counts() && !p.full && c.answers(p) && saves
}

func (c *Core) answers(p *peer) bool { return c.ticks-p.standing.answered < liveTicks+2*c.tripTicks() }

// ableItself is able for the leader's own disk.
func (c *Core) ableItself() bool { return !c.isFull() && c.writingTicks() < stuckTicks }

// awaitsRollCall reports whether a replica that seems able has yet to show it, by saving the entry before a change.
// The leader is one of them. Once it has applied that entry, its state also has all that was confirmed before.
func (c *Core) awaitsRollCall(change Change) bool {
	return c.applied < change.RollCall || slices.ContainsFunc(c.peers, func(p *peer) bool {
		return c.able(p) && p.withheld.acked < change.RollCall
	})
}
