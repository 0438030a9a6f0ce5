package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halvard.example/rollcall/internal/journal/replica/disk"
)

// Room.
//
// A deletion makes room only once it is committed and in a checkpoint. It would wait for ever behind an entry that too
// few disks can take. Each disk keeps the space for a checkpoint back from its room. Hence:
//
//  23. A leader appends a command or a blob only while a majority has room for it, and for all that is under way.
//      A deletion needs none.
//  24. A replica saves no such entry without room, unless the others may need it for a majority.
//  25. A replica without room is offered the checkpoint, since the log may be full of what has been deleted.
//  27. Nothing puts off a checkpoint that makes needed room for longer than graceTicks.

// graceTicks lets a backup or a transfer end first, unless it is long or stuck.
const graceTicks = 10 * greetingTicks

// plenty is the room from which a replica no longer tells its peers how much it has.
const plenty = 1 << 30

var errMostFull = fmt.Errorf("on too many of the replicas, %w", disk.ErrFull)

// space is what a replica knows of the room on its disk.
type space struct {
	room     int  // at the last look
	diskFull bool // the last write was refused
	cramped  bool // at the last look, it had no room for a proposal
	// underWay is the size of the entries that it has appended as the leader, and not yet applied.
	underWay int
}

func (s *space) isFull() bool { return s.diskFull || s.cramped }

// lookForRoom follows each tick and each write, and precedes a proposal of some size.
func (c *Core) lookForRoom(size int) {
	c.room = min(c.cfg.Disk.Room(), plenty)
	switch cramped := c.room < size; {
	case cramped && !c.cramped:
		c.cfg.Log.Error("the journal refuses writes", "error", disk.ErrFull)
		c.wantCheckpoint()
	case !cramped && c.cramped && c.alone():
		c.diskFull = false // No leader sends it a write to try.
	}
	c.cramped = c.room < size
}

// toldRoom is for a tag. It leaves out what is waiting for the disk, since a message may acknowledge that.
func (c *Core) toldRoom() uint64 {
	if c.room == plenty {
		return 0
	}
	room := c.room
	for _, w := range []*logWrite{c.saving.current, c.saving.next} {
		if w != nil {
			room -= sizeOf(w.entries)
		}
	}
	return uint64(max(room, 0)) + 1
}

// hearRoom takes a tag. An older release says only whether it has any.
func (p *peer) hearRoom(said tag) {
	p.full, p.lacking = said.full != 0, 0
	if p.full {
		p.lacking = plenty
	} else if said.room != 0 {
		p.lacking = plenty - int(min(said.room-1, plenty))
	}
}

func sizeOf(entries []*raftpb.Entry) (size int) {
	for _, e := range entries {
		size += len(e.GetData())
	}
	return size
}

// needsRoom reports whether an entry is of a kind that points 23 and 24 are about.
func (c *Core) needsRoom(e entry) bool {
	machine, deleting := c.cfg.Machine.(Deleting)
	return e.kind == blobEntry || e.kind == commandEntry && (!deleting || !machine.Deletes(e.body))
}

// mostHaveRoom reports whether a majority of the voters has. If any lacks it, those that are silent do not count.
func (c *Core) mostHaveRoom(size int) bool { return c.mostHaveRoomOf(c.hears, size) }

// mostAreFull reports whether no majority would have room, even if the silent ones answered.
func (c *Core) mostAreFull(size int) bool {
	return !c.mostHaveRoomOf(func(*peer) bool { return true }, size)
}

func (c *Core) mostHaveRoomOf(present func(*peer) bool, size int) bool {
	voters := c.store.roster.Names(Voter)
	roomy, all := 0, c.room >= size
	if all && c.votesIn(c.store.roster) {
		roomy++
	}
	for _, p := range c.others(voters) {
		if plenty-p.lacking < size {
			all = false
		} else if present(p) {
			roomy++
		}
	}
	return all || 2*roomy > len(voters)
}

// hears reports whether a peer's hellos come.
func (c *Core) hears(p *peer) bool {
	return p.boot != 0 && c.ticks-p.heard < 2*(greetingTicks+c.tripTicks())
}

