package population

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A chunk is its format's version in one byte, followed by a zstd frame of:
//
//	the id, group and row number of each row
//	for each field, its distinct values and then which of them each row has
//
// The columns from fieldObservedAt on are left out if they and all after them are empty.
// Most columns have few distinct values, and each is bound only once.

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

// column is one field of a chunk's rows.
type column struct {
	values []string
	// picks is 0 for a row without a value, and otherwise one more than its position in values.
	picks []uint16
}

// packer holds the memory that packing one chunk after another reuses.
type packer struct {
	columns [fieldCount]column
	seen    [fieldCount]map[string]uint16
	raw     []byte
}

var packers = sync.Pool{New: func() any { return new(packer) }}

// pack stores rows whose groups are among the sorted groupNames.
func pack(rows []row, groupNames []string) (Chunk, []byte) {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.fillColumns(rows)

	out := p.raw[:0]
	for _, r := range rows {
		out = appendText(out, r.id)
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
		Hash: sha256.Sum256(stored), FirstID: strings.Clone(rows[0].id), Rows: len(rows), Users: p.columns[fieldUsers].users(),
		Assumed: countAssumed(rows, &p.columns[fieldAssumed]),
	}, stored
}

func (p *packer) fillColumns(rows []row) {
	for f := range p.columns {
		c := &p.columns[f]
		c.values, c.picks = c.values[:0], append(c.picks[:0], make([]uint16, len(rows))...)
		if clear(p.seen[f]); p.seen[f] == nil {
			p.seen[f] = map[string]uint16{}
		}
	}
	for i, r := range rows {
		for f, value := range cells(r.cells) {
			c := &p.columns[f]
			if c.picks[i] = p.seen[f][value]; c.picks[i] == 0 {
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

// table is a chunk in memory.
type table struct {
	ids     []string
	groups  []int32
	numbers []int32
	// columns is the part that bind reads.
	columns string

	*program
	recipes []recipe
}

// open fetches a chunk and reads who is in it.
func (r *Roster) open(c Chunk) (*table, error) {
	stored, err := r.chunks.Chunk(c.Hash)
	switch {
	case err != nil:
		return nil, err
	case sha256.Sum256(stored) != c.Hash:
		return nil, fmt.Errorf("chunk %x of the inventory does not match its hash", c.Hash[:8])
	case len(stored) == 0 || c.Rows < 1 || c.Rows > ShardSize:
		return nil, damaged()
	case stored[0] > Format:
		return nil, newerFormat(int(stored[0]))
	}
	raw, err := decompressor().DecodeAll(stored[1:], nil)
	in := cursorAt(string(raw))
	in.Damaged = err != nil
	t := &table{ids: make([]string, c.Rows), groups: make([]int32, c.Rows), numbers: make([]int32, c.Rows)}
	for i := range t.ids {
		t.ids[i] = in.text()
		in.Damaged = in.Damaged || i > 0 && t.ids[i-1] >= t.ids[i]
	}
	number := 0
	for i := range t.ids {
		t.groups[i] = int32(in.upTo(len(r.groups) - 1))
		number += in.upTo(r.total - r.generated - 1 - number)
		t.numbers[i] = int32(number)
	}
	if in.Damaged || t.ids[0] != c.FirstID {
		return nil, damaged()
	}
	t.columns = in.Rest
	return t, nil
}

// bind gives each row of an open chunk its recipe.
func (r *Roster) bind(t *table) error {
	b, in := newBinder(r), cursorAt(t.columns)
	b.terms = slices.Grow(b.terms, len(t.columns)/4)
	t.program, t.recipes = b.program, make([]recipe, len(t.ids))
	refs := make([]ref, 0, len(t.ids)+1)
	for f := 0; f < fieldObservedAt || f < fieldCount && in.Rest != ""; f++ {
		count := in.upTo(len(t.ids))
		values := in
		for range count {
			in.text()
		}
		// Values come in the order of their first use, so each is bound at the first row that has it.
		refs = append(refs[:0], 0)
		for i := 0; i < len(t.ids) && count > 0; i++ {
			pick := in.upTo(min(count, len(refs)))
			if pick == len(refs) {
				bound, flaw := b.cell(f, values.text())
				if flaw != nil {
					return flaw.of(r.generated+int(t.numbers[i]), t.ids[i])
				}
				refs = append(refs, bound)
			}
			t.recipes[i][f] = refs[pick]
		}
	}
	if !in.Done() {
		return damaged()
	}
	return nil
}
