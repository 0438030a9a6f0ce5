package link

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"runtime"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/engine"
)

// mostRelayed is how many results a relay passes on as they came. Merging
// so few would hold the round up for longer than it spares the leader.
const mostRelayed = 16

// Answer holds a Task's results, or verdict blocks by shard.
type Answer struct {
	// Results are encoded, and for disjoint ranges. Nobody changes their bytes.
	Results [][]byte
	Blocks  map[int][]byte
}

// Bytes returns the size of the results.
func (a *Answer) Bytes() (size int) {
	for _, result := range a.Results {
		size += len(result)
	}
	return size
}

// Merge adds the answer for other shards. It leaves the real work to Result.
func (a *Answer) Merge(other *Answer) error {
	a.Results = append(slices.Clip(a.Results), other.Results...)
	if a.Blocks == nil {
		a.Blocks = other.Blocks
	} else {
		maps.Copy(a.Blocks, other.Blocks)
	}
	return nil
}

// Conflicts reports whether an answer for the same shards differs.
func (a *Answer) Conflicts(other *Answer) bool {
	if slices.EqualFunc(a.Results, other.Results, bytes.Equal) {
		return !maps.EqualFunc(a.Blocks, other.Blocks, bytes.Equal)
	}
	ours, err := a.Result()
	theirs, otherErr := other.Result()
	return cmp.Or(err, otherErr) != nil || ours.Conflicts(theirs)
}

// Result decodes and merges the results, on all cores.
func (a *Answer) Result() (*engine.Result, error) {
	if len(a.Results) == 0 {
		return nil, errors.New("a worker answered a task without a result")
	}
	parts := make([]engine.Result, min(len(a.Results), runtime.GOMAXPROCS(0)))
	err := parallel.Catch(func() error {
		err := parallel.Try(len(parts), func(i int) error {
			return mergeInto(&parts[i], a.Results[i*len(a.Results)/len(parts):(i+1)*len(a.Results)/len(parts)])
		})
		for ; err == nil && len(parts) > 1; parts = parts[:(len(parts)+1)/2] {
			err = parallel.Try(len(parts)/2, func(i int) error { return parts[i].Merge(&parts[len(parts)-1-i]) })
		}
		return err
	})
	return new(parts[0]), err
}

// mergeInto decodes one result at a time, as each is larger in memory than on the wire.
func mergeInto(sum *engine.Result, results [][]byte) error {
	for _, encoded := range results {
		var part engine.Result
		if err := part.UnmarshalBinary(encoded); err != nil {
			return err
		}
		if err := sum.Merge(&part); err != nil {
			return err
		}
	}
	return nil
}

// Condense merges the results into one if they are many, so that a leader's work does not grow with the cluster.
func (a *Answer) Condense() error {
	if len(a.Results) <= mostRelayed {
		return nil
	}
	return parallel.Catch(func() error {
		result, err := a.Result()
		if err != nil {
			return err
		}
		a.Results = make([][]byte, 1)
		a.Results[0], err = result.MarshalBinary()
		return err
	})
}
