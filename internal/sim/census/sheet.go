package census

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A sheet is what one shard sends. Only processes of one model read it, and it can always be taken again.
type sheet struct {
	heading
	// columns holds each site's known load, and then each one's that is in doubt.
	columns []column
}

// A heading covers all resolvers, in the sample or not.
type heading struct {
	// candidates is the most that any has, and unknown the most that those without a behaviour could send.
	candidates int
	opaque     bool
	unknown    load.Rate
	// narrowing is the most that Taker.narrowing returns.
	narrowing int
}

// A column is a list of entries, in varints:
//
//	age of its form | [period | weight | times | way] | first second, less the last entry's | length in periods
//
// The form follows if its age is zero.
type column struct {
	data  []byte
	at    int32
	forms []form
}

// A form is what an entry is apt to share with others. One without a way says that from its second on,
// the site's sample has the grain times.
type form struct {
	period int32
	weight uint32
	times  int64
	way    load.Way
}

func (s *sheet) reset(sites int) {
	s.heading, s.columns = heading{}, append(s.columns, make([]column, 2*sites-len(s.columns))...)
	for i, c := range s.columns {
		s.columns[i] = column{data: c.data[:0], forms: c.forms[:0]}
	}
}

// add notes the tries of a log that are in a span and in any of some views, unless those are nil.
func (s *sheet) add(log []load.Tries, span keyset.Span, views []View, w weight, doubtful bool) {
	for _, t := range log {
		t.First, t.Last = int32(t.From(span.From)), int32(min(int64(t.Last), span.To-1))
		if t.First > t.Last {
			continue
		}
		t.Last -= (t.Last - t.First) % max(t.Period, 1)
		shown := views == nil
		for k := 0; k < len(views) && !shown; k++ {
			shown = views[k].shows(&t)
		}
		if !shown {
			continue
		}
		f, place := form{t.Period, t.Weight, w.tries, t.Way}, int(t.Site)
		if t.Period == load.Flowing {
			f.times = w.floods
		}
		if doubtful || t.Doubtful {
			place += len(s.columns) / 2
		}
		switch c := &s.columns[place]; {
		case f.times == 0 || f.weight == 0:
		case t.Period <= 0 || t.Last-t.First > t.Period:
			c.add(f, t.First, t.Last)
		default: // So few are not worth a form of their own.
			for f.period = 0; t.First <= t.Last; t.First += t.Period {
				c.add(f, t.First, t.First)
			}
		}
	}
}

// coarsen notes a grain from a second on, at each site that a sorted log has loaded before that.
func (s *sheet) coarsen(log []load.Tries, from, grain int64) {
	var noted uint64
	for _, t := range log {
		if noted>>t.Site&1 == 0 && int64(t.First) < from {
			s.columns[t.Site].add(form{times: grain}, int32(from), int32(from))
		}
		noted |= 1 << t.Site
	}
}

func (c *column) add(f form, first, last int32) {
	const remembered = 8
	recent := c.forms[max(len(c.forms)-remembered, 0):]
	if place := slices.Index(recent, f); place >= 0 {
		c.data = append(c.data, byte(len(recent)-place))
	} else {
		c.data = binary.AppendVarint(append(c.data, 0), int64(f.period))
		c.data = binary.AppendUvarint(binary.AppendUvarint(c.data, uint64(f.weight)), uint64(f.times))
		c.data, c.forms = append(c.data, byte(f.way)), append(c.forms, f)
	}
	c.data = binary.AppendUvarint(binary.AppendVarint(c.data, int64(first-c.at)), uint64((last-first)/max(f.period, 1)))
	c.at = first
}

func (s *sheet) encode() []byte {
	size := 2 + 2*binary.MaxVarintLen64
	for _, c := range s.columns {
		size += binary.MaxVarintLen32 + len(c.data)
	}
	data := append(make([]byte, 0, size), byte(s.candidates), 0)
	if s.opaque {
		data[1] = 1
	}
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(s.unknown)), uint64(s.narrowing))
	for _, c := range s.columns {
		data = append(binary.AppendUvarint(data, uint64(len(c.data))), c.data...)
	}
	return data
}

var errDamaged = errors.New("a sheet of the census is damaged")

// read adds an encoded sheet's heading to another, and appends its columns to some lists.
func (h *heading) read(data []byte, columns [][][]byte) error {
	in := varint.Reader[[]byte]{Rest: data}
	h.candidates = max(h.candidates, int(in.Byte()))
	h.opaque = in.Byte() == 1 || h.opaque
	h.unknown += load.Rate(in.Uint())
	h.narrowing = max(h.narrowing, in.UpTo(int64(in.Uint()), usualBuffer))
	for i := range columns {
		columns[i] = append(columns[i], in.Take(int64(in.Uint())))
	}
	if !in.Done() {
		return errDamaged
	}
	return nil
}

func readColumn(ctx context.Context, data []byte, visit func(t *load.Tries, times int64)) error {
	var forms []form
	var t load.Tries
	for in := (varint.Reader[[]byte]{Rest: data}); len(in.Rest) > 0 && ctx.Err() == nil; {
		age := in.UpTo(int64(in.Byte()), len(forms))
		if age == 0 {
			forms = append(forms, form{int32(in.Int()), uint32(in.Uint()), int64(in.Uint()), load.Way(in.Byte())})
		}
		f := forms[len(forms)-max(age, 1)]
		t = load.Tries{First: t.First + int32(in.Int()), Period: f.period, Weight: f.weight, Way: f.way}
		t.Last = t.First + int32(in.Uint())*max(f.period, 1)
		if in.Damaged || f.way > load.OverBoth {
			return errDamaged
		}
		visit(&t, f.times)
	}
	return ctx.Err()
}
