package memory

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/parallel"
)

// A machine has a budget of 100 MiB, and counts the MiB in use.
type machine struct {
	*Guard
	used atomic.Int64
}

func newMachine() *machine {
	m := &machine{Guard: NewGuard(100 << 20)}
	m.caches, m.inUse = memo.NewPool(100), func(bool) int64 { return m.used.Load() << 20 }
	return m
}

// do returns the threads of each try.
func (m *machine) do(job Job, threads int, perThread int64, takes time.Duration) (tried []int, err error) {
	err = m.Do(context.Background(), job, threads, func(ctx context.Context, threads int) error {
		tried = append(tried, threads)
		m.used.Add(perThread * int64(threads))
		defer m.used.Add(-perThread * int64(threads))
		parallel.Sleep(ctx, takes)
		return ctx.Err()
	})
	return tried, err
}

func TestGuardShrinksWorkAndStopsOnlyWhatCannotFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine()
		if tried, err := m.do(Job{ID: "large"}, 16, 10, time.Second); err != nil || !slices.Equal(tried, []int{16, 4}) {
			t.Errorf("work that fits on 8 threads was tried on %v: %v", tried, err)
		}
		var others sync.WaitGroup
		others.Go(func() {
			if tried, err := m.do(Job{ID: "modest"}, 16, 1, time.Minute); err != nil || len(tried) != 1 {
				t.Errorf("the older work was tried on %v: %v", tried, err)
			}
		})
		time.Sleep(time.Second)
		_, err := m.do(Job{ID: "huge"}, 16, 200, time.Hour)
		if !errors.Is(err, ErrTooLarge) || !strings.Contains(err.Error(), "budget of 100 MiB") {
			t.Errorf("work that cannot fit: %v", err)
		}
		others.Wait()
		time.Sleep(time.Second)
	})
}

func TestWorkThatCanShedIsRepeatedAndBlamesNoOtherPartOfItsJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, job := newMachine(), Job{ID: "run"}
		var other sync.WaitGroup
		other.Go(func() {
			if tried, err := m.do(job, 1, 1, time.Minute); err != nil || len(tried) != 1 {
				t.Errorf("the other part was tried on %v: %v", tried, err)
			}
		})
		tries := 0
		err := m.Do(t.Context(), job, 1, func(ctx context.Context, _ int) error {
			tries++
			CanShed(ctx)
			needs := int64(1000 >> tries)
			m.used.Add(needs)
			defer m.used.Add(-needs)
			parallel.Sleep(ctx, time.Second)
			return ctx.Err()
		})
		if err != nil || tries != 4 {
			t.Errorf("after %d tries: %v", tries, err)
		}
		other.Wait()
		time.Sleep(time.Second)
	})
}

func TestJobsThatFitOneByOneTakeTurnsByUrgencyAndAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := newMachine(), time.Now()
		ended := make(chan int, 5)
		for id, priority := range []int{1, 1, 0, 1, 1} {
			go func() {
				tried, err := m.do(Job{ID: id, Priority: priority}, 4, 15, time.Minute)
				if err != nil || slices.Min(tried) != 4 {
					t.Errorf("job %d was tried on %v: %v", id, tried, err)
				}
				ended <- id
			}()
			time.Sleep(time.Second)
		}
		for _, want := range []int{2, 0, 1, 3, 4} {
			if got := <-ended; got != want {
				t.Errorf("job %d ended in the place of job %d", got, want)
			}
		}
		if took := time.Since(began); took > 5*time.Minute+5*time.Second {
			t.Errorf("five minutes of work took %v", took)
		}
		time.Sleep(time.Second)
	})
}

// A collection takes time, and counts what was in use when it began. The other job ends at each moment in turn.
func TestAJobIsNotBlamedForOneThatEndsDuringACollection(t *testing.T) {
	const collection = 50 * time.Millisecond
	for ends := time.Millisecond; ends < 5*collection; ends += 10 * time.Millisecond {
		for _, otherPriority := range []int{-1, 1} {
			for needs, want := range map[int64]error{60: nil, 90: ErrTooLarge} {
				synctest.Test(t, func(t *testing.T) {
					m := newMachine()
					m.inUse = func(collect bool) int64 {
						found := m.used.Load() << 20
						if collect {
							time.Sleep(collection)
						}
						return found
					}
					go func() { _, _ = m.do(Job{ID: "other", Priority: otherPriority}, 1, 60, ends) }()
					if _, err := m.do(Job{ID: "run"}, 1, needs, time.Second); !errors.Is(err, want) {
						t.Errorf("%d MiB, beside a job of priority %d that ends after %v: %v",
							needs, otherPriority, ends, err)
					}
					time.Sleep(time.Second)
				})
			}
		}
	}
}

func TestAJobIsNotBlamedForOnesThatComeAndGoWithinACollection(t *testing.T) {
	for needs, want := range map[int64]error{60: nil, 90: ErrTooLarge} {
		synctest.Test(t, func(t *testing.T) {
			m, found := newMachine(), atomic.Int64{}
			found.Store(120)
			m.inUse = func(collect bool) int64 {
				if collect { // It counts all that is allocated meanwhile.
					go func() { _, _ = m.do(Job{ID: "short"}, 1, 60, 10*time.Millisecond) }()
					time.Sleep(5 * time.Millisecond)
					found.Store(m.used.Load())
					time.Sleep(45 * time.Millisecond)
				}
				return found.Load() << 20
			}
			if _, err := m.do(Job{ID: "run"}, 1, needs, time.Second); !errors.Is(err, want) {
				t.Errorf("%d MiB: %v", needs, err)
			}
			time.Sleep(time.Second)
		})
	}
}

