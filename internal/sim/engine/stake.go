package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
)

// stake returns the most users that one resolver's luck decides for: its own, and those of all who depend on it.
func (j *Job) stake(ctx context.Context) (int64, error) {
	largest, below := make([]int64, j.Shards()+1), make([]map[int]int64, j.Shards())
	err := parallel.Each(ctx, j.Shards(), func(number int) error {
		shard, err := j.roster.Shard(number)
		var drawn population.Resolver
		below[number] = map[int]int64{}
		for i := 0; err == nil && i < shard.Len(); i++ {
			shard.DrawIf(i, &drawn, func() bool { return false })
			largest[number] = max(largest[number], drawn.Users)
			addToCaches(below[number], &drawn, drawn.Users)
		}
		return err
	})
	most, stakes := slices.Max(largest), map[int]int64{}
	for ; err == nil && len(below) > 0; below = below[1:] {
		above := map[int]int64{}
		for index, users := range below[0] {
			cache, err := j.roster.Cache(index)
			if err != nil {
				return 0, err
			}
			stakes[index] += users
			most = max(most, cache.Users+stakes[index])
			addToCaches(above, cache, users)
		}
		if len(above) > 0 {
			below = append(below, above)
		}
	}
	return most, err
}

func addToCaches(stakes map[int]int64, r *population.Resolver, users int64) {
	for k := range r.Behaviours {
		for _, index := range r.Behaviours[k].Upstreams {
			stakes[index] += users
		}
	}
}
