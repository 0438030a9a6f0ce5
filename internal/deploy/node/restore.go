package node

import (
	"context"
	"io"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// Restore fills the empty data folder of a replica from a backup. The replica
// must belong to a new cluster, so that two histories never meet: a backup of
// its own cluster is refused, and so is a cluster whose journal is at work,
// or has been restored and run before.
func Restore(ctx context.Context, member *config.Member, dir string, backup io.Reader) error {
	if member.RanSinceRestore() {
		return fault.Refusedf("the cluster was restored before, and has run since").
			WithFix("restore into a new cluster, or else the keys that this one has revoked would count again")
	}
	client := wire.NewClient(member.Identity, pki.Replica)
	defer client.Close()
	others := askAll(ctx, client, config.Layout{Replicas: member.Replicas})
	if i := slices.IndexFunc(others, func(r selfReport) bool { return r.Up && !r.Recovering }); i >= 0 {
		return fault.Refusedf("%s already has a history of its own", others[i].Name).
			WithFix("restore into a new cluster; a replica that lost its disk only needs starting, and catches up")
	}
	if ctx.Err() != nil { // Then all seem down.
		return context.Cause(ctx)
	}
	if err := replica.Restore(backup, dir, replicaIdentity(member), journal.AfterRestore()); err != nil {
		return err
	}
	restored, err := replica.Inspect(dir)
	if err == nil && !restored.Empty() {
		_ = member.NoteRestored() // Where no mark can be left, the replica does not begin unasked either.
	}
	return err
}