// checkRoom refuses a proposal that would not fit even if nothing else were under way. One that lacks only a
// silent replica's room waits, as it would for any other quorum.
func (c *Core) checkRoom(kind entryKind, body []byte) error {
	size := len(body) + entryOverhead
	c.lookForRoom(size)
	switch {
	case !c.cramped && !c.mostAreFull(size), !c.needsRoom(entry{kind: kind, body: body}):
		return nil
	case c.cramped:
		return c.refusal(disk.ErrFull)
	}
	return c.refusal(errMostFull)
}

// refuseUnfit ends the proposals that have waited for room in vain.
func (c *Core) refuseUnfit() {
	if c.underWay > 0 || c.saving.busy || c.mostHaveRoom(MaxCommand+entryOverhead) {
		return
	}
	c.failProposals(func(p *proposal) error {
		if p.sent.term != 0 {
			return nil
		}
		e, _ := decodeEntry(p.data)
		return c.checkRoom(e.kind, e.body)
	})
}

// fits applies point 23 to an encoded entry.
func (c *Core) fits(data []byte) bool {
	e, _ := decodeEntry(data)
	return c.mostHaveRoom(c.underWay+len(data)) || !c.needsRoom(e)
}

// leavesToOthers applies point 24.
func (c *Core) leavesToOthers(entries []*raftpb.Entry) bool {
	if sizeOf(entries) <= c.room {
		return false
	}
	for _, logged := range entries {
		if e, ok := decodeEntry(logged.GetData()); ok && logged.GetType() == raftpb.EntryNormal && c.needsRoom(e) {
			return c.othersSuffice()
		}
	}
	return false
}

// othersSuffice reports whether the other voters can make a majority without this replica.
func (c *Core) othersSuffice() bool {
	voters, able := c.store.roster.Names(Voter), 0
	for _, p := range c.others(voters) {
		if c.hears(p) && p.counts() && !p.full {
			able++
		}
	}
	return 2*able > len(voters)
}

// skipLogFor applies point 25 on a leader: Raft offers the checkpoint once its log no longer reaches back to the peer.
func (c *Core) skipLogFor(p *peer) {
	s := c.store
	first, _ := s.FirstIndex()
	behind := p.withheld.acked < s.checkpoint.Index && first <= s.checkpoint.Index
	if p.full && behind && c.raft.BasicStatus().RaftState == raft.StateLeader {
		s.earlier = nil
		c.stopOn(s.Compact(s.checkpoint.Index))
	}
}

// checkpointMakesRoom is the condition of point 27. A backup gives way only to a deletion, since a full disk must not
// prevent it.
func (c *Core) checkpointMakesRoom() bool {
	s := c.store
	short := c.room < MaxCommand || slices.ContainsFunc(c.peers, func(p *peer) bool { return p.full && c.hears(p) })
	return c.applied > s.checkpoint.Index && (s.freed && short || c.isFull() && len(s.backups) == 0)
}

// dropAhead follows a checkpoint that did not fit. It deletes the blobs which that would have, since no command
// reads one. The log drops them again after a crash.
func (c *Core) dropAhead() {
	s := c.store
	head := s.head(nil, c.applied, s.checkpoint)
	for _, r := range s.blobs.unsaved() {
		if r.Value == nil {
			head.batch = append(head.batch, r)
		}
	}
	s.droppedAhead = true
	c.write(head.batch, func(ok bool) {
		if ok {
			c.stopOn(head.done())
			c.wantCheckpoint()
		}
	})
}

// lacksRoomFor reports whether a page of a download has more blobs than fit. The state's second copy is paid for.
// A blob is written only once here, so it takes less room than in the log. A page that drops others may borrow, and
// so may any that the majority needs, by point 24.
func (c *Core) lacksRoomFor(page *Page) bool {
	room := 2 * c.room
	if len(page.Dropped) > 0 || !c.othersSuffice() {
		room += disk.Reserve / 2
	}
	return page.From >= blobPrefix && len(page.Records) > 0 && Message{Page: page}.size() > room
}
