package troupe

import (
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// A ticket is a draw that an actor's log rests on. It is void once the actor has another version.
// Should that come round again, the actor is only played once too often.
type ticket struct {
	least, most load.Share
	place       int32
	// when holds its second in the page, above two bits for its way.
	when          uint16
	site, version uint8
}

const inSheaf = 32

type sheaf [inSheaf]ticket

// A slot holds the tickets of one page.
type slot struct {
	last    *sheaf
	sheaves []*sheaf
	// sifted is what count was when the void tickets were last dropped.
	count, sifted int32
}

// A flip is a draw of an actor, in some second, that does not go as it took it to.
type flip struct{ place, at int32 }

// tickets is a part's.
type tickets struct {
	// slots begins with that of the page numbered firstSlot.
	slots     []slot
	firstSlot int64
	// spareSheaves and spareLists are empty, and flipped is room for check.
	spareSheaves []*sheaf
	spareLists   [][]*sheaf
	flipped      []flip
	// pile had so many heaps when its void draws were last dropped.
	pile, spareHeaps []*heap
	piled            int
}

// pass drops the slots before a second's.
func (t *tickets) pass(frontier int64) {
	for ; len(t.slots) > 0 && t.firstSlot < pageOf(frontier); t.firstSlot++ {
		if list := t.slots[0].sheaves; list != nil {
			t.spareSheaves, t.spareLists = append(t.spareSheaves, list...), append(t.spareLists, list[:0])
		}
		t.slots = t.slots[1:]
	}
	t.firstSlot = pageOf(frontier)
}

// slotsIn returns those that a span touches.
func (t *tickets) slotsIn(span keyset.Span) []slot {
	to := min(pageOf(span.To-1)+1-t.firstSlot, int64(len(t.slots)))
	return t.slots[min(pageOf(span.From)-t.firstSlot, to):to]
}

func (p *part) issue(place int32, d load.Draw) {
	page := int(pageOf(int64(d.At)) - p.firstSlot)
	if page >= len(p.slots) {
		p.slots = append(p.slots, make([]slot, page+1-len(p.slots))...)
	}
	s := &p.slots[page]
	if s.count%inSheaf == 0 {
		p.makeRoom(s, int64(d.At)&-load.PageSeconds)
	}
	when := uint16(d.At)%load.PageSeconds<<2 | uint16(d.Way)
	s.last[uint32(s.count)%inSheaf] = ticket{d.Least, d.Most, place, when, d.Site, uint8(p.versions[place])}
	s.count++
}

// makeRoom does so for another ticket, in the slot of a page that begins at some second.
func (p *part) makeRoom(s *slot, zero int64) {
	if s.count > 4*s.sifted+64*inSheaf {
		p.sift(s, zero, &noSeconds)
	}
	if s.count%inSheaf != 0 {
		return
	}
	if last := len(p.spareLists) - 1; s.sheaves == nil && last >= 0 {
		s.sheaves, p.spareLists = p.spareLists[last], p.spareLists[:last]
	}
	s.last = takeSpare(&p.spareSheaves, len(p.actors)/inSheaf)
	s.sheaves = append(s.sheaves, s.last)
}

// A doubt is the seconds of a page in which tickets may not hold: those of each site from some second on.
type doubt struct {
	page  int64
	froms [plan.MaxSites]uint16
	to    uint16
}

var noSeconds doubt

// sift drops the tickets of a slot that are void or final. Of those in doubt, it lists the ones that do not hold.
func (p *part) sift(s *slot, zero int64, in *doubt) {
	final, kept := max(p.cue.Frontier-zero, 0), uint32(0)
	for i, from := range s.sheaves {
		const ahead = 4
		if i+ahead < len(s.sheaves) {
			next := s.sheaves[i+ahead]
			p.fetched += next[0].place + next[8].place + next[16].place + next[24].place
		}
		for _, t := range from[:min(int(s.count)-i*inSheaf, inSheaf)] {
			second := t.when >> 2
			if int64(second) < final || t.version != uint8(p.versions[t.place]) {
				continue
			}
			s.sheaves[kept/inSheaf][kept%inSheaf] = t
			kept++
			if second >= in.to || second < in.froms[t.site%plan.MaxSites] {
				continue
			}
			at := zero + int64(second)
			if !p.shares.Within(int(t.site), load.Way(t.when&3), at, t.least, t.most) {
				p.flipped = append(p.flipped, flip{t.place, int32(at)})
			}
		}
	}
	used := (kept + inSheaf - 1) / inSheaf
	p.spareSheaves, s.sheaves = append(p.spareSheaves, s.sheaves[used:]...), s.sheaves[:used]
	s.count, s.sifted = int32(kept), int32(kept)
	if used > 0 {
		s.last = s.sheaves[used-1]
	}
}

// check summons the actors that have a draw in the window which does not go as they took it to.
// Once it has found its allowance of those, it leaves later seconds to another round.
func (p *part) check() {
	allowance := p.cue.Allowance*p.Size/p.Roster.Shards()/p.peers + 1
	for i := 0; i < len(p.doubts) && p.found.Checked == p.cue.Window; i++ {
		in := &p.doubts[i]
		if in.page-p.firstSlot >= int64(len(p.slots)) {
			return
		}
		zero := in.page << load.PageBits
		if p.found.Flips >= allowance {
			p.found.Checked = zero
			return
		}
		p.flipped = p.flipped[:0]
		p.sift(&p.slots[in.page-p.firstSlot], zero, in)
		if left := allowance - p.found.Flips; len(p.flipped) > left {
			p.found.Checked = min(zero+secondsWith(p.flipped, left), p.cue.Window)
		}
		for _, f := range p.flipped {
			if int64(f.at) < p.found.Checked {
				p.summonFor(f)
			}
		}
	}
}

// secondsWith returns how many of a page's first seconds it takes to have some number of its flips.
func secondsWith(flips []flip, number int) (seconds int64) {
	var counts [load.PageSeconds]int32
	for _, f := range flips {
		counts[f.at&(load.PageSeconds-1)]++
	}
	for ; number > 0; seconds++ {
		number -= int(counts[seconds])
	}
	return seconds
}

func (p *part) summonFor(f flip) {
	p.found.First = min(p.found.First, int64(f.at))
	if !p.summoned.add(f.place) {
		return
	}
	p.found.Flips++
	if int64(p.flippedAt[f.place]) >= p.cue.Frontier-1 {
		p.found.InVain++
	}
	p.flippedAt[f.place] = f.at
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
