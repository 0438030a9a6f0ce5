package node

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

const (
	// RevokedWithin is the greatest age of a list of revoked keys by which a node admits a caller.
	RevokedWithin = 2 * time.Second
	// rereadAfter keeps the list young enough that callers seldom wait for it.
	rereadAfter = time.Second
)

// withoutQuorum are the paths that must work while the journal does not. They go by the last list that was read.
var withoutQuorum = []string{replica.Path, selfPath, "/v1/status", "/healthz", "/metrics"}

// A revocationList keeps a node's revoked keys up to date: a replica's from the journal, a
// coordinator's from the replicas, and a worker's from the coordinators. A node that has lost its
// disk or its network cannot tell what it has missed, so it admits nobody by an old list.
type revocationList struct {
	id   *pki.Identity
	read api.RevokedKeys
	// lastWord is set on a replica, whose ledger knows what has become of a revoked caller's writes.
	lastWord wire.LastWord
	// readAt is when the last read that succeeded began.
	readAt atomic.Pointer[time.Time]
}

func (l *revocationList) reread(ctx context.Context) error {
	began := time.Now()
	keys, err := l.read(ctx)
	if err == nil {
		l.id.Revoked.Add(keys...)
		l.readAt.Store(&began)
	}
	return err
}

// follow reads the list until ctx ends.
func (l *revocationList) follow(ctx context.Context) error {
	for ok := true; ok; ok = parallel.Sleep(ctx, rereadAfter) {
		_ = l.reread(ctx) // Callers hear of a failure once the list is too old.
	}
	return nil
}

// awaitOwnRevocation stops a node that has become useless, so that its next start can pick up a new key.
func (l *revocationList) awaitOwnRevocation(ctx context.Context) error {
	revoked := make(chan struct{})
	defer l.id.Revoked.AfterFunc(l.id.KeyID(), func() { close(revoked) })()
	select {
	case <-revoked:
		return wire.ErrRevoked(l.id.Name)
	case <-ctx.Done():
		return nil
	}
}

func (l *revocationList) guard(next http.Handler) http.Handler {
	return wire.ShutOut(&l.id.Revoked, l.refresh, l.lastWord, next)
}

// refresh reads the list again if it is too old to admit a request by.
func (l *revocationList) refresh(r *http.Request) error {
	at := l.readAt.Load()
	if at != nil && time.Since(*at) < RevokedWithin || slices.Contains(withoutQuorum, r.URL.Path) {
		return nil
	}
	err := l.reread(r.Context())
	if err != nil && fault.KindOf(err) != fault.Unavailable {
		// This node's trouble is not the caller's, who can turn to another.
		return fault.Unavailablef("%s cannot check certificates: %v", l.id.Name, err)
	}
	return err
}

// revokedKeys returns the keys in a replica's own ledger, which may lag.
func revokedKeys(ledger *journal.Ledger) (keys []string) {
	for _, revocation := range ledger.Revocations() {
		keys = append(keys, revocation.Key)
	}
	return keys
}
