package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Flush sends and applies all that is ready, and begins to save the rest. After an error the Core is of no more use.
func (c *Core) Flush() error {
	c.stopOn(c.store.state.Err())
	for more := true; more && c.failure == nil; {
		c.collect()
		more = c.failure == nil && c.advanceDisk()
	}
	return c.failure
}

// collect takes all that Raft has ready.
func (c *Core) collect() {
	for c.failure == nil && !c.saving.restarting {
		c.submitRequests()
		if !c.raft.HasReady() {
			c.confirmReads(nil)
			return
		}
		c.handle(c.raft.Ready())
	}
}

func (c *Core) handle(ready raft.Ready) {
	if c.raft.BasicStatus().RaftState == raft.StateLeader {
		c.found()
	} else {
		c.underWay = 0
	}
	for _, m := range ready.Messages {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			c.lineUp(m, ready.MustSync)
		case raft.LocalApplyThread:
			c.applyAll(m)
		case standIn:
		default:
			c.sendRaft(m)
		}
	}
	if c.failure == nil {
		c.confirmReads(ready.ReadStates)
		c.wantCheckpoint()
	}
}

// applyAll takes a MsgStorageApply. Raft hands out only saved entries, which is point 20.
func (c *Core) applyAll(m *raftpb.Message) {
	if c.saving.encoding {
		c.saving.unapplied = append(c.saving.unapplied, m)
		return
	}
	for _, e := range m.GetEntries() {
		c.store.noteCommit(e.GetIndex())
		c.apply(e)
		if c.failure != nil {
			return
		}
	}
	for _, response := range m.GetResponses() {
		c.step(response)
	}
}

func (c *Core) apply(e *raftpb.Entry) {
	c.reached.Store(e.GetIndex())
	c.applied, c.appliedTerm = e.GetIndex(), e.GetTerm()
	c.store.appliedBytes += len(e.GetData())
	c.underWay = max(c.underWay-len(e.GetData()), 0)
	if e.GetType() == raftpb.EntryConfChange {
		c.applyChange(e)
		return
	}
	p, ok := decodeEntry(e.GetData())
	if !ok {
		return // Each leader starts with an empty entry.
	}
	var result any
	switch p.kind {
	case commandEntry:
		var freed bool
		result, freed = c.store.blobs.dropAfter(func() any { return c.cfg.Machine.Apply(p.body) })
		if freed {
			c.store.freed, c.store.droppedAhead = true, false
		}
	case blobEntry:
		c.store.blobs.add(p.body)
	case declinedEntry:
		result = c.applyDeclined(p.body)
	case markerEntry:
		c.store.applyMarker(string(p.body), c.applied)
	case changeEntry: // It is no plain entry.
	}
	c.stopOn(c.store.state.Err()) // The command may have gone by a record that could not be read.
	if p.boot == c.boot && c.failure == nil {
		c.finishProposal(p.serial, result)
	}
}
