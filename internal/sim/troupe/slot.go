package troupe

import (
	"iter"
	"math/bits"
	"sync"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A ticket is a try, a draw, or both. It is void once its actor has another version.
type ticket struct {
	// It goes the same way with all the shares of its band.
	load.Band
	weight uint32
	// stamp holds the last bits of the version, above the lane.
	stamp uint32
}

const versionBits = 24

func stampOf(version uint32) uint32 { return version << (32 - versionBits) }

func (t *ticket) lane() Figure { return Figure(uint8(t.stamp)) }

// A stub is all that most rounds read of a ticket: its actor's place, the last bits of its site, and its second in the
// page. The last two are its spot.
type stub uint32

const (
	spotBits   = 3 + load.PageBits
	mostInPart = 1<<(32-spotBits) - 1
)

func spotOf(site uint8, second int32) stub {
	return (stub(site)<<load.PageBits | stub(second)%load.PageSeconds) % (1 << spotBits)
}

func (s stub) place() int32  { return int32(s >> spotBits) }
func (s stub) second() int64 { return int64(s % load.PageSeconds) }

// A roll is room for some tickets with their stubs. Each list is in one piece, so that the processor reads ahead in it.
type roll struct {
	stubs   []stub
	tickets []ticket
}

// The room of a roll is a power of two.
const (
	leastInRoll, inRoll = 8, 1 << rollBits
	rollBits            = 10
)

// spareRolls holds empty ones by their room, as a depot does.
var spareRolls [rollBits + 1]sync.Pool

func (r roll) part(from, to int) roll { return roll{r.stubs[from:to], r.tickets[from:to]} }

// A slot holds the tickets of one page. In a storm that may be most of them, while a round takes only a few seconds.
// The slot is then split, and has one for each so many seconds instead.
type slot struct {
	// The last roll is filled, and those before it have inRoll tickets each.
	last roll
	// It has so many, with room for more. The first have been told, and some of those withdrawn.
	count, room, told, withdrawn int32
	// doubts is zero unless it has had any that needs a drop.
	doubts load.Share
	// swept is the round in which the void ones were last withdrawn.
	swept uint32
	split *[load.PageSeconds / splitSeconds]slot
	full  []roll
	// sifted is how many it had when it last was.
	sifted int32
	// watched has a bit for each site whose tickets are told to the second. The others' only raise a bound.
	// Only the slot of a whole page has any.
	watched uint64
}

const splitSeconds = 8

// between yields its tickets from one place up to another.
func (s *slot) between(from, to int32) iter.Seq[roll] {
	return func(yield func(roll) bool) {
		for ; from < to; from = from | (inRoll - 1) + 1 {
			r, first := &s.last, from&-inRoll
			if number := int(from >> rollBits); number < len(s.full) {
				r = &s.full[number]
			}
			if !yield(r.part(int(from-first), int(min(to-first, inRoll)))) {
				return
			}
		}
	}
}

// add needs room.
func (s *slot) add(own stub, t ticket) {
	i := s.count & (inRoll - 1)
	s.last.stubs[i], s.last.tickets[i] = own, t
	s.count++
	s.doubts |= ^t.Most
}

// A rack is the slots of a part.
type rack struct {
	// slots begins with that of the page numbered firstSlot.
	slots, slotRoom []slot
	firstSlot       int64
	// ticketRoom is that of all their rolls.
	ticketRoom int
}

// pass drops the slots before a second's.
func (r *rack) pass(frontier int64) {
	for ; len(r.slots) > 0 && r.firstSlot < pageOf(frontier); r.firstSlot++ {
		slots := r.whole(0)
		for i := range slots {
			r.empty(&slots[i])
		}
		r.slots[0] = slot{}
		r.slots = r.slots[1:]
	}
	r.firstSlot = pageOf(frontier)
}

// empty takes a slot's rolls.
func (r *rack) empty(s *slot) {
	for _, used := range s.full {
		r.free(used)
	}
	r.free(s.last)
	s.full, s.last = nil, roll{}
	s.count, s.room = 0, 0
}

func (r *rack) free(used roll) {
	if room := len(used.stubs); room > 0 {
		r.ticketRoom -= room
		spareRolls[bits.Len(uint(room-1))].Put(new(used))
	}
}

// enlarge gives a slot that is full room for so many more tickets, or as many as its last roll can take.
func (r *rack) enlarge(s *slot, more int) {
	if len(s.last.stubs) == inRoll {
		s.full, s.last = append(s.full, s.last), roll{}
	}
	size := bits.Len(uint(min(max(len(s.last.stubs)+more, leastInRoll), inRoll) - 1))
	larger, ok := spareRolls[size].Get().(*roll)
	if !ok {
		larger = &roll{make([]stub, 1<<size), make([]ticket, 1<<size)}
	}
	copy(larger.stubs, s.last.stubs)
	copy(larger.tickets, s.last.tickets)
	r.free(s.last)
	r.ticketRoom += 1 << size
	s.last, s.room = *larger, int32(len(s.full)*inRoll+1<<size)
}

// extend adds some tickets to a slot.
func (r *rack) extend(s *slot, some roll) {
	for len(some.stubs) > 0 {
		if s.count == s.room {
			r.enlarge(s, len(some.stubs))
		}
		i := s.count & (inRoll - 1)
		copy(s.last.tickets[i:], some.tickets)
		moved := copy(s.last.stubs[i:], some.stubs)
		s.count += int32(moved)
		some = some.part(moved, len(some.stubs))
	}
}

// pagesBefore returns how many of its pages begin before a second.
func (r *rack) pagesBefore(second int64) int {
	return int(min(pageOf(second-1)+1-r.firstSlot, int64(len(r.slots))))
}

// zeroOf returns the first second of the page at some place.
func (r *rack) zeroOf(place int) int64 { return (r.firstSlot + int64(place)) << load.PageBits }

// within returns the slots that hold those tickets of the page at some place which lie in a span.
func (r *rack) within(place int, from, to int64) []slot {
	split, zero := r.slots[place].split, r.zeroOf(place)
	if split == nil {
		return r.slots[place : place+1]
	}
	inPage := func(second int64) int64 { return min(max(second, zero), zero+load.PageSeconds) - zero }
	return split[inPage(from)/splitSeconds : (inPage(to)+splitSeconds-1)/splitSeconds]
}

// whole returns all that do so for any of its seconds.
func (r *rack) whole(place int) []slot { return r.within(place, keyset.Always, keyset.Never) }

// all yields each slot that is not split, with the first second of its page.
func (r *rack) all(yield func(*slot, int64) bool) {
	for place := range r.slots {
		slots := r.whole(place)
		for i := range slots {
			if !yield(&slots[i], r.zeroOf(place)) {
				return
			}
		}
	}
}

func (r *rack) slotOf(page int64) *slot {
	place := int(page - r.firstSlot)
	if place >= len(r.slots) {
		r.slots = memory.Lengthen(r.slots, &r.slotRoom, place+1)
	}
	return &r.slots[place]
}
