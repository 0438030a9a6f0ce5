// Package load accounts for the attempts that reach the root's sites.
//
// Capacity is the one thing that couples resolvers. All that they must share is a
// cut-off for each overloaded second of each lane: the lowest draw that it drops.
// This package holds those cut-offs, and proves a set of them right without
// visiting every second:
//
//   - An Audit shows that each cut-off serves exactly the lane's capacity.
//   - Bounds show that most of the timeline is far below capacity.
//   - A census counts the rest second by second.
//   - The Background load gives rise to the Pressure that was assumed.
//
// A resolver's attempts depend only on earlier cut-offs, so one set passes all four.
package load

import (
	"encoding/binary"
	"errors"
	"slices"

	"halvard.example/rollcall/keyset"
)

// Cutoff is the lowest draw that a lane drops in one second.
type Cutoff struct {
	Second int32
	Draw   uint32
}

// Cutoffs holds each lane's cut-offs in order of time.
type Cutoffs [][]Cutoff

// CutoffOf returns the lowest draw that a lane drops, if there are more draws than its capacity. It reorders them.
func CutoffOf(draws []uint32, capacity int64) (cutoff uint32, overloaded bool) {
	if int64(len(draws)) <= capacity {
		return 0, false
	}
	// Draws are uniform, so halving the range of values halves the candidates.
	rank := int(capacity)
	for bit := uint32(1) << 31; len(draws) > 8 && bit != 0; bit >>= 1 {
		low := 0
		for i, draw := range draws {
			draws[i], draws[low] = draws[low], draw
			if draw&bit == 0 {
				low++
			}
		}
		if rank < low {
			draws = draws[:low]
		} else {
			draws, rank = draws[low:], rank-low
		}
	}
	slices.Sort(draws)
	return draws[rank], true
}

// position returns the index of the first cut-off at or after a second.
func position(cutoffs []Cutoff, second int64) int {
	low, high := 0, len(cutoffs)
	for low < high {
		if middle := (low + high) / 2; int64(cutoffs[middle].Second) < second {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// Replace returns the cut-offs with those in the watched spans replaced by new ones.
func (c Cutoffs) Replace(watched Spans, settled Cutoffs) Cutoffs {
	merged := make(Cutoffs, len(c))
	for lane, old := range c {
		fresh := settled[lane]
		for _, span := range watched[lane] {
			inside := position(fresh, span.To)
			merged[lane] = append(append(merged[lane], old[:position(old, span.From)]...), fresh[:inside]...)
			old, fresh = old[position(old, span.To):], fresh[inside:]
		}
		merged[lane] = append(merged[lane], old...)
	}
	return merged
}

const cutoffsFormat = 1

// Encode returns the canonical bytes of the cut-offs within a span.
func (c Cutoffs) Encode(span keyset.Span) []byte {
	data := []byte{cutoffsFormat}
	for _, cutoffs := range c {
		cutoffs = cutoffs[position(cutoffs, span.From):position(cutoffs, span.To)]
		data = binary.AppendUvarint(data, uint64(len(cutoffs)))
		var previous int32
		for _, cutoff := range cutoffs {
			data = binary.AppendUvarint(data, uint64(cutoff.Second-previous))
			data, previous = binary.LittleEndian.AppendUint32(data, cutoff.Draw), cutoff.Second
		}
	}
	return data
}

var errDamaged = errors.New("damaged cut-offs")

// DecodeCutoffs joins what Encode wrote for consecutive spans.
func DecodeCutoffs(lanes int, parts ...[]byte) (Cutoffs, error) {
	c := make(Cutoffs, lanes)
	for _, data := range parts {
		if len(data) == 0 || data[0] != cutoffsFormat {
			return nil, errDamaged
		}
		data = data[1:]
		for lane := range c {
			var err error
			if c[lane], data, err = decodeLane(c[lane], data); err != nil {
				return nil, err
			}
		}
	}
	return c, nil
}

func decodeLane(cutoffs []Cutoff, data []byte) (_ []Cutoff, rest []byte, _ error) {
	count, size := binary.Uvarint(data)
	if size <= 0 || count > uint64(len(data)) {
		return nil, nil, errDamaged
	}
	cutoffs, data = slices.Grow(cutoffs, int(count)), data[size:]
	var second int32
	for range count {
		gap, size := binary.Uvarint(data)
		if size <= 0 || len(data) < size+4 {
			return nil, nil, errDamaged
		}
		second += int32(gap)
		cutoffs, data = append(cutoffs, Cutoff{second, binary.LittleEndian.Uint32(data[size:])}), data[size+4:]
	}
	return cutoffs, data, nil
}
