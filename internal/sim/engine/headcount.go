package engine

import (
	"context"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/resolver"
)

// A headcount is the canvass that adds up users, for either purpose or both.
type headcount struct{ Denials, Stakes bool }

func (*headcount) String() string { return "headcount" }

// heads is what one has found in so many shards.
type heads struct {
	Of      headcount
	Shards  int
	Denials denialUsers
	Stakes  someStakes
}

func newHeads(of headcount) *heads { return &heads{Of: of, Denials: denialUsers{}, Stakes: noStakes()} }

func (j *Job) headcountTask(h headcount) *Task { return j.overShards(&h, j.Shards()) }

func (h *headcount) do(ctx context.Context, t *thread, position int) (any, error) {
	return nil, t.canvass(ctx, h, position)
}

func (h *headcount) begin(_ context.Context, t *thread) (any, func(*population.Shard) error, error) {
	found := newHeads(*h)
	return found, func(shard *population.Shard) error {
		found.Shards++
		defer found.Stakes.trim()
		return found.add(t.job, shard, &t.drawn)
	}, nil
}

func (h *heads) add(j *Job, shard *population.Shard, drawn *population.Resolver) (err error) {
	var paths []resolver.DenialPath
	for i := 0; err == nil && i < shard.Len(); i++ {
		shard.Outline(i, drawn)
		if h.Of.Stakes {
			h.Stakes.add(j, shard.Index(i), drawn)
		}
		if h.Of.Denials {
			shard.Complete(i, drawn)
			paths, err = resolver.AppendDenialPaths(j.root.World, paths[:0], drawn, j.roster.Cache)
			for _, path := range paths {
				h.Denials[path] += drawn.Users
			}
		}
	}
	return err
}

// headsIn returns the answers in a result of one, which must have counted all that is wanted in every shard.
func (j *Job) headsIn(result *Result, wanted headcount) ([]heads, error) {
	parts, err := allAnswersIn[heads](result)
	if err != nil {
		return nil, err
	}
	shards := 0
	for i := range parts {
		if parts[i].Of == wanted {
			shards += parts[i].Shards
		}
	}
	if shards != j.Shards() {
		return nil, errDamaged
	}
	return parts, nil
}

func (r *Rehearsal) countHeads(ctx context.Context, h headcount) ([]heads, error) {
	result, err := r.round(ctx, r.Job.headcountTask(h))
	if err != nil {
		return nil, err
	}
	return r.Job.headsIn(result, h)
}
