package engine

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/troupe"
)

// A Casting says what the troupes of one of a job's plays are for.
type Casting struct {
	Lottery load.Lottery
	// Until is when the play ends at the latest.
	Until int64
	// Cramped is as in a Rehearsal.
	Cramped bool
	// Threads, unless zero, is the most that a troupe has work for.
	Threads int
}

func (c Casting) threadsOf(all int) int { return min(all, cmp.Or(c.Threads, all)) }

// Room returns the bytes that a process may spend on playing more quickly, beside so many other plays.
func (c Casting) Room(others int) int64 { return c.RoomIn(memory.Budget(), others) }

// RoomIn is Room for a process with some budget. The others keep what they were given, so each further one gets less.
func (c Casting) RoomIn(budget int64, others int) int64 {
	if c.Cramped {
		return 0
	}
	return RoomIn(budget) / int64(1+3*others)
}

// Unlearned returns the same job with a root that has learned nothing. How far an actor is played at a time depends on
// that. So two troupes give the same bytes if each has such a job to itself, one thread and the same room.
func (j *Job) Unlearned() *Job {
	other := *j
	other.root, other.unlearned = j.root.Unlearned(), true
	return &other
}

// A Company is all those troupes.
type Company struct {
	Cast play.Cast
	// Slack is as in play.Stage.
	Slack func() int
	// Dismiss, unless nil, frees them.
	Dismiss func()
}

// Troupe casts the resolvers for a range of positions. It takes the same part of every generated shard, so that a
// fleet's storm is work for all troupes alike. A shard of an inventory is too costly to load for that.
func (j *Job) Troupe(ctx context.Context, c Casting, positions Range, threads int, room int64) (*troupe.Troupe, error) {
	config := troupe.Config{
		Root: j.root, Schedule: j.schedule, Roster: j.roster, Lottery: c.Lottery, Until: c.Until,
		Size: positions.To - positions.From, Threads: c.threadsOf(threads), Room: room,
		Recurs: j.plan.Limits != nil && !j.unlearned,
	}
	for position := range j.Shards() {
		switch shard := j.shardAt(position); {
		case j.roster.Generated(shard):
			config.Portions = append(config.Portions,
				troupe.Portion{Shard: shard, From: positions.From, To: positions.To})
		case positions.From <= position && position < positions.To:
			config.Portions = append(config.Portions, troupe.Portion{Shard: shard, To: j.Shards()})
		}
	}
	slices.SortFunc(config.Portions, func(a, b troupe.Portion) int { return a.Shard - b.Shard })
	return troupe.New(ctx, config)
}

// Alone returns a company that plays everybody in this process.
func (j *Job) Alone(c Casting, threads int) Company {
	var all *troupe.Troupe
	threads = c.threadsOf(threads)
	cast := func(ctx context.Context, cue *troupe.Cue) (_ []*troupe.Answer, err error) {
		if all == nil {
			all, err = j.Troupe(ctx, c, Range{To: j.Shards()}, threads, c.Room(0))
		}
		if err != nil {
			return nil, err
		}
		answer, err := all.Follow(ctx, cue)
		return []*troupe.Answer{answer}, err
	}
	const resolversPerThread, slackPerPart = 1 << 10, 64
	slack := slackPerPart * (troupe.PartsFor(min(threads, j.roster.Len()/resolversPerThread+1), j.roster.Len()) - 1)
	return Company{Cast: cast, Slack: func() int { return max(slack, 0) + j.roster.Len()>>14 }}
}
