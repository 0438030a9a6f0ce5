package records

import (
	"context"
	"strconv"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/sim/engine"
)

// OpenNamed is Open for a run as it now stands.
func OpenNamed(ctx context.Context, svc service.Service, name string) (*Run, error) {
	run, err := svc.Run(ctx, name)
	if err != nil {
		return nil, err
	}
	return Open(ctx, svc, run)
}

// Open prepares to read the records of a run on its own seed.
func Open(ctx context.Context, svc service.Service, run journal.Run) (*Run, error) {
	return OpenOn(ctx, svc, run, run.Seed)
}

// OpenOn is Open for any of its seeds.
func OpenOn(ctx context.Context, svc service.Service, run journal.Run, seed uint64) (*Run, error) {
	chosen, err := Choose(ctx, svc, run, strconv.FormatUint(seed, 10), "")
	if err != nil {
		return nil, err
	}
	return chosen.Open(ctx, svc)
}

// Open prepares to read the chosen records.
func (c Choice) Open(ctx context.Context, svc service.Service) (*Run, error) {
	return c.open(ctx, newChunkReader(svc))
}

// OpenPair is Open for what ChoosePair returns. The chunks that both runs have are fetched once.
func OpenPair(ctx context.Context, svc service.Service, a, b journal.Run, seed string) (first, second *Run, err error) {
	pair, err := ChoosePair(ctx, svc, a, b, seed)
	if err != nil {
		return nil, nil, err
	}
	var runs [len(pair)]*Run
	chunks := newChunkReader(svc)
	err = parallel.Try(len(runs), func(i int) (err error) {
		runs[i], err = pair[i].open(ctx, chunks)
		return err
	})
	return runs[0], runs[1], err
}

func (c Choice) open(ctx context.Context, chunks *chunkReader) (*Run, error) {
	job, err := chunks.load(ctx, c.Inputs)
	blocks := func(ctx context.Context, phase int) ([][]byte, error) {
		return chunks.service.Blocks(ctx, c.Name, c.Phases[phase].Step, c.Phases[phase].Latest().Digest)
	}
	return &Run{Choice: c, Job: job, blocks: blocks, blobs: chunks, service: chunks.service}, err
}

// OpenAt is Open at a coordinator.
func (c Choice) OpenAt(ctx context.Context, blobs jobs.Blobs, compute service.Compute) (*Run, error) {
	job, err := jobs.Load(ctx, blobs, c.Inputs)
	return c.With(job, blobs, compute), err
}

// With is OpenAt for a job that is at hand.
func (c Choice) With(job *engine.Job, blobs jobs.Blobs, compute service.Compute) *Run {
	var shares []string
	for _, phase := range c.Phases[:c.Reported()] {
		shares = append(shares, phase.Latest().SharesHash)
	}
	blocks := func(ctx context.Context, phase int) ([][]byte, error) {
		return compute.Blocks(ctx, c.Inputs, phase, c.Phases[phase].Latest().Digest, shares)
	}
	return &Run{Choice: c, Job: job, blocks: blocks, blobs: blobs}
}

// LastSummary is SummaryIn the run's own journal. It also returns where to fetch that.
func (r *Run) LastSummary(ctx context.Context) (journal.SavedLog, jobs.Blobs, error) {
	summary, err := r.SummaryIn(ctx, r.service)
	return summary, r.blobs, err
}
