package replica

import (
	"cmp"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Times, in ticks, to which pace.go adds. A leader sends a heartbeat on every tick.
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
	// yielding is set from when it lets a rival stand first until it is next set.
	yielding bool
}

func (t *electionTimer) set(random *rand.Rand, patience int) {
	t.silence, t.yielding = 0, false
	t.patience = patience
	t.due = patience + random.IntN(patience/2+3)
}

func (t *electionTimer) hurry(random *rand.Rand) { t.set(random, 1) }

// backOff follows a step in an election.
func (c *Core) backOff() {
	c.timer.set(c.cfg.Random, min(2*c.timer.patience, electionTicks))
	c.timer.due += c.exchangeTicks()
}

// relax follows a sign that there is a leader. A lost packet holds its heartbeats up for a round trip or so.
// A replica whose disk is slower than the majority's lets the others stand first.
func (c *Core) relax() {
	c.timer.set(c.cfg.Random, electionTicks)
	c.timer.grace = 0
	for _, p := range c.met {
		p.metIn = 0 // It was a false alarm.
	}
	c.timer.due += c.tripTicks()
	if c.saving.took > 0 {
		c.timer.due += min(max(c.saving.took-c.quorumWriteTicks(), 0), electionTicks)
	}
}

func (c *Core) tickElection() {
	if c.alone() {
		return
	}
	role := c.raft.BasicStatus().RaftState
	if role == raft.StateLeader {
		c.raft.Tick()
		c.relax()
		return
	}
	c.timer.silence++
	if c.timer.silence >= loyaltyTicks+c.tripTicks() {
		c.forgetLeader()
	}
	switch {
	case c.saving.pending(): // Nobody would hear of a campaign yet.
	case role != raft.StateCandidate && c.timer.silence >= c.timer.due:
		c.campaign()
	case c.timer.silence >= c.timer.due+c.timer.grace:
		c.timer.grace = min(2*c.timer.grace+1, mostGraceTicks)
		c.campaign()
	case role != raft.StateFollower && c.timer.silence%canvassTicks == 0 && c.ballot != nil && !c.timer.yielding:
		for _, p := range c.electorate() {
			c.send(p, Message{Raft: c.ballot})
		}
	}
}

func (c *Core) campaign() {
	c.backOff()
	if c.saving.restarting {
		c.saving.standAgain = true
	} else if c.mayLead(c.store.lineage()) && !c.owesPledge() && c.ticks >= c.headway.abstainUntil && c.enfranchise() {
		c.stopOn(c.raft.Campaign())
	}
}

// noteElection follows the sending of a message, which is encoded as data.
func (c *Core) noteElection(m *raftpb.Message, data []byte) {
	switch kind := m.GetType(); {
	case kind == raftpb.MsgVoteResp && !m.GetReject():
		c.backOff()
	case kind == raftpb.MsgVote || kind == raftpb.MsgPreVote:
		c.ballot, c.timer.silence = data, 0
		c.canvassNewcomer(data)
	}
}

// meetRival takes a request for a pre-vote. Where an exchange takes long, two replicas would both stand before either
// has heard of the other, and split the votes. So the one with the longer log goes first, or else the one that is
// already asking, or else the lower ID.
func (c *Core) meetRival(rival *peer, m *raftpb.Message) {
	state, last := c.raft.BasicStatus(), c.store.lastIndex()
	lastTerm, _ := c.store.Term(last) // Memory does not fail.
	ahead := cmp.Or(cmp.Compare(m.GetLogTerm(), lastTerm), cmp.Compare(m.GetIndex(), last))
	if state.RaftState == raft.StatePreCandidate && !c.timer.yielding {
		ahead = cmp.Or(ahead, cmp.Compare(c.id, rival.id))
	}
	waits := state.RaftState == raft.StateFollower && state.Lead == raft.None && !c.timer.yielding
	switch {
	case c.exchangeTicks() == 0 || m.GetTerm() <= max(state.GetTerm(), rival.metIn) || state.Lead == c.id:
	case ahead >= 0:
		c.yield(rival)
	case waits && !c.isSlow(c.saving.took):
		rival.metIn, c.timer.due = m.GetTerm(), c.timer.silence
	}
}

// yield lets a rival stand first. It may be deaf, so it gets one such chance in a term, unless a leader is heard again.
func (c *Core) yield(rival *peer) {
	next, wait := c.raft.BasicStatus().GetTerm()+1, c.exchangeTicks()
	if wait > 0 && rival.metIn < next {
		rival.metIn, c.timer.yielding = next, true
		wait += loyaltyTicks // A voter that it needs may have heard the leader late.
		c.timer.due = max(c.timer.due, c.timer.silence+wait+canvassTicks+c.cfg.Random.IntN(electionTicks/2))
	}
}

// heedsPreVote reports whether a pre-vote may count now. That of a slow disk comes long before its vote would, so the
// quick ones are given an election by themselves first. The next repeat of the request brings it again.
func (c *Core) heedsPreVote(from *peer) bool {
	wait := c.exchangeTicks()
	return !c.timer.yielding && (wait == 0 || !c.isSlow(from.writeTicks) || c.ticks-c.led > 2*electionTicks+wait)
}

func (c *Core) forgetLeader() { c.stopOn(c.raft.ForgetLeader()) }

// noteLeadership sets the timer by what a message says about its sender.
func (c *Core) noteLeadership(from *peer, m *raftpb.Message) {
	state := c.raft.BasicStatus()
	switch {
	case isFromLeader(m) && m.GetTerm() >= state.GetTerm():
		c.relax()
	case m.GetType() == raftpb.MsgPreVote:
		if from.id == state.Lead && m.GetTerm() > state.GetTerm() {
			c.forgetLeader() // It has stepped down.
		}
		c.meetRival(from, m)
	case m.GetType() == raftpb.MsgPreVoteResp && m.GetReject() && m.GetTerm() <= state.GetTerm():
		if state.RaftState == raft.StatePreCandidate && !c.isSlow(from.writeTicks) { // Its log is longer.
			c.yield(from)
		}
	}
}

func isFromLeader(m *raftpb.Message) bool {
	kind := m.GetType()
	return kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap
}
