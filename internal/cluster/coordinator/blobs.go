package coordinator

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"halvard.example/rollcall/internal/journal"
)

// maxBlobs bounds the cached plans, manifests and chunks. A chunk is at most about 100 KB.
const maxBlobs = 2048

// blobs reads each input from the journal once, however many workers want it.
type blobs struct {
	journal journal.Journal
	cache   *lru.Cache[string, []byte]
	fetches singleflight.Group
}

func newBlobs(j journal.Journal) *blobs {
	cache, _ := lru.New[string, []byte](maxBlobs) // It fails only for a size below one.
	return &blobs{journal: j, cache: cache}
}

// Blob returns the data with this hash.
func (b *blobs) Blob(ctx context.Context, hash string) ([]byte, error) {
	if data, ok := b.cache.Get(hash); ok {
		return data, nil
	}
	fetched := b.fetches.DoChan(hash, func() (any, error) {
		// Others may be waiting for it when the first to ask gives up.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), journalTimeout)
		defer cancel()
		data, err := b.journal.Blob(ctx, hash)
		if err == nil {
			b.cache.Add(hash, data)
		}
		return data, err
	})
	select {
	case result := <-fetched:
		return result.Val.([]byte), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
