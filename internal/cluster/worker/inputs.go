package worker

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
)

// maxBlobs bounds the cached plans, manifests and chunks. A chunk is at most about 100 KB.
const maxBlobs = 1024

var errNoCoordinator = errors.New("the link to the coordinator has ended")

// inputs fetches blobs through whichever coordinator the worker is serving, and caches them by hash.
type inputs struct {
	mu     sync.Mutex
	link   *link.Link
	cache  *simplelru.LRU[string, []byte]
	wanted map[string]*fetch
}

type fetch struct {
	done chan struct{}
	data []byte
	err  error
}

func newInputs() *inputs {
	cache, _ := simplelru.NewLRU[string, []byte](maxBlobs, nil) // It fails only for a size below one.
	return &inputs{cache: cache, wanted: map[string]*fetch{}}
}

// use switches to another link, or to none. What was asked of the old one fails.
func (in *inputs) use(l *link.Link) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.link = l
	for hash := range in.wanted {
		in.finish(hash, nil, errNoCoordinator)
	}
}

// Blob returns the data with this hash.
func (in *inputs) Blob(ctx context.Context, hash string) ([]byte, error) {
	data, f, err := in.ask(hash)
	if f == nil {
		return data, err
	}
	select {
	case <-f.done:
		return f.data, f.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ask returns the data or an error if it can at once, and otherwise the fetch to wait for.
func (in *inputs) ask(hash string) ([]byte, *fetch, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if data, ok := in.cache.Get(hash); ok {
		return data, nil, nil
	}
	if in.link == nil {
		return nil, nil, errNoCoordinator
	}
	if in.wanted[hash] == nil {
		in.wanted[hash] = &fetch{done: make(chan struct{})}
		in.link.Send(link.Message{Want: hash})
	}
	return nil, in.wanted[hash], nil
}

func (in *inputs) deliver(blob *link.Blob) {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case blob.Error != "":
		in.finish(blob.Hash, nil, errors.New(blob.Error))
	case journal.Hash(blob.Data) != blob.Hash:
		in.finish(blob.Hash, nil, fmt.Errorf("input %s arrived damaged", blob.Hash))
	default:
		in.cache.Add(blob.Hash, blob.Data)
		in.finish(blob.Hash, blob.Data, nil)
	}
}

func (in *inputs) finish(hash string, data []byte, err error) {
	if f := in.wanted[hash]; f != nil {
		f.data, f.err = data, err
		close(f.done)
		delete(in.wanted, hash)
	}
}
