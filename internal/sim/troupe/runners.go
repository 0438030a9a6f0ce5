package troupe

import (
	"unsafe"

	"halvard.example/rollcall/internal/sim/fastforward"
)

// Where runners can stand for an actor, head is at its horizon, and nothing before base can change any more.
//
// A head is seldom final when it goes on, so at a flip the base would have to catch up on all since the last one.
// An actor that has flipped therefore also keeps an earlier head, its middle, until that is final.
type runners struct{ head, base fastforward.Runner }

// ready puts an actor's head where its log goes on, or begins again. It returns from when that must tell, if it can.
func (p *part) ready(place int32, again bool) (from int64, ok bool) {
	if p.runners == nil {
		return 0, false
	}
	a, u := &p.actors[place], p.runnersOf(place)
	if a.hasMiddle && p.isPast(a.middleAt) {
		u.base = *p.middleOf(a)
		a.dropMiddle()
	}
	if again {
		return p.goBack(a, u)
	}
	switch {
	case !u.head.Stands() || u.head.IsMidway():
		return 0, false
	case p.isPast(finalAt(&u.head)):
		u.base = u.head
		a.dropMiddle()
	case a.middle != 0 && !a.hasMiddle:
		*p.middleOf(a) = u.head
		a.hasMiddle, a.middleAt = true, finalAt(&u.head)
	}
	return max(u.head.Next(), p.cue.Frontier), true
}

// goBack is ready for a log that begins again.
func (p *part) goBack(a *actor, u *runners) (from int64, ok bool) {
	if !u.base.Stands() {
		return 0, false
	}
	from = p.cue.Frontier - u.base.LongestFetch()
	if u.base.Next() < from {
		p.player.RunOn(&u.base, from, nil, 0)
		if a.middle == 0 && p.afford(unsafe.Sizeof(fastforward.Runner{}), 0) {
			p.middles.push(&spareRunners)
			a.middle = int32(p.middles.len())
		}
	}
	a.dropMiddle()
	u.head = u.base
	return from, u.base.Next() >= from
}

// finalAt returns the last second that can still change a runner.
func finalAt(u *fastforward.Runner) int32 { return u.Last + int32(u.LongestFetch()) }

func (p *part) isPast(second int32) bool { return int64(second) < p.cue.Frontier }

func (p *part) middleOf(a *actor) *fastforward.Runner { return p.middles.at(int(a.middle - 1)) }

func (a *actor) dropMiddle() { a.hasMiddle = false }

// afford takes so many of the spare bytes, if there are enough with some overdraft.
func (p *part) afford(bytes uintptr, overdraft int64) bool {
	enough := p.spare+overdraft >= int64(bytes)
	if enough {
		p.spare -= int64(bytes)
	}
	return enough
}
