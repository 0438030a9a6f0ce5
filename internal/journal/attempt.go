package journal

import (
	"context"

	"halvard.example/rollcall/internal/base/fault"
)

// An Attempt ties a command to the other copies of the same write.
//
// An operator who gets no answer asks again, perhaps from another process and so under another
// request id, while the first copy is still on its way. Whatever answer the repeat gets must hold
// for that copy too. So each write says what it asks for, and which version of the journal its
// sender had seen. Every answer raises the version, so an attempt that was begun after it has a higher one.
type Attempt struct {
	// Intent is the same for all copies of a write: a hash of what it asks for.
	Intent string `json:"intent"`
	// Since is the journal's version when the attempt began.
	Since uint64 `json:"since"`
}

// An answer is what has become of the attempts with one intent.
type answer struct {
	// Done is the version at which one was last carried out, for Run.
	Done uint64 `json:"done,omitempty"`
	Run  string `json:"run,omitempty"`
	// Refused is the Since of the latest that was withdrawn.
	Refused uint64 `json:"refused,omitempty"`
	// Version is that of the journal when this last changed.
	Version uint64 `json:"version"`
}

// ErrWithdrawn says that a request has not taken effect and never will.
var ErrWithdrawn = fault.Refusedf("the request, or a repeat of it, has been refused or withdrawn").
	WithFix("ask again, with a new request id")

type attemptKey struct{}

// WithAttempt returns a context whose writes to a Store are part of the attempt.
func WithAttempt(ctx context.Context, attempt Attempt) context.Context {
	return context.WithValue(ctx, attemptKey{}, attempt)
}

func attemptOf(ctx context.Context) Attempt {
	attempt, _ := ctx.Value(attemptKey{}).(Attempt)
	return attempt
}

// overtaken gives a command the answer of any copy that was answered while it was on its way.
func (l *Ledger) overtaken(c Command) (outcome Outcome, ok bool) {
	switch a, known := l.answers[c.Attempt.Intent]; {
	case known && a.Done > c.Attempt.Since:
		l.remember(c.RequestID, a.Run)
		return Outcome{Run: l.stateOf(a.Run)}, true
	case known && a.Refused >= c.Attempt.Since:
		l.remember(c.RequestID, withdrawn)
		return Outcome{Err: ErrWithdrawn}, true
	}
	return Outcome{}, false
}

// answered notes that an attempt was carried out or withdrawn.
func (l *Ledger) answered(c Command) {
	if c.Attempt.Intent == "" {
		return
	}
	a := l.answers[c.Attempt.Intent]
	if c.Withdraw {
		a.Refused = min(c.Attempt.Since, l.version)
	} else {
		a.Done, a.Run = l.version+1, c.Run
	}
	l.version++
	a.Version = l.version
	l.answers[c.Attempt.Intent], l.dirty[answerPrefix+c.Attempt.Intent] = a, true
}

// Version returns a number that rises whenever a run changes or an attempt is answered.
func (l *Ledger) Version() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.version
}
