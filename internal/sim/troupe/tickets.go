package troupe

import (
	"halvard.example/rollcall/internal/sim/load"
)

// Tickets are told as Ahead comes to their page, and withdrawn by going through those pages. No actor keeps its own.

// issue makes tickets of an actor's draws.
func (p *part) issue(place int32, draws []load.Draw) {
	owner, stamp := stub(place)<<spotBits, stampOf(p.versions[place])
	for len(draws) > 0 {
		at := draws[0].At
		s, together := p.slotOf(pageOf(int64(at))), int32(load.PageSeconds)
		if s.split != nil {
			s, together = &s.split[stub(at).second()/splitSeconds], splitSeconds
		}
		if int(s.count) >= len(s.stubs) {
			p.makeRoom(s, int64(at)&-load.PageSeconds)
		}
		draws = s.fill(draws, together, owner, stamp)
	}
}

// fill takes the first of some draws, and those that follow it in the same stretch of so many seconds, as far as there
// is room. It returns the rest.
func (s *slot) fill(draws []load.Draw, together int32, owner stub, stamp uint32) []load.Draw {
	stubs := s.stubs[s.count:]
	stubs = stubs[:min(len(stubs), len(draws))]
	tickets, own := s.tickets[s.count:][:len(stubs)], draws[:len(stubs)]
	first, i := own[0].At, 0
	for ; i < len(stubs) && uint32(own[i].At^first) < uint32(together); i++ {
		d := &own[i]
		stubs[i] = owner | spotOf(d.Site, d.At)
		tickets[i] = ticket{d.Band, d.Weight, stamp | uint32(figureOf(d.Site, d.Way))}
		s.doubts |= ^d.Most
	}
	s.count += int32(i)
	return draws[i:]
}

