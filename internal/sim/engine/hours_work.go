package engine

import (
	"context"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/resolver"
)

// mostWork is what the replays of one phase may take, going by a single replay of each.
func (j *Job) mostWork() int64 {
	const always, each = 20_000_000, 100
	return always + each*int64(j.roster.Len())
}

// A work counts the seconds in which a play had something to simulate, up to the end of each phase.
type work []int64

// A meter finds that of single replays, on one thread.
type meter struct {
	shardRecords
	counts work
	// ofCaches holds that of each cache that it has met.
	ofCaches map[int]work
}

func (j *Job) newMeter(ctx context.Context, like *fastforward.Scene) *meter {
	m := &meter{ofCaches: map[int]work{}}
	m.job, m.player = j, newPlayer(ctx, j.drifting(like))
	// A resolver that is watched borrows nothing from others, so its work is the same wherever it is played.
	m.player.Watch = func(now int64, _ *resolver.Resolver) { m.counts[j.root.PhaseAt(now)]++ }
	m.twin.player.Watch = m.player.Watch
	return m
}

// alone returns that of a resolver without the caches above it.
func (m *meter) alone(r *population.Resolver) (work, error) {
	const toBegin = 8
	m.drawn, m.counts = hastened(*r), make(work, m.job.Phases())
	err := m.play()
	m.counts[0] += toBegin
	for phase := 1; phase < len(m.counts); phase++ {
		m.counts[phase] += m.counts[phase-1]
	}
	return m.counts, err
}

// whole returns that of a resolver with them.
func (m *meter) whole(r *population.Resolver) (work, error) {
	sum, err := m.alone(r)
	for _, index := range m.job.cachesAbove(r) {
		if m.ofCaches[index] == nil && err == nil {
			if r, err = m.job.roster.Cache(index); err == nil {
				m.ofCaches[index], err = m.alone(r)
			}
		}
		for phase, n := range m.ofCaches[index] {
			sum[phase] += n
		}
	}
	return sum, err
}
