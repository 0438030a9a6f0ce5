package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"runtime"
	"time"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/lead"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/store"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

// After an update, the leader revises the run's earlier outcome itself, in place of a round. It needs only what the
// nodes keep on disk anyway, and each phase's tally. If any of that is gone, or many rows differ, there is a round.

// The items on disk under a phase's diskKey.
const (
	sealItem = iota
	tallyItem
	// This is only under the last phase's.
	headsItem
)

func mayBeUpdated(job *engine.Job, run lead.Computation) bool {
	return run.Name != "" && run.KeepsRecords() && job.Roster().Rows() > 0
}

func latestKey(run string) store.Key { return diskKey("the latest inputs of " + run) }

// noteLatest remembers the inputs for which a run's outcome was last found.
func (c *Coordinator) noteLatest(job *engine.Job, run lead.Computation) {
	if inputs, err := json.Marshal(run.Inputs); err == nil && mayBeUpdated(job, run) {
		c.forgetLatest(run.Name)
		c.outcomes.disk.Put(latestKey(run.Name), 0, inputs)
	}
}

// latestInputs returns what noteLatest remembered, or else those of a branch's parent, or none.
func (c *Coordinator) latestInputs(ctx context.Context, run lead.Computation) (inputs journal.Inputs) {
	if json.Unmarshal(c.outcomes.disk.Read(latestKey(run.Name))[0], &inputs) == nil || run.Parent == "" {
		return inputs
	}
	ctx, cancel := parallel.WithStallTimeout(ctx, journalTimeout)
	defer cancel()
	parent, _ := c.config.Journal.Run(ctx, run.Parent) // Without it, there is a round.
	return parent.Inputs
}

func (c *Coordinator) forgetLatest(run string) (known bool) {
	defer c.outcomes.disk.Remove(latestKey(run))
	return len(c.outcomes.disk.Read(latestKey(run))) > 0
}

// A reviser stands between a rehearsal and its rounds.
type reviser struct {
	*Coordinator
	run   string
	job   *engine.Job
	round func(context.Context, *engine.Task) (*engine.Result, error)
	// revision is nil unless the job revises the earlier one, whose phases have these seals.
	revision *engine.Revision
	earlier  *engine.Job
	seals    []journal.Seal
}

// buildOnLatest has a rehearsal use what it can of its run's last, and keep what the next may use.
func (c *Coordinator) buildOnLatest(ctx context.Context, run lead.Computation, rehearsal *engine.Rehearsal) {
	if !mayBeUpdated(rehearsal.Job, run) {
		return
	}
	r := &reviser{Coordinator: c, run: run.Name, job: rehearsal.Job, round: rehearsal.Round}
	rehearsal.Round, rehearsal.Presume = r.reviseOrShare, nil
	inputs := c.latestInputs(ctx, run)
	if inputs.Plan != run.Plan || inputs.Population == run.Population || r.mostRows() == 0 {
		return
	}
	earlier, err := c.jobs.Get(ctx, inputs)
	if err != nil {
		return
	}
	c.jobs.Forget(inputs)
	r.earlier, r.seals = earlier, c.known(ctx, earlier, lead.Computation{})
	r.revision = r.job.RevisionOf(earlier, r.mostRows())
}

// mostRows returns how many changed rows the leader can take on, and still be done before its workers would.
func (r *reviser) mostRows() int {
	// Each is simulated twice, and shares its caches with fewer others. A few cost less than a round's messages.
	const costInRound, few, recordBytes, replayedBytes = 6, 2000, 12, 256
	resolvers, phases := int64(r.job.Roster().Len()), int64(r.job.Phases())
	room, threads := memory.Budget()/4, int64(runtime.GOMAXPROCS(0))
	if resolvers*phases*recordBytes > room {
		return 0
	}
	// Each worker binds the job and plays the caches for itself, so any number of them is worth at most so many.
	const mostWorth = 96
	theirs := int64(r.threads())
	quicker := resolvers / costInRound * threads / max(theirs*mostWorth/(theirs+mostWorth), threads)
	return int(min(max(quicker, min(few, resolvers/costInRound)), room/phases/replayedBytes))
}

