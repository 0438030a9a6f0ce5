package troupe

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// Cues and answers travel only between processes of one model, and are never stored.

var errDamaged = errors.New("damaged cue or answer")

func appendInts(data []byte, all ...int64) []byte {
	for _, n := range all {
		data = binary.AppendVarint(data, n)
	}
	return data
}

func appendFlag(data []byte, set bool) []byte {
	if set {
		return append(data, 1)
	}
	return append(data, 0)
}

// MarshalBinary encodes the cue.
func (c *Cue) MarshalBinary() ([]byte, error) {
	data := appendInts(appendFlag(nil, c.Afresh), c.Frontier, c.Window, c.Ahead, c.Horizon, int64(c.Allowance))
	data = binary.AppendUvarint(data, uint64(len(c.Revisions)))
	for _, r := range c.Revisions {
		data = r.Page.Append(appendInts(data, int64(r.Site), int64(r.Transport), r.Number))
		for _, word := range r.Changed {
			data = binary.AppendUvarint(data, word)
		}
	}
	data = binary.AppendUvarint(data, uint64(len(c.Sites)))
	for _, s := range c.Sites {
		data = appendInts(data, s.Guess.From, s.Guess.To, s.Guess.Cycle)
		data = appendInts(data, int64(s.Guess.Shares[0]), int64(s.Guess.Shares[1]))
		data = binary.AppendUvarint(appendFlag(data, s.Tight), uint64(len(s.Watch)))
		for _, span := range s.Watch {
			data = appendInts(data, span.From, span.To)
		}
	}
	return data, nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (c *Cue) UnmarshalBinary(data []byte) error {
	in := varint.Reader[[]byte]{Rest: data}
	*c = Cue{
		Afresh: in.Byte() == 1, Frontier: in.Int(), Window: in.Int(), Ahead: in.Int(), Horizon: in.Int(),
		Allowance: int(in.Int()),
	}
	for range in.Count() {
		r := load.Revision{
			Site: int(in.Int()), Transport: keyset.Transport(in.Int()), Number: in.Int(), Page: load.ReadPage(&in),
		}
		for i := range r.Changed {
			r.Changed[i] = in.Uint()
		}
		c.Revisions = append(c.Revisions, r)
	}
	c.Sites = make([]Orders, in.Count())
	for i := range c.Sites {
		s := &c.Sites[i]
		s.Guess.Span, s.Guess.Cycle = keyset.Span{From: in.Int(), To: in.Int()}, in.Int()
		s.Guess.Shares = [...]load.Share{load.Share(in.Int()), load.Share(in.Int())}
		s.Tight = in.Byte() == 1
		for range in.Count() {
			s.Watch = append(s.Watch, keyset.Span{From: in.Int(), To: in.Int()})
		}
	}
	if !in.Done() {
		return errDamaged
	}
	return nil
}

// So many points, or bytes of them, are worth sharing out.
const manyPoints = 1 << 14

// MarshalBinary encodes the answer.
func (a *Answer) MarshalBinary() ([]byte, error) {
	sets := append(a.Loads[:], a.Bounds)
	encoded := make([][]byte, 1+len(sets))
	_ = parallel.TryIf(a.Points() > manyPoints, len(sets), func(i int) error {
		encoded[1+i] = encodePoints(sets[i])
		return nil
	})
	encoded[0] = appendInts(nil, a.First, a.Checked, int64(a.Flips), int64(a.InVain),
		int64(a.Work), int64(a.Again), int64(a.Logged), int64(a.Watched), int64(a.Counted), int64(a.Unknown))
	for _, points := range encoded[1:] {
		encoded[0] = appendInts(encoded[0], int64(len(points)))
	}
	return slices.Concat(encoded...), nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (a *Answer) UnmarshalBinary(data []byte) error {
	in := varint.Reader[[]byte]{Rest: data}
	*a = Answer{
		Findings: Findings{
			in.Int(), in.Int(), int(in.Int()), int(in.Int()), int(in.Int()), int(in.Int()), int(in.Int()),
			int(in.Int()), int(in.Int()),
		},
		Unknown: load.Rate(in.Int()),
	}
	var lengths [Stripes + 1]int64
	var encoded [Stripes + 1][]byte
	var sets [Stripes + 1][][]Point
	for i := range lengths {
		lengths[i] = in.Int()
	}
	for i, length := range lengths {
		encoded[i] = in.Take(length)
	}
	if !in.Done() {
		return errDamaged
	}
	err := parallel.TryIf(len(data) > manyPoints, len(sets), func(i int) (err error) {
		sets[i], err = decodePoints(encoded[i])
		return err
	})
	a.Loads, a.Bounds = [Stripes][][]Point(sets[:]), sets[Stripes]
	return err
}

// A point is written as its distance from the one before. Two bits say whether its figure and its amount follow.
const newFigure, newAmount = 1, 2

func encodePoints(lists [][]Point) []byte {
	count := 0
	for _, list := range lists {
		count += len(list)
	}
	if count == 0 {
		return nil
	}
	data := binary.AppendUvarint(make([]byte, 0, 6*count), uint64(count))
	var last Point
	for _, list := range lists {
		for _, p := range list {
			data, last = appendPoint(data, p, last), p
		}
	}
	return data
}

func appendPoint(data []byte, p, last Point) []byte {
	head := (int64(p.At) - int64(last.At)) << 2
	if p.Site != last.Site || p.Of != last.Of {
		head |= newFigure
	}
	if p.Amount != last.Amount {
		head |= newAmount
	}
	data = binary.AppendVarint(data, head)
	if head&newFigure != 0 {
		data = append(data, p.Site, p.Of)
	}
	if head&newAmount != 0 { // Most are whole queries, and so end in zeros.
		zeros := min(bits.TrailingZeros64(uint64(p.Amount))/10, 3)
		data = binary.AppendVarint(data, int64(p.Amount)>>(10*zeros)<<2|int64(zeros))
	}
	return data
}

func decodePoints(data []byte) ([][]Point, error) {
	if len(data) == 0 {
		return nil, nil
	}
	in := varint.Reader[[]byte]{Rest: data}
	points := make([]Point, in.Count())
	var p Point
	for i := range points {
		head := in.Int()
		p.At += int32(head >> 2)
		if head&newFigure != 0 {
			p.Site, p.Of = in.Byte(), in.Byte()
		}
		if head&newAmount != 0 {
			amount := in.Int()
			p.Amount = load.Rate(amount >> 2 << (10 * (amount & 3)))
		}
		points[i] = p
	}
	if !in.Done() {
		return nil, errDamaged
	}
	return [][]Point{points}, nil
}
