package link

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/sim/engine"
)

// Answer holds a Task's results, verdict blocks by shard, or news of a play. Nobody changes one.
type Answer struct {
	// Results are encoded, and for disjoint ranges.
	Results [][]byte
	Blocks  map[int][]byte
	// Rehearsed is that of a Whole.
	Rehearsed Rehearsed
	// Paces is of those who computed the results.
	Paces  []Pace
	Report *Report
	// Stored answers a Fetch.
	Stored map[engine.Key][]byte
	// Told is an encoded troupe.Answer.
	Told []byte
}

// Bytes returns the size of the results.
func (a *Answer) Bytes() (size int) {
	for _, result := range a.Results {
		size += len(result)
	}
	return size
}

// Join returns the answer for these shards and the others' too. It only lists them, and leaves the real work to a Sum.
func (a *Answer) Join(others ...*Answer) *Answer {
	all := &Answer{Blocks: map[int][]byte{}}
	for _, part := range append([]*Answer{a}, others...) {
		all.Results = append(all.Results, part.Results...)
		all.Paces = append(all.Paces, part.Paces...)
		maps.Copy(all.Blocks, part.Blocks)
		if part.Rehearsed.Phases != nil {
			all.Rehearsed = part.Rehearsed
		}
	}
	return all
}

// Conflicts reports whether an answer for the same shards differs.
func (a *Answer) Conflicts(other *Answer) bool {
	if a.Rehearsed.conflicts(other.Rehearsed) {
		return true
	}
	if slices.EqualFunc(a.Results, other.Results, bytes.Equal) {
		return !maps.EqualFunc(a.Blocks, other.Blocks, bytes.Equal)
	}
	ours, err := a.Result(context.Background())
	theirs, otherErr := other.Result(context.Background())
	return cmp.Or(err, otherErr) != nil || ours.Conflicts(theirs)
}

// Result decodes and merges the Results.
func (a *Answer) Result(ctx context.Context) (*engine.Result, error) {
	sum := NewSum(ctx)
	sum.Add(a)
	return sum.Result()
}
