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
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/population/populationtest"
	"halvard.example/rollcall/report"
)

var poolCases = flag.Uint64("pool-cases", 4, "brief cases to compute on a pool of workers that fail, race and cede")

const mostRounds = 300

// A worker's memos may be missing, stale or left by work that was thrown away. None of that may reach an answer.
func TestAnUnreliablePoolChangesNoAnswer(t *testing.T) {
	for seed := *firstCase; seed < *firstCase+*poolCases; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := populationtest.Brief(seed, []int{populationtest.Crowd, 500, 500, 2400}[seed%4])
			p, pop := c.Load(t)
			workers := pool{t: t, random: rand.New(rand.NewPCG(seed, 0)), blocks: map[blockKey][]byte{}}
			for range 4 {
				job := newJob(t, p, pop, seed)
				if seed%8 != 6 {
					job.TreatAsLarge()
				}
				workers.jobs = append(workers.jobs, job)
			}
			defer func() {
				if t.Logf("rounds: %q", slices.Compact(workers.rounds)); t.Failed() {
					t.Log(c.Plan)
				}
			}()
			job := workers.jobs[0]
			phases, cutoffs := workers.rehearse(0, nil)
			first := workers.random.IntN(len(phases))
			if later, _ := workers.rehearse(first, cutoffs[:first]); !cmp.Equal(phases[first:], later) {
				t.Errorf("from phase %d (-whole +later):\n%s", first, cmp.Diff(phases[first:], later))
			}
			workers.compareRecords(must.Have(reference.Rehearse(job.Timeline(), job.Roster())), phases, cutoffs)
			countLoad(job, cutoffs).compare(t, phases)
		})
	}
}

// pool is a leader and its workers, each with a job and so with memos of its own.
type pool struct {
	t      *testing.T
	random *rand.Rand
	jobs   []*engine.Job
	rounds []string

	mutex  sync.Mutex
	blocks map[blockKey][]byte
}

func (p *pool) rehearse(first int, earlier []engine.Cutoffs) ([]report.Phase, []engine.Cutoffs) {
	rehearsal := p.jobs[0].Rehearse(first, earlier)
	for task, more := rehearsal.Next(); more; task, more = rehearsal.Next() {
		if p.rounds = append(p.rounds, task.String()); len(p.rounds) > mostRounds {
			p.t.Skip("storms recur all through this case, which would take as long as a hundred others")
		}
		var sent engine.Task
		transmit(p.t, task, &sent)
		if err := rehearsal.Accept(p.round(&sent)); err != nil {
			p.t.Fatal(err)
		}
	}
	return rehearsal.Outcome()
}

