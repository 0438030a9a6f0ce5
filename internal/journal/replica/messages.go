package replica

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// peer is what a replica knows about another one.
type peer struct {
	id   uint64
	name string
	boot uint64 // 0 until it is heard from
	// outlasted holds the earlier boots whose end this replica has led through, since it last stepped down for one.
	outlasted []uint64

	format, heard int     // as of its last message, and the tick of that
	recovering    bool    // likewise
	full          bool    // likewise
	lacking       int     // likewise: how much less room it has than plenty
	writeTicks    int     // likewise
	log           lineage // likewise

	marked uint64 // the latest index at which a process of this name has caught up
	twin   uint64 // the last boot that was ignored for that one's sake

	metIn uint64 // the last term for which this replica let that one stand first, or hurried to be first

	withheld withheld
	standing standing
	admitted admitted
	polled   polled
	// snapshotDue is the tick by which the peer must ask for more of a checkpoint. It is 0 if none is on offer.
	snapshotDue int
	verifying   bool // the last page of its download waits for a check of the disk

	query   *stockQuery // not yet answered
	foreign string      // how its history differs, if it does
}

// Receive handles a message. The caller vouches for its From field.
// An error means that the sender is no member of this cluster, or is broken.
func (c *Core) Receive(m Message) error {
	if err := c.checkSender(m); err != nil || c.removed(m.From) {
		return err
	}
	if m.Group != c.group {
		c.heed(math.MaxUint64) // No log of this era will ever do again.
		return nil
	}
	p, theirs := c.meet(m.From), decodeLineage(m.Lineage)
	said := m.tag()
	c.listened = max(c.listened, 1)
	c.heed(max(theirs.rosters.saved, said.roster))
	if c.outdone(m) {
		c.reportTwin(p, m.FromBoot)
		return nil
	}
	if !c.sharesHistory(p, theirs, said.history) {
		return nil
	}
	p.format, p.heard = m.Format, c.ticks
	p.log, p.marked = theirs, max(p.marked, said.marked)
	p.writeTicks = int(min(said.writeTicks, uint64(stuckTicks)))
	p.hearRoom(said)
	c.learnCommit(theirs.rosters.at)
	if !c.admit(p, m) {
		return nil
	}
	c.hearPoll(p, said)
	switch {
	case m.Raft != nil:
		return c.receiveRaft(p, m)
	case m.Forward != nil:
		return c.receiveForward(p, m.Forward)
	case m.Fetch != nil:
		c.receiveFetch(p, m.Fetch)
	case m.Page != nil:
		c.receivePage(p, m.Page)
	case m.Stock != nil:
		return c.receiveStockTalk(p, m.Stock)
	}
	return nil
}

// checkSender refuses a message that is not meant for this replica. Its sender may have joined since the last entry
// here, so any name will do. It reads nothing that changes, so any goroutine may call it.
func (c *Core) checkSender(m Message) error {
	id := c.cfg.Identity
	switch {
	case m.Group != c.group && !id.precedes(m.Group):
		return fmt.Errorf("%q belongs to cluster %q, but %s to %q", m.From, m.Group, id.Name, c.group)
	case m.To != id.Name:
		return fmt.Errorf("a message for %q reached %s", m.To, id.Name)
	case m.From == "" || m.From == id.Name || c.alone():
		return fmt.Errorf("%q is not a peer of %s", m.From, id.Name)
	}
	return nil
}

func (c *Core) peer(id uint64) *peer { return c.met[id] }

func (c *Core) receiveRaft(p *peer, envelope Message) error {
	m := &raftpb.Message{}
	if err := proto.Unmarshal(envelope.Raft, m); err != nil {
		return fmt.Errorf("message from %s: %w", p.name, err)
	}
	m.From, m.To = new(p.id), new(c.id)
	if isFromLeader(m) && !c.follows(p, m, envelope.tag().history) {
		return nil
	}
	c.noteLeadership(p, m)
	if c.saving.installing() && m.GetType() != raftpb.MsgHeartbeat {
		return nil // The rosters and markers of Raft's log are not known yet.
	}
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgReadIndex, raftpb.MsgReadIndexResp:
		c.step(m)
	case raftpb.MsgVote, raftpb.MsgPreVote, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp,
		raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		c.screen(p, m, p.recovering)
	case raftpb.MsgSnap:
		c.receiveOffer(p, m)
	default:
		return fmt.Errorf("unexpected %s from %s", m.GetType(), p.name)
	}
	c.hearPledgeWord(p, m, envelope.tag().pledge)
	return nil
}

// step hands Raft a message. Raft's only errors are for messages that it drops, as the network may.
func (c *Core) step(m *raftpb.Message) {
	if !c.saving.restarting {
		_ = c.raft.Step(m)
	}
}

func (c *Core) send(to *peer, m Message) { c.cfg.Send(c.addressed(to, m, 0)) }

func (c *Core) addressed(to *peer, m Message, pledge uint64) Message {
	m.Group = c.group
	m.From = c.cfg.Identity.Name
	m.To = to.name
	m.Format = c.cfg.Format
	m.Lineage = c.store.lineage().encode()
	own := tag{history: c.history(), marked: c.marked, roster: c.cfg.KnownRoster, writeTicks: uint64(c.saving.took)}
	own.poll, own.room = c.pollWordFor(to), c.toldRoom()
	own.pledge = pledge
	if c.isFull() {
		own.full = 1
	}
	m.Tag = own.encode()
	m.FromBoot = c.boot
	m.ToBoot = to.boot
	m.Recovering = !c.caughtUp
	return m
}

// urgentKinds are the small messages that an election or a commit waits for.
var urgentKinds = []raftpb.MessageType{
	raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgAppResp,
}

// sendRaft applies point 19. A message that waits says what was true of both ends when Raft made it.
func (c *Core) sendRaft(m *raftpb.Message) {
	to, kind := c.peer(m.GetTo()), m.GetType()
	if kind == raftpb.MsgSnap {
		to.snapshotDue = c.ticks + c.pullTicks(to)
	}
	if c.tooNewFor(to, m) {
		return
	}
	data, err := proto.Marshal(m)
	c.stopOn(err)
	envelope := c.addressed(to, Message{Raft: data, bulk: kind == raftpb.MsgApp}, c.pledgeWord(to, m))
	if envelope.bulk && len(m.GetEntries()) > 0 {
		envelope.entries = cargo{term: m.GetTerm(), after: m.GetIndex(), boot: to.boot}
	}
	envelope.urgent = c.tripTicks() > 0 && !m.GetReject() && slices.Contains(urgentKinds, kind)
	send := func() {
		c.cfg.Send(envelope)
		c.noteElection(m, data)
	}
	if kind == raftpb.MsgVote || kind == raftpb.MsgVoteResp || kind == raftpb.MsgAppResp {
		c.onceSaved(send)
	} else {
		send()
	}
}
