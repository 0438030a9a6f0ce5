//go:build linux

package rig

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// A Flip chooses a bit in one page of a replica's file, or none.
type Flip func(page []byte, random *rand.Rand) (bit int, ok bool)

// The layout of a page in a bbolt file.
const pageSize, kindAt, countAt, leaf = 4096, 8, 10, 2

// Flips holds the kinds of damage. A checksum covers only a record, so two of them aim at what lies between.
var Flips = map[string]Flip{
	"anywhere":    func(_ []byte, random *rand.Rand) (int, bool) { return random.IntN(8 * pageSize), true },
	"in the tree": func(_ []byte, random *rand.Rand) (int, bool) { return random.IntN(8 * 64), true },
	"that hides a record": func(page []byte, _ *rand.Rand) (int, bool) {
		count := binary.NativeEndian.Uint16(page[countAt:])
		return 8 * countAt, page[kindAt] == leaf && count > 1 && count%2 == 1
	},
}

// FlipBits damages one in so many pages under a running replica, which may end from then on.
// The function that it returns replaces the replica, and complains if that had ended without naming the damage.
func (r Replica) FlipBits(flip Flip, oneIn int, random *rand.Rand) (replace func()) {
	r.node.killed.Store(true)
	logged := len(r.node.readLog())
	resume := r.Pause()
	r.cluster.problem(flipBits(r.file(), flip, oneIn, random))
	resume()
	return func() {
		ended := r.Ended()
		kill(r.node)
		said := r.node.readLog()[logged:]
		if bytes.Contains(said, []byte("\ngoroutine ")) || ended && !bytes.Contains(said, []byte("is damaged")) {
			r.cluster.problem(fmt.Errorf("%s crashed on a damaged file; see %s", r.Name, r.node.log))
		}
		r.Wipe()
	}
}

// Ended reports whether it has ended by itself.
func (n Node) Ended() bool {
	select {
	case <-n.node.ended:
		return true
	default:
		return false
	}
}

func (r Replica) file() string { return filepath.Join(r.node.data, "journal.db") }

func flipBits(path string, flip Flip, oneIn int, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	for at := 0; err == nil && at+pageSize <= len(data); at += pageSize {
		if bit, ok := flip(data[at:at+pageSize], random); ok && random.IntN(oneIn) == 0 {
			_, err = file.WriteAt([]byte{data[at+bit/8] ^ 1<<(bit%8)}, int64(at+bit/8))
		}
	}
	return errors.Join(err, file.Close())
}
