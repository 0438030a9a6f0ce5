package memory

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/fault"
)

// Every command and every request is confined as a whole, so that no part of it can be forgotten. It waits for nobody
// and is never repeated, since it may have printed or saved something. The guards that have work take turns lie
// within it or beside it, and are left to act first.

// ownBytes is what the program may take for itself, whatever its budget.
const ownBytes = 12 << 20

// Confine calls work once, and ends its context if the process outgrows the budget. The error then wraps ErrTooLarge.
func Confine(ctx context.Context, task Task, work func(context.Context) error) error {
	return task.word(confine(ctx, ownBytes, work))
}

// confine leaves work alone for as long as no more than some bytes are in use.
func confine(ctx context.Context, harmless int64, work func(context.Context) error) error {
	g := NewGuard(Budget())
	g.ceiling = func() int64 {
		switch {
		case others.calls.Load() > 0 || time.Since(time.Unix(0, others.ended.Load())).Abs() < longestRest/4:
			return math.MaxInt64
		case others.hasNodes.Load(): // Their own guards allow them four fifths.
			return max(g.Budget(), harmless)
		}
		return max(g.usualCeiling(), harmless)
	}
	return g.Do(ctx, Job{}, 1, func(ctx context.Context, _ int) error { return work(ctx) })
}

// others is what a confinement knows of the other guards of the process.
var others struct {
	// calls counts those of Do. Ended is when the last for a run did, whose result may still be on its way.
	calls, ended atomic.Int64
	// hasNodes is set once the process has begun a node.
	hasNodes atomic.Bool
}

// tellConfinements counts a call among the others, until what it returns is called.
func (g *Guard) tellConfinements() (end func()) {
	if g.ceiling != nil {
		return func() {}
	}
	others.calls.Add(1)
	return func() {
		if g.senior == nil {
			others.ended.Store(time.Now().UnixNano())
		}
		others.calls.Add(-1)
	}
}

// A request is one that Serve is answering.
type request struct {
	// carries is set once it has a body, and holds is about what that takes.
	carries atomic.Bool
	holds   atomic.Int64
}

type requestKey struct{}

// carriers counts the requests under way that have a body. Only those hold much outside a guard.
var carriers atomic.Int64

// Serve is Confine for one of the requests that a process answers side by side. It is spared until a quarter of the
// budget has been added since it came, so a full node still answers small ones. It is then invited to come again:
// the memory may be another's, and a write may have been saved.
func Serve(ctx context.Context, work func(context.Context) error) error {
	r := new(request)
	defer func() {
		if r.carries.Load() {
			carriers.Add(-1)
		}
	}()
	ctx = context.WithValue(ctx, requestKey{}, r)
	err := confine(ctx, max(Budget(), liveHeap(false)+max(Budget()/4, ownBytes)), work)
	if isUnworded(err) {
		return invite(err)
	}
	return err
}

// Carry says that the request of ctx has a body, for which it holds about so many bytes until it is answered.
func Carry(ctx context.Context, bytes int64) {
	if r, served := ctx.Value(requestKey{}).(*request); served {
		r.holds.Store(bytes)
		if !r.carries.Swap(true) {
			carriers.Add(1)
		}
	}
}

// hasCompany reports whether a request has others beside it that may hold much.
func hasCompany(ctx context.Context) bool {
	r, served := ctx.Value(requestKey{}).(*request)
	return served && (carriers.Load() > 1 || carriers.Load() == 1 && !r.carries.Load())
}

// isHalfFull reports whether over half of the budget is in use beside a request's body. A refusal of a write is final,
// so it must not be for what the node itself holds just now.
func isHalfFull(ctx context.Context) bool {
	r, served := ctx.Value(requestKey{}).(*request)
	return served && r.carries.Load() && liveHeap(true)-r.holds.Load() > Budget()/2
}

// invite words the error of a request that may fit later, since a guard cannot tell whose memory it finds.
func invite(tooLarge error) *fault.Error {
	return fault.Unavailablef("beside other writes or work, %w", tooLarge).
		WithFix("repeat the request later or at another replica, or raise the budget")
}

// Outgrows returns a test of whether the process is past its budget, and has taken an eighth of that since this call.
func Outgrows() func() bool {
	budget := Budget()
	most := max(budget, allocated()+max(budget/8, ownBytes))
	return func() bool { return allocated() > most }
}
