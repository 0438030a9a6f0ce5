package overload

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"halvard.example/rollcall/internal/base/varint"
)

// Like resolvers have like rates, so compressing halves a count. Neither constructor can fail with these options.
var (
	compressors = sync.Pool{New: func() any {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<17),
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true))
		return compressor
	}}
	decompressor, _ = zstd.NewReader(nil)
)

// Append appends the count for another process. It is never stored.
func (c *Count) Append(data []byte) []byte {
	compressor, _ := compressors.Get().(*zstd.Encoder)
	defer compressors.Put(compressor)
	var compressed bytes.Buffer // It takes every write.
	compressor.Reset(&compressed)
	_, _ = compressor.Write(c.encode())
	_ = compressor.Close()
	return append(appendUints(data, uint64(compressed.Len())), compressed.Bytes()...)
}

func (c *Count) encode() []byte {
	c = c.sorted()
	c.tidy()
	data := appendUints(nil, uint64(c.unknown), uint64(len(c.sources)))
	for i, s := range c.sources {
		for _, n := range s.numbers() {
			data = appendUints(data, uint64(n))
		}
		data = appendChanges(data, c.levels[i])
	}
	if len(c.series) > 0 {
		c.batches = append(c.batches, pack(c.series, len(c.sources)))
	}
	data = appendUints(data, uint64(len(c.batches)))
	for _, b := range c.batches {
		data = appendUints(data, uint64(len(b.sources)))
		for _, s := range b.sources {
			data = appendUints(data, uint64(s))
		}
		data = append(appendUints(data, uint64(len(b.data))), b.data...)
	}
	return data
}

func appendChanges(data []byte, changes []change) []byte {
	data = appendUints(data, uint64(len(changes)))
	var last int32
	for _, c := range changes {
		// A byte says which numbers follow, since most are zero.
		data = append(appendUints(data, uint64(c.at-last)), 0)
		present := len(data) - 1
		for i, n := range c.numbers() {
			if *n != 0 {
				data[present] |= 1 << i
				data = appendInts(data, int64(*n))
			}
		}
		last = c.at
	}
	return data
}

func readChanges(in *varint.Reader[[]byte]) []change {
	changes := make([]change, in.Count())
	var at int32
	for i := range changes {
		at += int32(in.Uint())
		changes[i].at = at
		present := in.Byte()
		for k, n := range changes[i].numbers() {
			if present&(1<<k) != 0 {
				*n = Rate(in.Int())
			}
		}
	}
	return changes
}

// A batch is series as they travel. They stay so until they are used, since there can be millions.
type batch struct {
	data []byte
	// sources holds the count's number for each source that data names.
	sources []int32
}

// pack takes series that are in order.
func pack(all []series, sources int) (b batch) {
	for s := range sources {
		b.sources = append(b.sources, int32(s))
	}
	const usualBytes = 10
	b.data = make([]byte, 0, usualBytes*len(all))
	var last int32
	for _, s := range all {
		b.data = appendUints(b.data, uint64(s.first-last), uint64(s.source), uint64(s.every)<<roleBits|uint64(s.role))
		b.data, last = appendInts(b.data, int64(s.end-s.first), s.count, s.restarts), s.first
	}
	return b
}

func (b batch) renumbered(numbers []int32) batch {
	b.sources = slices.Clone(b.sources)
	for i, s := range b.sources {
		b.sources[i] = numbers[s]
	}
	return b
}

// read yields each series, and reports whether it came to the end with all of them sound.
func (b batch) read(yield func(series) bool) bool {
	in, first := varint.Reader[[]byte]{Rest: b.data}, int32(0)
	for len(in.Rest) > 0 {
		first += int32(in.Uint())
		source, every := in.UpTo(int64(in.Uint()), len(b.sources)-1), in.Uint()
		s := series{first: first, every: int32(every >> roleBits), role: role(every % (1 << roleBits))}
		s.end = first + int32(in.Int())
		s.count, s.restarts = in.Int(), in.Int()
		if in.Damaged {
			return false
		}
		s.source = b.sources[source]
		if !yield(s) {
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

var errDamagedCount = errors.New("damaged count of load")

// ReadCount reads what Append wrote.
func ReadCount(in *varint.Reader[[]byte]) (*Count, error) {
	data, err := decompressor.DecodeAll(in.Take(int64(in.Uint())), nil)
	if err != nil {
		return nil, errDamagedCount
	}
	return decodeCount(&varint.Reader[[]byte]{Rest: data})
}

func decodeCount(in *varint.Reader[[]byte]) (*Count, error) {
	c := &Count{unknown: Rate(in.Uint())}
	for range in.Count() {
		var numbers sourceNumbers
		for i := range numbers {
			numbers[i] = int32(in.UpTo(int64(in.Uint()), 1<<31-2))
		}
		number := c.number(sourceOf(numbers))
		c.levels[number] = readChanges(in)
	}
	for range in.Count() {
		b := batch{sources: make([]int32, in.Count())}
		for i := range b.sources {
			b.sources[i] = int32(in.UpTo(int64(in.Uint()), len(c.sources)-1))
		}
		b.data = slices.Clone(in.Take(int64(in.Uint())))
		if !b.read(func(series) bool { return true }) {
			return nil, errDamagedCount
		}
		c.batches = append(c.batches, b)
	}
	if !in.Done() {
		return nil, errDamagedCount
	}
	return c, nil
}
