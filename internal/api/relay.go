package api

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// A coordinator puts the questions of all its workers to the replicas as one, whose nonce is the hash of theirs. Each
// worker finds its own among those, so the statements are as fresh for it as if it had asked alone. The journal's work
// then does not grow with the number of workers.

const (
	relayPath = statementsPath + "/for-workers"
	// relayWithin is as long as a worker waits, if all are near.
	relayWithin = 5 * time.Second
)

// A petition is one such question, and its answer.
type petition struct {
	Nonces []string `json:"nonces"`
	Signed []string `json:"signed"`

	answered chan struct{}
	err      error
}

func (p *petition) nonce() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q", p.Nonces)))
}

// A relay has one petition under way at a time. Whoever asks meanwhile joins the next.
type relay struct {
	replicas *peers
	underWay sync.Mutex

	mu   sync.Mutex
	next *petition
}

// MountRelay has a coordinator fetch the statements for its workers.
func MountRelay(mux *wire.Mux, journal *JournalClient) {
	r := &relay{replicas: journal.replicas}
	mux.Handle("GET "+relayPath, wire.Allow(pki.Worker),
		withNonce(func(ctx context.Context, nonce string) (*petition, error) {
			p := r.join(nonce)
			select {
			case <-p.answered:
				return p, p.err
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}))
}

func (r *relay) join(nonce string) *petition {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next == nil {
		r.next = &petition{answered: make(chan struct{})}
		go r.present(r.next)
	}
	r.next.Nonces = append(r.next.Nonces, nonce)
	return r.next
}

// present asks one replica, and all if that one has too few statements.
func (r *relay) present(p *petition) {
	defer close(p.answered)
	r.underWay.Lock()
	defer r.underWay.Unlock()
	r.mu.Lock()
	r.next = nil
	r.mu.Unlock()

	all, path := r.replicas.addresses(), statementsPath+nonceQuery(p.nonce())
	ctx, cancel := wire.Within(context.Background(), relayWithin, func() time.Duration { return wire.Afar(all...) })
	defer cancel()
	p.Signed, p.err = get[[]string](ctx, r.replicas, path)
	if p.err == nil && len(p.Signed) <= len(all)/2 {
		p.Signed = append(p.Signed, slices.Concat(gather[[]string](ctx, r.replicas.client, all, path, len(all))...)...)
	}
}

// AskStatements asks a replica for a majority's statements, or for a worker a coordinator.
// It also returns the nonce that they must bear, to be answers to this one.
func AskStatements(
	ctx context.Context, client *wire.Client, role pki.Role, address, nonce string,
) (signed []string, due string, err error) {
	if role != pki.Worker {
		path := statementsPath
		if role == pki.Replica {
			path = LastStatementsPath
		}
		_, err = client.Question(ctx, address, path+nonceQuery(nonce), &signed)
		return signed, nonce, err
	}
	var p petition
	if _, err := client.Question(ctx, address, relayPath+nonceQuery(nonce), &p); err != nil {
		return nil, "", err
	}
	if !slices.Contains(p.Nonces, nonce) {
		return nil, "", errors.New("it answers the questions of others")
	}
	return p.Signed, p.nonce(), nil
}
