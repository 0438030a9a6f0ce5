package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halvard.example/rollcall/internal/journal/replica/disk"
)

// Saving.
//
// The disk takes one write at a time, aside, and the Core goes on meanwhile. So Raft's log and term may be ahead of
// the disk, and a crash loses the difference. Hence:
//
//  19. A vote, a request for votes and an acknowledgement leave only once all that came before them is saved. The
//      replica's own vote and acknowledgement count only then too.
//  20. Only saved entries are applied, so no replica is caught up before its marker is on its own disk.
//  21. A change of members is committed only once its leader has saved it, and can apply it at once. So the leader
//      does not go on committing with voters who have been told that they may leave.
//
// A leader's entries and all heartbeats leave at once. The store's log is the one on disk, but its rosters and markers
// are those of Raft's log, since that is the one which votes and counts.

// saving is the line before the disk. Raft's writes and the chores take turns.
type saving struct {
	busy        bool
	began, took int // the tick at which the last write began, and the whole ticks that the last one to end took

	// current is Raft's write that is under way, and next gathers all that Raft has asked for since. Either may be nil.
	current, next *logWrite
	// chores run while the disk is idle, and may begin a write.
	chores           []func()
	choresTurn       bool
	checkpointWanted bool // a chore will see whether one is due
	checkpointing    bool
	deadline         int // the tick at which point 27 has one taken, or 0
	// While encoding, the machine is putting its changes into records, and unapplied holds Raft's MsgStorageApply.
	encoding  bool
	unapplied []*raftpb.Message

	// While restarting, Raft hears nothing, since its store is still to change. It then stands if standAgain is set.
	restarting, standAgain bool
}

// A logWrite is what Raft wants saved, and what waits for that.
type logWrite struct {
	hard     *raftpb.HardState // nil if it has not changed
	entries  []*raftpb.Entry
	download *download // set if this is to be installed, and then there are no entries
	sync     bool      // unset if at most the commit index has changed
	after    []func()
}

// pending reports whether Raft is ahead of the disk.
func (s *saving) pending() bool { return s.current != nil || s.next != nil }

func (s *saving) installing() bool {
	return s.current != nil && s.current.download != nil || s.next != nil && s.next.download != nil
}

func (s *saving) gather() *logWrite {
	if s.next == nil {
		s.next = &logWrite{}
	}
	return s.next
}

// onceSaved applies point 19.
func (c *Core) onceSaved(do func()) {
	w := c.saving.gather()
	w.after = append(w.after, do)
}

// whenIdle adds a chore.
func (c *Core) whenIdle(chore func()) { c.saving.chores = append(c.saving.chores, chore) }

// lineUp takes a MsgStorageAppend.
func (c *Core) lineUp(m *raftpb.Message, sync bool) {
	w := c.saving.gather()
	w.sync = w.sync || sync
	if m.Term != nil {
		w.hard = &raftpb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
	}
	if !raft.IsEmptySnap(m.GetSnapshot()) {
		w.download, w.entries = c.download, nil
	}
	if entries := m.GetEntries(); len(entries) > 0 {
		replaced := func(e *raftpb.Entry) bool { return e.GetIndex() >= entries[0].GetIndex() }
		w.entries = append(slices.DeleteFunc(w.entries, replaced), entries...)
		c.store.note(entries)
	}
	for _, response := range m.GetResponses() {
		switch {
		case response.GetTo() != c.id:
			c.sendRaft(response)
		case response.GetType() == raftpb.MsgPreVoteResp: // It promises nothing.
			c.step(response)
		default:
			c.onceSaved(func() { c.step(response) })
		}
	}
}

// advanceDisk takes the next thing in the line, and reports whether there was one that need not wait.
func (c *Core) advanceDisk() bool {
	s := &c.saving
	switch w := s.next; {
	case w != nil && s.current == nil && !w.sync && w.download == nil:
		s.next = nil
		c.store.noteCommit(w.hard.GetCommit()) // It is not worth a write of its own.
		c.saved(w)
	case s.busy:
		return false
	case len(s.chores) > 0 && (s.choresTurn || w == nil):
		chore := s.chores[0]
		s.chores = s.chores[1:]
		chore()
		s.choresTurn = !s.busy
	case w != nil:
		s.current, s.next = w, nil
		s.choresTurn = true
		c.writeLog(w)
	default:
		return false
	}
	return true
}

func (c *Core) writeLog(w *logWrite) {
	change, err := c.store.appending(w.hard, w.entries)
	c.stopOn(err)
	if err != nil {
		return
	}
	var restore func() error
	if w.download != nil {
		change, restore = c.installation(w.hard, w.download)
	}
	then := func(ok bool) {
		c.saving.current = nil
		if ok {
			c.stopOn(change.done())
			c.saved(w)
			return
		}
		if c.saving.installing() || w.download != nil {
			c.download = nil
		}
		c.saving.next = nil
		c.restartRaft()
		c.abandonUnsaved()
	}
	if c.leavesToOthers(w.entries) {
		then(c.wrote(disk.ErrFull))
	} else {
		c.writeAnd(change.batch, restore, then)
	}
}

// saved lets go what has waited for a write.
func (c *Core) saved(w *logWrite) {
	if c.failure != nil {
		return
	}
	for _, do := range w.after {
		do()
	}
	if c.saving.restarting && !c.saving.pending() {
		c.restartRaft()
	}
	c.recount()
}

// recount lets a leader count what point 21 has held back.
func (c *Core) recount() {
	if state := c.raft.BasicStatus(); state.RaftState == raft.StateLeader {
		c.countWithheld(state.GetTerm())
	}
}

// write begins a write on an idle disk, and later tells then whether the disk took it.
func (c *Core) write(batch []disk.Record, then func(ok bool)) { c.writeAnd(batch, nil, then) }

// writeAnd is write, with more slow work to follow a success unless that is nil.
func (c *Core) writeAnd(batch []disk.Record, more func() error, then func(ok bool)) {
	if len(batch) == 0 {
		then(true)
		return
	}
	s := &c.saving
	s.busy, s.began = true, c.ticks
	c.aside(func() func() {
		err := c.cfg.Disk.Write(batch)
		if err == nil && more != nil {
			err = more()
		}
		return func() {
			s.took = c.writingTicks()
			s.busy = false
			if ok := c.wrote(err); c.failure == nil {
				then(ok)
			}
		}
	})
}

// writingTicks is the whole ticks that the write under way has taken, up to stuckTicks.
func (c *Core) writingTicks() int {
	if !c.saving.busy {
		return 0
	}
	return min(max(c.ticks-c.saving.began-1, 0), stuckTicks)
}

// wrote takes the outcome of a disk write, and reports whether it succeeded.
func (c *Core) wrote(err error) bool {
	full := errors.Is(err, disk.ErrFull)
	switch {
	case full && !c.diskFull:
		c.cfg.Log.Error("the journal's disk is full")
	case err == nil && c.diskFull:
		c.cfg.Log.Info("the journal's disk has room again")
	case !full:
		c.stopOn(err)
	}
	c.lookForRoom(1)
	c.diskFull = full
	return err == nil
}
