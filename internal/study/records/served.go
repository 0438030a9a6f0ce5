package records

import (
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
)

// Upstreams returns the indexes of the caches that a resolver asks. It goes by the first candidate, as load does.
func Upstreams(r *population.Resolver) []int {
	if len(r.Behaviours) == 0 {
		return nil
	}
	return r.Behaviours[0].Upstreams
}

// Served counts, for the index of each cache, its own users and those of all who may ask it.
func (r *Run) Served(ctx context.Context) (map[int]int64, error) {
	served, clients := map[int]int64{}, map[int][]int{}
	caches, known := r.Job.Roster().CacheRows()
	for _, index := range caches {
		served[index] = 0
	}
	var err error
	if !known {
		err = r.eachLink(ctx, func(_ int, _ int64, upstreams []int) {
			for _, index := range upstreams {
				served[index] = 0
			}
		})
	}
	if err != nil || len(served) == 0 {
		return served, err
	}
	err = r.eachLink(ctx, func(index int, users int64, upstreams []int) {
		_, isCache := served[index]
		if isCache {
			served[index] += users
		}
		for _, upstream := range upstreams {
			if isCache {
				clients[upstream] = append(clients[upstream], index)
			} else {
				served[upstream] += users
			}
		}
	})
	var settle func(cache int) int64
	settle = func(cache int) int64 {
		below := clients[cache]
		delete(clients, cache)
		for _, client := range below {
			served[cache] += settle(client)
		}
		served[cache] = min(served[cache], r.Users)
		return served[cache]
	}
	for cache := range served {
		settle(cache)
	}
	return served, err
}

// eachLink draws every resolver on all cores, and visits one at a time.
func (r *Run) eachLink(ctx context.Context, visit func(index int, users int64, upstreams []int)) error {
	var mutex sync.Mutex
	roster := r.Job.Roster()
	return parallel.Each(ctx, roster.Shards(), func(number int) error {
		shard, err := roster.Shard(number)
		if err != nil {
			return err
		}
		var drawn population.Resolver
		users, upstreams := make([]int64, shard.Len()), make([][]int, shard.Len())
		for i := range users {
			shard.Draw(i, &drawn)
			users[i], upstreams[i] = drawn.Users, slices.Clone(Upstreams(&drawn))
		}
		mutex.Lock()
		defer mutex.Unlock()
		for i := range users {
			visit(shard.First+i, users[i], upstreams[i])
		}
		return nil
	})
}
