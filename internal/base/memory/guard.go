package memory

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/memo"
)

const (
	lookEvery = 20 * time.Millisecond
	// stopWithin is how long interrupted work is given to drop what it holds.
	stopWithin = time.Second
	// longestRest is how long a job that only holds memory keeps others from trying. Its next call may never come, or
	// may be waiting for them in another process.
	longestRest = time.Second
)

var (
	// ErrInterrupted is the cause with which a Guard cancels work, which should then drop all that it holds.
	ErrInterrupted = errors.New("memory is short")
	// ErrTooLarge is wrapped by the error of work that does not fit even alone.
	ErrTooLarge = errors.New("it needs more memory than the budget")
)

// A Guard keeps the memory in use below the budget. It cannot tell whose memory that is, so
// while there is too much it takes the first of these steps that is open:
//
//  1. It interrupts all but the first two jobs that are at work, and empties the caches.
//  2. It interrupts the last job in line, which then waits until those ahead of it have ended.
//  3. It has the only job left try again on fewer threads, or without what it can do without.
//  4. It gives that job up.
//
// Jobs line up by urgency and then by age. The first is never interrupted for another's sake, so it
// always comes to an end, and jobs that fit one by one take turns. A nil Guard never interrupts.
type Guard struct {
	budget atomic.Int64
	// inUse returns the bytes that the last collection found, or a new one.
	inUse func(collect bool) int64
	// allocated returns the bytes in use now, garbage included, and expected is what Allocate is about to add.
	allocated func() int64
	expected  atomic.Int64
	caches    *memo.Pool
	// senior, unless nil, is another guard of the process. While that has work, this leaves it room to act first.
	senior *Guard
	// ceiling is set for the guard of one whole command or request, and gives the most bytes that may be in use.
	ceiling func() int64

	mu       sync.Mutex
	line     []*call       // by urgency and then by age
	moved    chan struct{} // closed when the line changes
	watching bool
	// judging, unless nil, is closed once the guard has found out whether a suspect is to blame.
	judging chan struct{}
}

// A Job says whom some work is for.
type Job struct {
	// ID is comparable. Calls with equal IDs share the place of the first in line, and are interrupted together.
	ID any
	// Priority is lowest for the most urgent.
	Priority int
	// Began, unless zero, gives its age. Work that waits for several processes must line up alike in all of them.
	Began time.Time
	// Unload, unless nil, is called now and then while the call waits for its turn. It drops what the caller has
	// brought along, for which others would be blamed.
	Unload func()
	// rests is set for a Hold, which gives way to others but is never blamed.
	rests bool
}

// A call is one call of Do.
type call struct {
	Job
	try   *try // nil between tries
	waits bool // for the front of the line
	// worked is when its last try ended or, if it rests, that of any call of its job.
	worked time.Time
}

// A try is one call of the work.
type try struct {
	threads   int
	rests     bool
	interrupt context.CancelCauseFunc
	ended     chan struct{}
	// sheds is set by CanShed.
	sheds atomic.Bool
	// The guard sets these as it interrupts. A try is blamed if no other job was holding memory,
	// and is the last if it could not have taken less.
	interrupted, blamed, last bool
}

// tryKey finds the try in the context of some work.
type tryKey struct{}

// CanShed says that if this try of some work were interrupted, the next would need less memory, or have less left to
// do. The work is then not given up, even on one thread.
func CanShed(ctx context.Context) {
	if t, guarded := ctx.Value(tryKey{}).(*try); guarded {
		t.sheds.Store(true)
	}
}

// NewGuard returns a guard that watches the whole process.
func NewGuard(budget int64) *Guard {
	g := &Guard{inUse: liveHeap, allocated: allocated, caches: memo.Shared, moved: make(chan struct{})}
	g.budget.Store(budget)
	return g
}

// Budget returns the bytes that the process may use.
func (g *Guard) Budget() int64 { return g.budget.Load() }

// Resize gives the process another budget, and hands what it does not use back to the system.
func (g *Guard) Resize(budget int64) {
	g.budget.Store(budget)
	debug.SetMemoryLimit(budget)
	debug.FreeOSMemory()
}

func liveHeap(collect bool) int64 {
	if collect {
		runtime.GC()
	}
	return measure("/gc/heap/live:bytes")
}

func allocated() int64 { return measure("/memory/classes/heap/objects:bytes") }

