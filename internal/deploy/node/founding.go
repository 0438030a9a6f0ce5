package node

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// apart reports whether the node runs apart from the authority's folder, which knows whether the journal has begun.
func (c Config) apart() bool { return !c.Embedded && !c.Local }

// remember has the node keep what it hears of the journal. A replica's data folder is the journal.
func (c Config) remember() {
	switch {
	case !c.apart():
	case c.Identity.Role == pki.Replica:
		c.KeepMemory()
	default:
		c.KeepMemory(c.Dir)
	}
}

// mayFoundAlone reports whether the node is a lone replica that is about to begin the journal.
func (c Config) mayFoundAlone() bool {
	_, missing := os.Lstat(filepath.Join(c.Dir, replica.FileName))
	return c.Identity.Role == pki.Replica && len(c.Replicas) == 1 && c.apart() && missing != nil && !c.Founded()
}

// listenAlone gives the other members as long to speak up as several founders do. Like them, it first hears the
// coordinators out, who may be too far away to answer within that time.
func (c Config) listenAlone(ctx context.Context) {
	listening, cancel := context.WithTimeout(ctx, time.Duration(replica.ListenTicks)*replica.TickInterval)
	defer cancel()
	c.askCoordinators(ctx)
	c.keepAsking(listening)
}

// keepAsking asks the coordinators until somebody remembers the journal. They may not have this replica's address.
func (c Config) keepAsking(ctx context.Context) {
	for c.apart() && parallel.Sleep(ctx, leastGap) && !c.Identity.Memory.Known() {
		c.askCoordinators(ctx)
	}
}

// askCoordinators learns whether any remembers the journal, as each answer says.
// So does one that knows of this replica's revocation, which only a journal can have saved.
func (c Config) askCoordinators(ctx context.Context) {
	client := wire.NewClient(c.Identity, pki.Coordinator)
	defer client.Close()
	for _, report := range askAll(ctx, client, config.Layout{Coordinators: c.Directory().Layout().Coordinators}) {
		if report.witness.ShutsOut {
			c.Identity.Memory.Learn(report.Name)
		}
	}
}

// hasBegun reports whether a replica must take it that the journal has a history, and so may not begin an empty one.
// A first start looks just like the loss of every disk, so only a missing mark that could have been left shows one.
// The doubt is set if the answer rests on nothing else.
func (f *frame) hasBegun() (begun bool, doubt error) {
	if f.apart() && len(f.Replicas) > 1 && !f.Identity.Memory.Known() {
		f.askCoordinators(context.Background())
	}
	if f.Founded() || f.apart() && f.Identity.Memory.Known() {
		return true, nil
	}
	if err := f.CanNoteFounded(); err != nil && !f.Found {
		return true, fault.Unavailablef("%s could not have noted that the journal has begun: %w", f.Name, err).
			WithFix("if this is the cluster's very first start, give `serve journal` --found this once; " +
				"otherwise put its data back, or restore a backup into a new cluster")
	}
	return false, nil
}

// foundedNoter returns what leaves the mark, or leaves it again if it has gone. It warns of the first failure.
func foundedNoter(f *frame) func() {
	var warning sync.Once
	return func() {
		if f.apart() {
			f.Identity.Memory.Learn("")
		}
		if err := f.NoteFounded(); err != nil {
			warning.Do(func() {
				f.Log.Warn("cannot note outside the data folder that the journal has begun", "error", err,
					"fix", "let the replica write beside its certificate, and never start it with --found again")
			})
		}
	}
}

// keepMark leaves the mark once the replica has caught up, which a lone one has as soon as its file exists.
func (r *replicaPart) keepMark() {
	if r.log.Status().CaughtUp {
		r.noteFounded()
		r.marked.Store(true)
	}
}
