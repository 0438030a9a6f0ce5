package population

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
)

// A chunk is its format's version in one byte, followed by a zstd frame of:
//
//	the id of each row
//	the names of the rows' groups
//	each row's group, and its position in the inventory's chunk that holds its id
//	for each field, its distinct values and then which of them each row has
//
// The columns from fieldObservedAt on are left out if they and all after them are empty.
// Most columns have few distinct values, and each is bound only once.
//
// Nothing in a chunk depends on rows far from its own, so populations that differ a little share most chunks.
// Format 1 has no names, and gives positions among all the population's groups and rows instead.

const maxChunkBytes = 256 << 20

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<18))
		return encoder // only bad options fail
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxChunkBytes))
		return decoder
	})
)

// IsChunk reports whether some stored bytes begin as a chunk does.
func IsChunk(stored []byte) bool {
	const zstdMagic = "\x28\xb5\x2f\xfd"
	return len(stored) > 0 && stored[0] >= 1 && stored[0] <= Format && bytes.HasPrefix(stored[1:], []byte(zstdMagic))
}

// column is one field of a chunk's rows.
type column struct {
	values []string
	// picks is 0 for a row without a value, and otherwise one more than its position in values.
	picks []uint16
}

// packer holds the memory that packing or unpacking one chunk after another reuses.
type packer struct {
	columns [fieldCount]column
	seen    [fieldCount]map[string]uint16
	raw     []byte
}

var packers = sync.Pool{New: func() any { return new(packer) }}

// cut splits sorted rows into chunks. Where one ends depends on the ids and not on their
// positions, so after a row that was added or removed the cuts soon fall where they did before.
func cut(rows []row) (chunks [][]row) {
	const fewestRows, oneIn = 500, 512
	for len(rows) > 0 {
		n := min(fewestRows, len(rows))
		for n < min(ShardSize, len(rows)) && xxh3.HashString(rows[n].id)%oneIn != 0 {
			n++
		}
		chunks, rows = append(chunks, rows[:n]), rows[n:]
	}
	return chunks
}

func pack(rows []row) (Chunk, []byte) {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.fillColumns(rows)

	out := p.raw[:0]
	var groupNames []string
	for i, r := range rows {
		out = appendText(out, r.id)
		if i == 0 || r.group != rows[i-1].group {
			groupNames = append(groupNames, r.group)
		}
	}
	slices.Sort(groupNames)
	groupNames = slices.Compact(groupNames)
	out = binary.AppendVarint(out, int64(len(groupNames)))
	for _, name := range groupNames {
		out = appendText(out, name)
	}
	previous := 0
	for _, r := range rows {
		group, _ := slices.BinarySearch(groupNames, r.group)
		out = binary.AppendVarint(binary.AppendVarint(out, int64(group)), int64(int(r.number)-previous))
		previous = int(r.number)
	}
	columns := p.columns[:]
	for len(columns) > fieldObservedAt && len(columns[len(columns)-1].values) == 0 {
		columns = columns[:len(columns)-1]
	}
	for _, c := range columns {
		out = binary.AppendVarint(out, int64(len(c.values)))
		for _, value := range c.values {
			out = appendText(out, value)
		}
		for i := 0; i < len(rows) && len(c.values) > 0; i++ {
			out = binary.AppendVarint(out, int64(c.picks[i]))
		}
	}
	p.raw = out
	stored := slices.Clone(compressor().EncodeAll(out, []byte{Format}))
	return Chunk{
		Hash: sha256.Sum256(stored), FirstID: strings.Clone(rows[0].id), Rows: len(rows),
		Users:   p.columns[fieldUsers].users(),
		Assumed: countAssumed(rows, &p.columns[fieldAssumed]),
	}, stored
}

// decompress returns what a chunk's frame holds.
func decompress(stored []byte) (raw string, err error) {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.raw, err = decompressor().DecodeAll(stored[1:], p.raw[:0])
	return string(p.raw), err
}

func (p *packer) fillColumns(rows []row) {
	for f := range p.columns {
		c := &p.columns[f]
		c.values, c.picks = c.values[:0], append(c.picks[:0], make([]uint16, len(rows))...)
		clear(p.seen[f])
		if p.seen[f] == nil {
			p.seen[f] = map[string]uint16{}
		}
	}
	for i, r := range rows {
		for f, value := range cells(r.cells) {
			c := &p.columns[f]
			c.picks[i] = p.seen[f][value]
			if c.picks[i] == 0 {
				c.values = append(c.values, value)
				c.picks[i] = uint16(len(c.values))
				p.seen[f][value] = c.picks[i]
			}
		}
	}
}

// users adds up a column of users, or returns nil if any is drawn.
func (c *column) users() *int64 {
	var total int64
	for _, pick := range c.picks {
		if pick == 0 {
			total++
			continue
		}
		value := cursorAt(c.values[pick-1])
		if op(value.Byte()) != opNumber {
			return nil
		}
		total += value.Int()
	}
	return &total
}
