package records

import (
	"context"
	"fmt"
	"maps"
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

// A Clientele is some users, and the index of each cache through which their queries may pass.
type Clientele struct {
	Users  int64
	Caches []int
}

// Clienteles has each user of a cache, or of a cache's client, once.
func (r *Run) Clienteles(ctx context.Context) ([]*Clientele, error) {
	above := map[int][]int{}
	caches, known := r.Job.Roster().CacheRows()
	note := func(_ int, _ int64, upstreams []int) {
		for _, index := range upstreams {
			above[index] = nil
		}
	}
	note(0, 0, caches)
	var err error
	if !known {
		err = r.eachLink(ctx, note)
	}
	if err != nil || len(above) == 0 {
		return nil, err
	}
	byFirst := map[string]*Clientele{}
	err = r.eachLink(ctx, func(index int, users int64, first []int) {
		if _, isCache := above[index]; isCache {
			above[index], first = first, []int{index}
		}
		if len(first) == 0 {
			return
		}
		key := fmt.Sprint(first)
		if byFirst[key] == nil {
			byFirst[key] = &Clientele{Caches: first}
		}
		byFirst[key].Users += users
	})
	for _, c := range byFirst {
		for i := 0; i < len(c.Caches); i++ {
			for _, upstream := range above[c.Caches[i]] {
				if !slices.Contains(c.Caches, upstream) {
					c.Caches = append(c.Caches, upstream)
				}
			}
		}
	}
	return slices.Collect(maps.Values(byFirst)), err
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