// round mostly leaves a position with the same worker, as a coordinator does, and sums the results through a relay.
func (p *pool) round(task *engine.Task) *engine.Result {
	var total engine.Result
	for from, end := 0, task.Shards().To; from < end; {
		worker, offered := p.jobs[from%len(p.jobs)], engine.Range{From: from, To: end}
		ceded := from + 1 + p.random.IntN(8)/7
		switch other := p.jobs[p.random.IntN(len(p.jobs))]; p.random.IntN(16) {
		case 0:
			worker.Forget()
		case 1, 2:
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

func (p *pool) compareRecords(want *reference.Outcome, phases []report.Phase, cutoffs []engine.Cutoffs) {
	job := p.jobs[0]
	for phase := range phases {
		var hashes [][32]byte
		for shard := range job.Shards() {
			block, kept := p.blocks[blockKey{job.PhaseKey(phase), shard}]
			if !kept { // its worker was lost
				block = must.Have(job.Block(p.t.Context(), cutoffs, phase, shard))
			}
			hashes = append(hashes, engine.BlockHash(block))
			resolvers := must.Have(job.Roster().Shard(shard))
			for i, got := range must.Have(job.Records(shard, block)) {
				if record := want.Records[resolvers.First+i][phase]; record != got {
					p.t.Fatalf("%s in phase %d (-plain +engine):\n%s", resolvers.AppendID(nil, i), phase, cmp.Diff(record, got))
				}
			}
		}
		if engine.Digest(hashes) != phases[phase].Digest {
			p.t.Errorf("phase %d: the digest is not that of the blocks", phase)
		}
		compareOverloads(p.t, job.Timeline().Phases[phase].Span, want.Overloads, phases[phase].Sites)
	}
}

// loadCount is every attempt of a rehearsal, taken singly. It implements model.Meter.
type loadCount struct {
	world *resolver.World
	lanes []laneCount
}

type laneCount struct {
	seconds map[int64]int64
	// changes holds each change in the attempts a second, with each attempt spread over its period.
	changes map[int64]float64
}

func countLoad(job *engine.Job, cutoffs []engine.Cutoffs) *loadCount {
	w := resolver.NewWorld(job.Timeline())
	c := &loadCount{world: w}
	for range w.Lanes() {
		c.lanes = append(c.lanes, laneCount{map[int64]int64{}, map[int64]float64{}})
	}
	congestion := must.Have(load.DecodeCongestion(w.Lanes(), cutoffs...))
	gate, caches := load.NewGate(congestion.Cutoffs), map[int]*resolver.Surroundings{}
	var play func(drawn *population.Resolver, env *resolver.Surroundings)
	play = func(drawn *population.Resolver, env *resolver.Surroundings) {
		b := &drawn.Behaviours[0]
		env.World, env.Network, env.Pressure = w, gate, congestion.Pressure
		if b.Upstream != population.None {
			if caches[b.Upstream] == nil {
				caches[b.Upstream] = &resolver.Surroundings{History: &resolver.History{}}
				play(must.Have(job.Roster().Cache(b.Upstream)), caches[b.Upstream])
			}
			env.Upstream, env.Depth = caches[b.Upstream].History, caches[b.Upstream].Depth+1
		}
		var r resolver.Resolver
		r.Start(env, drawn.Key, b)
		r.Run(w.End)
		r.Finish(w.End)
	}
	for index := range job.Shards() {
		shard := must.Have(job.Roster().Shard(index))
		for i := range shard.Len() {
			var drawn population.Resolver
			shard.Draw(i, &drawn)
			play(&drawn, &resolver.Surroundings{Meter: c})
		}
	}
	return c
}

func (c *loadCount) Add(lane resolver.Lane, first, period, count int64) {
	for i := range count {
		c.lanes[lane].seconds[first+i*period]++
	}
	c.AddBackground(lane, first, period, count)
}

func (c *loadCount) AddEach(lane resolver.Lane, times resolver.Times, period int64) {
	for at := range times.All() {
		c.Add(lane, at, period, 1)
	}
}

func (c *loadCount) AddBackground(lane resolver.Lane, first, period, count int64) {
	if longestSpread := int64(load.Memory - 2*load.Slot); period <= longestSpread {
		c.lanes[lane].changes[first] += 1 / float64(period)
		c.lanes[lane].changes[first+count*period] -= 1 / float64(period)
	}
}

func (c *loadCount) compare(t *testing.T, phases []report.Phase) {
	for i, phase := range phases {
		for site, got := range phase.Sites {
			c.lanes[resolver.LaneOf(site, keyset.UDP)].compare(t, c.world.Phases[i].Span, got.UDP)
			c.lanes[resolver.LaneOf(site, keyset.TCP)].compare(t, c.world.Phases[i].Span, got.TCP)
		}
	}
}

func (l laneCount) compare(t *testing.T, phase keyset.Span, got report.Load) {
	const day = 24 * 3600
	var peak, dropped int64
	for second, attempts := range l.seconds {
		if phase.Contains(second) && attempts > got.Threshold {
			if peak = max(peak, attempts); got.Capacity != nil {
				dropped += max(attempts-*got.Capacity, 0)
			}
		}
	}
	closed := got.Capacity != nil && *got.Capacity == 0 // its busy seconds are thinned out
	if got.PeakExact != (peak > 0 && peak >= got.Sustained) || got.PeakExact && got.Peak != peak || !closed && got.Dropped != dropped {
		t.Errorf("%v: %+v, want a peak of %d and %d dropped", phase, got, peak, dropped)
	}
	for i, attempts := range got.Daily {
		from, to := phase.From+int64(i)*day, min(phase.From+int64(i+1)*day, phase.To)
		var want float64
		for at, change := range l.changes {
			want += change * float64(max(to-max(at, from), 0))
		}
		// The engine rounds each rate down to 26 binary places, which is 2% of the slowest.
		if float64(attempts) > want+0.51 || float64(attempts) < 0.98*want-0.51 {
			t.Errorf("%v: %d attempts on day %d, want %.1f", phase, attempts, i, want)
		}
	}
}
