package link

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/engine"
)

// A Sum decodes and merges results while the rest are still being computed, so that little is left when the last comes.
type Sum struct {
	ctx   context.Context
	group *errgroup.Group
	// cores bounds the results that are decoded at once, as each is larger in memory than on the wire.
	cores *semaphore.Weighted
	// idle is the merged result that nobody is adding to. There is never more than one.
	idle atomic.Pointer[engine.Result]
}

// NewSum returns an empty sum, which stops working when ctx ends.
func NewSum(ctx context.Context) *Sum {
	group, ctx := errgroup.WithContext(ctx)
	return &Sum{ctx: ctx, group: group, cores: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))}
}

// Add takes an answer's results, and never blocks.
func (s *Sum) Add(answer *Answer) {
	for _, encoded := range answer.Results {
		s.group.Go(func() error {
			if err := s.cores.Acquire(s.ctx, 1); err != nil {
				return err
			}
			defer s.cores.Release(1)
			return parallel.Catch(func() error { return s.merge(encoded) })
		})
	}
}

func (s *Sum) merge(encoded []byte) error {
	result := new(engine.Result)
	if err := result.UnmarshalBinary(encoded); err != nil {
		return err
	}
	for !s.idle.CompareAndSwap(nil, result) {
		other := s.idle.Swap(nil)
		if other == nil {
			continue
		}
		if other.Positions() > result.Positions() { // It is the smaller that is copied.
			result, other = other, result
		}
		if err := result.Merge(other); err != nil {
			return err
		}
	}
	return nil
}

// Result waits for all that has been added. Nothing may be added after it.
func (s *Sum) Result() (*engine.Result, error) {
	if err := s.group.Wait(); err != nil {
		return nil, err
	}
	if result := s.idle.Load(); result != nil {
		return result, nil
	}
	return nil, errors.New("a worker answered a task without a result")
}

// Merged is Result in the form that travels.
func (s *Sum) Merged() (*Answer, error) {
	result, err := s.Result()
	if err != nil {
		return nil, err
	}
	encoded, err := result.MarshalBinary()
	return &Answer{Results: [][]byte{encoded}}, err
}
