package overload

import (
	"encoding/binary"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/varint"
)

// Append appends the census for another process. It is never stored.
func (c *Census) Append(data []byte) []byte {
	c = c.sorted()
	c.tidy()
	data = appendUints(data, uint64(len(c.classes)))
	for i, class := range c.classes {
		for _, n := range class.numbers() {
			data = appendUints(data, uint64(n))
		}
		data = appendUints(data, uint64(len(c.levels[i])-1))
		last := -1
		for bin, change := range c.levels[i] {
			if change != (level{}) {
				data = appendInts(appendUints(data, uint64(bin-last)), int64(change.members), int64(change.restarts), int64(change.queries))
				last = bin
			}
		}
		data = append(data, 0)
	}
	if len(c.series) > 0 {
		c.batches = append(c.batches, pack(c.series, len(c.classes)))
	}
	data = appendUints(data, uint64(len(c.batches)))
	for _, b := range c.batches {
		data = appendUints(data, uint64(len(b.classes)))
		for _, class := range b.classes {
			data = appendUints(data, uint64(class))
		}
		data = append(appendUints(data, uint64(len(b.data))), b.data...)
	}
	return data
}

// A batch is series as they travel. They stay so until Solve, since there are millions, and it keeps few.
type batch struct {
	data []byte
	// classes holds the census's number for each class that data names.
	classes []int32
}

// pack takes series that are in order.
func pack(all []series, classes int) (b batch) {
	for class := range classes {
		b.classes = append(b.classes, int32(class))
	}
	var last series
	for _, s := range all {
		b.data = appendUints(b.data, uint64(s.first-last.first), uint64(s.every), uint64(s.end), uint64(s.class))
		b.data, last = appendInts(b.data, s.count, int64(s.restarts)), s
	}
	return b
}

func (b batch) renumbered(numbers []int32) batch {
	b.classes = slices.Clone(b.classes)
	for i, class := range b.classes {
		b.classes[i] = numbers[class]
	}
	return b
}

// read yields each series, and reports whether it came to the end with all of them sound.
func (b batch) read(yield func(series) bool) bool {
	in, first := varint.Reader[[]byte]{Rest: b.data}, int32(0)
	for len(in.Rest) > 0 {
		first += int32(in.Uint())
		s := series{first: first, every: int32(in.Uint()), end: int32(in.Uint())}
		class := in.UpTo(int64(in.Uint()), len(b.classes)-1)
		if s.count, s.restarts = in.Int(), Rate(in.Int()); in.Damaged {
			return false
		}
		if s.class = b.classes[class]; !yield(s) {
			return false
		}
	}
	return true
}

func appendInts(data []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		data = binary.AppendVarint(data, n)
	}
	return data
}

var errDamagedCensus = errors.New("damaged census")

// mostBins is more than the calendar of any plan has.
const mostBins = 1 << 13

// ReadCensus reads what Append wrote.
func ReadCensus(in *varint.Reader[[]byte]) (*Census, error) {
	c := new(Census)
	for range in.Count() {
		var numbers classNumbers
		for i := range numbers {
			numbers[i] = int32(in.Uint())
		}
		number := c.number(classOf(numbers), in.UpTo(int64(in.Uint()), mostBins))
		levels := c.levels[number]
		for bin, gap := uint64(0), in.Uint(); gap > 0; gap = in.Uint() {
			bin += gap
			levels[in.UpTo(int64(bin-1), len(levels)-1)] = level{Rate(in.Int()), Rate(in.Int()), Rate(in.Int())}
		}
	}
	for range in.Count() {
		b := batch{classes: make([]int32, in.Count())}
		for i := range b.classes {
			b.classes[i] = int32(in.UpTo(int64(in.Uint()), len(c.classes)-1))
		}
		if b.data = slices.Clone(in.Take(int64(in.Uint()))); !b.read(func(series) bool { return true }) {
			return nil, errDamagedCensus
		}
		c.batches = append(c.batches, b)
	}
	if in.Damaged {
		return nil, errDamagedCensus
	}
	return c, nil
}
