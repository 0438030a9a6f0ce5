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
}

func (t *electionTimer) set(random *rand.Rand, patience int) {
	*t = electionTimer{patience: patience, due: patience + random.IntN(patience/2+3)}
}

func (t *electionTimer) hurry(random *rand.Rand)   { t.set(random, 1) }
func (t *electionTimer) relax(random *rand.Rand)   { t.set(random, electionTicks) }
func (t *electionTimer) backOff(random *rand.Rand) { t.set(random, min(2*t.patience, electionTicks)) }

func (c *Core) tickElection() {
	if c.alone() {
		return
	}
	if c.raft.BasicStatus().RaftState == raft.StateLeader {
		c.raft.Tick()
		c.timer.relax(c.cfg.Random)
		return
	}
	c.timer.silence++
	if c.timer.silence == loyaltyTicks {
		c.forgetLeader()
	}
	if c.timer.silence >= c.timer.due {
		c.campaign()
	}
}

func (c *Core) campaign() {
	c.timer.backOff(c.cfg.Random)
	c.stopOn(c.raft.Campaign())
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
