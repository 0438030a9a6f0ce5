package verdictblock

import (
	"encoding/binary"
	"math/bits"

	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/verdict"
)

// heads remembers how the records of a block begin. There are few ways, and most records have nothing after their
// head but a failure's two times.
type heads [64]head

type head struct {
	// bytes is the head as a little-endian number, which mask covers. An unused one has no mask.
	bytes, mask uint32
	record      verdict.Record
}

// maskAt covers the head that a word begins with, if its flags and its keys take a byte each.
func maskAt(word uint32) uint32 {
	length := 2 + word/atRisk&1
	if verdict.Verdict(word&verdictBits) != verdict.Validates {
		length++
	}
	return 1<<(8*length) - 1
}

func (h *heads) slot(bytes uint32) *head { return &h[bytes*0x9e3779b1>>26] }

// note takes a record with all its bytes.
func (h *heads) note(stored []byte, r *verdict.Record) {
	var room [4]byte
	copy(room[:], stored)
	const unusual = laterCauses | 0x8080
	if word := binary.LittleEndian.Uint32(room[:]); word&unusual == 0 {
		mask := maskAt(word)
		*h.slot(word & mask) = head{word & mask, mask, *r}
	}
}

// readKnown fills records up to the first whose head is new, or that is near the end, and returns their number.
func (h *heads) readKnown(in *varint.Reader[[]byte], records []verdict.Record) (n int) {
	rest := in.Rest
	for ; n < len(records) && len(rest) >= 4; n++ {
		word := binary.LittleEndian.Uint32(rest)
		mask := maskAt(word)
		known := h.slot(word & mask)
		if known.mask != mask || known.bytes != word&mask {
			break
		}
		r, length := &records[n], bits.Len32(mask)/8
		*r = known.record
		if r.Verdict == verdict.Fails {
			first, a := binary.Uvarint(rest[length:])
			seconds, b := binary.Uvarint(rest[length+max(a, 0):])
			if a <= 0 || b <= 0 {
				break
			}
			r.FirstFailure, r.SecondsFailing = int64(first), int64(seconds)
			length += a + b
		}
		rest = rest[length:]
	}
	in.Rest = rest
	return n
}
