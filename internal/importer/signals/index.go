package signals

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/memory"
)

// An index finds a source by 96 bits of its name's hash. With millions of sources, reading a log is mostly waiting for
// the index's memory. This waits once for a name, where a map waits two or three times, and it grows in one sweep.
type index []slot

type slot struct {
	high uint64
	low  uint32
	// after is one more than the source's place, and zero in a free slot.
	after int32
}

// slotFor returns the slot that has a name, or else the free one for it.
func (x index) slotFor(high uint64, low uint32) *slot {
	for at, _ := bits.Mul64(high, uint64(len(x))); ; at++ {
		if s := &x[at&uint64(len(x)-1)]; s.after == 0 || s.high == high && s.low == low {
			return s
		}
	}
}

func (x index) find(hash xxh3.Uint128) (source int32, found bool) {
	if len(x) == 0 {
		return -1, false
	}
	after := x.slotFor(hash.Hi, uint32(hash.Lo)).after
	return after - 1, after != 0
}

// with adds the next source. Like append, it may reuse the index's memory.
func (x index) with(hash xxh3.Uint128, source int32) index {
	if 3*int(source) >= 2*len(x) {
		grown := index(memory.Fresh[slot](max(2*len(x), 16)))
		for _, s := range x {
			if s.after != 0 {
				*grown.slotFor(s.high, s.low) = s
			}
		}
		x = grown
	}
	*x.slotFor(hash.Hi, uint32(hash.Lo)) = slot{hash.Hi, uint32(hash.Lo), source + 1}
	return x
}

// An Index finds some of a log's sources.
type Index struct{ sources index }

// Index returns one of the sources whose signals pass a test.
func (l *Log) Index(passes func([]Signal) bool) Index {
	wanted, count := make([]bool, len(l.Sources)), 0
	for i := range wanted {
		if passes(l.Of(i)) {
			wanted[i] = true
			count++
		}
	}
	if 2*count > len(wanted) {
		return Index{l.sources}
	}
	some := index(memory.Fresh[slot](2 << bits.Len(uint(count))))
	for _, s := range l.sources {
		if s.after != 0 && wanted[s.after-1] {
			*some.slotFor(s.high, s.low) = s
		}
	}
	return Index{some}
}

// Find returns the place among the log's Sources of a name that is spelt as population.PlainID would.
// It may find one that has not passed the test.
func (x Index) Find(name string) (i int, found bool) {
	place, found := x.sources.find(xxh3.HashString128(name))
	return int(place), found
}
