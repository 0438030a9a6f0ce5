package troupe

import (
	"encoding/binary"
	"errors"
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
	data := appendInts(appendFlag(nil, c.Afresh), c.Frontier, c.Window, c.Ahead, c.Horizon, c.Wary)
	data = appendInts(data, int64(c.Allowance), int64(c.Ration))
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
		data = binary.AppendUvarint(data, uint64(len(s.Watch)))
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
		Wary: in.Int(), Allowance: int(in.Int()), Ration: int(in.Int()),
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
		for range in.Count() {
			s.Watch = append(s.Watch, keyset.Span{From: in.Int(), To: in.Int()})
		}
	}
	if !in.Done() {
		return errDamaged
	}
	return nil
}

// MarshalBinary encodes the answer, with the points of each figure and second added up.
func (a *Answer) MarshalBinary() ([]byte, error) {
	// A large one goes in several sets, so that threads can share the work at both ends.
	const worthSharing = 1 << 14
	points := a.Points()
	stripesInSet := max(Stripes*worthSharing/(points+1), 1)
	sets := make([][][]Point, 2*((Stripes-1)/stripesInSet+1), 2*Stripes+1) // of loads and of beats, in turn
	for stripe, lists := range &a.Loads {
		pair := sets[stripe/stripesInSet*2:]
		pair[0], pair[1] = append(pair[0], lists...), append(pair[1], a.Beats[stripe]...)
	}
	sets = append(sets, a.Bounds)
	encoded := make([][]byte, 1+len(sets))
	parallel.ForIf(points > worthSharing, len(sets), func(i int) { encoded[1+i] = encodePoints(sets[i]) })
	encoded[0] = appendInts(nil, a.First, a.Checked, a.Complete, int64(a.Flips), int64(a.InVain),
		int64(a.Work), int64(a.Again), int64(a.Logged), int64(a.Watched), int64(a.Counted), int64(a.Scanned),
		int64(a.Unknown), int64(a.Ration))
	encoded[0] = binary.AppendUvarint(encoded[0], uint64(len(sets)))
	for _, set := range encoded[1:] {
		encoded[0] = appendInts(encoded[0], int64(len(set)))
	}
	return slices.Concat(encoded...), nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (a *Answer) UnmarshalBinary(data []byte) error {
	const worthSharing = 1 << 15
	in := varint.Reader[[]byte]{Rest: data}
	*a = Answer{
		Findings: Findings{
			in.Int(), in.Int(), in.Int(), int(in.Int()), int(in.Int()), int(in.Int()), int(in.Int()), int(in.Int()),
			int(in.Int()), int(in.Int()), int(in.Int()),
		},
		Unknown: load.Rate(in.Int()), Ration: int(in.Int()),
	}
	lengths := make([]int64, in.Count())
	for i := range lengths {
		lengths[i] = in.Int()
	}
	encoded, sets := make([][]byte, len(lengths)), make([]decoded, len(lengths))
	for i, length := range lengths {
		encoded[i] = in.Take(length)
	}
	if !in.Done() || len(sets) == 0 {
		return errDamaged
	}
	err := parallel.TryIf(len(data) > worthSharing, len(sets), func(i int) (err error) {
		sets[i], err = decodePoints(encoded[i])
		return err
	})
	for i, set := range sets {
		a.pieces = append(a.pieces, set.pieces...)
		if i == len(sets)-1 {
			a.Bounds = set.lists
			break
		}
		stripes := [...]*[Stripes][][]Point{&a.Loads, &a.Beats}[i%2]
		for _, list := range set.lists {
			stripes[list[0].stripe()] = append(stripes[list[0].stripe()], list)
		}
	}
	return err
}
