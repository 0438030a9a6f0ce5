package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population/store"
)

// blobs reads each input from the journal once, however many workers want it.
type blobs struct {
	journal journal.Journal
	recent  *memo.Memo[string, []byte]
	// asking holds a token for each request that is under way, unless its batch is full.
	asking chan struct{}

	mu   sync.Mutex
	next *batch
}

// A batch gathers the hashes that are wanted while others are on their way. Whoever began it asks for it.
type batch struct {
	hashes     []string
	full, done chan struct{}
	// found has the first of them, once it is done.
	found [][]byte
}

func newBlobs(j journal.Journal) *blobs {
	const atOnce = 4
	return &blobs{journal: j, recent: jobs.NewRecent(), asking: make(chan struct{}, atOnce)}
}

// Has implements jobs.Remote.
func (b *blobs) Has(hash string) bool { return b.recent.Has(hash) }

// Blob returns the data with this hash.
func (b *blobs) Blob(ctx context.Context, hash string) ([]byte, error) {
	began := time.Now()
	return b.recent.Await(ctx, hash, func() ([]byte, error) {
		if time.Since(began) >= journalTimeout { // Another's fetch has stalled, and all who waited would try in turn.
			return nil, fault.Unavailablef("the journal did not give %s in time", hash)
		}
		return b.fetch(ctx, hash)
	})
}

func (b *blobs) fetch(ctx context.Context, hash string) ([]byte, error) {
	own, place := b.join(hash)
	if place == 0 {
		defer b.awaitTurn(ctx, own)()
		b.ask(ctx, own)
	}
	select {
	case <-own.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if place < len(own.found) {
		return slices.Clone(own.found[place]), nil // It must not hold on to the others.
	}
	ctx, cancel := parallel.WithStallTimeout(ctx, journalTimeout)
	defer cancel()
	return b.journal.Blob(ctx, hash)
}

func (b *blobs) join(hash string) (own *batch, place int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = &batch{full: make(chan struct{}), done: make(chan struct{})}
	}
	own = b.next
	own.hashes = append(own.hashes, hash)
	if len(own.hashes) == journal.MaxBlobs {
		b.next = nil
		close(own.full)
	}
	return own, len(own.hashes) - 1
}

// awaitTurn returns once a batch takes no more hashes.
func (b *blobs) awaitTurn(ctx context.Context, own *batch) (leave func()) {
	leave = func() {}
	select {
	case b.asking <- struct{}{}:
		leave = func() { <-b.asking }
	case <-own.full:
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == own {
		b.next = nil
	}
	return leave
}

// ask leaves a lone hash, and any that it does not get, to be asked for by itself, which also tells why it fails.
func (b *blobs) ask(ctx context.Context, own *batch) {
	defer close(own.done)
	if len(own.hashes) > 1 {
		ctx, cancel := parallel.WithStallTimeout(ctx, journalTimeout)
		defer cancel()
		own.found, _ = b.journal.Blobs(ctx, own.hashes)
	}
}

// forWorker answers a Want. A manifest goes to every worker, and packs to a quarter.
func (b *blobs) forWorker(ctx context.Context, hash string) *link.Blob {
	data, err := b.Blob(ctx, hash)
	if err != nil || store.IsChunk(data) {
		return &link.Blob{Hash: hash, Data: data, Failure: link.Failure(err)}
	}
	packed, err := b.recent.Get("packed "+hash, func() ([]byte, error) { return link.Pack(link.Bytes(data)) })
	return &link.Blob{Hash: hash, Data: packed, Packed: true, Failure: link.Failure(err)}
}

// small returns those of the blobs that cost less to send unasked than a round trip does.
func (b *blobs) small(ctx context.Context, hashes ...string) (found [][]byte) {
	const mostBytes = 32 << 10
	for _, hash := range hashes {
		if data, err := b.Blob(ctx, hash); err == nil && len(data) <= mostBytes {
			found = append(found, data)
		}
	}
	return found
}

// Blob implements jobs.Blobs.
func (c *Coordinator) Blob(ctx context.Context, hash string) ([]byte, error) {
	return c.blobs.Blob(ctx, hash)
}
