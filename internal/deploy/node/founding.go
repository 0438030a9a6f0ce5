package node

import (
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// hasBegun reports whether a replica must take it that the journal has a history, and so may not begin an empty one.
// A first start looks just like the loss of every disk, so only a missing mark that could have been left shows one.
// The doubt is set if the answer rests on nothing else.
func (f *frame) hasBegun() (begun bool, doubt error) {
	if f.Founded() || f.isShutOut() {
		return true, nil
	}
	if err := f.CanNoteFounded(); err != nil && !f.Found {
		return true, fault.Unavailablef("%s could not have noted that the journal has begun: %w", f.Name, err).
			WithFix("if this is the cluster's very first start, give `serve journal` --found this once; " +
				"otherwise put its data back, or restore a backup into a new cluster")
	}
	return false, nil
}

// isShutOut reports whether a coordinator knows of this replica's revocation, which only a journal can have saved.
// That stops a removed founder whose address no later replica has.
func (f *frame) isShutOut() bool {
	if f.Embedded || f.Local || len(f.Replicas) == 1 { // Their layout is never old.
		return false
	}
	client := wire.NewClient(f.Identity, pki.Coordinator)
	defer client.Close()
	reports := askAll(context.Background(), client, config.Layout{Coordinators: f.Directory().Layout().Coordinators})
	return slices.ContainsFunc(reports, func(r selfReport) bool { return r.witness.ShutsOut })
}

// foundedNoter returns what leaves the mark, or leaves it again if it has gone. It warns of the first failure.
func foundedNoter(f *frame) func() {
	var warning sync.Once
	return func() {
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
