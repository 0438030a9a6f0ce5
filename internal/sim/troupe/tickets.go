package troupe

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A ticket is a draw that an actor's log rests on. It is void once the actor has another version.
// Should that come round again, the actor is only played once too often.
type ticket struct {
	least, most load.Share
	place       int32
	// when holds its second in the chapter, above two bits for its way.
	when          uint16
	site, version uint8
}

// An end says that an actor's log does so in a second. It is void once that is no longer so.
type end struct{ place, at int32 }

// A slot holds the tickets and ends of one page.
type slot struct {
	// Once tickets has grown long, it is divided among the lists in fine.
	tickets []ticket
	fine    *[load.PageSeconds >> fineBits][]ticket
	ends    []end
}

const (
	fineBits = 2
	longList = 1 << 9
)

// tickets is a part's.
type tickets struct {
	// slots begins with that of the page numbered firstSlot. spareSlots are empty.
	slots, spareSlots []*slot
	firstSlot         int64
	// flipped is room for check.
	flipped []end
}

// pass drops the slots before a second's.
func (t *tickets) pass(frontier int64) {
	for ; len(t.slots) > 0 && t.firstSlot < pageOf(frontier); t.firstSlot++ {
		if s := t.slots[0]; s != nil && cap(s.ends) <= longList {
			*s = slot{tickets: s.tickets[:0], ends: s.ends[:0]}
			t.spareSlots = append(t.spareSlots, s)
		}
		t.slots[0] = nil
		t.slots = t.slots[1:]
	}
	t.firstSlot = pageOf(frontier)
}

func (t *tickets) slotOf(second int32) *slot {
	place := int(pageOf(int64(second)) - t.firstSlot)
	if place >= len(t.slots) {
		t.slots = append(t.slots, make([]*slot, place+1-len(t.slots))...)
	}
	switch spare := len(t.spareSlots) - 1; {
	case t.slots[place] != nil:
	case spare >= 0:
		t.slots[place], t.spareSlots = t.spareSlots[spare], t.spareSlots[:spare]
	default:
		t.slots[place] = new(slot)
	}
	return t.slots[place]
}

// slotsIn returns those that a span touches, some of which may be nil.
func (t *tickets) slotsIn(span keyset.Span) []*slot {
	to := min(pageOf(span.To-1)+1-t.firstSlot, int64(len(t.slots)))
	return t.slots[min(pageOf(span.From)-t.firstSlot, to):to]
}

func (p *part) issue(place int32, d load.Draw) {
	t := ticket{d.Least, d.Most, place, uint16(d.At)<<2 | uint16(d.Way), d.Site, p.versions[place]}
	if chapter := int64(d.At >> chapterBits); chapter >= p.firstChapter {
		p.postpone(chapter, t)
	} else {
		p.file(chapter, t)
	}
}

func (t *ticket) secondInPage() int64 { return int64(t.when >> 2 % load.PageSeconds) }

// file puts a chapter's ticket in its slot.
func (p *part) file(chapter int64, t ticket) {
	s := p.slotOf(int32(chapter<<chapterBits) + int32(t.when>>2))
	list := &s.tickets
	if len(s.tickets) == longList {
		s.fine = new([load.PageSeconds >> fineBits][]ticket)
		for _, t := range s.tickets {
			s.fine[t.secondInPage()>>fineBits] = append(s.fine[t.secondInPage()>>fineBits], t)
		}
		s.tickets = s.tickets[:0]
	}
	if s.fine != nil {
		list = &s.fine[t.secondInPage()>>fineBits]
	}
	if len(*list) == cap(*list) {
		kept := slices.DeleteFunc(*list, func(t ticket) bool { return t.version != p.versions[t.place] })
		*list = slices.Grow(kept, max(len(kept), 16))
	}
	*list = append(*list, t)
}

// lists returns those of a slot's that hold the tickets of some of its seconds.
func (s *slot) lists(from, to int64) [][]ticket {
	return s.fine[max(from, 0)>>fineBits : (min(to, load.PageSeconds)-1)>>fineBits+1]
}

