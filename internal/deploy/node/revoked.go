package node

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

const (
	// RevokedWithin is the greatest age of a list of revoked keys by which a member admits a caller or calls a replica.
	RevokedWithin = 2 * time.Second
	// rereadAfter keeps the list young enough that callers seldom wait for it.
	// Where the journal is far, up to mostOverlap reads are under way, which begin at least leastGap apart.
	rereadAfter, leastGap = time.Second, 250 * time.Millisecond
	mostOverlap           = 4
)

// withoutQuorum are the paths that must work while the journal does not. They go by the last list that was read.
var withoutQuorum = []string{
	selfPath, "/v1/status", "/healthz", "/metrics", api.LastStatementPath, api.LastStatementsPath,
}

// A revocationList keeps a member's revoked keys up to date: a replica's from the journal, and any other's from a
// jury. A member that has lost its disk or its network cannot tell what it has missed, so it trusts no old list.
type revocationList struct {
	id *pki.Identity
	// read gives up by itself within seconds.
	read api.RevokedKeys
	// remembers is set if a read tells the member that the journal has begun. A long call's header may be too early.
	remembers bool
	// readAt is when the last read that succeeded began.
	readAt atomic.Pointer[time.Time]

	// distance is how long the way to the journal makes a read. It is nil where reads are rare.
	distance func() time.Duration

	mu       sync.Mutex
	latest   *listRead // nil once it has ended
	underWay int
}

// A listRead is one read of the list, which all who need it wait for.
type listRead struct {
	began time.Time
	done  chan struct{}
	err   error
}

// gap is the time from the beginning of one read to that of the next, with which the list stays young enough.
func (l *revocationList) gap() time.Duration {
	if l.distance == nil {
		return rereadAfter
	}
	return min(max(RevokedWithin-l.distance()*9/8-leastGap, leastGap), rereadAfter)
}

// reread begins a read, unless one is under way that will do.
func (l *revocationList) reread() *listRead {
	l.mu.Lock()
	defer l.mu.Unlock()
	gap := l.gap()
	if l.latest == nil || gap < rereadAfter && time.Since(l.latest.began) >= gap && l.underWay < mostOverlap {
		l.latest = &listRead{began: time.Now(), done: make(chan struct{})}
		l.underWay++
		go l.finish(l.latest)
	}
	return l.latest
}

func (l *revocationList) finish(r *listRead) {
	defer close(r.done)
	keys, err := l.read(context.Background())
	if err == nil {
		l.id.Revoked.Add(keys...)
	}
	if err == nil && l.remembers {
		l.id.Memory.Learn("")
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	r.err = err
	l.underWay--
	if err == nil && !l.readSince(r.began) {
		l.readAt.Store(&r.began)
	}
	if l.latest == r {
		l.latest = nil
	}
}

func (l *revocationList) readSince(moment time.Time) bool {
	at := l.readAt.Load()
	return at != nil && at.After(moment)
}

func (l *revocationList) fresh() bool { return l.readSince(time.Now().Add(-RevokedWithin)) }

// awaitRead returns once a read that began after the moment has succeeded.
func (l *revocationList) awaitRead(ctx context.Context, moment time.Time) error {
	for asked := time.Now(); !l.readSince(moment); {
		r := l.reread()
		select {
		case <-r.done:
		case <-ctx.Done():
			return fault.Unavailablef("%s has yet to learn who is revoked: %w", l.id.Name, ctx.Err())
		}
		// A read that was about to fail when it was joined says little about the present.
		if r.err != nil && (!r.began.Before(asked) || time.Since(asked) > rereadAfter) {
			return r.err
		}
	}
	return nil
}

// refresh begins a read if the list is getting old.
func (l *revocationList) refresh() {
	if !l.readSince(time.Now().Add(-l.gap())) {
		l.reread()
	}
}

// awaitFresh returns once the list is young enough to go by.
func (l *revocationList) awaitFresh(ctx context.Context) error {
	l.refresh()
	return l.awaitRead(ctx, time.Now().Add(-RevokedWithin))
}

// check is awaitFresh for a node, whose trouble is not its caller's: that can turn to another.
func (l *revocationList) check(ctx context.Context) error {
	err := l.awaitFresh(ctx)
	if err != nil && fault.KindOf(err) != fault.Unavailable {
		return fault.Unavailablef("%s cannot check certificates: %v", l.id.Name, err)
	}
	return err
}

// count returns the length of a list that is young enough to go by.
func (l *revocationList) count(ctx context.Context) (int, error) {
	err := l.check(ctx)
	return len(l.id.Revoked.Keys()), err
}

// admit fails a request, unless the list is young enough for it.
func (l *revocationList) admit(r *http.Request) error {
	if slices.Contains(withoutQuorum, r.URL.Path) {
		return nil
	}
	return l.check(r.Context())
}

// follow reads the list at intervals until ctx ends. Callers hear of a failure once the list is too old.
func (l *revocationList) follow(ctx context.Context, gap func() time.Duration) {
	for ok := true; ok; ok = parallel.Sleep(ctx, gap()) {
		l.reread()
	}
}

func (l *revocationList) keepFresh(ctx context.Context) {
	l.follow(ctx, func() time.Duration {
		if !l.fresh() {
			return leastGap
		}
		return l.gap()
	})
}

// awaitOwnRevocation stops a node that has become useless, so that its next start can pick up a new key.
func (l *revocationList) awaitOwnRevocation(ctx context.Context, renew func() bool) error {
	for ctx.Err() == nil {
		term, revoked := l.id.Term(), make(chan struct{})
		stop := l.id.Revoked.AfterFunc(l.id.Holder(), func() { close(revoked) })
		select {
		case <-revoked:
			if !renew() && term.Err() == nil { // One that was paused may hear of the end of a rotation first.
				return wire.ErrRevoked(l.id.Name)
			}
		case <-term.Done():
		case <-ctx.Done():
		}
		stop()
	}
	return nil
}
