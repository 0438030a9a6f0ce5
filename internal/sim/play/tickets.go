package play

import (
	"math"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
)

// A ticket is something that an actor's log took for granted about one second of the leg.
type ticket struct {
	load.Draw
	place   int32
	version uint32
}

// A slot holds the tickets of some seconds in a row: draws, and those that only say that a log ends there.
type slot struct{ draws, ends []ticket }

// tickets is a part's, for the leg.
type tickets struct {
	slots    []slot
	slotBits int
	// indexed has a bit for each site at which even the tries that were taken to be answered have one.
	indexed uint64
	// flipped is room for check.
	flipped []ticket
}

func newTickets(actors int) tickets { return tickets{slots: make([]slot, min(actors/2+16, 1<<11))} }

func (p *part) slotOf(at int64) *slot { return &p.slots[(at-p.leg.From)>>p.slotBits] }

// inWindow returns the slots that the window touches.
func (p *part) inWindow() []slot {
	return p.slots[(p.frontier-p.leg.From)>>p.slotBits : (p.window-1-p.leg.From)>>p.slotBits+1]
}

// A cue says, without a look at an actor's log, whether a leg can have any of its tickets.
type cue struct {
	// The log ends at horizon, and its draws before drawsUntil.
	horizon, drawsUntil int32
	// sites has a bit for each that is taken to answer any try.
	sites uint64
}

func cueOf(a *actor, horizon int64) cue {
	c := cue{horizon: int32(horizon), drawsUntil: math.MinInt32}
	for i := range a.tries {
		if a.tries[i].Answered != 0 {
			c.sites |= 1 << a.tries[i].Site
		}
	}
	for i := range a.draws {
		c.drawsUntil = max(c.drawsUntil, a.draws[i].At+1)
	}
	return c
}

func (p *part) beginLeg() {
	p.indexed, p.slotBits = 0, log2((p.leg.To-p.leg.From)/int64(len(p.slots)))+1
	for i, s := range p.slots {
		if len(s.draws)+len(s.ends) > 0 {
			p.slots[i] = slot{emptied(s.draws), emptied(s.ends)}
		}
	}
	if tile := p.tileOf(p.leg.From); tile > 0 {
		p.boxes[tile-1] = nil
	}
	for place, c := range p.cues {
		if int64(c.horizon) < p.leg.To || int64(c.drawsUntil) > p.leg.From {
			p.issue(int32(place))
		}
	}
}

// emptied keeps no room that only a storm needed.
func emptied(list []ticket) []ticket {
	if cap(list) > 1<<8 {
		return nil
	}
	return list[:0]
}

// issue makes the tickets of an actor's log.
func (p *part) issue(place int32) {
	a := &p.actors[place]
	if horizon := p.cues[place].horizon; int64(horizon) < p.leg.To {
		s := p.slotOf(int64(horizon))
		s.ends = append(s.ends, ticket{load.Draw{At: horizon}, place, a.version})
	}
	for _, d := range a.draws {
		if p.leg.Contains(int64(d.At)) {
			s := p.slotOf(int64(d.At))
			s.draws = append(s.draws, ticket{d, place, a.version})
		}
	}
	p.issueAnswered(place, p.indexed)
}

// issueAnswered makes those of the tries that some sites were taken to answer.
func (p *part) issueAnswered(place int32, sites uint64) {
	if p.cues[place].sites&sites == 0 {
		return
	}
	a := &p.actors[place]
	for i := range a.tries {
		t := &a.tries[i]
		if t.Answered == 0 || sites>>t.Site&1 == 0 {
			continue
		}
		at, last := within(t, p.frontier, p.leg.To)
		for lots := p.Shares.Lots(a.key, t.Answered-1); at <= last; at += int64(max(t.Period, 1)) {
			s, d := p.slotOf(at), load.Draw{At: int32(at), Least: lots.Of(at) + 1, Most: load.All, Site: t.Site, Way: t.Way}
			s.draws = append(s.draws, ticket{d, place, a.version})
		}
	}
}

// worthSharing is so many tickets that looking at them costs as much as waking other threads.
const worthSharing = 1 << 11

// weigh reports whether the window has much work for the part's tier, if each slot has some.
func (p *part) weigh(work func(*slot) int) bool {
	sum, slots := 0, p.inWindow()
	for i := 0; i < len(slots) && sum < worthSharing; i++ {
		sum += (1 + work(&slots[i])) * p.peers
	}
	return sum >= worthSharing
}

func (p *part) hasMuchToExtend() bool { return p.weigh(func(s *slot) int { return 16 * len(s.ends) }) }

func (p *part) hasMuchToCheck() bool {
	return p.indexed != p.contended || p.pace.flips > 16 || p.weigh(func(s *slot) int { return len(s.draws) })
}

// extend plays the actors whose logs end within the window.
func (p *part) extend() error {
	slots := p.inWindow()
	for i := range slots {
		slots[i].ends = slices.DeleteFunc(slots[i].ends, func(t ticket) bool {
			if int64(t.At) < p.window && t.version == p.actors[t.place].version {
				p.summon(t.place)
			}
			return int64(t.At) < p.window
		})
	}
	return p.playWaiting()
}

// check plays again the actors that have a draw in the window which does not go as they took it to.
// Once it has found its allowance of those, it leaves later seconds to another round.
func (p *part) check() error {
	if fresh := p.contended &^ p.indexed; fresh != 0 {
		for place := range p.actors {
			p.issueAnswered(int32(place), fresh)
		}
		p.indexed = p.contended
	}
	p.found, p.flipped = findings{first: p.window - 1, checked: p.window}, p.flipped[:0]
	allowance, slots := p.pace.allowance/p.peers+1, p.inWindow()
	for i := 0; i < len(slots) && len(p.flipped) <= allowance; i++ {
		p.checkSlot(&slots[i])
	}
	if len(p.flipped) > allowance {
		slices.SortFunc(p.flipped, func(a, b ticket) int { return int(a.At - b.At) })
		p.found.checked = int64(max(p.flipped[allowance].At, p.flipped[0].At+1))
	}
	for _, t := range p.flipped {
		if at := int64(t.At); at < p.found.checked {
			p.found.first = min(p.found.first, at)
			p.found.flips++
			if at < p.pace.checked {
				p.found.again++
			}
			p.actors[t.place].reach = nearest
			p.summon(t.place)
		}
	}
	return p.playWaiting()
}

// checkSlot lists the tickets that are wrong, and drops some that no longer count.
func (p *part) checkSlot(s *slot) {
	kept := s.draws[:0]
	for _, t := range s.draws {
		at := int64(t.At)
		if at < p.frontier {
			continue
		}
		if at < p.window {
			if share, _ := p.Shares.At(int(t.Site), t.Way, at); share < t.Least || share > t.Most {
				if t.version != p.actors[t.place].version&^1 {
					continue
				}
				p.flipped = append(p.flipped, t)
			}
		}
		kept = append(kept, t)
	}
	s.draws = kept
}
