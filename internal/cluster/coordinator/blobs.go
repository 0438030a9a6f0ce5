package coordinator

import (
	"context"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

// blobs reads each input from the journal once, however many workers want it.
type blobs struct {
	journal journal.Journal
	recent  *memo.Memo[string, []byte]
}

func newBlobs(j journal.Journal) *blobs {
	return &blobs{j, jobs.NewRecent()}
}

// Has implements jobs.Remote.
func (b *blobs) Has(hash string) bool { return b.recent.Has(hash) }

// Blob returns the data with this hash.
func (b *blobs) Blob(ctx context.Context, hash string) ([]byte, error) {
	ctx, cancel := parallel.WithStallTimeout(ctx, journalTimeout)
	defer cancel()
	return b.recent.Await(ctx, hash, func() ([]byte, error) { return b.journal.Blob(ctx, hash) })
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
