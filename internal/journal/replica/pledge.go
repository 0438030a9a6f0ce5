package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Pledges.
//
// A full replica may be further behind than it can ever save. If another one restarts, point 4 waits for everybody to
// hold its marker. But of the full one it needs no copy, only that it takes part in no history without that. Hence:
//
//  26. A full replica may pledge an entry that a majority holds, once it has saved the term of the leader who made it.
//      Until its boot ends, it then neither stands with nor votes for a log that ends before that entry.
//      For point 4, everybody holds an entry that each replica holds or has pledged.
//
// A pledge is no acknowledgement, so a majority still holds each committed entry. A restart forgets it, but that
// replica then counts only together with all others, among whom is a holder. The three models check this.
//
// An empty replica is asked only after the first commit, which needed every disk, or after a recovery. So its own has
// been lost, and the pledge leaves it as if it had saved the entry before that. Point 11 keeps it from leading other
// empty ones with what it gets of the origin.

func (a point) before(b point) bool {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index)) < 0
}

// pledgeWord is for the tag of a Raft message: the index that a heartbeat asks for, or that its reply pledges.
func (c *Core) pledgeWord(to *peer, m *raftpb.Message) uint64 {
	switch {
	case m.GetType() == raftpb.MsgHeartbeat && !to.log.continued && !c.hasBegun() && c.cfg.Identity.Era == 0:
	case m.GetType() == raftpb.MsgHeartbeat && to.full && slices.Contains(c.electorate(), to):
		return c.wantedPledge(m.GetTerm())
	case m.GetType() == raftpb.MsgHeartbeatResp && m.GetTerm() == c.pledged.Term:
		return c.pledged.Index
	}
	return 0
}

// wantedPledge returns the last entry of a term that a majority holds, unless that is committed.
func (c *Core) wantedPledge(term uint64) (index uint64) {
	for _, holder := range c.peers {
		held := min(holder.withheld.acked, c.store.lastIndex())
		if c.majority(func(p *peer) bool { return p.withheld.term == term && p.withheld.acked >= held }) {
			index = max(index, held)
		}
	}
	if its, _ := c.store.Term(index); its != term || index <= c.raft.BasicStatus().GetCommit() {
		return 0
	}
	return index
}

// hearPledgeWord follows a Raft message whose tag names an index.
func (c *Core) hearPledgeWord(p *peer, m *raftpb.Message, index uint64) {
	term := m.GetTerm()
	if index == 0 || c.saving.restarting || c.raft.BasicStatus().GetTerm() != term {
		return
	}
	switch asked := (point{Index: index, Term: term}); {
	case m.GetType() == raftpb.MsgHeartbeatResp && p.withheld.term == term:
		p.withheld.pledged = max(p.withheld.pledged, index)
		c.recount()
	case m.GetType() != raftpb.MsgHeartbeat || c.store.hard.GetTerm() != term:
	case !c.hasBegun() && !c.store.isFilling(): // Point 11 needs every log to know of a commit.
	case c.pledged.before(asked):
		c.pledged = asked
	}
}

// breaksPledge reports whether a request for a vote or a pre-vote is for a log that this replica must not elect.
func (c *Core) breaksPledge(m *raftpb.Message) bool {
	return point{Index: m.GetIndex(), Term: m.GetLogTerm()}.before(c.pledged)
}

// owesPledge reports whether the replica's own log is such a one.
func (c *Core) owesPledge() bool {
	last := c.store.lastIndex()
	term, _ := c.store.Term(last) // Memory does not fail.
	return point{Index: last, Term: term}.before(c.pledged)
}