// hasMuchToDo guesses whether the cue is worth waking other threads for, if the part's peers have as much.
func (p *part) hasMuchToDo() bool {
	const worthSharing, perPlay = 1 << 13, 1 << 8
	cue, work := &p.cue, perPlay*len(p.flipped)
	for site, orders := range cue.Sites {
		if cue.Afresh || p.overdue != 0 ||
			len(orders.Watch) > 0 || site < len(p.bounds) && p.bounds[site].until < cue.Ahead {
			return true
		}
	}
	for i := 0; i < len(p.chapters) && p.firstChapter+int64(i) <= cue.Window>>chapterBits; i++ {
		work += perPlay * len(p.chapters[i].sheaves)
	}
	near := keyset.Span{From: cue.Frontier, To: cue.Ahead}
	zero := near.From & -load.PageSeconds
	for _, s := range p.slotsIn(near) {
		work += 16
		if s != nil {
			work += len(s.tickets) + 16*len(s.ends)
		}
		if s != nil && s.fine != nil {
			for _, list := range s.lists(near.From-zero, near.To-zero) {
				work += 8 * len(list)
			}
		}
		if work*p.peers >= worthSharing {
			break
		}
		zero += load.PageSeconds
	}
	return work*p.peers >= worthSharing
}

// extend summons the actors whose logs end too soon.
func (p *part) extend() {
	if p.extended == keyset.Always {
		for place := range p.actors {
			p.summon(int32(place))
		}
	}
	for _, s := range p.slotsIn(keyset.Span{From: max(p.extended, p.cue.Frontier), To: p.cue.Ahead}) {
		if s == nil {
			continue
		}
		s.ends = slices.DeleteFunc(s.ends, func(e end) bool {
			due := int64(e.at) < p.cue.Ahead
			if due && p.actors[e.place].horizon == e.at && p.summon(e.place) {
				a := &p.actors[e.place]
				a.reach = min(2*a.reach, p.furthest)
			}
			return due
		})
	}
}

// check summons the actors that have a draw in the window which does not go as they took it to.
// Once it has found its allowance of those, it leaves later seconds to another round.
func (p *part) check() {
	allowance := p.cue.Allowance*p.Size/p.Roster.Shards()/p.peers + 1
	p.flipped = p.flipped[:0]
	p.open()
	for i := 0; i < len(p.unchecked) && p.found.Checked == p.cue.Window; i++ {
		p.checkSpan(p.unchecked[i], allowance)
	}
	slices.SortFunc(p.flipped, func(a, b end) int { return cmp.Compare(a.at, b.at) })
	for _, f := range p.flipped {
		at := int64(f.at)
		if p.found.Flips >= allowance && at > p.found.First {
			p.found.Checked = at
			break
		}
		p.found.First = min(p.found.First, at)
		if !p.summon(f.place) {
			continue
		}
		a := &p.actors[f.place]
		p.found.Flips++
		if f.at <= a.flippedAt {
			p.found.InVain++
		}
		a.reach, a.flippedAt = max(min(a.reach/2, wary), p.nearest()), f.at
	}
	for _, f := range p.flipped {
		p.suspect.remove(f.place)
	}
	p.suspects = 0
}

func (p *part) checkSpan(span keyset.Span, allowance int) {
	zero := span.From&-load.PageSeconds - load.PageSeconds
	for _, s := range p.slotsIn(span) {
		zero += load.PageSeconds
		if s == nil {
			continue
		}
		from, to := max(span.From, zero), min(span.To, zero+load.PageSeconds)
		for from < to {
			if p.suspects >= allowance {
				p.found.Checked = from
				return
			}
			list, until := s.tickets, to
			if s.fine != nil {
				list, until = s.fine[(from-zero)>>fineBits], min(from|(1<<fineBits-1)+1, to)
			}
			p.checkList(list, zero, keyset.Span{From: from, To: until})
			from = until
		}
	}
}

func (p *part) checkList(list []ticket, zero int64, span keyset.Span) {
	for i := range list {
		t := &list[i]
		at := zero + t.secondInPage()
		if !span.Contains(at) || t.version != p.versions[t.place] {
			continue
		}
		if share := p.shares.Of(int(t.site), load.Way(t.when&3), at); share < t.least || share > t.most {
			p.flipped = append(p.flipped, end{t.place, int32(at)})
			if p.suspect.add(t.place) {
				p.suspects++
			}
		}
	}
}

// places is a set of a part's actors.
type places []uint64

// add reports whether the place is new.
func (s places) add(place int32) bool {
	word, bit := &s[place>>6], uint64(1)<<(place&63)
	fresh := *word&bit == 0
	*word |= bit
	return fresh
}

func (s places) remove(place int32) { s[place>>6] &^= 1 << (place & 63) }
