package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/report"
)

var poolCases = flag.Uint64("pool-cases", 4, "brief cases to compute on a pool of workers that fail, race and cede")

// Work may be repeated, raced, thrown away or cut short. None of that may reach an answer.
func TestAnUnreliablePoolChangesNoAnswer(t *testing.T) {
	testsize.Long(t)
	for seed := *firstCase; seed < *firstCase+*poolCases; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := populationtest.Brief(seed, []int{populationtest.Crowd, 500, 500, 2400}[seed%4]).Recent()
			p, pop := c.Load(t)
			workers := pool{t: t, random: rand.New(rand.NewPCG(seed, 0)), blocks: map[blockKey][]byte{}}
			for range 4 {
				workers.jobs = append(workers.jobs, must.Have(newJob(t, p, pop, seed).WithBudget(engine.PlayAll)))
			}
			defer func() {
				if t.Failed() {
					t.Log(c.Plan)
				}
			}()
			job := workers.jobs[0]
			phases, shares := workers.rehearse(0)
			first := workers.random.IntN(len(phases))
			if later, _ := workers.rehearse(first); !cmp.Equal(phases[first:], later) {
				t.Errorf("from phase %d (-whole +later):\n%s", first, cmp.Diff(phases[first:], later))
			}
			terms := must.Have(job.Census(t.Context(), engine.Options{})).Terms
			workers.compareRecords(must.Have(reference.RehearseUnder(t.Context(), job.Timeline(), job.Roster(), terms)),
				phases, shares)
		})
	}
}

// pool is a leader and its workers, each with a job of its own.
type pool struct {
	t      *testing.T
	random *rand.Rand
	jobs   []*engine.Job

	mutex  sync.Mutex
	blocks map[blockKey][]byte
}

func (p *pool) rehearse(first int) ([]report.Phase, []engine.Shares) {
	return rehearseBy(p.t, p.jobs[0], first, func(task *engine.Task) *engine.Result {
		var sent engine.Task
		transmit(p.t, task, &sent)
		return p.round(&sent)
	})
}

// round mostly leaves a position with the same worker, as a coordinator does, and sums the results through a relay.
func (p *pool) round(task *engine.Task) *engine.Result {
	var total engine.Result
	for from, end := 0, task.Shards().To; from < end; {
		worker, offered := p.jobs[from%len(p.jobs)], engine.Range{From: from, To: end}
		ceded := from + 1 + p.random.IntN(8)/7
		switch other := p.jobs[p.random.IntN(len(p.jobs))]; p.random.IntN(16) {
		case 0, 1, 2:
			worker = other
		case 3:
			p.compute(other, task, offered, end) // a race that it loses, with more than the winner takes
		case 4:
			if p.compute(other, task, offered, ceded).Conflicts(p.compute(worker, task, offered, ceded)) {
				p.t.Fatalf("%s: two workers disagree on %v", task, offered)
			}
		}
		part := p.compute(worker, task, offered, ceded)
		from += part.Positions()
		var relayed engine.Result
		if err := total.Merge(part); err != nil {
			p.t.Fatal(err)
		}
		transmit(p.t, &total, &relayed)
		total = relayed
	}
	return &total
}

func (p *pool) compute(worker *engine.Job, task *engine.Task, positions engine.Range, ceded int) *engine.Result {
	result, err := worker.Compute(p.t.Context(), task, positions, engine.Options{
		Threads: 2, Keep: p.keep, Begin: func(position int) bool { return position < ceded },
	})
	if err != nil {
		p.t.Fatal(err)
	}
	var received engine.Result
	transmit(p.t, result, &received)
	return &received
}

func (p *pool) keep(key engine.Key, shard int, block []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if known, ok := p.blocks[blockKey{key, shard}]; ok && !slices.Equal(known, block) {
		p.t.Errorf("shard %d has two blocks under one key", shard)
	}
	p.blocks[blockKey{key, shard}] = block
}

func (p *pool) compareRecords(want *reference.Outcome, phases []report.Phase, shares []engine.Shares) {
	job := p.jobs[0]
	for phase := range phases {
		var hashes [][32]byte
		for shard := range job.Shards() {
			block, kept := p.blocks[blockKey{job.PhaseKey(phase), shard}]
			if !kept { // its worker was lost
				block = must.Have(job.Block(p.t.Context(), shares, phase, shard))
			}
			hashes = append(hashes, engine.BlockHash(block))
			resolvers := must.Have(job.Roster().Shard(shard))
			for i, got := range must.Have(job.Records(shard, block)) {
				if record := want.Records[resolvers.First+i][phase]; record != got {
					p.t.Fatalf("%s in phase %d (-plain +engine):\n%s",
						resolvers.AppendID(nil, i), phase, cmp.Diff(record, got))
				}
			}
		}
		if engine.Digest(hashes) != phases[phase].Digest {
			p.t.Errorf("phase %d: the digest is not that of the blocks", phase)
		}
		compareLoads(p.t, want.Loads[phase], phases[phase].Sites)
	}
}

// A false conflict would raise an alarm, and stop the run for good.
func TestTheSumOfARelayDoesNotConflictWithOneWorkersResult(t *testing.T) {
	p, pop := populationtest.Brief(1, 500).Recent().Load(t)
	job, workers := newJob(t, p, pop, 1), pool{t: t, blocks: map[blockKey][]byte{}}
	task := job.NewTask(nil, 0)
	all := task.Shards()
	sum := workers.compute(job, task, all, 1)
	if err := sum.Merge(workers.compute(job, task, engine.Range{From: 1, To: all.To}, all.To)); err != nil {
		t.Fatal(err)
	}
	if sum.Conflicts(workers.compute(job, task, all, all.To)) {
		t.Error("the same shards conflict when they are cut differently")
	}
}
