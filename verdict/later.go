package verdict

import (
	"encoding/binary"
	"iter"
)

// LaterCauses lists causes, each with the seconds for which it holds within a phase. The zero value is empty.
// It is packed into a string so that records can be copied and compared as values.
type LaterCauses string

// laterSize is the size of a cause and its seconds.
const laterSize = 1 + 4

// With returns the list with one more cause at its end.
func (l LaterCauses) With(cause Cause, seconds int64) LaterCauses {
	return l + LaterCauses(binary.LittleEndian.AppendUint32([]byte{byte(cause)}, uint32(seconds)))
}

// Len returns the number of causes.
func (l LaterCauses) Len() int { return len(l) / laterSize }

// All yields each cause with its seconds.
func (l LaterCauses) All() iter.Seq2[Cause, int64] {
	return func(yield func(Cause, int64) bool) {
		for rest := l; len(rest) >= laterSize; rest = rest[laterSize:] {
			if !yield(Cause(rest[0]), int64(binary.LittleEndian.Uint32([]byte(rest[1:laterSize])))) {
				return
			}
		}
	}
}