func measure(metric string) int64 {
	sample := []metrics.Sample{{Name: metric}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// Do calls work until it is not interrupted, or is found not to fit.
func (g *Guard) Do(ctx context.Context, job Job, threads int, work func(ctx context.Context, threads int) error) error {
	if g == nil {
		return work(ctx, threads)
	}
	c := g.enter(job)
	defer g.leave(c)
	defer g.tellConfinements()()
	for waits := g.crowded(c); ; waits = true {
		if waits {
			if err := g.awaitFront(ctx, c); err != nil {
				return err
			}
		}
		trying, interrupt := context.WithCancelCause(context.WithValue(ctx, guardKey{}, g))
		t := &try{threads: threads, rests: job.rests, interrupt: interrupt, ended: make(chan struct{})}
		g.setTry(c, t)
		err := work(context.WithValue(trying, tryKey{}, t), threads)
		g.setTry(c, nil)
		interrupt(nil)
		close(t.ended)
		switch {
		case err == nil || !errors.Is(context.Cause(trying), ErrInterrupted):
			return err
		case t.last:
			return tooLarge(g.Budget())
		case t.blamed:
			threads = max(threads/4, 1)
		}
	}
}

// Hold keeps a job's place in line until ctx ends, for the memory that it holds between its calls of Do.
// When the job must give way, Hold calls drop, and the job's later calls wait for their turn.
func (g *Guard) Hold(ctx context.Context, job Job, drop func()) {
	job.rests = true
	_ = g.Do(ctx, job, 1, func(ctx context.Context, _ int) error { // It ends only with ctx.
		<-ctx.Done()
		drop()
		return ctx.Err()
	})
}

// crowded reports whether a new call should wait its turn: memory has been short, so that others are waiting for
// theirs, and either the call's own job is among those or there is still little room.
func (g *Guard) crowded(c *call) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(g.line, func(other *call) bool {
		return other.waits && (other.ID == c.ID || g.inUse(false) > g.Budget()/2)
	})
}

func (g *Guard) enter(job Job) *call {
	g.mu.Lock()
	defer g.mu.Unlock()
	job.Began = cmp.Or(job.Began, time.Now())
	c := &call{Job: job}
	g.line = append(g.line, c)
	for _, other := range g.line {
		if other.rests && other.ID == c.ID && other.Began.Equal(c.Began) {
			other.Priority, other.worked = c.Priority, time.Now()
		}
	}
	slices.SortStableFunc(g.line, func(a, b *call) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), a.Began.Compare(b.Began))
	})
	g.announceMove()
	if !g.watching {
		g.watching = true
		go g.watch()
	}
	return c
}

func (g *Guard) leave(c *call) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.line = slices.DeleteFunc(g.line, func(other *call) bool { return other == c })
	g.announceMove()
}

func (g *Guard) announceMove() {
	close(g.moved)
	g.moved = make(chan struct{})
}

func (g *Guard) setTry(c *call, t *try) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for judged := g.judging; t != nil && judged != nil; judged = g.judging {
		g.mu.Unlock()
		<-judged
		g.mu.Lock()
	}
	c.try = t
	for _, other := range g.line {
		if t == nil && (other == c || other.rests && other.ID == c.ID) {
			other.worked = time.Now()
		}
	}
}