func (r *reviser) reviseOrShare(ctx context.Context, task *engine.Task) (*engine.Result, error) {
	began := time.Now()
	result, err := r.revise(ctx, task)
	if err == nil {
		r.metrics.revised.WithLabelValues(task.String()).Inc()
		r.log.Info("revised a round", "run", r.run, "task", task.String(), "took", time.Since(began))
		return result, r.keepPrecedents(task, result)
	}
	if !errors.Is(err, errNotRevisable) {
		r.log.Info("cannot revise a round", "run", r.run, "task", task.String(), "because", err,
			"after", time.Since(began))
	}
	result, err = r.round(ctx, task)
	if err != nil {
		return nil, err
	}
	return result, r.keepPrecedents(task, result)
}

// censusKey is that under which a job's first census is kept. It has a file of its own, since it is large.
func censusKey(lastPhase string) store.Key { return diskKey("the census before " + lastPhase) }

func lastKey(job *engine.Job) string { return job.PhaseKey(job.Phases() - 1).String() }

func (r *reviser) keepPrecedents(task *engine.Task, result *engine.Result) error {
	if task.IsFirstCensus() {
		encoded, err := result.MarshalBinary()
		r.outcomes.disk.Put(censusKey(lastKey(r.job)), 0, encoded)
		return err
	}
	if task.CountsHeads() {
		encoded, err := result.MarshalBinary()
		r.outcomes.disk.Put(diskKey(lastKey(r.job)), headsItem, encoded)
		return err
	}
	tallies, err := result.Tallies(task)
	if err != nil || len(tallies) < r.job.Phases() {
		return err
	}
	for phase, tally := range tallies {
		if tally != nil {
			r.outcomes.disk.Put(diskKey(r.job.PhaseKey(phase).String()), tallyItem, tally)
		}
	}
	return nil
}

var errNotRevisable = errors.New("the task is not one of an earlier job")

func (r *reviser) revise(ctx context.Context, task *engine.Task) (*engine.Result, error) {
	switch {
	case r.revision == nil:
	case task.IsFirstCensus():
		earlier := new(engine.Result)
		if earlier.UnmarshalBinary(r.outcomes.disk.Read(censusKey(lastKey(r.earlier)))[0]) == nil {
			return r.revision.Census(ctx, earlier)
		}
	case task.CountsHeads():
		earlier := new(engine.Result)
		if earlier.UnmarshalBinary(r.item(ctx, r.earlier.Phases()-1, headsItem)) == nil {
			return r.revision.Heads(ctx, task, earlier)
		}
	case task.Repeats(sharesOf(r.seals)):
		keep := func(key engine.Key, shard int, block []byte) { r.outcomes.disk.Put(key, shard, block) }
		precedent := func(phase int) (engine.Precedent, error) { return r.precedent(ctx, phase) }
		return r.revision.Compute(ctx, task, precedent, engine.Options{Threads: runtime.GOMAXPROCS(0), Keep: keep})
	}
	return nil, errNotRevisable
}

func (r *reviser) precedent(ctx context.Context, phase int) (engine.Precedent, error) {
	stored := &phaseBlocks{Coordinator: r.Coordinator, job: r.earlier, phase: phase}
	stored.blocks = make([][]byte, r.earlier.Shards())
	if err := stored.collect(ctx); err != nil {
		return engine.Precedent{}, err
	}
	tally := r.item(ctx, phase, tallyItem)
	switch {
	case tally == nil:
		return engine.Precedent{}, errors.New("no coordinator has an earlier tally")
	case digestOf(stored.blocks) != r.seals[phase].Report.Digest:
		return engine.Precedent{}, errors.New("the earlier records are not all at hand")
	}
	return engine.Precedent{Tally: tally, Blocks: stored.blocks}, nil
}

// item returns one of an earlier phase, from this coordinator or a peer, or nil.
func (r *reviser) item(ctx context.Context, phase, index int) []byte {
	key := engine.Key(diskKey(r.earlier.PhaseKey(phase).String()))
	if own := r.outcomes.disk.Read(key)[index]; own != nil {
		return own
	}
	stored, err := r.share(ctx, work{order: link.Order{Collect: &key}, shards: dispatch.Range{To: 1}})
	if err != nil {
		return nil
	}
	return stored.Blocks[index]
}
