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
	var previous int64
	for minute, c := range t.changes.all() {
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
	for minute := int64(0); len(in.Rest) > 0 && !in.Damaged; {
		place := next()
		if minute += place / causeSlots; place < 0 || place%causeSlots >= int64(verdict.Causes) || minute > plan.MaxLength/input.Minute {
			return errDamagedTally
		}
		page := t.changes.page(int(minute / pageMinutes))
		by := shift{headcount{next(), next()}, headcount{next(), next()}}
		*page = append(*page, change{by, uint16(minute % pageMinutes), verdict.Cause(place % causeSlots)})
	}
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
