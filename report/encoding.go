package report

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

// A tally travels only between processes of one model version, and is never stored.
// It is a list of varints: its totals, its groups, and then the sum of its changes in order.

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
	const longestChange = 5 * binary.MaxVarintLen64
	var previous int64
	for minute, c := range t.changes.all() {
		if cap(data)-len(data) < longestChange {
			data = slices.Grow(data, len(data)) // append would grow by only a quarter.
		}
		for _, n := range [...]int64{(minute-previous)*causeSlots + int64(c.cause), c.count.resolvers, c.count.users, c.seconds.resolvers, c.seconds.users} {
			data = binary.AppendVarint(data, n)
		}
		previous = minute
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
			part.addCause(causeTally{verdict.Cause(in.UpTo(next(), int(verdict.Causes)-1)), next(), Duration{next(), next()}})
		}
	}
	// A page's changes are gathered, so that they are stored at their final size.
	var gathered []change
	var minute int64
	store := func() {
		if len(gathered) > 0 {
			t.changes.page(int(minute / pageMinutes)).changes = slices.Clone(gathered)
		}
		gathered = gathered[:0]
	}
	for len(in.Rest) > 0 && !in.Damaged {
		place := next()
		later, cause := minute+place/causeSlots, place%causeSlots
		if place < 0 || cause >= int64(verdict.Causes) || later > plan.MaxLength/input.Minute {
			return errDamagedTally
		}
		if later/pageMinutes != minute/pageMinutes {
			store()
		}
		minute = later
		by := shift{headcount{in.Int(), in.Int()}, headcount{in.Int(), in.Int()}}
		gathered = append(gathered, change{by, uint16(minute % pageMinutes), verdict.Cause(cause)})
	}
	store()
	if in.Damaged {
		return errDamagedTally
	}
	return nil
}

// Equal reports whether two tallies have counted the same.
func (t *Tally) Equal(other *Tally) bool {
	a, _ := t.MarshalBinary()
	b, _ := other.MarshalBinary()
	return bytes.Equal(a, b)
}

func (t *Tally) eachTotal(visit func(*int64)) {
	visit(&t.Users)
	visit(&t.usersOffline)
	visit(&t.fresh)
	visitAll(visit, t.UsersByCause[:], t.Risks[:], t.Trusting[:])
}

func (g *GroupTally) eachTotal(visit func(*int64)) {
	for _, sum := range g.sums() {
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
