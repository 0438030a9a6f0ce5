package judge

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A tally is read only by processes of one model version, and never enters the journal.
// It is a list of varints: its totals, its groups, and then the pages that have changes, each with its place and size.

// MarshalBinary encodes the tally. The bytes depend only on what was counted, not on the order or on merging.
func (t *Tally) MarshalBinary() ([]byte, error) {
	var data []byte
	write := func(n *int64) { data = binary.AppendVarint(data, *n) }
	t.eachTotal(write)
	write(new(int64(len(t.Groups))))
	for _, group := range slices.Sorted(maps.Keys(t.Groups)) {
		write(new(int64(group)))
		part := t.Groups[group]
		part.eachTotal(write)
		write(new(int64(len(part.causes))))
		for _, c := range part.causes {
			for _, n := range [...]int64{int64(c.cause), c.resolvers, c.duration.Seconds, c.duration.Longest} {
				data = binary.AppendVarint(data, n)
			}
		}
	}
	pages := make([][]byte, len(t.changes))
	err := parallel.Catch(func() error { // A page that came packed is read only now.
		parallel.For(len(pages), func(index int) { pages[index] = t.changes[index].pack() })
		return nil
	})
	if err != nil {
		return nil, err
	}
	size := 0
	for _, packed := range pages {
		size += len(packed) + 2*binary.MaxVarintLen32
	}
	data = slices.Grow(data, size)
	for index, packed := range pages {
		if len(packed) > 0 {
			write(new(int64(index)))
			write(new(int64(len(packed))))
			data = append(data, packed...)
		}
	}
	return data, nil
}

var errDamagedTally = errors.New("damaged tally")

// UnmarshalBinary reads what MarshalBinary wrote.
func (t *Tally) UnmarshalBinary(data []byte) error {
	in := varint.Reader[[]byte]{Rest: data}
	next := in.Int
	read := func(n *int64) { *n = next() }
	*t = Tally{}
	t.eachTotal(read)
	for groups := next(); groups > 0 && !in.Damaged; groups-- {
		part := t.Group(int(next()))
		part.eachTotal(read)
		for range in.UpTo(next(), int(verdict.Causes)) {
			part.addCause(causeTally{
				verdict.Cause(in.UpTo(next(), int(verdict.Causes)-1)), next(),
				report.Duration{Seconds: next(), Longest: next()},
			})
		}
	}
	for in.Rest = slices.Clone(in.Rest); len(in.Rest) > 0 && !in.Damaged; {
		p := t.changes.page(in.UpTo(next(), int(plan.MaxLength/input.Minute/pageMinutes)))
		p.packed = append(p.packed, in.Take(next()))
	}
	if in.Damaged {
		return errDamagedTally
	}
	return nil
}

// Equal reports whether two tallies have counted the same.
func (t *Tally) Equal(other *Tally) bool {
	a, err := t.MarshalBinary()
	b, otherErr := other.MarshalBinary()
	return err == nil && otherErr == nil && bytes.Equal(a, b)
}

func (t *Tally) eachTotal(visit func(*int64)) {
	visit(&t.Users)
	visit(&t.usersOffline)
	visit(&t.fresh)
	visit(&t.resolvers)
	visitAll(visit, t.UsersByCause[:], t.Risks[:], t.Trusting[:])
	for _, sum := range t.exposed() {
		visit(sum)
	}
}

func (g *GroupTally) eachTotal(visit func(*int64)) {
	for _, sum := range summable(&g.Counts) {
		visit(sum)
	}
	visit(&g.LongestFailure)
}

func visitAll(visit func(*int64), lists ...[]int64) {
	for _, list := range lists {
		for i := range list {
			visit(&list[i])
		}
	}
}
