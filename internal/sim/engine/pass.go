package engine

import (
	"context"
	"sync/atomic"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// passOrders asks for every resolver to be simulated from start to end, one at a time.
type passOrders struct {
	Survey load.Survey
	// Judge asks for the records of the phases from FirstPhase on. Without it, only load is measured.
	Judge      bool
	FirstPhase int
	Half       half
	// Sample asks for the load of one resolver in sampleOneIn, and nothing else.
	Sample bool
	// Final is set if the cut-offs are known to be right.
	Final bool
}

// logs reports whether workers keep the attempts of the pass, for later questions.
func (o *passOrders) logs() bool { return o.Survey.Bounds }

// seriesPerResolver is how much of the log a worker keeps, on average. Each series takes 8 bytes.
const seriesPerResolver = 48

func (j *Job) pass(ctx context.Context, o *orders, memo *memo, positions Range, options Options) (findings, error) {
	auditor := load.NewAuditor(memo.scene.gate)
	tables := load.NewTables(j.layout, o.Pass.Survey)
	division := j.memos.divisionOf(o)
	var logRoom atomic.Int64
	if o.Pass.logs() {
		logRoom.Store(int64(positions.To-positions.From) * population.ShardSize * seriesPerResolver)
	}
	found, err := share(ctx, positions, options, func() thread {
		t := &passer{orders: o.Pass, memo: memo, logRoom: &logRoom, keep: options.Keep != nil, tables: tables, meter: load.NewMeter(tables)}
		t.player = player{scene: memo.scene, network: auditor, meter: t.meter, measured: j.measured(o.Pass), half: o.Pass.Half, division: division}
		if o.Pass.Judge {
			t.found.Hashes = map[int][][32]byte{}
			for range j.frames[o.Pass.FirstPhase:] {
				t.found.Tallies = append(t.found.Tallies, new(report.Tally))
			}
		}
		return t
	})
	if err != nil {
		return findings{}, err
	}
	if found.Reading = tables.Reading(); o.Pass.Survey.Bounds {
		found.Audit = auditor.Audit
	}
	if o.Pass.Judge && o.Pass.Final {
		memo.release(options.Keep)
	}
	return found, nil
}

// measured returns the time in which a pass must meter attempts. Through the
// sealed phases before it, resolvers only catch up on their state.
func (j *Job) measured(o *passOrders) keyset.Span {
	if !o.Judge && !o.Survey.Bounds {
		return o.Survey.Counted.Hull()
	}
	return keyset.Span{From: max(j.phaseStart(o.FirstPhase)-load.Memory, 0), To: j.world.End}
}

// passer is one thread of a pass.
type passer struct {
	player
	orders  *passOrders
	memo    *memo
	tables  *load.Tables
	meter   *load.Meter
	logRoom *atomic.Int64
	keep    bool
	found   findings
	sheet   sheet
	// failures holds those of each behaviour of the resolver that was judged last.
	failures [][]verdict.Failure
}

func (t *passer) findings() findings {
	t.meter.Close()
	return t.found
}

func (t *passer) take(position int) error {
	index := t.job.shardAt(position)
	kept := t.memo.lock(index)
	defer kept.Unlock()
	log := &kept.log
	if t.orders.Sample {
		log = &kept.sampled
	} else {
		kept.sampled = nil
	}
	if *log != nil && !t.orders.Judge && t.orders.Survey.FitsLog() {
		t.tables.Enter(*log)
		return nil
	}
	shard, err := t.job.roster.Shard(index)
	if err != nil {
		return err
	}
	switch {
	case t.half == firstHalf:
		kept.log, kept.blocks = nil, nil // new cut-offs are coming
		_, err = t.judgeUntouched(index, shard, &t.player, t.witness(shard))
		return err
	case t.half == secondHalf:
		return t.judgeTouched(index, shard, kept)
	case t.orders.Judge:
		t.sheet.fill(&t.player, shard, t.job.Phases(), t.witness(shard))
		t.file(index, kept, t.sheet.blocks(t.job, t.orders.FirstPhase))
	default:
		t.survey(shard)
	}
	if ended := t.endShard(); t.orders.logs() {
		*log = ended
	}
	return t.failure()
}

func (t *passer) survey(shard *population.Shard) {
	oneIn := int(t.job.sampleOneIn())
	for i := range shard.Len() {
		if !t.orders.Sample {
			shard.Draw(i, &t.drawn)
			t.playLoad()
		} else if i%oneIn == 0 {
			shard.Draw(i, &t.drawn)
			t.playSample()
		}
		t.meter.EndResolver()
	}
}

// endShard returns the shard's log, if the pass keeps logs and has room for it.
func (t *passer) endShard() load.Log {
	log := t.meter.EndShard(int(t.logRoom.Load()))
	if t.logRoom.Add(-int64(log.Len())); log == nil && t.orders.logs() {
		t.found.Unlogged++
	}
	return log
}

// file notes the hashes of a shard's finished blocks, which then wait for their cut-offs to be final.
func (t *passer) file(index int, kept *shardMemo, blocks []keptBlock) {
	for _, b := range blocks {
		t.found.Hashes[index] = append(t.found.Hashes[index], BlockHash(b.block))
	}
	if t.keep && t.failure() == nil {
		kept.blocks = blocks
	}
}

// witness returns one that ends each resolver's attempts, and tallies its records.
func (t *passer) witness(shard *population.Shard) witness {
	first, group, parts := t.orders.FirstPhase, -1, make([]*report.GroupTally, len(t.found.Tallies))
	return func(i int, records []verdict.Record) {
		if t.meter.EndResolver(); records == nil {
			return
		}
		if next := shard.Group(i); next != group {
			group = next
			for k, tally := range t.found.Tallies {
				parts[k] = tally.Group(group)
			}
		}
		t.failures = t.failures[:0]
		for i := range t.drawn.Behaviours {
			t.failures = append(t.failures, t.accounts[i].Failures)
		}
		for k, tally := range t.found.Tallies {
			record := &records[first+k]
			if tally.Add(parts[k], record, t.drawn.Users); record.Verdict == verdict.Fails || record.Cause == verdict.Opaque {
				tally.AddCandidates(t.job.frames[first+k], t.failures, t.drawn.Users)
			}
		}
	}
}
