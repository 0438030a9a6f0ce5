package troupe

import (
	"halvard.example/rollcall/internal/sim/load"
)

// Tickets are told as Ahead comes to their page, and withdrawn by going through those pages. No actor keeps its own.

// issue makes tickets of an actor's draws.
func (p *part) issue(place int32, draws []load.Draw) {
	owner, stamp := stub(place)<<spotBits, stampOf(p.versions[place])
	for i := range draws {
		d := &draws[i]
		s, own := p.slotOf(pageOf(int64(d.At))), owner|spotOf(d.Site, d.At)
		if s.split != nil {
			s = &s.split[own.second()/splitSeconds]
		}
		if s.count == s.room {
			p.makeRoom(s, int64(d.At)&-load.PageSeconds)
		}
		s.add(own, ticket{d.Band, d.Weight, stamp | uint32(figureOf(d.Site, d.Way))})
	}
}

// makeRoom does so for another ticket, in the slot of a page that begins at some second.
func (p *part) makeRoom(s *slot, zero int64) {
	if int(s.count) > 2*len(p.actors) && s.count > 2*s.sifted || p.isTight() && s.count > s.sifted+s.sifted/2 {
		p.sift(s, zero)
	}
	if s.count == s.room {
		p.enlarge(s, p.growth(int(s.count)))
	}
}

func (t *ticket) isVoid(version uint32) bool {
	return (t.stamp^stampOf(version))>>(32-versionBits) != 0
}

// sift drops the tickets of a slot that are final, and the void ones that need no withdrawing.
// Nothing branches on a ticket, so the waits for their versions overlap.
func (p *part) sift(s *slot, zero int64) {
	old, from := *s, p.cue.Frontier-zero
	s.full, s.last = nil, roll{}
	s.count, s.room = 0, 0
	for r := range old.between(0, old.told) {
		kept := 0
		for i, own := range r.stubs {
			r.stubs[kept], r.tickets[kept] = own, r.tickets[i]
			kept += oneIf(own.second() >= from) & oneIf(own.place() != p.nowhere)
		}
		p.extend(s, r.part(0, kept))
	}
	s.told = s.count
	for r := range old.between(old.told, old.count) {
		kept := 0
		for i, own := range r.stubs {
			t := r.tickets[i]
			r.stubs[kept], r.tickets[kept] = own, t
			kept += oneIf(own.second() >= from) & oneIf(!t.isVoid(p.versions[own.place()]))
		}
		p.extend(s, r.part(0, kept))
	}
	p.empty(&old)
	s.withdrawn, s.sifted = 0, s.count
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
	split, left := new([load.PageSeconds / splitSeconds]slot), s.told
	for i := range split {
		split[i].swept = s.swept
	}
	for r := range s.between(0, s.count) {
		for i, own := range r.stubs {
			to := &split[own.second()/splitSeconds]
			if to.count == to.room {
				p.enlarge(to, p.growth(int(to.count)))
			}
			to.add(own, r.tickets[i])
			to.told, left = to.told+int32(oneIf(left > 0)), left-1
			to.sifted = to.count
		}
	}
	p.empty(s)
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
	for r := range s.between(0, s.told) {
		picked := p.picked[:p.pickVoid(r.stubs, s.swept)]
		var sum uint32
		for _, i := range picked { // The waits for their memory overlap.
			sum += r.tickets[i].weight
		}
		p.fetched += int32(sum)
		for _, i := range picked {
			if t, second := &r.tickets[i], r.stubs[i].second(); zero+second >= p.cue.Frontier {
				p.sheet.add(t.lane(), second, -load.Rate(t.weight))
			}
			r.stubs[i] = stub(p.nowhere) << spotBits
		}
		s.withdrawn += int32(len(picked))
	}
}

// pickVoid picks those among some stubs that were swept in some round, and returns their number. Most slots were swept
// in the last, and have few. So it first looks at several at once.
func (p *part) pickVoid(stubs []stub, swept uint32) (count int) {
	from, replaced := 0, p.replaced
	for swept == p.round-1 && from+8 <= len(stubs) {
		some := (*[8]stub)(stubs[from:])
		one := func(i int) uint8 { return replaced[some[i].place()] }
		if one(0)|one(1)|one(2)|one(3)|one(4)|one(5)|one(6)|one(7) != 0 {
			for i, stub := range some {
				p.picked[uint(count)%inRoll] = int32(from + i)
				count += int(replaced[stub.place()])
			}
		}
		from += len(some)
	}
	for ; from < len(stubs); from++ {
		p.picked[uint(count)%inRoll] = int32(from)
		count += oneIf(p.versions[stubs[from].place()] > swept)
	}
	return count
}

// tell adds the tries of those of a slot's tickets that have not been told. The void and the final ones count as
// withdrawn.
func (p *part) tell(s *slot, zero int64) {
	versions, from := p.versions, p.cue.Frontier-zero
	for r := range s.between(s.told, s.count) {
		for i, own := range r.stubs {
			if t := &r.tickets[i]; own.second() >= from && !t.isVoid(versions[own.place()]) {
				p.sheet.add(t.lane(), own.second(), load.Rate(t.weight))
			} else {
				r.stubs[i] = stub(p.nowhere) << spotBits
				s.withdrawn++
			}
		}
	}
}

// endPage empties the sheet, which is of the page at some place.
func (p *part) endPage(place int) {
	for lane := range p.sheet.lanes {
		if p.slots[place].watched>>lane.Site()&1 == 1 {
			p.sheet.read(lane, int32(p.zeroOf(place)), p.outbox)
		} else {
			p.bounds[lane.Site()].addTickets(p.zeroOf(place), lane.Way(), p.sheet.peak(lane))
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
	for r := range s.between(0, s.told) {
		for i, own := range r.stubs {
			if t := &r.tickets[i]; sites>>t.lane().Site()&1 == 1 && own.second() >= from && own.place() != p.nowhere {
				p.sheet.add(t.lane(), own.second(), load.Rate(t.weight))
			}
		}
	}
}
