package records

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/service/gate"
)

// A Large is a resolver with the users behind it, as they are Now and with everybody at their Most.
type Large struct {
	Index     int
	Now, Most int64
	// Shared is set if some are its clients'.
	Shared bool
}

// Large returns those that have over so many users at their most, given the lists of some falls. It sets MostUsers.
func (r *Run) Large(ctx context.Context, falls []string, over int64) ([]Large, error) {
	now, err := r.caches(ctx)
	most := now
	if err == nil && len(falls) > 0 {
		r.MostUsers, err = gate.MostUsers(ctx, r.blobs, falls)
		if err == nil {
			most, err = r.caches(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	byShard := make([][]Large, r.Job.Shards())
	err = parallel.Each(ctx, len(byShard), func(number int) error {
		shard, err := r.Job.Roster().Listing(number)
		var id []byte
		for i := 0; err == nil && i < shard.Len(); i++ {
			id = shard.AppendID(id[:0], i)
			index, own := shard.First+i, shard.Users(i)
			had := max(own, r.MostUsers[string(id)])
			if all := max(had, most[index].Users); all > over {
				byShard[number] = append(byShard[number], Large{index, max(own, now[index].Users), all, all > had})
			}
		}
		return err
	})
	return slices.Concat(byShard...), err
}
