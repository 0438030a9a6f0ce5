package worker

import (
	"context"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

const (
	// fetchTimeout outlasts the move to another coordinator.
	fetchTimeout = 30 * time.Second
	// A link that brings leastFlow bytes in that time is slow but at work, and the fetch gets the time again.
	leastFlow = 128 << 10
)

// inputs fetches blobs through whichever coordinator the worker is serving.
type inputs struct {
	recent *memo.Memo[string, []byte]

	mu     sync.Mutex
	link   *link.Link
	wanted map[chan *link.Blob]string
	// earlier counts the bytes that came over the links before this one.
	earlier int64
}

func newInputs() *inputs {
	return &inputs{recent: jobs.NewRecent(), wanted: map[chan *link.Blob]string{}}
}

// use switches to another link, and asks it for what the last one has not brought.
func (in *inputs) use(l *link.Link) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.link != nil {
		in.earlier += in.link.Received()
	}
	in.link = l
	for _, hash := range in.wanted {
		l.Send(link.Message{Want: hash})
	}
}

func (in *inputs) current() *link.Link {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.link
}

// add keeps a blob that came unasked.
func (in *inputs) add(data []byte) { in.recent.Put(journal.Hash(data), data) }

// Has implements jobs.Remote.
func (in *inputs) Has(hash string) bool { return in.recent.Has(hash) }

// Blob returns the data with this hash.
func (in *inputs) Blob(ctx context.Context, hash string) ([]byte, error) {
	return in.recent.Await(ctx, hash, func() ([]byte, error) {
		arrived, forget := in.ask(hash)
		defer forget()
		blob, err := in.await(ctx, arrived)
		if err != nil {
			return nil, err
		} else if blob.Failure != nil {
			return nil, blob.Failure
		}
		data := link.Bytes(blob.Data)
		if blob.Packed && link.Unpack(blob.Data, &data) != nil || journal.Hash(data) != hash {
			return nil, fault.New(fault.Internal, "input %s arrived damaged", hash)
		}
		return data, nil
	})
}

func (in *inputs) await(ctx context.Context, arrived <-chan *link.Blob) (*link.Blob, error) {
	for {
		before := in.received()
		select {
		case blob := <-arrived:
			return blob, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(fetchTimeout):
		}
		if in.received()-before < leastFlow {
			return nil, context.DeadlineExceeded
		}
	}
}

// received counts the bytes that all links have brought.
func (in *inputs) received() int64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.earlier + in.link.Received()
}

func (in *inputs) ask(hash string) (arrived chan *link.Blob, forget func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	arrived = make(chan *link.Blob, 1)
	in.wanted[arrived] = hash
	in.link.Send(link.Message{Want: hash})
	return arrived, func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		delete(in.wanted, arrived)
	}
}

func (in *inputs) deliver(blob *link.Blob) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for arrived, hash := range in.wanted {
		if hash == blob.Hash {
			arrived <- blob
			delete(in.wanted, arrived)
		}
	}
}
