package load

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/keyset"
)

// The stored form of one phase's shares, in varints. The first phase has those of the past too.
//
//	format | seconds from the play's end to the phase's | for each lane: changes | for each: seconds since the last | share
//
// Formats 1 to 3 are those of earlier models, which only those models can replay.
const sharesFormat = 4

const spareBits = 5

func (s Share) packed() uint64 {
	if s == All {
		return 0
	}
	spare := max(bits.Len32(uint32(s))-shareBits, 0)
	return uint64(s)>>spare<<spareBits | uint64(spare)
}

func unpacked(n uint64) Share {
	if n == 0 {
		return All
	}
	return max(Share(n>>spareBits<<(n%(1<<spareBits))), 1)
}

// stored returns a phase's span, which for the first begins with the past.
func (s *Schedule) stored(phase int) keyset.Span {
	span := s.Phases[phase].Span
	if phase == 0 {
		span.From = s.Origin
	}
	return span
}

// Encode returns the stored form of a phase's shares, as far as they are before a second.
func (s *Shares) Encode(phase int, until int64) []byte {
	span := s.stored(phase)
	data := binary.AppendUvarint([]byte{sharesFormat}, uint64(max(span.To-until, 0)))
	for site := range s.lanes {
		for transport := range keyset.Transports {
			l, last := &s.lanes[site][transport], span.From
			levels := l.levels[l.find(min(span.From, until)-1)+1 : l.find(min(span.To, until)-1)+1]
			data = binary.AppendUvarint(data, uint64(len(levels)))
			for _, next := range levels {
				data = binary.AppendUvarint(data, uint64(int64(next.from)-last))
				data, last = binary.AppendUvarint(data, next.share.packed()), int64(next.from)
			}
		}
	}
	return data
}

var errDamagedShares = errors.New("the stored shares of the root's capacity are damaged, or from another model")

// Decode joins the stored shares of a plan's first phases.
func Decode(schedule *Schedule, phases ...[]byte) (*Shares, error) {
	if len(phases) > len(schedule.Phases) {
		return nil, errDamagedShares
	}
	s := NewShares(schedule)
	for phase, data := range phases {
		if !s.decode(schedule.stored(phase), varint.Reader[[]byte]{Rest: data}) {
			return nil, errDamagedShares
		}
	}
	return s, nil
}

func (s *Shares) decode(span keyset.Span, in varint.Reader[[]byte]) (ok bool) {
	if in.Byte() != sharesFormat {
		return false
	}
	unplayed := in.UpTo(int64(in.Uint()), int(span.To-s.Origin))
	for site := range s.lanes {
		for transport := range keyset.Transports {
			at := span.From
			for range in.Count() {
				at += int64(in.UpTo(int64(in.Uint()), int(span.To-at-1)))
				s.lanes[site][transport].set(at, unpacked(in.Uint()))
			}
		}
	}
	if unplayed > 0 {
		s.endPlay(span.To - int64(unplayed))
	}
	return in.Done()
}
