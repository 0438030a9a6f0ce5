package overload

import (
	"encoding/binary"
	"errors"

	"halvard.example/rollcall/internal/base/varint"
)

// Append appends the census for another process. Equal counts give equal bytes. It is never stored.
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
	data = appendUints(data, uint64(len(c.series)))
	var last series
	for _, s := range c.series {
		data = appendUints(data, uint64(s.first-last.first), uint64(s.every), uint64(s.end), uint64(s.class))
		data, last = appendInts(data, s.count, int64(s.restarts)), s
	}
	return data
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
	c.series = make([]series, in.Count())
	var first int32
	for i := range c.series {
		first += int32(in.Uint())
		s := series{first: first, every: int32(in.Uint()), end: int32(in.Uint()), class: int32(in.Uint()), count: in.Int(), restarts: Rate(in.Int())}
		if c.series[i] = s; s.class < 0 || int(s.class) >= len(c.classes) {
			return nil, errDamagedCensus
		}
	}
	if in.Damaged {
		return nil, errDamagedCensus
	}
	return c, nil
}
