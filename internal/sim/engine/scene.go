package engine

import (
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/population"
)

// scene is a job under one set of cut-offs. In it, any resolver can be simulated
// alone, from start to end. It is safe for concurrent use.
type scene struct {
	job      *Job
	gate     *load.Gate
	pressure resolver.Pressure
	end      int64

	mutex     sync.RWMutex
	caches    map[int]*sharedCache
	stretches atomic.Int64
	err       error
}

// sharedCache is the history of a resolver that others forward to.
type sharedCache struct {
	once    sync.Once
	history resolver.History
	depth   int
}

// mostStretches bounds the histories kept to about 400 MB. One that is dropped is computed again.
const mostStretches = 1 << 22

func (j *Job) newScene(end int64, cutoffs ...Cutoffs) (*scene, error) {
	congestion, err := load.DecodeCongestion(j.world.Lanes(), cutoffs...)
	if err != nil {
		return nil, err
	}
	s := &scene{job: j, gate: load.NewGate(congestion.Cutoffs), end: end, caches: map[int]*sharedCache{}}
	if !congestion.Pressure.None() {
		s.pressure = congestion.Pressure
	}
	return s, nil
}

// surround prepares the surroundings of a behaviour that adds no load and keeps no account.
func (s *scene) surround(b *population.Behaviour) resolver.Surroundings {
	env := resolver.Surroundings{World: s.job.world, Network: s.gate, Pressure: s.pressure}
	if b.Upstream != population.None {
		if cache := s.cache(b.Upstream); cache.depth > 0 {
			env.Upstream, env.Depth = &cache.history, cache.depth
		}
	}
	return env
}

// cache returns a shared cache's history. Its depth is zero if it cannot be drawn, which failure then reports.
func (s *scene) cache(index int) *sharedCache {
	s.mutex.RLock()
	cache := s.caches[index]
	s.mutex.RUnlock()
	if cache == nil {
		s.mutex.Lock()
		if s.stretches.Load() > mostStretches {
			clear(s.caches)
			s.stretches.Store(0)
		}
		if cache = s.caches[index]; cache == nil {
			cache = &sharedCache{}
			s.caches[index] = cache
		}
		s.mutex.Unlock()
	}
	cache.once.Do(func() { s.record(index, cache) })
	return cache
}

func (s *scene) record(index int, cache *sharedCache) {
	drawn, err := s.job.roster.Cache(index)
	if err != nil {
		s.fail(err)
		return
	}
	env := s.surround(&drawn.Behaviours[0])
	env.History = &cache.history
	var r resolver.Resolver
	r.Start(&env, drawn.Key, &drawn.Behaviours[0])
	r.Run(s.end)
	r.Finish(s.end)
	cache.depth = env.Depth + 1
	s.stretches.Add(int64(cache.history.Len()))
}

func (s *scene) fail(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = err
}

// failure returns why the scene's results must not be used, or nil.
func (s *scene) failure() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.err
}

// addsLoad reports whether a resolver can ever ask the root. Only the first candidate counts.
func addsLoad(drawn *population.Resolver) bool {
	return len(drawn.Behaviours) > 0 && (drawn.Behaviours[0].Upstream == population.None || drawn.Behaviours[0].ForwardFirst)
}
