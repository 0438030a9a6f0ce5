package worker

import (
	"context"
	"sync"
	"time"

	"halvard.example/rollcall/internal/engine"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/memo"
)

// A coordinator releases each job as its rehearsal ends. These bound the memory when it could not.
const (
	maxJobs   = 64
	jobExpiry = 5 * time.Minute
)

// A background job is kept apart, since it may be paused while it holds the job's locks.
type jobKey struct {
	journal.Inputs
	background bool
}

// openJobs keeps jobs between rounds, with all that they remember of their shards.
type openJobs struct {
	inputs *inputs
	loaded *memo.Memo[jobKey, *engine.Job]

	mu     sync.Mutex
	expiry map[jobKey]*time.Timer
}

func newOpenJobs(in *inputs) *openJobs {
	return &openJobs{inputs: in, loaded: memo.New[jobKey, *engine.Job](maxJobs), expiry: map[jobKey]*time.Timer{}}
}

func (o *openJobs) get(ctx context.Context, key jobKey) (*engine.Job, error) {
	o.mu.Lock()
	if timer := o.expiry[key]; timer != nil {
		timer.Reset(jobExpiry)
	} else {
		o.expiry[key] = time.AfterFunc(jobExpiry, func() { o.forget(key) })
	}
	o.mu.Unlock()
	return o.loaded.Get(key, func() (*engine.Job, error) { return jobs.Load(context.WithoutCancel(ctx), o.inputs, key.Inputs) })
}

func (o *openJobs) forget(key jobKey) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if timer := o.expiry[key]; timer != nil {
		timer.Stop()
		delete(o.expiry, key)
	}
	o.loaded.Forget(key)
}
