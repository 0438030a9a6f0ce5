package engine

import (
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

// This is the workers' side of a divided pass (see division.go).

// fence is a network that stops a resolver at its first watched attempt.
type fence struct {
	outside  resolver.Network
	pressure resolver.Pressure
	watched  load.Spans
}

// enclose puts the fence between a resolver and the root.
func (f *fence) enclose(env *resolver.Surroundings, watched load.Spans) {
	*f = fence{env.Network, env.Pressure, watched}
	if env.Network = f; env.Pressure != nil {
		env.Pressure = f
	}
}

// Spared sheds no watched attempt, so that where a resolver stops does not depend on the pressure there.
func (f *fence) Spared(lane resolver.Lane, now int64) (share uint32, until int64) {
	watched, until := keyset.Within(f.watched[lane], now)
	if watched {
		return resolver.AllSpared, until
	}
	share, sparedUntil := f.pressure.Spared(lane, now)
	return share, min(sparedUntil, until)
}

func (f *fence) Admit(lane resolver.Lane, now int64, draw uint32) (resolver.Admission, int64) {
	watched, until := keyset.Within(f.watched[lane], now)
	if watched {
		return resolver.Undecided, now
	}
	admission, openUntil := f.outside.Admit(lane, now, draw)
	return admission, min(openUntil, until)
}

// divisionMemo is what a worker remembers of a first half. It outlasts changes to the watched cut-offs.
type divisionMemo struct {
	key     Key
	watched load.Spans
	shards  []atomic.Pointer[halfJudged]
	// touchedCaches holds a bool for each shared cache that has been asked about.
	touchedCaches sync.Map
}

// halfJudged is a shard after the first half.
type halfJudged struct {
	touched load.Members
	// paused holds the states of those that stopped at the fence. Resolver i's runs from starts[i] to starts[i+1].
	paused []byte
	starts []int32
	// blocks have blank records for the touched.
	blocks   []keptBlock
	identity [sha256.Size]byte
	log      load.Log
}

// state returns a resolver's state at the fence, or nothing if it never stopped there.
func (h *halfJudged) state(i int) []byte {
	if h == nil {
		return nil
	}
	return h.paused[h.starts[i]:h.starts[i+1]]
}

// touchesCache reports whether a shared cache, or one above it, has a watched attempt.
func (d *divisionMemo) touchesCache(s *scene, index int) bool {
	if index == population.None {
		return false
	}
	if known, ok := d.touchedCaches.Load(index); ok {
		touched, _ := known.(bool)
		return touched
	}
	drawn, err := s.job.roster.Cache(index)
	if err != nil {
		s.fail(err)
		return true
	}
	b := &drawn.Behaviours[0]
	touched := d.touchesCache(s, b.Upstream)
	if !touched && addsLoad(drawn) {
		env := s.surround(b)
		new(fence).enclose(&env, d.watched)
		var r resolver.Resolver
		r.Start(&env, drawn.Key, b)
		touched = !r.Run(d.watched.Hull().To)
	}
	if s.failure() == nil {
		d.touchedCaches.Store(index, touched)
	}
	return touched
}

// judgeUntouched does a shard's first half, and remembers it.
func (t *passer) judgeUntouched(index int, shard *population.Shard, p *player, see witness) (*halfJudged, error) {
	first := &halfJudged{starts: make([]int32, shard.Len()+1)}
	p.paused = p.paused[:0]
	t.sheet.fill(p, shard, t.job.Phases(), func(i int, records []verdict.Record) {
		if see(i, records); records == nil {
			first.touched.Add(i)
		}
		first.starts[i+1] = int32(len(p.paused))
	})
	first.paused = slices.Clone(p.paused)
	first.blocks, first.identity = t.sheet.blocks(t.job, t.orders.FirstPhase), t.sheet.identity
	if p.meter != nil {
		first.log = t.endShard()
	}
	if err := t.failure(); err != nil {
		return nil, err
	}
	t.division.shards[index].Store(first)
	return first, nil
}

func (t *passer) judgeTouched(index int, shard *population.Shard, kept *shardMemo) (err error) {
	first := t.division.shards[index].Load()
	if first == nil { // Another worker has counted the first half.
		if first, err = t.judgeUntouched(index, shard, &player{scene: t.scene, half: firstHalf, division: t.division}, ignore); err != nil {
			return err
		}
	}
	blocks := first.blocks
	if first.touched.Len() > 0 {
		if err := t.sheet.complete(&t.player, shard, first, t.witness(shard)); err != nil {
			return err
		}
		blocks = t.sheet.blocks(t.job, t.orders.FirstPhase)
	}
	t.file(index, kept, blocks)
	if log := t.endShard(); log != nil && first.log != nil {
		log = append(log, first.log...)
		kept.log = log
	}
	return t.failure()
}
