package judge

import (
	"encoding/binary"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/verdict"
)

// Nearly all that a large rehearsal sends is pages of changes, so they are packed by what is usual. Most changes are
// one edge, and most resolvers that fail of one cause have the same number of users. Then a change takes two bytes.
//
// A packed page has a list for each of its causes. Each entry begins with its form and the minutes since the last.
type form uint8

const (
	// endOfList has nothing more.
	endOfList form = iota
	// oneEdge has a byte with the seconds that are left of its minute, and the flags below.
	oneEdge
	// usualUsers has the resolvers' part of a shift. Each has as many users as the list's last oneEdge.
	usualUsers
	// otherUsers also has by how much the users' part differs from that.
	otherUsers

	formBits = 2
)

const (
	ceasesFlag = 1 << (edgeMinuteShift + iota)
	// usersFlag says that the edge's users follow, since they differ from those of the last.
	usersFlag
)

// A packer is room for packing one page.
type packer struct {
	sums []change
	data []byte
}

var packers = sync.Pool{New: func() any { return new(packer) }}

// pack returns the page's sums.
func (p *page) pack() []byte {
	room, _ := packers.Get().(*packer)
	defer packers.Put(room)
	room.sums, room.data = sum(room.sums, p), room.data[:0]
	var causes uint64
	for i := range room.sums {
		causes |= 1 << room.sums[i].cause
	}
	for causes != 0 {
		room.data = appendList(room.data, verdict.Cause(takeLowest(&causes)), room.sums)
	}
	return slices.Clone(room.data)
}

// appendList appends those of some changes, which are in order, that have one cause.
func appendList(data []byte, cause verdict.Cause, all []change) []byte {
	data = append(data, byte(cause))
	var minute uint16
	var users int64
	for i := range all {
		c := &all[i]
		if c.cause != cause {
			continue
		}
		gap := uint64(c.minute-minute) << formBits
		minute = c.minute
		if sign, left, is := c.asEdge(); is {
			data = binary.AppendUvarint(data, gap|uint64(oneEdge))
			data = append(data, byte(left|count(sign < 0)*ceasesFlag|count(sign*c.count.users != users)*usersFlag))
			if sign*c.count.users != users {
				users = sign * c.count.users
				data = binary.AppendVarint(data, users)
			}
			continue
		}
		more, moreSeconds := c.count.users-users*c.count.resolvers, c.seconds.users-users*c.seconds.resolvers
		usual := more == 0 && moreSeconds == 0
		data = binary.AppendUvarint(data, gap|uint64(otherUsers-form(count(usual))))
		data = binary.AppendVarint(binary.AppendVarint(data, c.count.resolvers), c.seconds.resolvers)
		if !usual {
			data = binary.AppendVarint(binary.AppendVarint(data, more), moreSeconds)
		}
	}
	return append(data, byte(endOfList))
}

// asEdge reports whether one edge makes this very shift.
func (s *shift) asEdge() (sign, left int64, is bool) {
	sign, left = s.count.resolvers, s.count.resolvers*s.seconds.resolvers
	return sign, left, (sign == 1 || sign == -1) && uint64(left) < ceasesFlag && s.seconds.users == s.count.users*left
}

// addPacked adds what pack wrote. It panics at anything else, which only a bug can bring: links have checksums.
func (g *grid) addPacked(data []byte) {
	in := varint.Reader[[]byte]{Rest: data}
	for len(in.Rest) > 0 {
		g.addList(&in)
	}
	if in.Damaged {
		panic(errDamagedTally)
	}
}

func (g *grid) addList(in *varint.Reader[[]byte]) {
	c := change{cause: verdict.Cause(in.UpTo(int64(in.Byte()), int(verdict.Causes)-1))}
	var users int64
	for {
		head := in.Uint()
		c.minute = uint16(in.UpTo(int64(c.minute)+int64(head>>formBits), pageMinutes-1))
		switch form := form(head % (1 << formBits)); form {
		case endOfList:
			return
		case oneEdge:
			flags := in.Byte()
			if flags&usersFlag != 0 {
				users = in.Int()
			}
			c.count = headcount{1, users}.times(1 - 2*count(flags&ceasesFlag != 0))
			c.seconds = c.count.times(int64(flags % ceasesFlag))
		case usualUsers, otherUsers:
			c.count = headcount{1, users}.times(in.Int())
			c.seconds = headcount{1, users}.times(in.Int())
			if form == otherUsers {
				c.count.users += in.Int()
				c.seconds.users += in.Int()
			}
		}
		g.add(c.minute, c.cause, c.shift)
	}
}
