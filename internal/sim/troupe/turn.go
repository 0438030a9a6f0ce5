package troupe

import (
	"math"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/memory"
)

// An actor has a turn if it is summoned, or if its log ends too soon. A runner takes that if it can, for a small part
// of what it costs to play the whole resolver.

// giveTurns does so in the order of the actors' places.
func (p *part) giveTurns() error {
	const lookEvery = 1 << 14 // in work
	looked := 0
	for word, summoned := range p.summoned {
		if summoned == 0 && int64(p.soonest[word]) >= p.ahead {
			continue
		}
		first, due := word*64, summoned
		horizons := p.horizons[min(first, len(p.actors)):min(first+64, len(p.actors))]
		for i, horizon := range horizons {
			due |= uint64(int64(horizon)-p.ahead) >> 63 << i
		}
		p.withdrawLines(first, summoned)
		p.fetch(first, due)
		for ; due != 0; due &= due - 1 {
			i := bits.TrailingZeros64(due)
			if err := p.turn(int32(first+i), summoned>>i&1 == 1); err != nil {
				return err
			}
		}
		p.summoned[word], p.soonest[word] = 0, math.MaxInt32
		for _, horizon := range horizons {
			p.soonest[word] = min(p.soonest[word], horizon)
		}
		if p.found.Work > looked+lookEvery {
			looked = p.found.Work
			p.keepToRoom()
			if err := p.player.Interrupted(); err != nil {
				return err
			}
		}
	}
	if p.ahead < p.cue.Ahead || p.runners == nil {
		p.found.Complete = min(int64(slices.Min(p.soonest)), p.cue.Ahead)
	}
	return nil
}

// fetch brings some actors near, so that the waits for their memory overlap.
func (p *part) fetch(first int, some uint64) {
	for rest := some; rest != 0 && p.runners != nil; rest &= rest - 1 {
		place := first + bits.TrailingZeros64(rest)
		p.fetched += p.actors[place].reach + int32(memory.Touch(&p.runners[place]))
	}
	for ; some != 0; some &= some - 1 {
		if middle := p.actors[first+bits.TrailingZeros64(some)].middle; middle != nil {
			p.fetched += int32(memory.Touch(middle))
		}
	}
}

func (p *part) turn(place int32, again bool) error {
	a := &p.actors[place]
	p.floodsLeft = max(p.furthest, wary)
	if !again {
		a.reach = min(2*a.reach+2, p.furthest)
	} else if int64(p.flippedAt[place]) >= p.cue.Frontier {
		a.reach, a.stumbles = min(a.reach, runnersReach)/4, 0
	}
	from, stands := p.ready(place, again)
	if stands && p.run(place, from) {
		a.reach, a.stumbles = min(a.reach, runnersReach), a.stumbles/2
		p.file(place, p.runners[place].head.Next(), again)
		p.charge(workOfRun, again)
		return nil
	}
	if !again {
		a.stumbles++
	}
	defer p.charge(WorkOfPlay, again)
	if stands && p.runners[place].head.IsWhole() {
		return p.takeOver(place, again)
	}
	return p.play(place)
}

// file closes the log at a horizon, and adds it to the actor's, or puts it in place of that.
func (p *part) file(place int32, horizon int64, replaces bool) {
	holds := p.log.Close(horizon)
	if holds < horizon && p.runners != nil { // The head has gone too far.
		p.runners[place].head.Node = 0
	}
	if replaces {
		p.replaceLog(place, holds)
	} else {
		p.extendLog(place, holds)
	}
}

func (p *part) charge(turn int, again bool) {
	work := turn + len(p.log.Tries) + len(p.log.Draws)
	p.found.Work += work
	if again {
		p.found.Again += work
	}
}

// run logs from a second on what an actor's head sends, and reports whether that has come far enough.
func (p *part) run(place int32, from int64) bool {
	u := &p.runners[place].head
	p.left = min(p.actors[place].reach, runnersReach)
	limit := p.limitAt(u.Home(), p.left)
	if p.calm[u.Home()] == limit {
		p.left = min(runnersReach, p.furthest)
	}
	p.log.Open(p.shares, p.cue.Frontier)
	p.player.RunOn(u, limit, &p.log, from)
	return u.Next() >= p.ahead
}

// limitAt returns how far an actor with some home and reach is played at most. One entry can stand for any time.
func (p *part) limitAt(home uint8, reach int32) int64 {
	return min(max(p.calm[home], p.cue.Ahead+int64(reach)*p.ttl/2), p.Until)
}

// grown and flooded end the log of the actor at hand once that has used up its reach.
func (p *part) grown(entries int, at int64) {
	if p.isNeeded(entries, at) {
		return
	}
	p.left -= int32(entries)
	if p.left <= 0 {
		p.player.Shorten(at + 1)
	}
}

func (p *part) flooded(entries int, at int64) (ends bool) {
	if !p.isNeeded(entries, at) {
		p.floodsLeft -= int32(entries)
	}
	return p.floodsLeft <= 0
}

// isNeeded reports whether this round needs some entries that reach a second. If so, they count against its ration.
func (p *part) isNeeded(entries int, at int64) bool {
	if at >= p.ahead {
		return false
	}
	p.found.Logged += entries
	if p.found.Logged > p.ration {
		p.ahead = p.cue.Frontier + 1
	}
	return true
}
