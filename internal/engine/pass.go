package engine

import (
	"context"
	"sync"

	"halvard.example/rollcall/internal/load"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/report"
	"halvard.example/rollcall/internal/verdict"
)

// passOrders asks for every resolver to be simulated from start to end, one at a time.
type passOrders struct {
	Survey load.Survey
	// Judge asks for the records of the phases from FirstPhase on. Without it, only load is measured.
	Judge      bool
	FirstPhase int
	// Final is set if the cut-offs are known to be right.
	Final bool
}

func (j *Job) pass(ctx context.Context, o *orders, cutoffs load.Cutoffs, positions Range, options Options) (findings, error) {
	scene := j.newScene(cutoffs, j.world.End)
	auditor := load.NewAuditor(scene.gate)
	var kept []keptBlock
	var total *findings
	var mutex sync.Mutex

	err := j.eachShard(ctx, positions, options, func() (func(int, *population.Shard), func()) {
		meter := load.NewMeter(j.layout, o.Pass.Survey)
		thread := j.newPasser(player{scene: scene, network: auditor, meter: meter}, o.Pass)
		return thread.take, func() {
			thread.found.Reading = meter.Reading()
			mutex.Lock()
			defer mutex.Unlock()
			if kept = append(kept, thread.blocks...); total == nil {
				total = &thread.found
			} else {
				total.add(&thread.found)
			}
		}
	})
	if err == nil {
		err = scene.failure()
	}
	if err != nil {
		return findings{}, err
	}
	total.Audit = auditor.Audit
	if options.Keep != nil && o.Pass.Judge {
		j.provisional.hold(o.Cutoffs, kept)
		if o.Pass.Final {
			j.provisional.release(o.Cutoffs, options.Keep)
		}
	}
	return *total, nil
}

// passer is one thread of a pass.
type passer struct {
	player
	orders *passOrders
	found  findings
	blocks []keptBlock
	sheet  sheet
}

func (j *Job) newPasser(p player, o *passOrders) *passer {
	thread := &passer{player: p, orders: o}
	if o.Judge {
		thread.found.Hashes = map[int][][32]byte{}
		for _, frame := range j.frames[o.FirstPhase:] {
			thread.found.Tallies = append(thread.found.Tallies, report.NewTally(frame))
		}
	}
	return thread
}

func (t *passer) take(index int, shard *population.Shard) {
	if !t.orders.Judge {
		for i := range shard.Len() {
			shard.Draw(i, &t.drawn)
			t.playLoad()
		}
		return
	}

	j, first := t.job, t.orders.FirstPhase
	group, parts := -1, make([]*report.GroupTally, len(t.found.Tallies))
	t.sheet.fill(&t.player, shard, j.Phases(), func(i int, records []verdict.Record) {
		if next := shard.Group(i); next != group {
			group = next
			for k, tally := range t.found.Tallies {
				parts[k] = tally.Group(group)
			}
		}
		for k, tally := range t.found.Tallies {
			record := &records[first+k]
			if tally.Add(parts[k], record, t.drawn.Users); record.Verdict == verdict.Fails {
				tally.AddFailures(j.frames[first+k], t.accounts[0].Failures, t.drawn.Users)
			}
		}
	})
	for phase := first; phase < j.Phases(); phase++ {
		block := t.sheet.block(j, phase)
		t.found.Hashes[index] = append(t.found.Hashes[index], BlockHash(block))
		t.blocks = append(t.blocks, keptBlock{j.keys[phase], index, block})
	}
}
