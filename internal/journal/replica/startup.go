package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// The start-up rule.
//
// An old disk looks like a good one, so every start is suspect: a replica may have forgotten votes and
// acknowledgements that others still count on. A quorum is therefore a majority of caught-up replicas,
// or all replicas.
//
//  1. Each start draws a boot ID and is recovering. A message for another boot only gets a hello back.
//  2. A leader or candidate that sees a peer's boot ID change forgets what it has counted of that peer. It steps down,
//     unless it leads a majority of caught-up replicas without the peer.
//  3. A vote from or to a recovering replica counts only once every replica has granted it.
//  4. Such an acknowledgement counts only for entries that are committed, that are of an earlier term, or that
//     everybody holds. Such a heartbeat reply confirms no read.
//  5. A recovering candidate gets no vote in a term that the voter has already reached.
//  6. A replica is caught up once it has applied a marker entry that holds its boot ID.
//
// The marker is newer than anything the replica has forgotten, so a log that holds it outranks every log
// that a forgotten promise supports. The rule holds while a minority of disks are both bad and not yet
// caught up. model/startup.pml checks it, and shows what goes wrong under weaker rules.

// greetingTicks is the gap between hellos, which let followers find a peer that has restarted or moved.
const greetingTicks = 20

// withheld holds a peer's replies until they may count.
type withheld struct {
	grant *raftpb.Message // its latest vote or pre-vote for this replica

	term    uint64 // in which the rest were set
	acked   uint64 // the last entry that it says it holds
	trusted uint64 // the last that it has said so of while it was not suspect
	counted uint64 // the last entry that Raft has been told it holds
	pledged uint64 // the last that it has pledged
}

func (c *Core) greetAll() {
	names := c.store.roster.Names(Voter, Learner)
	if c.store.roster.Version < c.cfg.KnownRoster { // Its disk may name only replicas that are gone.
		names = append(names, c.cfg.Listed...)
	}
	for _, p := range c.others(names) {
		c.send(p, Message{})
	}
	c.remind()
}

// admit applies points 1, 2 and 15, and reports whether the message is for this boot.
func (c *Core) admit(p *peer, m Message) bool {
	news := m.FromBoot != p.boot
	if news {
		c.peerBooted(p, m.FromBoot)
	}
	p.recovering = m.Recovering || c.superseded(p.name, m.tag().marked)
	if news || m.ToBoot != c.boot {
		c.send(p, Message{})
	}
	return m.ToBoot == c.boot
}

func (c *Core) peerBooted(p *peer, boot uint64) {
	// Replies that are still queued were meant for the peer's last boot, and must be addressed to it.
	c.stopOn(c.Flush())
	before, restarted := p.boot, p.boot != 0
	p.boot, p.admitted = boot, admitted{}
	p.polled = polled{}
	p.standing.held = 0
	state := c.raft.BasicStatus()
	if restarted && state.Lead == c.id && c.canOutlast(p) {
		p.outlasted = append(p.outlasted, before)
		c.forgetProgress(p)
		return
	}
	p.outlasted = nil
	if restarted && state.RaftState != raft.StateFollower && slices.Contains(c.peers, p) {
		c.restartRaft()
	}
	switch {
	case restarted && state.Lead == c.id:
		c.campaign()
	case state.Lead == raft.None, restarted && state.Lead == p.id:
		c.forgetLeader()
		c.timer.hurry(c.cfg.Random)
	}
}

// canOutlast reports whether a leader may stay although p's boot has changed. No boot may come back within a term, as
// by a late message or a twin, since the leader has forgotten which of its proposals it has appended.
func (c *Core) canOutlast(p *peer) bool {
	return c.caughtUp && !slices.Contains(p.outlasted, p.boot) && slices.Contains(c.peers, p) &&
		c.majority(func(o *peer) bool { return o != p && o.counts() })
}

// counts reports whether a peer was caught up when it was last heard.
func (p *peer) counts() bool { return p.boot != 0 && !p.recovering }

// standIn is Raft's name for no replica.
const standIn = 1 << 61

// forgetProgress has a leader forget what one peer holds. Raft does that only for a member that leaves and joins.
// A voter that holds nothing stands in meanwhile, so that no quorum is smaller at any moment.
func (c *Core) forgetProgress(p *peer) {
	p.withheld, p.snapshotDue = withheld{term: p.withheld.term}, 0
	change := func(kind raftpb.ConfChangeType, id uint64) {
		c.raft.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
	}
	join := raftpb.ConfChangeAddLearnerNode
	if c.store.roster.Seat(p.name).Part == Voter {
		join = raftpb.ConfChangeAddNode
	}
	change(join, standIn)
	change(raftpb.ConfChangeRemoveNode, p.id)
	change(join, p.id)
	change(raftpb.ConfChangeRemoveNode, standIn)
}

