// Package turns lets a crowd of worker processes on one machine take turns to compute.
//
// With a hundred busy processes to a core, each runs so seldom that it misses
// its heartbeats. Its work is then given to others, which only adds load, and
// nothing ever finishes. A worker that waits for a turn sleeps instead, and so
// answers its coordinator at once.
//
// The turns are slots in a file that all the workers map into memory. A slot
// holds the time until which it is taken, and its holder keeps moving that time
// on. So the slot of a worker that is killed, or paused, comes free by itself,
// which a file lock would not do. Nothing but speed depends on the count being exact.
package turns

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/parallel"
)

const (
	slotBytes = 8
	// term is how long a slot stays taken after its holder's last sign of life.
	term = time.Second
	// A waiting worker looks again after a pause that doubles up to longestPause.
	longestPause = 200 * time.Millisecond
)

// A Pool is one process's view of the slots. It lasts as long as the process.
type Pool struct {
	slots []atomic.Int64 // Unix nanoseconds
}

// Create writes the file for a pool in which this many workers compute at once.
func Create(path string, slots int) error {
	return atomicfile.Write(path, make([]byte, slots*slotBytes))
}

// Open joins the pool that [Create] made.
func Open(path string) (*Pool, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() < slotBytes {
		return nil, errors.New(path + " holds no turns")
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, int(info.Size()), syscall.PROT_READ|syscall.PROT_WRITE,
		syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	//nolint:gosec // A mapping starts on a page, so it is aligned.
	first := (*atomic.Int64)(unsafe.Pointer(&memory[0]))
	return &Pool{unsafe.Slice(first, len(memory)/slotBytes)}, nil //nolint:gosec // It stays within the mapping.
}

// Take waits for a turn, which lasts until release is called.
func (p *Pool) Take(ctx context.Context) (release func(), err error) {
	for pause := time.Millisecond; ; pause = min(2*pause, longestPause) {
		if release, taken := p.TryTake(1); taken {
			return release, nil
		}
		if !parallel.Sleep(ctx, pause/2+rand.N(pause)) {
			return nil, ctx.Err()
		}
	}
}

// Len counts the slots.
func (p *Pool) Len() int { return len(p.slots) }

// TryTake takes so many slots if they are free, and otherwise none.
func (p *Pool) TryTake(n int) (release func(), taken bool) {
	now := time.Now().UnixNano()
	end := now + int64(term)
	var mine []*atomic.Int64
	for i := 0; i < len(p.slots) && len(mine) < n; i++ {
		// A time too far ahead was written before the clock was set back.
		until := p.slots[i].Load()
		free := until < now || until > now+2*int64(term)
		if free && p.slots[i].CompareAndSwap(until, end) {
			mine = append(mine, &p.slots[i])
		}
	}
	if len(mine) < n {
		for _, slot := range mine {
			slot.CompareAndSwap(end, 0)
		}
		return nil, false
	}
	held, release := context.WithCancel(context.Background())
	for _, slot := range mine {
		go hold(held, slot, end)
	}
	return release, true
}

// hold renews a slot until ctx ends, or another worker has taken it over.
func hold(ctx context.Context, slot *atomic.Int64, until int64) {
	for parallel.Sleep(ctx, term/4) {
		next := time.Now().Add(term).UnixNano()
		if !slot.CompareAndSwap(until, next) {
			return
		}
		until = next
	}
	slot.CompareAndSwap(until, 0)
}
