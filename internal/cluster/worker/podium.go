package worker

import (
	"context"
	"math"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

// A Podium conducts plays in a coordinator's process. It is a worker that is only ever briefed, and seats no troupe.
type Podium struct{ worker *Worker }

// NewPodium returns one that shares the coordinator's jobs. Of the Config it takes only Log, Memory and Stolen.
func NewPodium(node link.Node, cache *jobs.Cache, config Config) Podium {
	node.Podium = true
	w := newWorker(node, config.Log, promauto.With(nil))
	w.jobs, w.memory = cache, config.Memory
	w.stolen = config.Stolen
	w.computations.forget = func(journal.Inputs) {}
	return Podium{w}
}

// Serve conducts for the coordinator at the other end of a link, until that ends.
func (p Podium) Serve(l *link.Link) {
	defer p.worker.computations.clear()
	p.worker.inputs.use(l)
	l.AnswerCalls(p.worker.answerCall)
	for m, err := l.Receive(); err == nil; m, err = l.Receive() {
		p.worker.receive(m)
	}
}

// Node describes it as it is now.
func (p Podium) Node() *link.Node { return &p.worker.status().Node }

// asGuest conducts for as long as nothing else in the process needs the memory. A worker can always take over.
func (p *play) asGuest(ctx context.Context, conduct func(context.Context) error) error {
	job, tried := memory.Job{ID: p, Priority: math.MaxInt, Unload: p.end}, false
	return p.memory.Do(ctx, job, 1, func(ctx context.Context, _ int) error {
		if tried {
			return link.ErrGone
		}
		tried = true
		return conduct(ctx)
	})
}
