package play

import (
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/keyset"
)

// The pace follows the rounds so far. But the load can grow ten thousand times in a second, as when signatures run out
// and no set is cached any more. So the leader and the troupes each cut a round short that would outgrow its ration.

// entriesEach is that ration, for each resolver. A round at the usual pace takes a quarter of it or less.
const entriesEach = 16

// wary returns the end of the page in which the tickets that the shares call for would outgrow it. After a window, it
// takes each page to call for no fewer than the last before.
func (p *Play) wary(window int64) int64 {
	first := p.frontier >> load.PageBits
	p.atRisk = append(p.atRisk[:0], 0)
	for _, s := range p.sites {
		for b, part := range s.blocksIn(keyset.Span{From: p.frontier, To: s.built << load.PageBits}) {
			if b.dropping != (load.Seconds{}) {
				place := int(b.zero>>load.PageBits - first)
				p.atRisk = append(p.atRisk, make([]load.Rate, max(place+1-len(p.atRisk), 0))...)
				p.atRisk[place] += troupe.AtRisk(b.total, p.Shares.BandOver(s.number, load.OverBoth, part).Least)
			}
		}
	}
	left, least := entriesEach*load.Rate(p.pace.resolvers)*load.PerSecond, load.PerSecond
	for place, tickets := range p.atRisk {
		end := (first + int64(place) + 1) << load.PageBits
		if end >= window && end < window+load.PageSeconds {
			least += tickets
		}
		left -= max(tickets, least)
		if left < 0 {
			return end
		}
	}
	return (first + int64(len(p.atRisk)) + int64(left/least) + 1) << load.PageBits
}
