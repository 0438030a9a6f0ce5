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
	p.due, p.looked = p.due[:0], 0
	for word, summoned := range p.summoned {
		due := summoned
		if int64(p.soonest[word]) < p.ahead {
			due = p.findDue(word)
		}
		p.call(word, due, summoned)
		p.summoned[word] = 0
		if len(p.due) >= fetchedAtOnce {
			if err := p.takeTurns(); err != nil {
				return err
			}
		}
	}
	err := p.takeTurns()
	if p.ahead < p.cue.Ahead || p.runners == nil {
		p.found.Complete = min(int64(slices.Min(p.soonest)), p.cue.Ahead)
	}
	return err
}

// call adds those of 64 actors that are due.
func (p *part) call(word int, due, summoned uint64) {
	for ; due != 0; due &= due - 1 {
		i := bits.TrailingZeros64(due)
		p.due = append(p.due, cued{int32(word*64 + i), summoned>>i&1 == 1})
	}
}

// A cued actor is about to have a turn. Its log begins again if it was summoned.
type cued struct {
	place int32
	again bool
}

// fetchedAtOnce is how many actors it takes for the waits for their memory to overlap.
const fetchedAtOnce = 32

// findDue returns a bit for each of 64 actors that needs a turn, and leaves those out of the soonest.
func (p *part) findDue(word int) (due uint64) {
	soonest := int32(math.MaxInt32)
	for i, horizon := range p.horizons[min(word*64, len(p.actors)):min(word*64+64, len(p.actors))] {
		if int64(horizon) < p.ahead {
			horizon = math.MaxInt32
			due |= 1 << (i & 63)
		}
		soonest = min(soonest, horizon)
	}
	p.soonest[word] = soonest
	return due | p.summoned[word]
}

// takeTurns does so for those that are due.
func (p *part) takeTurns() error {
	const lookEvery = 1 << 14 // in work
	p.fetch()
	p.withdrawLines(p.due)
	for _, c := range p.due {
		if c.again || int64(p.horizons[c.place]) < p.ahead && p.mayTurn(c.place) { // The ration may have run out.
			if err := p.unfoldAndTurn(c.place, c.again); err != nil {
				return err
			}
		}
		p.soonest[c.place>>6] = min(p.soonest[c.place>>6], p.horizons[c.place])
	}
	p.due = p.due[:0]
	if p.found.Work <= p.looked+lookEvery {
		return nil
	}
	p.looked = p.found.Work
	p.keepToRoom()
	return p.player.Interrupted()
}

// fetch brings near what those turns will read and write: first what all of them do, and then what that calls for.
func (p *part) fetch() {
	for i := 0; i < len(p.due) && p.folded != nil; i++ {
		place := p.due[i].place
		cell := p.folded.cell(place)
		p.fetched += int32(p.actors[place].reach) + int32(cell[0]+cell[len(cell)/2]+cell[len(cell)-1])
	}
	if p.runners == nil || p.folded != nil {
		return
	}
	var sum int32
	for _, c := range p.due {
		sum += p.horizons[c.place] + int32(p.versions[c.place]) + p.flippedAt[c.place] + p.told.latest[c.place]
		sum += int32(memory.Touch(&p.actors[c.place]) + memory.Touch(&p.runners[c.place].head))
	}
	p.wanted = p.wanted[:0]
	for _, c := range p.due {
		a, u := &p.actors[c.place], &p.runners[c.place]
		settles := a.hasMiddle && p.isPast(a.middleAt)
		if c.again || settles || p.isPast(finalAt(&u.head)) {
			p.wanted = append(p.wanted, &u.base)
		}
		if settles || a.middle != 0 && !a.hasMiddle && !c.again {
			p.wanted = append(p.wanted, p.middleOf(a))
		}
	}
	for _, u := range p.wanted {
		sum += int32(memory.Touch(u))
	}
	p.fetched += sum
}

func (p *part) turn(place int32, again bool) error {
	a := &p.actors[place]
	p.floodsLeft = max(p.furthest, wary)
	if !again {
		a.reach = uint8(min(2*int32(a.reach)+2, p.furthest))
	} else if int64(p.flippedAt[place]) >= p.cue.Frontier {
		a.reach, a.stumbles = min(a.reach, runnersReach)/4, 0
	}
	again = p.recall(place) || again
	from, stands := p.ready(place, again)
	if stands && p.run(place, from) {
		a.reach, a.stumbles = min(a.reach, runnersReach), a.stumbles/2
		p.file(place, p.runnersOf(place).head.Next(), again)
		p.charge(workOfRun, again)
		return nil
	}
	if !again {
		a.stumbles = oneMore(a.stumbles)
	}
	defer p.charge(WorkOfPlay, again)
	if stands && p.runnersOf(place).head.IsWhole() {
		return p.takeOver(place, again)
	}
	return p.play(place)
}

// file closes the log at a horizon, and adds it to the actor's, or puts it in place of that.
func (p *part) file(place int32, horizon int64, replaces bool) {
	holds := p.log.Close(horizon)
	if holds < horizon && p.runners != nil { // The head has gone too far.
		p.runnersOf(place).head.Node = 0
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
	u := &p.runnersOf(place).head
	p.left = int32(min(p.actors[place].reach, runnersReach))
	limit := p.limitAt(u.Home(), p.left)
	if p.calm[u.Home()] == limit {
		p.left = min(calmReach, p.furthest)
	}
	p.log.Open(p.shares, p.cue.Frontier)
	p.log.Few, p.log.SinglyUntil = p.fewAt(u.Home(), true), p.spellsUntil
	p.player.RunOn(u, limit, &p.log, from)
	return u.Next() >= p.ahead
}

// limitAt returns how far an actor with some home and reach is played at most. One entry can stand for any time.
func (p *part) limitAt(home uint8, reach int32) int64 {
	return min(max(p.calm[home], p.goal+int64(reach)*p.ttl/2), p.Until)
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
