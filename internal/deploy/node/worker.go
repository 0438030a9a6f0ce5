package node

import (
	"context"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

type workerPart struct {
	*worker.Worker
	coordinators []string
	dial         link.Dialer
}

func newWorker(f *frame) (part, error) {
	f.revoked.read = api.AskRevokedKeys(wire.NewClient(f.Identity, pki.Coordinator), pki.Worker,
		config.Addresses(f.Coordinators))
	w, err := worker.New(worker.Config{
		Name: f.Name, Dir: f.Dir, Threads: f.Threads, DiskBudget: f.DiskBudget, Turns: f.Turns,
		Log: f.Log, Metrics: f.metrics,
		Memory: f.memory,
	})
	return workerPart{w, config.Addresses(f.Coordinators), dialCoordinator(f.Identity, workerPath)}, err
}

func (w workerPart) run(ctx context.Context) error {
	defer w.Close()
	return w.Run(ctx, w.coordinators, w.dial)
}

// describe adds nothing: whether a worker is of use is for its coordinator to say.
func (workerPart) describe(*selfReport) {}
