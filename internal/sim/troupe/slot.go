package troupe

import (
	"iter"
	"math/bits"
	"slices"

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

// A stub is all that most rounds read of a ticket: its actor's place, above its second in the page.
type stub uint32

const mostInPart = 1<<(32-load.PageBits) - 1

func (s stub) place() int32  { return int32(s >> load.PageBits) }
func (s stub) second() int64 { return int64(s % load.PageSeconds) }

// A slot holds the tickets of one page. In a storm that may be most of them, while a round takes only a few seconds.
// The slot is then split, and has one for each so many seconds instead.
type slot struct {
	// stubs is in one piece, so that the processor reads ahead in it. The tickets are on cards, which any slot can use
	// again. Only a single card may be short. last is that of the last ticket.
	stubs []stub
	last  []ticket
	split *[load.PageSeconds / splitSeconds]slot
	// doubts is zero unless it has had any that needs a drop.
	doubts load.Share
	// swept is the round in which the void ones were last withdrawn.
	swept uint32
	cards [][]ticket
	// The first so many have been told, and some of those withdrawn.
	told, withdrawn int
	// watched has a bit for each site whose tickets are told to the second. The others' only raise a bound.
	watched uint64
}

const splitSeconds, onCard = 8, 1 << 8

func (s *slot) ticket(i int) *ticket { return &s.cards[uint(i)/onCard][uint(i)%onCard] }

func (s *slot) isFull() bool {
	return len(s.stubs) == cap(s.stubs) || (uint(len(s.stubs))-1)%onCard+1 >= uint(len(s.last))
}

// add needs a slot that is not full, or has just been enlarged.
func (s *slot) add(own stub, t ticket) {
	s.last[uint(len(s.stubs))%onCard] = t
	s.stubs = append(s.stubs, own)
}

// pieces yields those of its stubs, from one on, whose tickets are on one card, with those tickets.
func (s *slot) pieces(from int) iter.Seq2[[]stub, []ticket] {
	return func(yield func([]stub, []ticket) bool) {
		for ; from < len(s.stubs); from = from | (onCard - 1) + 1 {
			stubs := s.stubs[from:min(from|(onCard-1)+1, len(s.stubs))]
			if !yield(stubs, s.cards[from/onCard][from%onCard:][:len(stubs)]) {
				return
			}
		}
	}
}

// A rack is the slots of a part.
type rack struct {
	// slots begins with that of the page numbered firstSlot.
	slots     []slot
	firstSlot int64
	// stubs and cards keep the room of those.
	stubs lender[stub]
	cards lender[ticket]
}

// A lender has lists made, and keeps those that are given back, unless it is frugal.
type lender[T any] struct {
	// spare holds them by the bits of their room, which is then a power of two. made is the room of all, spare or not.
	spare  [32][][]T
	made   int
	frugal bool
}

func (l *lender[T]) lend(room int) (list []T) {
	spare := &l.spare[bits.Len(uint(room-1))]
	if last := len(*spare) - 1; last >= 0 {
		list, *spare = (*spare)[last], (*spare)[:last]
		return list
	}
	if !l.frugal {
		room = 1 << bits.Len(uint(room-1))
	}
	l.made += room
	return make([]T, room)
}

func (l *lender[T]) takeBack(list []T) {
	if l.frugal {
		l.made -= cap(list)
	} else if cap(list) > 0 {
		spare := &l.spare[bits.Len(uint(cap(list)-1))]
		*spare = append(*spare, list[:cap(list)])
	}
}

// tidy lets go of those that are spare.
func (l *lender[T]) tidy() {
	for i, spare := range l.spare {
		l.made, l.spare[i] = l.made-len(spare)<<i, nil
	}
}

// pass drops the slots before a second's.
func (r *rack) pass(frontier int64) {
	for ; len(r.slots) > 0 && r.firstSlot < pageOf(frontier); r.firstSlot++ {
		slots := r.whole(0)
		for i := range slots {
			r.free(&slots[i])
		}
		r.slots[0] = slot{}
		r.slots = r.slots[1:]
	}
	r.firstSlot = pageOf(frontier)
}

func (r *rack) free(s *slot) {
	r.cut(s, 0)
	r.stubs.takeBack(s.stubs)
}

// cut leaves a slot its first so many tickets.
func (r *rack) cut(s *slot, count int) {
	needed := (count + onCard - 1) / onCard
	for _, card := range s.cards[needed:] {
		r.cards.takeBack(card)
	}
	s.stubs, s.last = s.stubs[:count], nil
	s.cards = slices.Delete(s.cards, needed, len(s.cards))
	if needed > 0 {
		s.last = s.cards[needed-1]
	}
}

// enlarge gives a slot room for another ticket.
func (r *rack) enlarge(s *slot) {
	count := len(s.stubs)
	room := r.roomAfter(count)
	if count == cap(s.stubs) {
		r.fit(s, room)
	}
	switch {
	case count%onCard == 0:
		s.last = r.cards.lend(min(room, onCard))
		s.cards = append(s.cards, s.last)
	case count == len(s.last):
		s.last = r.cards.lend(min(room, onCard))
		copy(s.last, s.cards[0])
		r.cards.takeBack(s.cards[0])
		s.cards[0] = s.last
	}
}

// roomAfter returns what a full slot with so many tickets gets room for.
func (r *rack) roomAfter(count int) int {
	const least = 16
	switch {
	case r.cards.frugal:
		return count + max(count/4, least)
	case count < onCard:
		return max(4*count, least)
	}
	return 2 * count
}

// fit gives a slot room for about so many stubs.
func (r *rack) fit(s *slot, room int) {
	stubs := r.stubs.lend(room)[:len(s.stubs)]
	copy(stubs, s.stubs)
	r.stubs.takeBack(s.stubs)
	s.stubs = stubs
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
		r.slots = append(r.slots, make([]slot, place+1-len(r.slots))...)
	}
	return &r.slots[place]
}
