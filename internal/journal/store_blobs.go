package journal

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"time"

	"halvard.example/rollcall/internal/base/fault"
)

// Blob implements Journal. What a hash names never changes, so only a miss needs a quorum.
// The public routes ask for one first, so that they never show what was deleted.
func (s *Store) Blob(ctx context.Context, hash string) ([]byte, error) {
	data, err := s.localBlob(hash)
	if fault.KindOf(err) != fault.NotFound {
		return data, err
	}
	if err := s.log.Barrier(ctx); err != nil {
		return nil, err
	}
	return s.localBlob(hash)
}

// MaxBlobs bounds the hashes in one call of Blobs, and blobsBytes what it adds to its first blob.
const MaxBlobs, blobsBytes = 64, 2 << 20

// Blobs implements Journal.
func (s *Store) Blobs(ctx context.Context, hashes []string) (blobs [][]byte, err error) {
	if len(hashes) == 0 || len(hashes) > MaxBlobs {
		return nil, fault.BadInputf("ask for 1 to %d blobs at a time", MaxBlobs)
	}
	for size := 0; len(blobs) < len(hashes) && size < blobsBytes; {
		blob, err := s.Blob(ctx, hashes[len(blobs)])
		if err != nil && len(blobs) == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		blobs, size = append(blobs, blob), size+len(blob)
	}
	return blobs, nil
}

func (s *Store) localBlob(hash string) ([]byte, error) {
	if sum, ok := parseHash(hash); ok {
		if data, err := s.log.Blob(sum); err == nil || fault.KindOf(err) == fault.Unavailable {
			return data, err
		}
	}
	return s.ledger.Attachment(hash)
}

// Arrival is the latest time at which a blob can have been put through another replica.
func (s *Store) Arrival(hash string) time.Time {
	sum, _ := parseHash(hash)
	return s.log.Arrival(sum)
}

// MissingBlobs returns those of the hashes that the journal does not hold.
func (s *Store) MissingBlobs(ctx context.Context, hashes []string) ([]string, error) {
	if err := s.log.Barrier(ctx); err != nil {
		return nil, err
	}
	missing := []string{}
	for _, hash := range hashes {
		if sum, ok := parseHash(hash); !ok || !s.log.HasBlob(sum) {
			missing = append(missing, hash)
		}
	}
	return missing, nil
}

// FindBlobs returns the hashes of the blobs that match. It reads them all.
func (s *Store) FindBlobs(match func(blob []byte) bool) (hashes []string, err error) {
	sums, err := s.log.FindBlobs(match)
	for _, sum := range sums {
		hashes = append(hashes, hex.EncodeToString(sum[:]))
	}
	return hashes, err
}

// PutBlobs returns once a majority holds the blobs. Even those that are there already
// go through the log, so that every replica knows of their Arrival.
func (s *Store) PutBlobs(ctx context.Context, blobs [][]byte) error {
	if err := checkSizes(blobs); err != nil {
		return err
	}
	if err := s.log.Barrier(ctx); err != nil {
		return err
	}
	return s.log.PutBlobs(ctx, blobs)
}

func checkSizes(blobs [][]byte) error {
	for _, blob := range blobs {
		if len(blob) > MaxBlobBytes {
			return fault.BadInputf("a blob has %d bytes, and the limit is %d", len(blob), MaxBlobBytes)
		}
	}
	return nil
}

func (s *Store) putMissing(ctx context.Context, blobs [][]byte) error {
	if err := checkSizes(blobs); err != nil {
		return err
	}
	var fresh [][]byte
	for _, blob := range blobs {
		missing, err := s.log.Vouch(ctx, [][32]byte{sha256.Sum256(blob)})
		if err != nil {
			return err
		} else if len(missing) > 0 {
			fresh = append(fresh, blob)
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	return s.log.PutBlobs(ctx, fresh)
}

// WriteWith is Write for a command that needs blobs: some that come with it, and some that
// were uploaded before. It takes effect only if no deletion has dropped any of them.
func (s *Store) WriteWith(ctx context.Context, command Command, blobs [][]byte, uploaded [][32]byte) (Run, error) {
	for {
		deletions := len(s.ledger.Deletions())
		command.Deletions = &deletions
		if err := s.putMissing(ctx, blobs); err != nil {
			return Run{}, err
		}
		var run Run
		err := s.checkHeld(ctx, uploaded)
		if err == nil {
			run, err = s.Write(ctx, command)
		}
		outdated := errors.Is(err, ErrStale) || errors.Is(err, ErrNoBlob)
		if !outdated || len(s.ledger.Deletions()) == deletions {
			return run, err
		}
	}
}

func (s *Store) checkHeld(ctx context.Context, blobs [][32]byte) error {
	missing, err := s.log.Vouch(ctx, blobs)
	if err == nil && len(missing) > 0 {
		return noSuchBlob(hex.EncodeToString(missing[0][:]))
	}
	return err
}