// awaitFront returns once the call's job is the first in line, but for those that have long been resting.
func (g *Guard) awaitFront(ctx context.Context, c *call) error {
	for ctx.Err() == nil {
		g.mu.Lock()
		waits, moved := g.isBehind(c), g.moved
		c.waits = waits
		g.mu.Unlock()
		if !waits {
			return nil
		}
		if c.Unload != nil {
			c.Unload()
		}
		select {
		case <-moved:
		case <-time.After(longestRest / 4):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (g *Guard) isBehind(c *call) bool {
	ahead := g.line[:slices.IndexFunc(g.line, func(other *call) bool { return other.ID == c.ID })]
	return slices.ContainsFunc(ahead, func(other *call) bool {
		return time.Since(c.worked) < longestRest || g.isAwake(other.ID)
	})
}

func (g *Guard) isAwake(id any) bool {
	return slices.ContainsFunc(g.line, func(c *call) bool {
		return c.ID == id && (!c.rests || time.Since(c.worked) < longestRest)
	})
}

func (g *Guard) over(collect bool) bool {
	if g.ceiling != nil { // Another guard's work may begin or end during the collection.
		before := g.ceiling()
		return g.inUse(collect)+g.expected.Load() > max(before, g.ceiling())
	}
	most := g.usualCeiling()
	if g.senior != nil && g.senior.hasWork() {
		most = g.Budget()
	}
	return g.inUse(collect)+g.expected.Load() > most
}

// usualCeiling leaves a fifth of the budget for garbage, or the collector would never rest.
func (g *Guard) usualCeiling() int64 { return g.Budget() / 5 * 4 }

func (g *Guard) hasWork() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.line) > 0
}

func (g *Guard) watch() {
	for g.needed() {
		time.Sleep(lookEvery)
		if g.senior == nil && g.over(false) { // Readers are few, and an interruption may cut an answer off.
			g.thinOut()
		}
		// A confinement spares itself one collection, during which its work would grow.
		if !g.over(false) || !g.canInterrupt() || g.ceiling == nil && !g.over(true) || !g.canInterrupt() {
			continue // The work may have ended during the collection.
		}
		g.caches.Empty()
		for _, t := range g.judge() {
			select {
			case <-t.ended:
			case <-time.After(stopWithin):
			}
		}
	}
}

// judge interrupts some tries, if a collection finds too much. While a job is suspected, no try begins: one that came
// and went within the collection would be counted against the suspect.
func (g *Guard) judge() []*try {
	judged := make(chan struct{})
	suspect := g.suspect(judged)
	defer func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.judging = nil
		close(judged)
	}()
	if !g.over(true) {
		return nil
	}
	return g.interruptLast(suspect)
}

// thinOut leaves two jobs at work. Finding out how many would fit takes collections, during which all of them grow.
func (g *Guard) thinOut() {
	g.mu.Lock()
	defer g.mu.Unlock()
	var spared []any
	for _, c := range g.line {
		switch {
		case c.try == nil || c.try.interrupted || slices.Contains(spared, c.ID):
		case len(spared) < 2:
			spared = append(spared, c.ID)
		default:
			c.try.interrupted = true
			c.try.interrupt(ErrInterrupted)
		}
	}
}

func (g *Guard) needed() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.watching = len(g.line) > 0
	return g.watching
}

func (g *Guard) canInterrupt() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	tries, _ := g.last()
	return len(tries) > 0
}

// suspect returns the job that alone holds memory, or nil. If there is one, new tries wait for a channel.
func (g *Guard) suspect(judged chan struct{}) *Job {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, blamed := g.last(); blamed {
		g.judging = judged
		return &g.line[0].Job
	}
	return nil
}

// interruptLast blames only who was the suspect before the collection, since that counts jobs that ended during it too.
func (g *Guard) interruptLast(suspect *Job) []*try {
	g.mu.Lock()
	defer g.mu.Unlock()
	tries, blamed := g.last()
	if blamed && (suspect == nil || suspect.ID != g.line[0].ID) {
		return nil
	}
	for _, t := range tries {
		t.interrupted, t.blamed = true, blamed
		t.last = blamed && !t.canShrink()
		t.interrupt(ErrInterrupted)
	}
	return tries
}

// last returns the tries of the last job in line that is at work, and whether that job alone holds memory.
func (g *Guard) last() (tries []*try, blamed bool) {
	var order []any
	working, holding := map[any][]*try{}, map[any]bool{}
	for _, c := range g.line {
		if !slices.Contains(order, c.ID) {
			order = append(order, c.ID)
		}
		if c.try == nil {
			continue
		}
		holding[c.ID] = true
		if !c.try.interrupted {
			working[c.ID] = append(working[c.ID], c.try)
		}
	}
	for place, id := range slices.Backward(order) {
		tries, blamed = working[id], place == 0 && len(holding) == 1
		if blamed {
			tries = slices.DeleteFunc(tries, func(t *try) bool { return t.rests })
		}
		if len(tries) == 0 || place == 0 && !blamed { // The first waits for the others to let go.
			continue
		}
		if blamed && slices.ContainsFunc(tries, (*try).canShrink) {
			tries = slices.DeleteFunc(tries, func(t *try) bool { return !t.canShrink() })
		}
		return tries, blamed
	}
	return nil, false
}

func (t *try) canShrink() bool { return t.threads > 1 || t.sheds.Load() }
