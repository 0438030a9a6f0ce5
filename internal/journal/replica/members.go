package replica

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// The start-up rule through a change of members.
//
// Each change is an entry with the whole next Roster, and takes effect where it is applied. An old disk names old
// voters, so "all replicas" could mean some who have all forgotten, or never heard, that there are others. Hence:
//
//  7. One change is under way at a time, and it adds or removes at most one voter.
//  8. "All replicas" are the voters, and any whom a change in the replica's own log would make one.
//     Such a learner may have the longest log, so it may stand. Until it has its vote, its only quorum is all.
//     If its own log lacks that change, no commit has counted on it, and its vote ignores its log.
//  9. A vote that lets the cluster bear one more bad disk waits until every voter has saved the admission.
//  10. A replica that has been told of a roster at its start gives no vote to a log without it, not even its own.
//  11. "All replicas" are no quorum if a majority of them is empty, while the candidate knows of a commit.
//      So that every survivor does, no marker is sent before the first commit. Nobody catches up until all replicas
//      have saved a marker, and each saves the commit index with it.
//
// model/members.pml checks points 7 to 10. history.go goes on from point 10.

// A rosterNews is what each message says of its sender's rosters.
type rosterNews struct {
	saved  uint64 // the version in its checkpoint
	at     point  // that roster's entry, which is therefore committed
	newest uint64 // the version at the end of its log
}

func (n rosterNews) append(data []byte) []byte {
	for _, number := range []uint64{n.saved, n.at.Index, n.at.Term, n.newest} {
		data = binary.AppendUvarint(data, number)
	}
	return data
}

func decodeRosterNews(data []byte) (n rosterNews) {
	rest := bytes.NewReader(data)
	for _, number := range []*uint64{&n.saved, &n.at.Index, &n.at.Term, &n.newest} {
		*number, _ = binary.ReadUvarint(rest) // Nothing stands for the founders.
	}
	return n
}

// meet returns what is known of another replica, which need not be in the roster.
func (c *Core) meet(name string) *peer {
	id := c.cfg.Identity.raftID(name)
	if c.met[id] == nil {
		c.met[id] = &peer{id: id, name: name}
	}
	return c.met[id]
}

func (c *Core) others(names []string) (peers []*peer) {
	for _, name := range names {
		if name != c.cfg.Identity.Name && !slices.Contains(peers, c.meet(name)) {
			peers = append(peers, c.meet(name))
		}
	}
	return peers
}

// electorate applies point 8. It leaves this replica out.
func (c *Core) electorate() []*peer {
	return c.others(slices.Concat(c.store.roster.Names(Voter), c.store.newestRoster().Names(Voter)))
}

func (c *Core) votesIn(r Roster) bool { return r.Seat(c.cfg.Identity.Name).Part == Voter }

// enfranchise reports whether this replica may stand. If only point 8 lets it, Raft is told of its promotion early.
func (c *Core) enfranchise() bool {
	early := !c.votesIn(c.store.roster) && c.votesIn(c.store.newestRoster())
	if early {
		c.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(c.id)})
	}
	return early || c.votesIn(c.store.roster)
}

// consider hands Raft a request for a vote, as point 8 has it.
func (c *Core) consider(m *raftpb.Message) {
	c.collect() // Entries that have just come may hold a roster.
	if newest := c.store.newestRoster(); !c.votesIn(newest) && !slices.Contains(newest.Former, c.cfg.Identity.Name) {
		m.LogTerm = new(uint64(math.MaxUint64))
	}
	c.step(m)
}

// Roster returns the members as of the last entry that was applied.
func (c *Core) Roster() Roster { return c.store.roster }

func (c *Core) removed(name string) bool { return slices.Contains(c.store.roster.Former, name) }

// seatPeers follows each change of the applied roster.
func (c *Core) seatPeers() {
	c.peers = c.others(c.store.roster.Names(Voter, Learner))
	c.store.blobs.unconfirm(nil)
	if c.cfg.Seated != nil {
		c.cfg.Seated(c.store.roster)
	}
}

// majorityLost applies point 11. Every saved entry was on a majority, so some may have been on just those disks.
func (c *Core) majorityLost() bool {
	voters, empty := c.store.roster.Names(Voter), 0
	for _, p := range c.others(voters) {
		if p.boot != 0 && !p.log.continued {
			empty++
		}
	}
	partial := c.store.origin.Copied && c.store.isFilling()
	return 2*empty > len(voters) && (c.hasBegun() || partial) || c.allLost()
}

// hasBegun reports whether the replica has applied an entry that its history did not begin with.
func (c *Core) hasBegun() bool { return c.applied > c.store.origin.Index }

// isEarly reports whether point 11 holds an entry back, at its proposer or its leader.
func (c *Core) isEarly(kind entryKind) bool { return kind == markerEntry && !c.hasBegun() }

// learnCommit takes a peer's word that a change is committed. No leader may be left to say so,
// and electing one by the earlier roster may need a replica that has been removed and switched off.
func (c *Core) learnCommit(at point) {
	if state := c.raft.BasicStatus(); at.Index <= state.GetCommit() || state.Lead != raft.None {
		return
	}
	c.stopOn(c.Flush())
	if c.saving.pending() { // The entry may be about to be replaced. The next message will say the same.
		return
	}
	if term, err := c.store.Term(at.Index); err == nil && term == at.Term && at.Index > c.store.hard.GetCommit() {
		c.store.noteCommit(at.Index)
		c.restartRaft()
		c.stopOn(c.Flush())
	}
}

// canvassNewcomer copies a request for a vote to the replica that only point 8 includes, which Raft does not ask.
func (c *Core) canvassNewcomer(request []byte) {
	for _, p := range c.electorate() {
		if c.store.roster.Seat(p.name).Part != Voter {
			c.send(p, Message{Raft: request})
		}
	}
}

// decodeChange returns the change that an entry holds for Raft, and the entry within, whose body is the next roster.
func decodeChange(e *raftpb.Entry) (change *raftpb.ConfChange, within entry, next Roster, ok bool) {
	change = &raftpb.ConfChange{}
	if e.GetType() != raftpb.EntryConfChange || proto.Unmarshal(e.GetData(), change) != nil {
		return nil, within, next, false
	}
	within, _ = decodeEntry(change.GetContext())
	ok = json.Unmarshal(within.body, &next) == nil
	next.At = point{e.GetIndex(), e.GetTerm()}
	return change, within, next, ok
}

func (c *Core) applyChange(e *raftpb.Entry) {
	change, within, next, ok := decodeChange(e)
	if !ok || next.Group != c.group {
		return
	}
	leader := c.met[c.raft.BasicStatus().Lead]
	c.raft.ApplyConfChange(change)
	c.store.seat(next)
	c.seatPeers()
	if leader != nil && c.removed(leader.name) {
		c.forgetLeader()
		c.timer.hurry(c.cfg.Random)
	}
	if within.boot == c.boot {
		c.finishProposal(within.serial, next)
	}
	c.greetAll()
}
