package troupe

import (
	"math/bits"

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

func newRoll(room int) roll { return roll{make([]stub, room), make([]ticket, room)} }

// A slot holds the tickets of one page. In a storm that may be most of them, while a round takes only a few seconds.
// The slot is then split, and has one for each so many seconds instead.
type slot struct {
	roll
	// It has so many, of which the first have been told, and some of those withdrawn.
	count, told, withdrawn int32
	// swept is the round in which the void ones were last withdrawn.
	swept uint32
	// doubts is zero unless it has had any that needs a drop.
	doubts load.Share
	// watched has a bit for each site whose tickets are told to the second. The others' only raise a bound.
	// Only the slot of a whole page has any.
	watched uint64
	split   *[load.PageSeconds / splitSeconds]slot
}

const splitSeconds = 8

func (s *slot) moveTo(other roll) {
	copy(other.stubs, s.stubs[:s.count])
	copy(other.tickets, s.tickets[:s.count])
	s.roll = other
}

// A rack is the slots of a part.
type rack struct {
	// slots begins with that of the page numbered firstSlot.
	slots, slotRoom []slot
	firstSlot       int64
	// spareRolls holds empty ones, by their room. ticketRoom is that of all rolls, spare or not.
	spareRolls [4 * 32][]roll
	ticketRoom int
	// frugal is set if it keeps no spare ones.
	frugal bool
}

// pass drops the slots before a second's.
func (r *rack) pass(frontier int64) {
	for ; len(r.slots) > 0 && r.firstSlot < pageOf(frontier); r.firstSlot++ {
		for _, s := range r.whole(0) {
			r.free(s.roll)
		}
		r.slots[0] = slot{}
		r.slots = r.slots[1:]
	}
	r.firstSlot = pageOf(frontier)
}

func (r *rack) free(used roll) {
	if room := len(used.stubs); r.frugal {
		r.ticketRoom -= room
	} else if room > 0 {
		spare := r.sparesOf(room)
		*spare = append(*spare, used)
	}
}

// roomFor returns the least room of a roll that holds so many tickets. There are four sizes to each doubling.
func roomFor(tickets int) int {
	step := 1 << max(bits.Len(uint(tickets))-3, 2)
	return (tickets + step - 1) & -step
}

func (r *rack) sparesOf(room int) *[]roll {
	length := bits.Len(uint(room))
	return &r.spareRolls[4*length+room>>(length-3)&3]
}

// enlarge gives a slot room for so many tickets at least.
func (r *rack) enlarge(s *slot, tickets int) {
	room := roomFor(tickets)
	var larger roll
	if spare := r.sparesOf(room); len(*spare) > 0 {
		larger, *spare = (*spare)[len(*spare)-1], (*spare)[:len(*spare)-1]
	} else {
		larger, r.ticketRoom = newRoll(room), r.ticketRoom+room
	}
	r.free(s.roll)
	s.moveTo(larger)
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
