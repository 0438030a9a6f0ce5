package simulation

import (
	"context"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
)

const callTimeout = time.Second

// client calls the journal from a process, and turns to another replica when one fails it.
// Requests and answers are lost, repeated and delayed like any message.
type client struct {
	*process
	cluster *cluster
	place   int // of the replica that it asks
}

// call runs serve on a replica. Its answer, or else a timeout, reaches done exactly once.
func call[T any](c *client, serve func(r *replicaNode, answer func(T, error)), done func(T, error)) {
	r := c.cluster.replicas[c.place]
	life := c.life
	finished := false
	finish := func(value T, err error) {
		if finished || c.life != life {
			return
		}
		finished = true
		if fault.KindOf(err) == fault.Unavailable {
			c.place = (r.place + 1) % len(c.cluster.replicas)
		}
		done(value, err)
	}
	c.after(callTimeout+4*c.roundTrip, func() { finish(*new(T), fault.Unavailablef("%s did not answer", r.name)) })
	answer := func(value T, err error) { r.post(c.process, 0, func() { finish(value, err) }) }
	c.post(r.process, 0, func() { r.use(func() { serve(r, answer) }) })
}

func (c *client) write(command journal.Command, done func(journal.Run, error)) {
	call(c, func(r *replicaNode, answer func(journal.Run, error)) { r.propose(command, nil, answer) }, done)
}

// propose logs a command, which is a copy of the operator's write unless that is nil.
func (r *replicaNode) propose(command journal.Command, w *write, answer func(journal.Run, error)) {
	command.At = time.Unix(1_800_000_000, 0).Add(r.stretch(r.now))
	labelled := r.cluster.audit.label(command, w)
	r.core.Propose(labelled, func(applied any, err error) {
		outcome, _ := applied.(journal.Outcome)
		if err == nil {
			r.cluster.audit.acknowledged(labelled)
			err = outcome.Err
		}
		answer(outcome.Run, err)
	})
}

func (c *client) putBlob(blob []byte, done func(any, error)) {
	call(c, func(r *replicaNode, answer func(any, error)) {
		c.cluster.audit.blobOffered(blob)
		r.core.PutBlob(context.Background(), blob, func(_ any, err error) {
			if err == nil {
				c.cluster.audit.blobSaved(blob)
			}
			answer(nil, err)
		})
	}, done)
}

// read answers with what look finds in the ledger after a barrier.
func read[T any](r *replicaNode, look func(*journal.Ledger) T, answer func(T, error)) {
	finished := r.cluster.audit.beginRead(r)
	r.core.Barrier(func(err error) {
		if err == nil {
			finished()
		}
		answer(look(r.machine.ledger), err)
	})
}

// runs lists them all, with the journal's version.
func (c *client) runs(done func(journal.Changes, error)) {
	look := func(l *journal.Ledger) journal.Changes {
		return journal.Changes{Version: l.Version(), Runs: must.Have(l.Runs())}
	}
	call(c, func(r *replicaNode, answer func(journal.Changes, error)) { read(r, look, answer) }, done)
}

// changes is the long poll of journal.Store.
func (c *client) changes(after uint64, done func(journal.Changes, error)) {
	look := func(l *journal.Ledger) journal.Changes { return must.Have(l.Changes(after)) }
	call(c, func(r *replicaNode, answer func(journal.Changes, error)) {
		if after == 0 {
			read(r, look, answer)
			return
		}
		over, seen := false, -1
		r.watchers = append(r.watchers, func() bool {
			if over || seen == r.machine.applied {
				return over
			}
			seen = r.machine.applied
			if changes := look(r.machine.ledger); changes.Version > after {
				over = true
				answer(changes, nil)
			}
			return over
		})
		r.after(journal.LongPoll, func() {
			if !over {
				over = true
				r.use(func() { read(r, look, answer) })
			}
		})
	}, done)
}
