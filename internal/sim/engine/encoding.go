package engine

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/sim/resolver"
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
	if f.Step == nil {
		f.Reading.Compact()
		return encode([]byte{generalForm}, f)
	}
	step := f.Step
	data := appendNumbers([]byte{stepForm}, int64(len(f.Covered)), int64(len(step.Served)), int64(len(step.Expected)), int64(len(step.Trees)), step.Until)
	for _, covered := range f.Covered {
		data = appendNumbers(data, int64(covered.From), int64(covered.To))
	}
	data = appendNumbers(appendNumbers(data, step.Served...), step.Dropped...)
	for _, v := range step.Expected {
		data = appendNumbers(data, int64(v.Second), int64(v.Lane))
	}
	data = slices.Grow(data, nodeBytes*len(step.Trees))
	for _, n := range step.Trees {
		data = append(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(data, n.Draw), n.Cell), n.Served, n.Dropped)
	}
	return data, nil
}

const nodeBytes = 8

func appendNumbers(data []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		data = binary.AppendUvarint(data, uint64(n))
	}
	return data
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
	f, in := &r.findings, numberReader{rest: data[1:]}
	ranges, cells, visits, nodes := in.count(), in.count(), in.count(), in.count()
	f.Step = &stepFindings{Until: in.number(), Trees: make(forest, nodes)}
	for range ranges {
		f.Covered = append(f.Covered, Range{int(in.number()), int(in.number())})
	}
	f.Step.Served, f.Step.Dropped = in.numbers(cells), in.numbers(cells)
	for range visits {
		f.Step.Expected = append(f.Step.Expected, visit{int32(in.number()), resolver.Lane(in.number())})
	}
	if in.damaged || int64(len(in.rest)) != nodeBytes*nodes {
		return errDamagedResult
	}
	for i := range f.Step.Trees {
		n := in.rest[nodeBytes*i:]
		f.Step.Trees[i] = node{binary.LittleEndian.Uint32(n), binary.LittleEndian.Uint16(n[4:]), n[6], n[7]}
	}
	return nil
}

// numberReader reads what appendNumbers wrote. Past the end it gives zeros, and sets damaged.
type numberReader struct {
	rest    []byte
	damaged bool
}

func (in *numberReader) number() int64 {
	n, size := binary.Uvarint(in.rest)
	in.rest, in.damaged = in.rest[max(size, 0):], in.damaged || size <= 0
	return int64(n)
}

func (in *numberReader) numbers(count int64) []int64 {
	numbers := make([]int64, count)
	for i := range numbers {
		numbers[i] = in.number()
	}
	return numbers
}

// count reads the number of things that follow, each of which takes a byte at least.
func (in *numberReader) count() int64 {
	n := in.number()
	if n < 0 || n > int64(len(in.rest)) {
		n, in.damaged = 0, true
	}
	return n
}

func encode(prefix []byte, value any) ([]byte, error) {
	buffer := bytes.NewBuffer(prefix)
	err := gob.NewEncoder(buffer).Encode(value)
	return buffer.Bytes(), err
}

func decode(data []byte, value any) error { return gob.NewDecoder(bytes.NewReader(data)).Decode(value) }
