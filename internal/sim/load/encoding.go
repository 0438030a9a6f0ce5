package load

import (
	"encoding/binary"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/keyset"
)

// The stored form of one phase's shares, in varints. The first phase has those of the past too.
//
//	format | seconds from the play's end to the phase's
//	for each lane that has arrived: bytes | for each change: seconds since the last | place
//	for each Crowd: from | to | site | bytes | displaces
//
// The place is that of the share among the lane's distinct ones so far. A new one follows it, as a Code.
// Formats 1 to 3 are those of earlier models, which only those models can replay.
const sharesFormat = 4

// stored returns a phase's span, which for the first begins with the past.
func (s *Schedule) stored(phase int) keyset.Span {
	span := s.Phases[phase].Span
	if phase == 0 {
		span.From = s.Origin
	}
	return span
}

// SitesIn counts those that have arrived by a phase's end. Even a baseline without a second has those of the start.
func (s *Schedule) SitesIn(phase int) int { return s.Arrived(max(s.Phases[phase].To, 1)) }

// Encode returns the stored form of a phase's shares, as far as they are before a second.
func (s *Shares) Encode(phase int, until int64) []byte {
	span := s.stored(phase)
	pieces := [][]byte{binary.AppendUvarint([]byte{sharesFormat}, uint64(max(span.To-until, 0)))}
	for site := range s.SitesIn(phase) {
		for transport := range keyset.Transports {
			changes := s.lanes[site][transport].encode(span.From, min(span.To, until))
			pieces = append(pieces, binary.AppendUvarint(nil, uint64(len(changes))), changes)
		}
	}
	for _, crowd := range s.Crowds {
		if span.Contains(crowd.From) {
			pieces = append(pieces, crowd.appendTo(nil, span))
		}
	}
	return slices.Concat(pieces...)
}

// PlayedOut returns what Encode would for a whole phase, given what it has for a part after which nothing is dropped.
func PlayedOut(data []byte) []byte {
	_, unplayed := binary.Uvarint(data[1:])
	return append([]byte{data[0], 0}, data[1+unplayed:]...)
}

func (l *lane) encode(from, to int64) (data []byte) {
	var places []uint16 // by code, from one
	last, known := l.share(from-1).Code(), uint16(0)
	for now, code := range l.codes(keyset.Span{From: from, To: to}) {
		if code == last {
			continue
		}
		if places == nil {
			const usualBytes = 3
			places, data = make([]uint16, int(CodeOfAll)+1), make([]byte, 0, usualBytes*l.codesIn(from, to))
		}
		data = binary.AppendUvarint(data, uint64(now-from))
		if place := &places[code]; *place > 0 {
			data = binary.AppendUvarint(data, uint64(*place-1))
		} else {
			data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(known)), uint64(code))
			known++
			*place = known
		}
		from, last = now, code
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
		if !s.decode(schedule.stored(phase), schedule.SitesIn(phase), varint.Reader[[]byte]{Rest: data}) {
			return nil, errDamagedShares
		}
	}
	return s, nil
}

// DecodeEndingAt is Decode for shares whose last phase had another end. Nothing is dropped from there on.
// It leaves out their Crowds, which may not fit the schedule's phases.
func DecodeEndingAt(schedule *Schedule, end int64, phases ...[]byte) (*Shares, error) {
	other := *schedule
	other.Timeline = new(*schedule.Timeline)
	other.Phases = slices.Clone(schedule.Phases)
	other.Phases[len(phases)-1].To = end
	s, err := Decode(&other, phases...)
	if err == nil {
		s.Schedule, s.Crowds = schedule, nil
		s.endPlay(min(s.PlayedUntil, end))
	}
	return s, err
}

func (s *Shares) decode(span keyset.Span, sites int, in varint.Reader[[]byte]) (ok bool) {
	if in.Byte() != sharesFormat {
		return false
	}
	unplayed := in.UpTo(int64(in.Uint()), int(span.To-s.Origin))
	changes := make([]varint.Reader[[]byte], sites*int(keyset.Transports))
	for i := range changes {
		changes[i].Rest = in.Take(int64(in.Uint()))
	}
	for len(in.Rest) > 0 && !in.Damaged {
		s.Crowds = append(s.Crowds, readCrowd(&in, span, len(s.lanes)))
	}
	span.To -= int64(unplayed)
	parallel.For(len(changes), func(i int) {
		s.lanes[i/int(keyset.Transports)][i%int(keyset.Transports)].decode(span, &changes[i])
	})
	if slices.ContainsFunc(changes, func(lane varint.Reader[[]byte]) bool { return lane.Damaged }) {
		return false
	}
	if unplayed > 0 {
		s.endPlay(span.To)
	}
	return in.Done()
}

func (l *lane) decode(span keyset.Span, in *varint.Reader[[]byte]) {
	var known []Share
	for at := span.From; len(in.Rest) > 0; {
		at += int64(in.UpTo(int64(in.Uint()), int(span.To-at-1)))
		place := in.UpTo(int64(in.Uint()), len(known))
		if place == len(known) {
			known = append(known, Code(in.Uint()).Share())
		}
		if in.Damaged {
			return
		}
		l.set(at, known[place])
	}
}
