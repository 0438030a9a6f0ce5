package worker

import (
	"context"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/sim/engine"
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
	held   map[jobKey]holding
}

// holding is the shards of a job that this worker computed last.
type holding struct {
	job    string
	ranges []dispatch.Range
}

func newOpenJobs(in *inputs) *openJobs {
	return &openJobs{
		inputs: in, loaded: memo.New[jobKey, *engine.Job](maxJobs),
		expiry: map[jobKey]*time.Timer{}, held: map[jobKey]holding{},
	}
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

// hold notes that so many shards of an assignment were computed. The rest went to another worker.
func (o *openJobs) hold(assign *link.Assign, done int) {
	key, given := jobKey{assign.Inputs, assign.Background}, assign.Shards
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.expiry[key] == nil { // It has been forgotten meanwhile.
		return
	}
	others := slices.DeleteFunc(o.held[key].ranges, func(r dispatch.Range) bool { return r.From < given.To && given.From < r.To })
	o.held[key] = holding{assign.Job(), append(others, dispatch.Range{From: given.From, To: given.From + done})}
}

// holdings is for the next coordinator, which may be taking a run over.
func (o *openJobs) holdings() dispatch.Holdings {
	o.mu.Lock()
	defer o.mu.Unlock()
	all := dispatch.Holdings{}
	for _, h := range o.held {
		all[h.job] = slices.Clone(h.ranges)
	}
	return all
}

func (o *openJobs) forget(key jobKey) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if timer := o.expiry[key]; timer != nil {
		timer.Stop()
		delete(o.expiry, key)
	}
	delete(o.held, key)
	o.loaded.Forget(key)
}
