package up

import (
	"context"
	"runtime"
	"slices"

	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
)

// startAll starts each batch once those before it are ready. A crowd of workers that
// waits for the journal takes all processors with its handshakes, and then no leader lasts.
// Unless together is zero, the nodes are few, and share one process with that budget.
func (b *brood) startAll(
	ctx context.Context, children []*child, together int64, awaitReady func(names []string) (service.Status, error),
) (status service.Status, err error) {
	const fewest, perCore = 32, 2
	var names []string
	for _, batch := range batches(children, max(fewest, perCore*runtime.GOMAXPROCS(0))) {
		for _, c := range batch {
			names = append(names, c.name)
		}
		if together > 0 {
			batch = []*child{lodge(batch, together)}
		}
		for _, c := range batch {
			b.start(ctx, c)
		}
		status, err = awaitReady(names)
		if err != nil {
			break
		}
	}
	return status, err
}

// batches has so many workers in each. The first also has the other nodes, which come before them.
func batches(children []*child, workers int) [][]*child {
	isWorker := func(c *child) bool { return c.role == node.Kind(pki.Worker) }
	others := len(slices.DeleteFunc(slices.Clone(children), isWorker))
	first := min(others+workers, len(children))
	return slices.AppendSeq([][]*child{children[:first]}, slices.Chunk(children[first:], workers))
}