func TestCachesAndThreadsGiveWayBeforeAJobIsBlamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine()
		m.used.Add(25)
		m.caches.Claim(25, func() { m.used.Add(-25) })
		if tried, err := m.do(Job{}, 1, 70, time.Second); err != nil || len(tried) != 1 {
			t.Errorf("beside a cache, work was tried on %v: %v", tried, err)
		}
		// A coordinator and a worker in one process.
		go func() { _, _ = m.do(Job{}, 4, 20, time.Second) }()
		if tried, err := m.do(Job{}, 1, 30, 2*time.Second); err != nil || len(tried) != 1 {
			t.Errorf("beside work that can shrink, work was tried on %v: %v", tried, err)
		}
		time.Sleep(time.Second)
	})
}

func TestContainerLimitIsTheLeastOnTheWayUp(t *testing.T) {
	root := t.TempDir()
	if err := os.MkdirAll(filepath.Join(root, "slice/unit"), 0o700); err != nil {
		t.Fatal(err)
	}
	for dir, limit := range map[string]string{"slice": "1000\n", "slice/unit": "max\n"} {
		if err := os.WriteFile(filepath.Join(root, dir, "memory.max"), []byte(limit), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(filepath.Join(root, "slice/unit/memory.high"), []byte("800\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	limits := map[string]int64{"0::/slice/unit": 800, "0::/slice": 1000, "0::/": math.MaxInt64, "": math.MaxInt64}
	for groups, want := range limits {
		if got := containerLimit(root, groups); got != want {
			t.Errorf("%q: got %d, want %d", groups, got, want)
		}
	}
}

func TestALargePieceIsNotAllocatedWithoutRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine()
		m.allocated = func() int64 { return m.inUse(false) }
		m.used.Store(50)
		for mebibytes, want := range map[int64]error{20: nil, 70: ErrTooLarge} {
			allocated := false
			err := m.Do(t.Context(), Job{}, 1, func(ctx context.Context, _ int) error {
				return Allocate(ctx, mebibytes<<20, func() { allocated = true })
			})
			if !errors.Is(err, want) || allocated != (want == nil) {
				t.Errorf("%d MiB: allocated %t, %v", mebibytes, allocated, err)
			}
		}
		time.Sleep(time.Second)
	})
}

// Each job grows bit by bit, and a collection takes as long as ten of its steps.
func TestManyJobsThatBeginAtOnceStayNearTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const needs, step = 70, 10 * time.Millisecond
		m := newMachine()
		m.inUse = func(collect bool) int64 {
			if collect {
				time.Sleep(10 * step)
			}
			return m.used.Load() << 20
		}
		var overshot atomic.Int64
		grow := func(ctx context.Context, _ int) error {
			var held int64
			for ; held < needs && parallel.Sleep(ctx, step); held++ {
				if used := m.used.Add(1); used > 130 {
					overshot.Store(used)
				}
			}
			m.used.Add(-held)
			return ctx.Err()
		}
		var jobs sync.WaitGroup
		for id := range 8 {
			jobs.Go(func() {
				for range 3 { // A run is one range after another.
					if err := m.Do(t.Context(), Job{ID: id}, 1, grow); err != nil {
						t.Error(err)
					}
				}
			})
		}
		jobs.Wait()
		if used := overshot.Load(); used > 0 {
			t.Errorf("%d MiB were in use", used)
		}
		time.Sleep(time.Second)
	})
}

func TestNobodyIsBlamedForWhatAnotherHoldsBetweenItsCalls(t *testing.T) {
	for _, holderIsOlder := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			m, began := newMachine(), time.Now()
			holder := Job{ID: "holder", Began: began.Add(time.Second)}
			if holderIsOlder {
				holder.Began = began.Add(-time.Second)
			}
			life, end := context.WithTimeout(t.Context(), time.Hour)
			m.used.Add(60)
			go m.Hold(life, holder, sync.OnceFunc(func() { m.used.Add(-60) }))
			synctest.Wait()
			_, err := m.do(Job{ID: "other"}, 1, 60, time.Minute)
			if waited := time.Since(began) > time.Hour; err != nil || waited != holderIsOlder {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
			end()
			time.Sleep(time.Second)
		})
	}
}

// holdBehind has a job rest in line until ctx ends, and then has a younger one interrupted once, so that it waits.
func (m *machine) holdBehind(ctx context.Context, older, younger Job) {
	go m.Hold(ctx, older, func() {})
	synctest.Wait()
	m.used.Add(90)
	go m.Hold(ctx, younger, sync.OnceFunc(func() { m.used.Add(-90) }))
	time.Sleep(2 * lookEvery)
}

func TestAJobThatOnlyRestsHoldsUpNoneThatFitsBesideIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := newMachine(), time.Now()
		life, end := context.WithTimeout(t.Context(), time.Hour)
		next := Job{ID: "next", Began: began.Add(time.Second)}
		m.holdBehind(life, Job{ID: "lost", Began: began}, next)
		if _, err := m.do(next, 1, 10, 0); err != nil || time.Since(began) > 2*longestRest {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		end()
		time.Sleep(time.Second)
	})
}

func TestAHeldPlaceFollowsItsJobsUrgency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := newMachine(), time.Now()
		life, end := context.WithTimeout(t.Context(), time.Hour)
		older, next := Job{ID: "older", Began: began}, Job{ID: "next", Began: began.Add(time.Second)}
		m.holdBehind(life, older, next)
		older.Priority++
		go func() { _, _ = m.do(older, 1, 10, time.Minute) }()
		synctest.Wait()
		if _, err := m.do(next, 1, 10, 0); err != nil || time.Since(began) > longestRest {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		end()
		time.Sleep(2 * time.Minute)
	})
}
