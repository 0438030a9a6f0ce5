package service

import (
	"context"

	"halvard.example/rollcall/internal/base/fault"
)

// MaxBlobs bounds the hashes in one call of Blobs, and blobsBytes what it adds to its first blob.
const MaxBlobs, blobsBytes = 64, 2 << 20

// Blobs implements Service.
func (l *Local) Blobs(ctx context.Context, hashes []string) (blobs [][]byte, err error) {
	if len(hashes) == 0 || len(hashes) > MaxBlobs {
		return nil, fault.BadInputf("ask for 1 to %d blobs at a time", MaxBlobs)
	}
	if err := l.Ready(ctx); err != nil {
		return nil, err
	}
	for size := 0; len(blobs) < len(hashes) && size < blobsBytes; {
		blob, err := l.store.Blob(ctx, hashes[len(blobs)])
		if err != nil && len(blobs) == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		blobs, size = append(blobs, blob), size+len(blob)
	}
	return blobs, nil
}
