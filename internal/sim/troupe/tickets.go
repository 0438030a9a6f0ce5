package troupe

import (
	"halvard.example/rollcall/internal/sim/load"
)

// Tickets are told as Ahead comes to their page, and withdrawn by going through those pages. No actor keeps its own.

// issue makes tickets of an actor's draws.
func (p *part) issue(place int32, draws []load.Draw) {
	owner, stamp := stub(place)<<load.PageBits, stampOf(p.versions[place])
	for i := range draws {
		d := &draws[i]
		s := p.slotOf(pageOf(int64(d.At)))
		if s.split != nil {
			s = &s.split[stub(d.At).second()/splitSeconds]
		}
		if int(s.count) >= len(s.stubs) {
			p.makeRoom(s, int64(d.At)&-load.PageSeconds)
		}
		s.stubs[s.count] = owner | stub(d.At)%load.PageSeconds
		s.tickets[s.count] = ticket{d.Band, d.Weight, stamp | uint32(figureOf(d.Site, d.Way))}
		s.count++
		s.doubts |= ^d.Most
	}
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
	return (s.tickets[i].stamp^stampOf(p.versions[s.stubs[i].place()]))>>(32-versionBits) != 0
}

// sift drops the tickets of a slot that are final, and the void ones that need no withdrawing.
func (p *part) sift(s *slot, zero int64) {
	kept, from := 0, p.cue.Frontier-zero
	for i, stub := range s.stubs[:s.told] {
		s.stubs[kept], s.tickets[kept] = stub, s.tickets[i]
		kept += oneIf(stub.second() >= from) & oneIf(stub.place() != p.nowhere)
	}
	s.count = p.moveUp(s, kept, from)
	s.told, s.withdrawn = int32(kept), 0
}

// moveUp puts those tickets of a slot at some place that have not been told, and are neither void nor before a second
// of the page. It returns where they end. Nothing branches on a ticket, so the waits for their versions overlap.
func (p *part) moveUp(s *slot, kept int, from int64) int32 {
	stubs, tickets := s.stubs[:s.count], s.tickets[:s.count]
	versions := p.versions
	for i := int(s.told); i < len(stubs); i++ {
		stub, t := stubs[i], tickets[i]
		stubs[kept], tickets[kept] = stub, t
		kept += oneIf(stub.second() >= from) & oneIf((t.stamp^stampOf(versions[stub.place()]))>>(32-versionBits) == 0)
	}
	return int32(kept)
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
		split[i] = slot{swept: s.swept, doubts: s.doubts, watched: s.watched}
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
	*s = slot{split: split}
}

// sweep withdraws the void tickets before Ahead, and tells the new ones.
func (p *part) sweep() {
	for i := range p.pagesBefore(p.cue.Ahead) {
		slots, zero := p.within(i, p.cue.Frontier, p.cue.Ahead), p.zeroOf(i)
		for k := range slots {
			p.sweepSlot(&slots[k], zero)
		}
		p.outbox.endPage()
	}
}

func (p *part) sweepSlot(s *slot, zero int64) {
	if s.swept < p.voided {
		p.withdraw(s, zero)
	}
	if s.told < s.count {
		s.count = p.moveUp(s, int(s.told), p.cue.Frontier-zero)
		p.tell(s, zero, s.stubs[s.told:s.count], s.tickets[s.told:s.count])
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
			t, second := &s.tickets[i], s.stubs[i].second()
			if zero+second >= p.cue.Frontier {
				p.sheetOf(s, zero, t.lane()).add(second, -load.Rate(t.weight))
			}
			s.stubs[i] = stub(p.nowhere) << load.PageBits
			t.Band, t.weight = load.Band{Most: load.All}, 0
		}
		s.withdrawn += int32(len(picked))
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

// tell adds the tries of some of a slot's tickets, none of which is final.
func (p *part) tell(s *slot, zero int64, stubs []stub, tickets []ticket) {
	for i, stub := range stubs {
		t := &tickets[i]
		p.sheetOf(s, zero, t.lane()).add(stub.second(), load.Rate(t.weight))
	}
}

// sheetOf returns where the tries of a lane go in a slot's page, which is the one at hand.
func (p *part) sheetOf(s *slot, zero int64, lane Figure) *sheet {
	sheet := &p.outbox.sheets[uint8(lane)]
	if sheet.cells == nil {
		p.openSheet(s, zero, lane)
	}
	return sheet
}

func (p *part) openSheet(s *slot, zero int64, lane Figure) {
	p.outbox.zero = int32(zero)
	if s.watched>>lane.Site()&1 == 1 {
		p.outbox.open(lane, nil)
	} else {
		p.outbox.open(lane, p.bounds[lane.Site()].foldOf(zero, lane.Way()))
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
		p.slotOf(p.firstSlot + int64(i))
		slots := p.whole(i)
		for k := 0; k < len(slots) && sites != 0; k++ {
			p.watchSlot(&slots[k], p.zeroOf(i), sites)
		}
		p.outbox.endPage()
	}
}

func (p *part) watchSlot(s *slot, zero int64, sites uint64) {
	s.watched |= sites
	for i, stub := range s.stubs[:s.told] {
		if t := &s.tickets[i]; sites>>t.lane().Site()&1 == 1 && zero+stub.second() >= p.cue.Frontier {
			p.sheetOf(s, zero, t.lane()).add(stub.second(), load.Rate(t.weight))
		}
	}
}
