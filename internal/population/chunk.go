package population

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/population/value"
)

// A chunk is its format's version in one byte, followed by zstd frames that together hold:
//
//	the ids of the rows, as in texts.go
//	the names of the rows' groups
//	each row's group, and its position in the inventory's chunk that holds its id
//	for each field, its distinct values in the order of their first use, and then which of them each row has
//
// The columns from fieldObservedAt on are left out if they and all after them are empty.
// Most columns have few distinct values, and each is bound only once.
// Saving an inventory is mostly waiting for the replicas' disks, so chunks are worth keeping small.
//
// Nothing in a chunk depends on rows far from its own, so populations that differ a little share most chunks.
// Format 1 has no names, and gives positions among all the population's groups and rows instead.

// A row's value is stored as its pick plus one, or as one of these. Format 1 stores the pick.
const (
	noValue = iota
	nextValue
)

const maxChunkBytes = 256 << 20

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<18),
			zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false))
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
	columns [value.FieldCount]column
	// seen finds each column's picks by the hash of their value.
	seen [value.FieldCount][seenSlots]uint16
	ids  []string
	// raw holds the bytes that have yet to be compressed into stored.
	raw, stored []byte
}

// seenSlots is a power of two, with room for twice the values that a column can have.
const seenSlots = 4096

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

	p.raw, p.stored = p.raw[:0], append(p.stored[:0], Format)
	p.ids = p.ids[:0]
	for i := range rows {
		p.ids = append(p.ids, rows[i].id)
	}
	p.addTexts(p.ids)
	p.addPlaces(rows)
	columns := p.columns[:]
	for len(columns) > value.ObservedAt && len(columns[len(columns)-1].values) == 0 {
		columns = columns[:len(columns)-1]
	}
	earliest := value.Undated
	for i := range columns {
		p.addColumn(&columns[i])
		columns[i].addTimes(i, &earliest)
	}
	stored := slices.Clone(compressor().EncodeAll(p.raw, p.stored))
	return Chunk{
		Hash: sha256.Sum256(stored), FirstID: strings.Clone(rows[0].id), Rows: len(rows),
		Users: p.columns[value.Users].users(), Earliest: &earliest,
		Assumed: countAssumed(rows, &p.columns[value.Assumed]),
	}, stored
}

// endSection ends a frame, unless it would be too short to pay for its table.
// Each has a code of its own, and sections differ in which bytes are common.
func (p *packer) endSection() {
	const shortestFrame = 500
	if len(p.raw) >= shortestFrame {
		p.raw, p.stored = p.raw[:0], compressor().EncodeAll(p.raw, p.stored)
	}
}

func (p *packer) addPlaces(rows []row) {
	groups := map[string]int64{}
	for i := range rows {
		if i == 0 || rows[i].group != rows[i-1].group {
			groups[rows[i].group] = 0
		}
	}
	p.raw = binary.AppendVarint(p.raw, int64(len(groups)))
	for i, name := range slices.Sorted(maps.Keys(groups)) {
		p.raw, groups[name] = value.AppendText(p.raw, name), int64(i)
	}
	p.endSection()
	for i := range rows {
		p.raw = binary.AppendVarint(p.raw, groups[rows[i].group])
	}
	p.endSection()
	var previous int32
	for i := range rows {
		p.raw, previous = binary.AppendVarint(p.raw, int64(rows[i].number-previous)), rows[i].number
	}
	p.endSection()
}

func (p *packer) addColumn(c *column) {
	p.raw = binary.AppendVarint(p.raw, int64(len(c.values)))
	if len(c.values) == 0 {
		return
	}
	p.addTexts(c.values)
	var used uint16
	for _, pick := range c.picks {
		code := int64(pick) + 1
		if pick == 0 {
			code = noValue
		} else if pick > used {
			code, used = nextValue, pick
		}
		p.raw = binary.AppendVarint(p.raw, code)
	}
	p.endSection()
}

// decompress returns what a chunk's frames hold.
func decompress(stored []byte) (raw string, err error) {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.raw, err = decompressor().DecodeAll(stored[1:], p.raw[:0])
	return string(p.raw), err
}

func (p *packer) fillColumns(rows []row) {
	for f := range p.columns {
		c := &p.columns[f]
		if len(c.values) > 0 {
			clear(p.seen[f][:])
		}
		c.values, c.picks = c.values[:0], append(c.picks[:0], make([]uint16, len(rows))...)
	}
	for i := range rows {
		for f, value := range value.Cells(rows[i].cells) {
			p.columns[f].picks[i] = p.pickFor(f, value)
		}
	}
}

// pickFor finds a value in a column, or adds it.
func (p *packer) pickFor(field int, value string) uint16 {
	c := &p.columns[field]
	for slot := xxh3.HashString(value); ; slot++ {
		pick := &p.seen[field][slot%seenSlots]
		if *pick == 0 {
			c.values = append(c.values, value)
			*pick = uint16(len(c.values))
			return *pick
		}
		if c.values[*pick-1] == value {
			return *pick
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
		written := value.CursorAt(c.values[pick-1])
		if value.Op(written.Byte()) != value.OpNumber {
			return nil
		}
		total += written.Int()
	}
	return &total
}
