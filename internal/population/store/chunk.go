package store

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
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
// The columns from value.ObservedAt on are left out if they and all after them are empty.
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

// The coders that a process shares.
var (
	Compressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<18),
			zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false))
		return encoder // only bad options fail
	})
	Decompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxChunkBytes))
		return decoder
	})
)

// IsChunk reports whether some stored bytes begin as a chunk does.
func IsChunk(stored []byte) bool {
	const zstdMagic = "\x28\xb5\x2f\xfd"
	return len(stored) > 0 && stored[0] >= 1 && stored[0] <= NewestFormat &&
		bytes.HasPrefix(stored[1:], []byte(zstdMagic))
}

// A Row is one resolver of an inventory.
type Row struct {
	ID, Group string
	// Cells is what value.Encoder wrote for its fields.
	Cells string
	// Place is its position in its chunk of the inventory.
	Place int32
}

// packer holds the memory that packing or unpacking one chunk after another reuses.
type packer struct {
	columns Columns
	// seen finds each column's picks by the hash of their value.
	seen [value.FieldCount][seenSlots]uint16
	ids  []string
	// copied has each column's pick for those of a Builder's source.
	copied [value.FieldCount][]uint16
	// raw holds the bytes that have yet to be compressed into stored. Without a format in that, none are.
	raw, stored []byte
}

// seenSlots is a power of two, with room for twice the values that a column can have.
const seenSlots = 4096

var packers = sync.Pool{New: func() any { return new(packer) }}

// Cut splits sorted rows into chunks. Where one ends depends on the ids and not on their
// positions, so after a row that was added or removed the cuts soon fall where they did before.
func Cut[R any](rows []R, id func(*R) string) (chunks [][]R) {
	const fewestRows, oneIn = 500, 512
	for len(rows) > 0 {
		n := min(fewestRows, len(rows))
		for n < min(MaxRows, len(rows)) && xxh3.HashString(id(&rows[n]))%oneIn != 0 {
			n++
		}
		chunks, rows = append(chunks, rows[:n]), rows[n:]
	}
	return chunks
}

// Pack returns the chunk that holds some sorted rows. It first shows their columns to survey, which must not keep them.
func Pack(rows []Row, survey func(*Columns)) []byte {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.fillColumns(rows)
	survey(&p.columns)

	p.raw, p.stored = p.raw[:0], append(p.stored[:0], Format)
	p.ids = p.ids[:0]
	for i := range rows {
		p.ids = append(p.ids, rows[i].ID)
	}
	p.addTexts(p.ids)
	p.addPlaces(rows)
	columns := p.columns[:]
	for len(columns) > value.ObservedAt && len(columns[len(columns)-1].Values) == 0 {
		columns = columns[:len(columns)-1]
	}
	for i := range columns {
		p.addColumn(&columns[i])
	}
	return p.finish()
}

func (p *packer) finish() []byte { return slices.Clone(Compressor().EncodeAll(p.raw, p.stored)) }

// No frame ends within a section, so the first n frames hold at least the first n sections.
const (
	sectionsBeforeColumns = 5
	sectionsInColumn      = 3
	allFrames             = -1
)

// firstFrames cuts a chunk after some frames. It leaves one whole that has a frame of several blocks among those.
func firstFrames(stored []byte, frames int) []byte {
	const blockHeaderBytes = 3
	end := 1
	for range frames {
		var h zstd.Header
		if end >= len(stored) || h.Decode(stored[end:]) != nil || !h.FirstBlock.Last || h.HasCheckSum {
			return stored
		}
		end += h.HeaderSize + blockHeaderBytes + h.FirstBlock.CompressedSize
	}
	return stored[:min(end, len(stored))]
}

// endSection ends a frame, unless it would be too short to pay for its table.
// Each has a code of its own, and sections differ in which bytes are common.
func (p *packer) endSection() {
	const shortestFrame = 500
	if len(p.raw) >= shortestFrame && len(p.stored) > 0 {
		p.raw, p.stored = p.raw[:0], Compressor().EncodeAll(p.raw, p.stored)
	}
}

func (p *packer) addPlaces(rows []Row) {
	groups := map[string]int64{}
	for i := range rows {
		if i == 0 || rows[i].Group != rows[i-1].Group {
			groups[rows[i].Group] = 0
		}
	}
	p.raw = binary.AppendVarint(p.raw, int64(len(groups)))
	for i, name := range slices.Sorted(maps.Keys(groups)) {
		p.raw, groups[name] = value.AppendText(p.raw, name), int64(i)
	}
	p.endSection()
	for i := range rows {
		p.raw = binary.AppendVarint(p.raw, groups[rows[i].Group])
	}
	p.endSection()
	var previous int32
	for i := range rows {
		p.raw, previous = binary.AppendVarint(p.raw, int64(rows[i].Place-previous)), rows[i].Place
	}
	p.endSection()
}

func (p *packer) addColumn(c *Column) {
	p.raw = binary.AppendVarint(p.raw, int64(len(c.Values)))
	if len(c.Values) == 0 {
		return
	}
	p.addTexts(c.Values)
	var used uint16
	for _, pick := range c.Picks {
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
	p.raw, err = Decompressor().DecodeAll(stored[1:], p.raw[:0])
	return string(p.raw), err
}

func (p *packer) clearColumns(rows int) {
	for f := range p.columns {
		c := &p.columns[f]
		if len(c.Values) > 0 {
			clear(p.seen[f][:])
		}
		c.Values, c.Picks = c.Values[:0], append(c.Picks[:0], make([]uint16, rows)...)
	}
}

func (p *packer) fillColumns(rows []Row) {
	p.clearColumns(len(rows))
	for i := range rows {
		for f, value := range value.Cells(rows[i].Cells) {
			p.columns[f].Picks[i] = p.pickFor(f, value)
		}
	}
}

// pickFor finds a value in a column, or adds it.
func (p *packer) pickFor(field int, value string) uint16 {
	c := &p.columns[field]
	for slot := xxh3.HashString(value); ; slot++ {
		pick := &p.seen[field][slot%seenSlots]
		if *pick == 0 {
			c.Values = append(c.Values, value)
			*pick = uint16(len(c.Values))
			return *pick
		}
		if c.Values[*pick-1] == value {
			return *pick
		}
	}
}