// makeRoom does so for another ticket, in the slot of a page that begins at some second.
func (p *part) makeRoom(s *slot, zero int64) {
	const least, small = 16, 1 << 10
	if int(s.count) > 2*len(p.actors) || p.isTight() {
		p.sift(s, zero)
	}
	switch length, room := int(s.count), len(s.stubs); {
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
	return s.tickets[i].isVoid(p.versions[s.stubs[i].place()])
}

func (t *ticket) isVoid(version uint32) bool {
	return (t.stamp^stampOf(version))>>(32-versionBits) != 0
}

// sift drops the tickets of a slot that are final, and the void ones that need no withdrawing.
// Nothing branches on a ticket, so the waits for their versions overlap.
func (p *part) sift(s *slot, zero int64) {
	stubs, tickets := s.stubs[:s.count], s.tickets[:s.count]
	kept, from := 0, p.cue.Frontier-zero
	for i, stub := range stubs[:s.told] {
		stubs[kept], tickets[kept] = stub, tickets[i]
		kept += oneIf(stub.second() >= from) & oneIf(stub.place() != p.nowhere)
	}
	told := kept
	for i := int(s.told); i < len(stubs); i++ {
		stub, t := stubs[i], tickets[i]
		stubs[kept], tickets[kept] = stub, t
		kept += oneIf(stub.second() >= from) & oneIf(!t.isVoid(p.versions[stub.place()]))
	}
	s.count, s.told = int32(kept), int32(told)
	s.withdrawn = 0
}

func oneIf(so bool) (one int) {
	if so {
		one = 1
	}
	return one
}

func (p *part) siftAll() {
	for s, zero := range p.all {
		p.sift(s, zero)
	}
}

// splitCrowded does so with the slots before Ahead, if that is near.
func (p *part) splitCrowded() {
	const near, crowded = load.PageSeconds / 4, 1 << 11
	for i := 0; i < p.pagesBefore(p.cue.Ahead) && p.cue.Ahead-p.cue.Frontier <= near; i++ {
		if s := &p.slots[i]; s.count >= crowded {
			p.sift(s, p.zeroOf(i))
			p.split(s)
		}
	}
}

func (p *part) split(s *slot) {
	split := new([load.PageSeconds / splitSeconds]slot)
	for _, stub := range s.stubs[:s.count] {
		split[stub.second()/splitSeconds].told++
	}
	for i := range split {
		count := int(split[i].told)
		split[i] = slot{swept: s.swept, doubts: s.doubts}
		if count > 0 {
			p.enlarge(&split[i], count+p.growth(count)/2)
		}
	}
	for i, stub := range s.stubs[:s.count] {
		own := &split[stub.second()/splitSeconds]
		own.stubs[own.count], own.tickets[own.count] = stub, s.tickets[i]
		own.count, own.told = own.count+1, own.told+int32(oneIf(i < int(s.told)))
	}
	p.free(s.roll)
	*s = slot{split: split, watched: s.watched}
}

// sweep withdraws the void tickets before Ahead, and tells the new ones.
func (p *part) sweep() {
	for i := range p.pagesBefore(p.cue.Ahead) {
		slots, zero := p.within(i, p.cue.Frontier, p.cue.Ahead), p.zeroOf(i)
		for k := range slots {
			p.sweepSlot(&slots[k], zero)
		}
		p.endPage(i)
	}
}

func (p *part) sweepSlot(s *slot, zero int64) {
	if s.swept < p.voided {
		p.withdraw(s, zero)
	}
	if s.told < s.count {
		p.tell(s, zero)
	}
	s.told, s.swept = s.count, p.round
	if 2*s.withdrawn > s.told {
		p.sift(s, zero)
	}
}

func (p *part) withdraw(s *slot, zero int64) {
	p.found.Scanned += int(s.told)
	for from := 0; from < int(s.told); from += len(p.picked) {
		picked := p.pick(s, p.pickVoid(s, from))
		for _, i := range picked {
			if t, second := &s.tickets[i], s.stubs[i].second(); zero+second >= p.cue.Frontier {
				p.sheet.add(t.lane(), second, -load.Rate(t.weight))
			}
			s.stubs[i] = stub(p.nowhere) << spotBits
		}
		s.withdrawn += int32(len(picked))
	}
}

// pickVoid picks those among a slot's told tickets, from some place on, and returns their number. Most slots were
// swept in the last round, and have few. So it first looks at several at once.
func (p *part) pickVoid(s *slot, from int) (count int) {
	stubs, replaced := s.stubs[:min(from+len(p.picked), int(s.told))], p.replaced
	for s.swept == p.round-1 && from+8 <= len(stubs) {
		some := (*[8]stub)(stubs[from:])
		one := func(i int) uint8 { return replaced[some[i].place()] }
		if one(0)|one(1)|one(2)|one(3)|one(4)|one(5)|one(6)|one(7) != 0 {
			for i, stub := range some {
				p.picked[uint(count)%uint(len(p.picked))] = int32(from + i)
				count += int(replaced[stub.place()])
			}
		}
		from += len(some)
	}
	for ; from < len(stubs); from++ {
		p.picked[uint(count)%uint(len(p.picked))] = int32(from)
		count += oneIf(p.versions[stubs[from].place()] > s.swept)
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

// tell adds the tries of those of a slot's tickets that have not been told. The void and the final ones count as
// withdrawn.
func (p *part) tell(s *slot, zero int64) {
	stubs, tickets := s.stubs[s.told:s.count], s.tickets[s.told:s.count]
	versions, from := p.versions, p.cue.Frontier-zero
	for i, own := range stubs {
		if t := &tickets[i]; own.second() >= from && !t.isVoid(versions[own.place()]) {
			p.sheet.add(t.lane(), own.second(), load.Rate(t.weight))
		} else {
			stubs[i] = stub(p.nowhere) << spotBits
			s.withdrawn++
		}
	}
}

// endPage empties the sheet, which is of the page at some place.
func (p *part) endPage(place int) {
	for lane := range p.sheet.lanes {
		if p.slots[place].watched>>lane.Site()&1 == 1 {
			p.outbox.close(p.sheet.read(lane, int32(p.zeroOf(place)), p.outbox.open()))
		} else {
			p.sheet.fold(lane, p.bounds[lane.Site()].foldOf(p.zeroOf(place), lane.Way()))
		}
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
		p.slotOf(p.firstSlot + int64(i)).watched |= sites
		slots := p.whole(i)
		for k := 0; k < len(slots) && sites != 0; k++ {
			p.watchSlot(&slots[k], p.cue.Frontier-p.zeroOf(i), sites)
		}
		p.endPage(i)
	}
}

func (p *part) watchSlot(s *slot, from int64, sites uint64) {
	for i, stub := range s.stubs[:s.told] {
		if t := &s.tickets[i]; sites>>t.lane().Site()&1 == 1 && stub.second() >= from && stub.place() != p.nowhere {
			p.sheet.add(t.lane(), stub.second(), load.Rate(t.weight))
		}
	}
}
