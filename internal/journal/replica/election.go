package replica

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Times, in ticks. A leader sends a heartbeat on every tick.
const (
	// loyaltyTicks is how long a follower ignores other candidates after it last heard its leader.
	loyaltyTicks = 10
	// A follower campaigns after a silence of electionTicks, plus up to half as much again.
	electionTicks = 12
	// quorumCheckTicks is how long a leader stays without hearing a majority.
	quorumCheckTicks = 30
	// canvassTicks is the gap between a candidate's repeats. A bare majority can spare no lost message.
	canvassTicks = 3
	// mostGraceTicks bounds how much longer a candidate waits for votes that have come too late before.
	mostGraceTicks = 10 * electionTicks
)

// electionTimer decides when to campaign. It replaces Raft's own timer, which draws from a global
// source of randomness and would wait a whole timeout even when it is known that nobody leads.
//
// It counts ticks, not time. A process that is starved of CPU misses ticks along with its leader's
// heartbeats, and so does not blame the leader.
type electionTimer struct {
	silence  int // ticks since it was last set
	due      int
	patience int // the least wait; it doubles with each election that brings no leader
	grace    int // added to a candidate's wait, since each voter has to write to a disk that may be slow
}

func (t *electionTimer) set(random *rand.Rand, patience int) {
	t.silence = 0
	t.patience = patience
	t.due = patience + random.IntN(patience/2+3)
}

func (t *electionTimer) hurry(random *rand.Rand)   { t.set(random, 1) }
func (t *electionTimer) backOff(random *rand.Rand) { t.set(random, min(2*t.patience, electionTicks)) }

// relax follows a sign that there is a leader.
func (t *electionTimer) relax(random *rand.Rand) {
	t.set(random, electionTicks)
	t.grace = 0
}

func (c *Core) tickElection() {
	if c.alone() {
		return
	}
	role := c.raft.BasicStatus().RaftState
	if role == raft.StateLeader {
		c.raft.Tick()
		c.timer.relax(c.cfg.Random)
		return
	}
	c.timer.silence++
	if c.timer.silence == loyaltyTicks {
		c.forgetLeader()
	}
	switch {
	case role != raft.StateCandidate && c.timer.silence >= c.timer.due:
		c.campaign()
	case c.timer.silence >= c.timer.due+c.timer.grace:
		c.timer.grace = min(2*c.timer.grace+1, mostGraceTicks)
		c.campaign()
	case role != raft.StateFollower && c.timer.silence%canvassTicks == 0 && c.ballot != nil:
		for _, p := range c.electorate() {
			c.send(p, Message{Raft: c.ballot})
		}
	}
}

func (c *Core) campaign() {
	c.timer.backOff(c.cfg.Random)
	if c.mayLead(c.store.lineage()) && c.ticks >= c.headway.abstainUntil && c.enfranchise() {
		c.stopOn(c.raft.Campaign())
	}
}

func (c *Core) forgetLeader() { c.stopOn(c.raft.ForgetLeader()) }

// noteLeadership sets the timer by what a message says about its sender.
func (c *Core) noteLeadership(m *raftpb.Message) {
	state := c.raft.BasicStatus()
	switch {
	case isFromLeader(m) && m.GetTerm() >= state.GetTerm():
		c.timer.relax(c.cfg.Random)
	case m.GetType() == raftpb.MsgPreVote && m.GetFrom() == state.Lead && m.GetTerm() > state.GetTerm():
		c.forgetLeader() // It has stepped down.
	}
}

func isFromLeader(m *raftpb.Message) bool {
	kind := m.GetType()
	return kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap
}
