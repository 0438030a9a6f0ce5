package troupe

import (
	"halvard.example/rollcall/internal/sim/load"
)

// Tickets are told as Ahead comes to their page, and withdrawn by going through those pages. No actor keeps its own.

func (p *part) issue(place int32, d load.Draw) {
	s := p.slotOf(pageOf(int64(d.At)))
	if len(s.stubs) == cap(s.stubs) {
		p.makeRoom(s, int64(d.At)&-load.PageSeconds)
	}
	within := codes{d.Least.CodeAbove(), d.Most.Code()}
	s.stubs = append(s.stubs, stub(place)<<load.PageBits|stub(d.At)%load.PageSeconds)
	s.tickets = append(s.tickets, ticket{within, d.Weight, stampOf(p.versions[place], d.Site, d.Way)})
}

// makeRoom does so for another ticket, in the slot of a page that begins at some second.
func (p *part) makeRoom(s *slot, zero int64) {
	const least, small = 16, 1 << 12
	if len(s.stubs) > 2*len(p.actors) || p.isTight() {
		p.sift(s, zero)
	}
	switch length, room := len(s.stubs), cap(s.stubs); {
	case length+p.growth(length) < room:
	case p.isTight():
		p.enlarge(s, length+p.growth(length)+1)
	case room < small:
		p.enlarge(s, max(4*room, least))
	default:
		p.enlarge(s, 2*room)
	}
}

func (p *part) isVoid(s *slot, i int) bool {
	return (s.tickets[i].stamp^stampOf(p.versions[s.stubs[i].place()], 0, 0))>>(32-versionBits) != 0
}

// sift drops the tickets of a slot that are final, and the void ones that need no withdrawing.
func (p *part) sift(s *slot, zero int64) {
	kept, told := 0, int32(0)
	for i, stub := range s.stubs {
		if zero+stub.second() < p.cue.Frontier || stub.place() == p.nowhere || i >= int(s.told) && p.isVoid(s, i) {
			continue
		}
		s.stubs[kept], s.tickets[kept] = stub, s.tickets[i]
		kept++
		if i < int(s.told) {
			told++
		}
	}
	s.cut(kept)
	s.told, s.withdrawn = told, 0
}

func (p *part) siftAll() {
	for i := range p.slots {
		p.sift(&p.slots[i], (p.firstSlot+int64(i))<<load.PageBits)
	}
}

// sweep withdraws the void tickets before Ahead, and tells the new ones.
func (p *part) sweep() {
	slots := p.slotsBefore(p.cue.Ahead)
	for i := range slots {
		s, zero := &slots[i], (p.firstSlot+int64(i))<<load.PageBits
		if s.swept < p.voided {
			p.withdraw(s, zero)
		}
		kept := int(s.told)
		for k := kept; k < len(s.stubs); k++ {
			if !p.isVoid(s, k) {
				p.tell(s, k, zero, 1)
				s.stubs[kept], s.tickets[kept] = s.stubs[k], s.tickets[k]
				kept++
			}
		}
		s.cut(kept)
		s.told, s.swept = int32(kept), p.round
		p.outbox.endPage(zero)
		if 2*s.withdrawn > s.told {
			p.sift(s, zero)
		}
	}
}

func (p *part) withdraw(s *slot, zero int64) {
	for from := 0; from < int(s.told); from += len(p.picked) {
		count := p.pickVoid(s, from)
		for _, i := range p.pick(s, count) {
			p.tell(s, int(i), zero, -1)
			s.stubs[i] = stub(p.nowhere) << load.PageBits
			s.tickets[i] = ticket{codes{0, load.CodeOfAll}, 0, stampOf(0, 0, load.OverUDP)}
		}
		s.withdrawn += int32(count)
	}
}

// pickVoid picks those among a slot's told tickets, from some place on, and returns their number. Most slots were
// swept in the last round, and for those a bit of each actor is enough, which stays in the processor's cache.
func (p *part) pickVoid(s *slot, from int) (count int) {
	stubs := s.stubs[from:min(from+len(p.picked), int(s.told))]
	if replaced := p.replaced; s.swept == p.round-1 {
		for i, stub := range stubs {
			p.picked[uint(count)%uint(len(p.picked))] = int32(from + i)
			count += replaced.count(stub.place())
		}
		return count
	}
	for i, stub := range stubs {
		if p.versions[stub.place()] > s.swept {
			p.picked[count] = int32(from + i)
			count++
		}
	}
	return count
}

// pick returns the first of those that are picked. It brings their tickets near, so that the waits for those overlap.
func (p *part) pick(s *slot, count int) []int32 {
	var sum uint32
	for _, i := range p.picked[:count] {
		sum += s.tickets[i].weight
	}
	p.fetched += int32(sum)
	return p.picked[:count]
}

// tell adds a ticket's try so many times: -1 withdraws it.
func (p *part) tell(s *slot, i int, zero int64, sign load.Rate) {
	t, second := &s.tickets[i], s.stubs[i].second()
	switch amount := sign * load.Rate(t.weight); {
	case amount == 0 || zero+second < p.cue.Frontier:
	case s.watched>>t.site()&1 == 1:
		p.outbox.addInPage(second, t.site(), t.way(), amount)
	default:
		p.bounds[t.site()].addTicket(zero+second, t.way(), amount)
	}
}

// watchTickets tells to the second those that have only raised a bound, in the spans that the cue adds.
func (p *part) watchTickets() {
	p.newlyWatched = p.newlyWatched[:0]
	for site, w := range p.watches {
		for _, span := range w.added {
			from, to := int(pageOf(span.From)-p.firstSlot), int(pageOf(span.To-1)+1-p.firstSlot)
			p.newlyWatched = append(p.newlyWatched, make([]uint64, max(to-len(p.newlyWatched), 0))...)
			for i := from; i < to; i++ {
				p.newlyWatched[i] |= 1 << site
			}
		}
	}
	for i, sites := range p.newlyWatched {
		page := p.firstSlot + int64(i)
		s := p.slotOf(page)
		s.watched |= sites
		for k := 0; k < int(s.told) && sites != 0; k++ {
			if sites>>s.tickets[k].site()&1 == 1 {
				p.tell(s, k, page<<load.PageBits, 1)
			}
		}
		p.outbox.endPage(page << load.PageBits)
	}
}
