package engine

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
)

// A stake is the users that one resolver's luck decides for: its own, and those of all who depend on it.
type stake struct {
	index int
	users int64
	// shared is set for a cache with clients.
	shared bool
}

// stakes returns so many of the largest, in order. Those that the population lacks are zero.
func (j *Job) stakes(ctx context.Context, count int) ([]stake, error) {
	own, below := make([][]stake, j.Shards()), make([]map[int]int64, j.Shards())
	err := parallel.Each(ctx, j.Shards(), func(number int) error {
		shard, err := j.roster.Shard(number)
		if err != nil {
			return err
		}
		var drawn population.Resolver
		stakes := make([]stake, shard.Len())
		below[number] = map[int]int64{}
		for i := range stakes {
			shard.DrawIf(i, &drawn, func() bool { return false })
			stakes[i] = stake{index: shard.Index(i), users: drawn.Users}
			addToCaches(below[number], &drawn, drawn.Users)
		}
		own[number] = largest(stakes, count)
		return nil
	})
	if err != nil {
		return nil, err
	}
	ofCaches, err := j.stakesOfCaches(below)
	stakes := slices.DeleteFunc(slices.Concat(own...), func(s stake) bool { return ofCaches[s.index] > 0 })
	for index, users := range ofCaches {
		stakes = append(stakes, stake{index: index, users: users, shared: true})
	}
	return largest(append(stakes, make([]stake, count)...), count), err
}

func largest(stakes []stake, count int) []stake {
	slices.SortFunc(stakes, func(a, b stake) int { return cmp.Or(cmp.Compare(b.users, a.users), a.index-b.index) })
	return slices.Clone(stakes[:min(count, len(stakes))])
}

// stakesOfCaches returns them by index, given some lists of the users who are directly below each cache.
func (j *Job) stakesOfCaches(below []map[int]int64) (map[int]int64, error) {
	stakes := map[int]int64{}
	for ; len(below) > 0; below = below[1:] {
		above := map[int]int64{}
		for index, users := range below[0] {
			cache, err := j.roster.Cache(index)
			if err != nil {
				return nil, err
			}
			stakes[index] = cmp.Or(stakes[index], cache.Users) + users
			addToCaches(above, cache, users)
		}
		if len(above) > 0 {
			below = append(below, above)
		}
	}
	return stakes, nil
}

func addToCaches(stakes map[int]int64, r *population.Resolver, users int64) {
	for k := range r.Behaviours {
		for _, index := range r.Behaviours[k].Upstreams {
			stakes[index] += users
		}
	}
}
