package engine

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/model"
)

// Tasks and results travel only between processes of one Version, and are never stored.

// MarshalBinary encodes the task. The caller must not change the bytes.
func (t *Task) MarshalBinary() ([]byte, error) { return t.encoded() }

// UnmarshalBinary reads what MarshalBinary wrote.
func (t *Task) UnmarshalBinary(data []byte) error {
	data = slices.Clone(data)
	t.encoded = func() ([]byte, error) { return data, nil }
	return decode(data, &t.orders)
}

// A coordinator reads a step's result from each of its workers in every round of
// a storm. Setting up gob for each would take most of the round, so it has its own form.
const (
	generalForm = iota
	stepForm
)

// MarshalBinary encodes the result.
func (r *Result) MarshalBinary() ([]byte, error) {
	f := &r.findings
	if f.Step.Draws == nil {
		f.Reading.Compact()
		return encode([]byte{generalForm}, f)
	}
	numbers := []int64{int64(len(f.Covered)), int64(len(f.Step.Forecast)), int64(len(f.Step.Draws)), int64(f.Step.NextShaken), f.Step.Stirring}
	for _, covered := range f.Covered {
		numbers = append(numbers, int64(covered.From), int64(covered.To))
	}
	for moment, attempts := range f.Step.Forecast {
		numbers = append(numbers, int64(moment), attempts)
	}
	data, err := binary.Append([]byte{stepForm}, binary.LittleEndian, numbers)
	for _, draws := range f.Step.Draws {
		data = binary.LittleEndian.AppendUint64(data, uint64(len(draws)))
		for _, draw := range draws {
			data = binary.LittleEndian.AppendUint32(data, draw)
		}
	}
	return data, err
}

var errDamagedResult = errors.New("damaged result")

// UnmarshalBinary reads what MarshalBinary wrote.
func (r *Result) UnmarshalBinary(data []byte) error {
	if len(data) == 0 {
		return errDamagedResult
	}
	if data[0] == generalForm {
		return decode(data[1:], &r.findings)
	}
	f, in := &r.findings, fixedReader{rest: data[1:]}
	ranges, forecasts, lanes := in.count(), in.count(), in.count()
	f.Step.NextShaken, f.Step.Stirring = model.Moment(in.number()), in.number()
	for range ranges {
		f.Covered = append(f.Covered, Range{int(in.number()), int(in.number())})
	}
	for range forecasts {
		f.Step.expect(model.Moment(in.number()), in.number())
	}
	f.Step.Draws = make([][]uint32, lanes)
	for lane := range f.Step.Draws {
		draws := make([]uint32, in.count())
		for i := range draws {
			draws[i] = binary.LittleEndian.Uint32(in.take(4))
		}
		f.Step.Draws[lane] = draws
	}
	return in.err
}

// fixedReader reads little-endian numbers. Past the end it gives zeros, and sets err.
type fixedReader struct {
	rest []byte
	err  error
}

func (in *fixedReader) take(size int) (taken []byte) {
	if len(in.rest) < size {
		in.rest, in.err = make([]byte, size), errDamagedResult
	}
	taken, in.rest = in.rest[:size], in.rest[size:]
	return taken
}

func (in *fixedReader) number() int64 { return int64(binary.LittleEndian.Uint64(in.take(8))) }

// count reads the number of things that follow, each of which takes a byte at least.
func (in *fixedReader) count() int64 {
	n := in.number()
	if n < 0 || n > int64(len(in.rest)) {
		n, in.err = 0, errDamagedResult
	}
	return n
}

func encode(prefix []byte, value any) ([]byte, error) {
	buffer := bytes.NewBuffer(prefix)
	err := gob.NewEncoder(buffer).Encode(value)
	return buffer.Bytes(), err
}

func decode(data []byte, value any) error { return gob.NewDecoder(bytes.NewReader(data)).Decode(value) }
