package engine

import (
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/resolver"
)

// A headcount is the errand that adds up users, for either purpose or both. It has the positions of a census, so a
// worker has their chunks already. Each thread answers once for all that it has taken.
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

func (h *headcount) do(_ context.Context, t *thread, position int) (any, error) {
	shard, err := t.job.roster.Shard(t.job.shardAt(position))
	if err != nil {
		return nil, err
	}
	if t.heads == nil {
		t.heads, t.answersAt = newHeads(*h), position
	}
	t.heads.Shards++
	defer t.heads.Stakes.trim()
	return nil, t.heads.add(t.job, shard, &t.drawn)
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

// answerHeadcount is for a thread that has done its last position.
func (t *thread) answerHeadcount() (err error) {
	if t.heads != nil {
		t.result.sheets[t.answersAt], err = pack(t.heads)
	}
	return err
}

// headsIn returns the answers in a result of one, which must have counted all that is wanted in every shard.
func (j *Job) headsIn(result *Result, wanted headcount) ([]heads, error) {
	sheets := slices.Collect(maps.Values(result.sheets))
	parts, shards := make([]heads, len(sheets)), 0
	if err := parallel.Try(len(parts), func(i int) error { return unpack(sheets[i], &parts[i]) }); err != nil {
		return nil, err
	}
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
