package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
)

// A read in one round trip.
//
// By Raft's way a follower asks its leader, which then asks a majority. Where that is slow, the follower also polls
// all its peers itself. Each message says which poll its sender had heard of, and its term since then. Hence:
//
//  22. A read may go by a leader's commit index, if that leader and a majority of its caught-up voters have said,
//      after the read began, that they know of no later term.
//
// No later leader can have been elected without one of them. The majority is counted once that index is applied, so
// that the counter knows every roster and marker that the leader had committed.

// A pollWord is what a message says about polls. It is zero until there has been one.
type pollWord struct {
	asks    uint64 // the sender's latest poll
	answers uint64 // the addressee's latest that the sender has heard of
	term    uint64
	// commit and roster, a version, are set by a leader that has applied an entry of its term.
	commit, roster uint64
}

// polled is what a replica knows of a peer's polls, and of its answers. It holds for one boot.
type polled struct {
	asks   uint64
	last   pollWord // the last that it sent while it was caught up
	marked uint64   // as of that
}

func (c *Core) pollWordFor(p *peer) pollWord {
	word := pollWord{asks: c.requests.poll, answers: p.polled.asks}
	if state := c.raft.BasicStatus(); word.answers != 0 && !c.saving.restarting {
		word.term = state.GetTerm()
		if state.RaftState == raft.StateLeader && c.appliedTerm == word.term {
			word.commit, word.roster = state.GetCommit(), c.store.roster.Version
		}
	}
	return word
}

// poll asks on behalf of all reads so far.
func (c *Core) poll() {
	c.requests.poll = c.requests.serial
	for _, p := range c.peers {
		c.send(p, Message{})
	}
}

func (c *Core) hearPoll(p *peer, said tag) {
	if said.poll.asks > p.polled.asks {
		p.polled.asks = said.poll.asks
		c.send(p, Message{})
	}
	if said.poll.term == 0 || p.recovering || said.poll.answers < p.polled.last.answers {
		return
	}
	p.polled.last, p.polled.marked = said.poll, said.marked
	for _, r := range c.requests.reads {
		if said.poll.commit != 0 && said.poll.answers >= r.serial && said.poll.term > r.leader.term {
			r.leader = said.poll
		}
	}
}

// pollConfirms applies point 22.
func (c *Core) pollConfirms(r *read) bool {
	name, roster := c.cfg.Identity.Name, c.store.roster
	if r.leader.commit == 0 || c.applied < r.leader.commit || roster.Version != r.leader.roster {
		return false
	}
	voters := roster.Names(Voter)
	count := len(slices.DeleteFunc(c.others(voters), func(p *peer) bool {
		last := p.polled.last
		return last.answers < r.serial || last.term > r.leader.term || c.superseded(p.name, p.polled.marked)
	}))
	counts := c.caughtUp && c.votesIn(roster) && !c.superseded(name, c.marked)
	if counts && c.raft.BasicStatus().GetTerm() <= r.leader.term {
		count++
	}
	return 2*count > len(voters)
}
