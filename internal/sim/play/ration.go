package play

import (
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/troupe"
)

// The pace follows the rounds so far. But the load can grow ten thousand times in a second, as when signatures run out
// and no set is cached any more. So the leader and the troupes each cut a round short that would outgrow its ration.
// The troupe with the least room sets that.

// wary returns the end of the page in which the tickets that the shares call for would outgrow it. After a cue's
// window, it takes each page to call for no fewer than the last before.
func (p *Play) wary(cue *troupe.Cue) int64 {
	first, window := p.frontier>>load.PageBits, cue.Window
	p.atRisk = append(p.atRisk[:0], 0)
	for _, s := range p.sites {
		p.atRisk = s.addAtRisk(p.atRisk, cue.Foresight(p.ttl()))
	}
	left, least := load.Rate(p.ration*p.pace.resolvers)*load.PerSecond, load.PerSecond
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

// addAtRisk adds the tickets of each page, from the frontier's up to a second.
func (s *site) addAtRisk(tickets []load.Rate, until int64) []load.Rate {
	first := s.frontier >> load.PageBits
	for number := first; number < s.built && number<<load.PageBits < until && s.blocks > 0; number++ {
		least := s.Shares.BandAt(s.number, load.OverBoth, number<<load.PageBits).Least
		if b, place := s.pages[number-s.first].block, int(number-first); least != load.All && b != nil {
			tickets = append(tickets, make([]load.Rate, max(place+1-len(tickets), 0))...)
			tickets[place] += troupe.AtRisk(b.total, least)
		}
	}
	return tickets
}
