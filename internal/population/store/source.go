// Package store keeps an inventory as blobs that are named by their hash: chunks of the rows that were registered,
// and layers of the facts that updates have added. No blob is ever changed.
package store

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/population/value"
)

// Format is the version of the blobs. In format 1 a chunk was exactly a shard, format 2 had no facts, format 3 did
// not tell which row gave a fact, and format 4 had no "stated" and no facts of doubt.
const Format = 5

// NewestFormat is that of a sheet in which some fact has a sender. No other blob has changed since Format.
const NewestFormat = 6

// MaxRows is the most rows in a chunk.
const MaxRows = 2000

// Hash is the SHA-256 of a chunk's stored bytes.
type Hash [sha256.Size]byte

// MarshalText writes the hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return hex.ErrLength
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Source returns a chunk's stored bytes. It must be safe for concurrent use.
type Source interface {
	Chunk(hash [sha256.Size]byte) ([]byte, error)
}

// A Remote is a Source that gains by being told what it will be asked for.
type Remote interface {
	Source
	// Expect does not wait.
	Expect(hash [sha256.Size]byte)
}

// Func makes a function a Source.
type Func func(hash [sha256.Size]byte) ([]byte, error)

// Chunk calls f.
func (f Func) Chunk(hash [sha256.Size]byte) ([]byte, error) { return f(hash) }

// Chunks is a Source in memory.
type Chunks map[[sha256.Size]byte][]byte

// Chunk returns the chunk with that hash.
func (c Chunks) Chunk(hash [sha256.Size]byte) ([]byte, error) {
	data, ok := c[hash]
	if !ok {
		return nil, fmt.Errorf("chunk %x of the inventory is missing", hash[:8])
	}
	return data, nil
}

// Over returns a source that has these chunks, and those of another.
func (c Chunks) Over(other Source) Source {
	return Func(func(hash [sha256.Size]byte) ([]byte, error) {
		if data, ok := c[hash]; ok {
			return data, nil
		}
		return other.Chunk(hash)
	})
}

// blob returns the stored bytes of one that this release can read.
func blob(from Source, hash Hash) ([]byte, error) {
	stored, err := from.Chunk(hash)
	switch {
	case err != nil:
		return nil, err
	case sha256.Sum256(stored) != hash:
		return nil, fmt.Errorf("chunk %x of the inventory does not match its hash", hash[:8])
	case len(stored) == 0:
		return nil, value.Damaged()
	case stored[0] > NewestFormat:
		return nil, NewerFormat(int(stored[0]))
	}
	return stored, nil
}

// fetch returns a cursor at what a blob holds, and the blob's format. What lies beyond some frames may be left out.
func fetch(from Source, hash Hash, frames int) (in value.Cursor, format byte, err error) {
	stored, err := blob(from, hash)
	if err != nil {
		return in, 0, err
	}
	if frames != allFrames && stored[0] >= 3 {
		stored = firstFrames(stored, frames)
	}
	raw, err := decompress(stored)
	if err != nil {
		return in, 0, value.Damaged()
	}
	return value.CursorAt(raw), stored[0], nil
}

// NewerFormat is the error for data of a later release.
func NewerFormat(format int) *fault.Error {
	return fault.BadInputf("the population is stored in format %d, and this program reads format %d", format,
		NewestFormat).WithFix("use a newer release")
}
