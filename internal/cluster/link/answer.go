package link

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/sim/engine"
)

// Answer holds a Task's results, verdict blocks by shard, or a Play's seats. Nobody changes one.
type Answer struct {
	// Results are encoded, and for disjoint ranges.
	Results [][]byte
	Blocks  map[int][]byte
	// Rehearsed is that of a Whole.
	Rehearsed Rehearsed
	Seats     []Seat
	// Told holds the seats' answers to a cue. Each is an encoded troupe.Answer, for one seat or several.
	Told [][]byte
}

// Bytes returns the size of the results, and of what is told.
func (a *Answer) Bytes() (size int) {
	for _, result := range slices.Concat(a.Results, a.Told) {
		size += len(result)
	}
	return size
}

// Join returns the answer for these shards and the others' too. It only lists them, and leaves the real work to a Sum.
func (a *Answer) Join(others ...*Answer) *Answer {
	all := &Answer{Blocks: map[int][]byte{}}
	for _, part := range append([]*Answer{a}, others...) {
		all.Results = append(all.Results, part.Results...)
		all.Seats = append(all.Seats, part.Seats...)
		all.Told = append(all.Told, part.Told...)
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
