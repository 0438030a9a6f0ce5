package troupe

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
)

// findDoubts lists the seconds of each page of the window in which tickets may not hold: those whose shares have been
// revised, or have not been checked yet.
func (t *Troupe) findDoubts() {
	cue, first := &t.cue, pageOf(t.cue.Frontier)
	t.doubts = append(t.doubts[:0], make([]load.Seconds, pageOf(cue.Window-1)+1-first)...)
	for i := range cue.Revisions {
		if r := &cue.Revisions[i]; r.Number >= first && r.Number < first+int64(len(t.doubts)) {
			t.doubts[r.Number-first].Join(&r.Changed)
		}
	}
	for i := range t.doubts {
		zero := (first + int64(i)) << load.PageBits
		within := func(second int64) int64 { return min(max(second-zero, 0), load.PageSeconds) }
		t.doubts[i].Fill(within(t.checked), load.PageSeconds)
		t.doubts[i].Clear(0, within(cue.Frontier))
		t.doubts[i].Clear(within(cue.Window), load.PageSeconds)
	}
}

// A flip is a draw of an actor, in some second, that does not go as it took it to.
type flip struct{ place, at int32 }

// check summons the actors that have a flip in the window.
// Once it has found its allowance of those, it leaves later seconds to another round.
func (p *part) check() {
	allowance := p.cue.Allowance*p.Size/p.Roster.Shards()/p.peers + 1
	for i := 0; i < min(len(p.doubts), len(p.slots)) && p.found.Checked == p.cue.Window; i++ {
		in, zero := &p.doubts[i], p.zeroOf(i)
		if *in == (load.Seconds{}) {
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

func (p *part) findFlips(s *slot, zero int64, doubts *load.Seconds) {
	drops := func(site int) bool { return p.shares.BandAt(site, load.OverBoth, zero).Least != load.All }
	if s.count == 0 || s.doubts == 0 && !slices.ContainsFunc(p.dropping, drops) {
		return
	}
	leaves := p.leaves[:len(p.bounds)<<siteShift]
	clear(leaves)
	p.found.Scanned += int(s.count)
	for from := 0; from < int(s.count); from += len(p.picked) {
		count := 0
		for i, stub := range s.stubs[from:min(from+len(p.picked), int(s.count))] {
			p.picked[uint(count)%uint(len(p.picked))] = int32(from + i)
			count += doubts.Bit(stub.second())
		}
		for _, i := range p.pick(s, count) {
			t, second := &s.tickets[i], s.stubs[i].second()
			leaf := &leaves[uint8(t.lane())]
			if !leaf.IsOpen() {
				*leaf = p.shares.LeafOf(int(t.lane().Site()), t.lane().Way(), zero)
			}
			if !t.Has(leaf.Share(second)) && !p.isVoid(s, int(i)) {
				p.flipped = append(p.flipped, flip{s.stubs[i].place(), int32(zero + second)})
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

// count returns one if it has a place, and else zero.
func (s places) count(place int32) int { return int(s[place>>6] >> (place & 63) & 1) }
