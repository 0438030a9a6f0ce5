package node

import (
	"context"
	"io"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// Restore fills the empty data folder of a replica from a backup. The replica
// must belong to a new cluster, so that two histories never meet: a backup of
// its own cluster is refused, and so is a cluster whose journal has run.
func Restore(ctx context.Context, member *config.Member, dir string, backup io.Reader) error {
	member.KeepMemory()
	client := wire.NewClient(member.Identity, pki.Replica, pki.Coordinator)
	defer client.Close()
	for _, r := range askAll(ctx, client, member.Layout)[:len(member.Replicas)] {
		if r.Up && !r.Recovering { // A node of `up` does not say so by itself.
			member.Identity.Memory.Learn(r.Name)
		}
	}
	if memory := &member.Identity.Memory; memory.Known() {
		return fault.Refusedf("the cluster already has a history of its own, as %s knows",
			append(memory.Tellers(), member.Identity.Name)[0]).
			WithFix("restore into a new cluster; a replica that lost its disk only needs starting, and catches up")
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
