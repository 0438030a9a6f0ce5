package coordinator

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
)

// echoJournal takes a moment to answer each hash with itself. It lacks one, and may know no batches.
type echoJournal struct {
	journal.Journal
	lacks     string
	noBatches bool
	requests  atomic.Int64
}

func (j *echoJournal) Blob(_ context.Context, hash string) ([]byte, error) {
	j.requests.Add(1)
	time.Sleep(time.Millisecond)
	if hash == j.lacks {
		return nil, fault.NotFoundf("no such blob")
	}
	return []byte(hash), nil
}

func (j *echoJournal) Blobs(_ context.Context, hashes []string) (blobs [][]byte, _ error) {
	j.requests.Add(1)
	time.Sleep(time.Millisecond)
	if j.noBatches || len(hashes) > journal.MaxBlobs {
		return nil, fault.NotFoundf("no such route")
	}
	for i := 0; i < len(hashes) && hashes[i] != j.lacks; i++ {
		blobs = append(blobs, []byte(hashes[i]))
	}
	return blobs, nil
}

func TestBlobsThatAreWantedTogetherShareARequest(t *testing.T) {
	const wanted = 1000
	for j, most := range map[*echoJournal]int64{{}: 100, {lacks: "500"}: 100 + journal.MaxBlobs, {noBatches: true}: 1100} {
		synctest.Test(t, func(t *testing.T) {
			b := newBlobs(j)
			var workers sync.WaitGroup
			for i := range 2 * wanted {
				workers.Go(func() {
					hash := fmt.Sprint(i % wanted)
					data, err := b.Blob(t.Context(), hash)
					if (fault.KindOf(err) == fault.NotFound) != (hash == j.lacks) || hash != j.lacks && string(data) != hash {
						t.Errorf("%s gives %q and %v", hash, data, err)
					}
				})
			}
			workers.Wait()
			if j.requests.Load() > most {
				t.Errorf("%d requests, and not at most %d", j.requests.Load(), most)
			}
		})
	}
}

// narrowJournal takes many timeouts over a blob. If its bytes flow, the blob then arrives.
type narrowJournal struct {
	journal.Journal
	flows bool
}

func (j narrowJournal) Blob(ctx context.Context, hash string) ([]byte, error) {
	for range 10 {
		if !parallel.Sleep(ctx, journalTimeout/2) {
			return nil, ctx.Err()
		} else if j.flows {
			parallel.Advance(ctx)
		}
	}
	return []byte(hash), nil
}

func TestAllWhoWantABlobWaitForAsLongAsItFlows(t *testing.T) {
	for _, flows := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			b, began := newBlobs(narrowJournal{flows: flows}), time.Now()
			var workers sync.WaitGroup
			for range 50 {
				workers.Go(func() {
					if _, err := b.Blob(t.Context(), "a"); (err == nil) != flows {
						t.Errorf("where bytes flow is %t, the error is %v", flows, err)
					}
				})
			}
			workers.Wait()
			if took := time.Since(began); !flows && took > 2*journalTimeout {
				t.Errorf("they gave up after %v", took)
			}
		})
	}
}
