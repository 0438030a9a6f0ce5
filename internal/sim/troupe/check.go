package troupe

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
)

// spots is a set of those of a page's stubs.
type spots [1 << spotBits / load.PageSeconds]load.Seconds

func (s *spots) count(of stub) int {
	return int(s[of>>load.PageBits%stub(len(s))][of%load.PageSeconds/64] >> (of % 64) & 1)
}

// findDoubts lists the spots of each page of the window in which tickets may not hold: those whose shares have been
// revised, or have not been checked yet. A page without any has nil.
func (t *Troupe) findDoubts() {
	cue, first := &t.cue, pageOf(t.cue.Frontier)
	t.doubts = append(t.doubts[:0], make([]*spots, pageOf(cue.Window-1)+1-first)...)
	t.spots = slices.Grow(t.spots[:0], len(t.doubts))
	doubt := func(page int64, site int, seconds load.Seconds) {
		zero, own := page<<load.PageBits, &t.doubts[page-first]
		seconds.Clear(0, max(cue.Frontier-zero, 0))
		seconds.Clear(min(cue.Window-zero, load.PageSeconds), load.PageSeconds)
		if *own == nil {
			t.spots = append(t.spots, spots{})
			*own = &t.spots[len(t.spots)-1]
		}
		(*own)[site%len(*own)].Join(&seconds)
	}
	for at := max(t.checked, cue.Frontier); at < cue.Window; at = at | (load.PageSeconds - 1) + 1 {
		var unchecked load.Seconds
		unchecked.Fill(at&(load.PageSeconds-1), load.PageSeconds)
		for site := range min(len(t.calm), len(spots{})) {
			doubt(pageOf(at), site, unchecked)
		}
	}
	for i := range cue.Revisions {
		if r := &cue.Revisions[i]; r.Number >= first && r.Number < first+int64(len(t.doubts)) {
			doubt(r.Number, r.Site, r.Changed)
		}
	}
}

// A flip is a draw of an actor, in some second, that does not go as it took it to.
type flip struct{ place, at int32 }

// check summons the actors that have a flip in the window.
// Once it has found its allowance of those, it leaves later seconds to another round.
func (p *part) check() {
	allowance := p.cue.Allowance*p.Size/p.Roster.Shards()/p.peers + 1
	for i := 0; i < min(len(p.doubts), len(p.slots)) && p.found.Checked == p.cue.Window; i++ {
		in, zero := p.doubts[i], p.zeroOf(i)
		if in == nil {
			continue
		}
		if p.found.Flips >= allowance {
			p.found.Checked = zero
			return
		}
		p.flipped = p.flipped[:0]
		slots := p.within(i, p.cue.Frontier, p.cue.Window)
		for k := range slots {
			p.findFlips(&slots[k], zero, in)
		}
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

func (p *part) findFlips(s *slot, zero int64, doubts *spots) {
	drops := func(site int) bool { return p.shares.BandAt(site, load.OverBoth, zero).Least != load.All }
	if s.count == 0 || s.doubts == 0 && !slices.ContainsFunc(p.dropping, drops) {
		return
	}
	clear(p.leaves[:len(p.bounds)<<siteShift])
	p.found.Scanned += int(s.count)
	for r := range s.between(0, s.count) {
		for _, i := range p.picked[:p.keepUnsure(r.tickets, zero, doubts.pick(r.stubs, &p.picked))] {
			t, own := &r.tickets[i], r.stubs[i]
			if !t.Has(p.leaves[uint8(t.lane())].Share(own.second())) && !t.isVoid(p.versions[own.place()]) {
				p.flipped = append(p.flipped, flip{own.place(), int32(zero + own.second())})
			}
		}
	}
}

// pick lists the places of the stubs that it has, and returns their number.
func (s *spots) pick(stubs []stub, picked *[inRoll]int32) (count int) {
	for i, own := range stubs {
		picked[uint(count)%inRoll] = int32(i)
		count += s.count(own)
	}
	return count
}

// keepUnsure leaves those of so many picked tickets that do not hold with every share of their lane in the page.
// It returns their number. Little branches on a ticket, so the waits for those overlap.
func (p *part) keepUnsure(tickets []ticket, zero int64, count int) (kept int) {
	for _, i := range p.picked[:count] {
		t := &tickets[i]
		leaf := &p.leaves[uint8(t.lane())]
		if leaf.Most == 0 {
			*leaf = p.shares.LeafOf(int(t.lane().Site()), t.lane().Way(), zero)
		}
		p.picked[uint(kept)%inRoll] = i
		kept += oneIf(leaf.Least < t.Least) | oneIf(leaf.Most > t.Most)
	}
	return kept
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
