package link

import (
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/troupe"
)

// A Hearing decodes the answers to a cue while the slower troupes are still at work. It is not safe for concurrent use.
type Hearing struct {
	decoding parallel.Group
	seats    []Seat
	answers  []*troupe.Answer
	// small holds those that are not worth waking a thread for.
	small [][]byte
}

// NewHearing returns one without answers.
func NewHearing() *Hearing { return &Hearing{decoding: parallel.NewGroup()} }

// Add takes what an answer tells, and never blocks.
func (h *Hearing) Add(answer *Answer) {
	const worthSharing = 1 << 9
	h.seats = append(h.seats, answer.Seats...)
	for _, encoded := range answer.Told {
		if len(encoded) < worthSharing {
			h.small = append(h.small, encoded)
			continue
		}
		decoded := h.next()
		h.decoding.Go(func() error { return decoded.UnmarshalBinary(encoded) })
	}
}

func (h *Hearing) next() *troupe.Answer {
	h.answers = append(h.answers, new(troupe.Answer))
	return h.answers[len(h.answers)-1]
}

// Answers waits for all that has been added. Nothing may be added after it.
func (h *Hearing) Answers() ([]*troupe.Answer, error) {
	for ; len(h.small) > 0; h.small = h.small[1:] {
		if err := h.next().UnmarshalBinary(h.small[0]); err != nil {
			return nil, err
		}
	}
	return h.answers, h.decoding.Wait()
}

// Merged is the sum of the Answers, in the form that travels.
func (h *Hearing) Merged() (*Answer, error) {
	answers, err := h.Answers()
	if err != nil || len(answers) == 0 {
		return &Answer{Seats: h.seats}, err
	}
	encoded, err := troupe.Join(answers).MarshalBinary()
	return &Answer{Seats: h.seats, Told: [][]byte{encoded}}, err
}
