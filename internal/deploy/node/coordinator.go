package node

import (
	"context"
	"io"
	"slices"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/cluster/coordinator"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// The paths at which workers and other coordinators open their links.
const (
	workerPath = "/internal/link/worker"
	peerPath   = "/internal/link/peer"
)

type coordinatorPart struct {
	*coordinator.Coordinator
	replicas *wire.Client
}

func newCoordinator(f *frame) (part, error) {
	replicas := wire.NewClient(f.Identity, pki.Replica)
	peers := slices.DeleteFunc(slices.Clone(f.Coordinators), func(peer config.Endpoint) bool {
		return peer.Name == f.Name
	})
	c, err := coordinator.New(coordinator.Config{
		Name: f.Name, Dir: f.Dir, Log: f.Log, Metrics: f.metrics, Memory: f.memory, Embedded: f.Embedded,
		Journal: api.NewJournalClient(replicas, config.Addresses(f.Replicas)),
		Peers:   config.Addresses(peers),
		Dial:    dialCoordinator(f.Identity, peerPath),
	})
	if err != nil {
		return nil, err
	}
	f.revoked.read = api.AskRevokedKeys(replicas, pki.Coordinator, config.Addresses(f.Replicas))
	api.MountRevokedKeys(f.mux, pki.Worker, func(context.Context) ([]string, error) {
		return f.Identity.Revoked.Keys(), nil
	})
	api.MountCompute(f.mux, c)
	f.mux.Handle("GET "+workerPath, wire.Allow(pki.Worker), acceptLink(c.ServeWorker))
	f.mux.Handle("GET "+peerPath, wire.Allow(pki.Coordinator), acceptLink(c.ServePeer))
	return coordinatorPart{c, replicas}, nil
}

func dialCoordinator(id *pki.Identity, path string) link.Dialer {
	client := wire.NewClient(id, pki.Coordinator)
	return func(ctx context.Context, address string) (io.ReadWriteCloser, error) {
		return client.Upgrade(ctx, address, path)
	}
}

func acceptLink(serve func(context.Context, *link.Link)) wire.Handler {
	return wire.Accept(func(ctx context.Context, stream io.ReadWriteCloser) { serve(ctx, link.Over(stream)) })
}

func (c coordinatorPart) run(ctx context.Context) error {
	defer c.replicas.Close()
	return c.Run(ctx)
}

func (c coordinatorPart) describe(report *selfReport) {
	report.Leader = len(c.Leading()) > 0
	for _, w := range c.Workers() {
		worker := service.Node{Name: w.Name, Role: Kind(pki.Worker), PID: w.PID, Data: w.Data, Up: w.Up}
		if mismatch := w.Mismatch(); mismatch != "" {
			worker.Detail = "gets no work: " + mismatch
		}
		report.Workers = append(report.Workers, worker)
	}
}