// screen passes a vote request or a reply on to Raft, as far as points 3 to 5, 10 and 26 allow.
func (c *Core) screen(p *peer, m *raftpb.Message, senderRecovering bool) {
	suspect := senderRecovering || !c.caughtUp || !c.votesIn(c.store.roster)
	if m.GetType() == raftpb.MsgAppResp || m.GetType() == raftpb.MsgHeartbeatResp {
		p.standing.answered = c.ticks
	}
	switch kind := m.GetType(); {
	case (kind == raftpb.MsgVote || kind == raftpb.MsgPreVote) && (!c.mayLead(p.log) || c.breaksPledge(m)):
	case kind == raftpb.MsgPreVote:
		c.consider(m)
	case kind == raftpb.MsgVote:
		if !senderRecovering || m.GetTerm() > c.raft.BasicStatus().GetTerm() {
			c.consider(m)
		}
	case kind == raftpb.MsgAppResp:
		c.screenAcknowledgement(p, m, suspect)
	case m.GetReject():
		c.step(m)
	case kind == raftpb.MsgHeartbeatResp:
		if suspect {
			m.Context = nil
		}
		c.step(m)
	default:
		c.screenGrant(p, m, suspect)
	}
}

func (c *Core) screenGrant(p *peer, m *raftpb.Message, suspect bool) {
	// A pre-vote is for the next term. Raft would count a late one from any earlier attempt.
	wanted := c.raft.BasicStatus().GetTerm()
	if m.GetType() == raftpb.MsgPreVoteResp {
		wanted++
	}
	if m.GetTerm() != wanted || m.GetType() == raftpb.MsgPreVoteResp && !c.heedsPreVote(p) {
		return
	}
	p.withheld.grant = m
	if !suspect {
		c.step(m)
	}
	for _, other := range c.electorate() {
		if g := other.withheld.grant; g.GetType() != m.GetType() || g.GetTerm() != m.GetTerm() {
			return
		}
	}
	if c.majorityLost() {
		return
	}
	for _, other := range c.electorate() {
		c.step(other.withheld.grant)
	}
}

func (c *Core) screenAcknowledgement(p *peer, m *raftpb.Message, suspect bool) {
	state := c.raft.BasicStatus()
	term := state.GetTerm()
	if state.RaftState != raft.StateLeader || m.GetTerm() != term || !slices.Contains(c.peers, p) {
		c.step(m)
		return
	}
	for _, other := range c.peers {
		if other.withheld.term != term {
			other.withheld = withheld{term: term}
		}
	}
	if m.GetReject() {
		// Raft knows less than acked, so it would take a late rejection for news and resend all that is withheld.
		if m.GetIndex() > p.withheld.acked {
			c.step(m)
		}
		return
	}
	if m.GetIndex() > max(p.withheld.acked, p.standing.held) {
		p.standing.held = m.GetIndex()
		c.noteHeadway(p)
		c.notePulled(p, m.GetIndex())
	}
	p.withheld.acked = max(p.withheld.acked, m.GetIndex())
	if !suspect {
		p.withheld.trusted = max(p.withheld.trusted, m.GetIndex())
	}
	if !suspect || m.GetIndex() <= c.harmless() {
		c.count(p, m.GetIndex())
	}
	c.countWithheld(term)
}

// countWithheld follows each acknowledgement, and each write of the leader's own.
func (c *Core) countWithheld(term uint64) {
	for _, p := range c.peers {
		if p.withheld.term != term {
			return // Nobody has answered in this term.
		}
		if index := max(min(p.withheld.acked, c.harmless()), p.withheld.trusted); index > p.withheld.counted {
			c.count(p, index)
		}
	}
}

// harmless is the last entry for which any acknowledgement may count. Raft commits no entry of an earlier term by its
// count, and sends a peer only a few pages past that.
func (c *Core) harmless() uint64 {
	state := c.raft.BasicStatus()
	everybody, earlier := c.store.lastIndex(), state.GetCommit()
	for _, p := range c.electorate() {
		everybody = min(everybody, max(p.withheld.acked, p.withheld.pledged))
		if term, err := c.store.Term(p.withheld.acked); err == nil && term < state.GetTerm() {
			earlier = max(earlier, p.withheld.acked)
		}
	}
	return max(everybody, earlier)
}

func (c *Core) count(p *peer, index uint64) {
	change := c.store.newestRoster().At.Index
	if change > c.store.lastIndex() || change > c.applied && c.saving.encoding { // Point 21.
		index = min(index, change-1)
	}
	p.withheld.counted = max(p.withheld.counted, index)
	c.step(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: new(p.id), To: new(c.id), Term: new(p.withheld.term), Index: new(index),
	})
}

// mark applies point 6. It keeps one marker on its way until the replica has caught up.
func (c *Core) mark() {
	if c.superseded(c.cfg.Identity.Name, c.marked) {
		c.caughtUp = false
	}
	if c.caughtUp || c.requests.marking {
		return
	}
	c.requests.marking = true
	c.enqueue(markerEntry, []byte(c.cfg.Identity.Name), func(_ any, err error) {
		c.requests.marking = false
		if err == nil {
			c.caughtUp, c.marked = true, c.applied
			c.cfg.Log.Info("the replica has caught up", "applied", c.applied)
			c.greetAll() // A full follower goes by this, and would otherwise hear it a second later.
		}
	})
}
