package reference

import (
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/keyset"
)

// network holds the queries that are on their way, by the second in which they reach the root.
type network struct {
	// wires is indexed by rank, and alarms holds ranks. awake has those that may act in the present second.
	wires   []wire
	alarms  wheel[int32]
	awake   rankSet
	tries   wheel[try]
	floods  wheel[*flood]
	lottery *lottery
	// round counts the draws, and firstRound is the first in the second now.
	round, firstRound, now int64
	// most and sparing are as in a Play. idle holds the floods that came due while nobody heeded an answer.
	most, sparing bool
	idle          []*flood
	// doubtful is set once anybody is opaque, or has been in doubt.
	doubtful bool
	// spent counts the events and the queries, and nextLook is when it next calls look.
	// Once that has returned an error, stopped holds it.
	spent, nextLook int64
	look            func() error
	stopped         error
	// live is room for the tries of one draw.
	live []try
	// These are for lookAhead.
	ahead        []int32
	touchedUntil int64
	touched      byte
}

// errSpent ends a play that has used up its budget.
var errSpent = errors.New("the budget is spent")

// pay counts some work, and reports whether to go on.
func (n *network) pay(work int) bool {
	n.spent += int64(work)
	if n.spent >= n.nextLook && n.stopped == nil {
		n.nextLook, n.stopped = n.spent+lookEvery, n.look()
	}
	return n.stopped == nil
}

// PerFlood is how many queries of a flood cost as much as one event.
const PerFlood = 4

// Going through the resolvers without playing any costs as much as one event for so many of them.
const perTurnOfWheel, perRound = 64, 1 << 16

// playUntil goes on to the end of a phase, unless it is stopped.
func (n *network) playUntil(phase keyset.Span) {
	from := max(phase.From, n.now)
	for now := from; now < phase.To && n.stopped == nil; now++ {
		if now == from || now%wheelSlots == 0 {
			n.alarms.turnTo(now)
			n.tries.turnTo(now)
			n.floods.turnTo(now)
		}
		if len(n.alarms.due(now))+len(n.tries.due(now))+len(n.floods.due(now)) > 0 {
			n.lookAhead(now)
			n.playSecond(now)
		}
		if now%wheelSlots == 0 {
			n.now = now
			n.pay((wheelSlots + len(n.wires)) / perTurnOfWheel)
		}
	}
}

// lookAhead brings the next few resolvers that are due into the processor's cache together.
// A play would otherwise spend most of its time waiting for one part of a resolver after another.
func (n *network) lookAhead(now int64) {
	const few = 16
	if now < n.touchedUntil {
		return
	}
	ranks := n.ahead[:0]
	for n.touchedUntil = now; len(ranks) < few && n.touchedUntil/wheelSlots == now/wheelSlots; n.touchedUntil++ {
		due := n.alarms.due(n.touchedUntil)
		ranks = append(ranks, due[:min(len(due), 16*few)]...)
	}
	for _, rank := range ranks {
		n.touched += memory.Touch(&n.wires[rank])
	}
	for _, rank := range ranks {
		a := n.wires[rank].actor
		n.touched += memory.Touch(&a.clients) + a.TouchOwn()
	}
	for _, rank := range ranks {
		n.touched += n.wires[rank].actor.TouchRest()
	}
	n.ahead = ranks
}

// playSecond holds one lottery for all that is due, and more for whatever its answers set off in the same second.
func (n *network) playSecond(now int64) {
	n.now, n.firstRound = now, n.round+1
	for {
		n.round++
		n.stepActors(now)
		floods, tries := n.floods.take(now), n.tries.take(now)
		if n.sparing {
			floods = n.floodsThatMatter(floods, now, len(tries) > 0)
		}
		if len(floods)+len(tries) == 0 || !n.pay(len(tries)+(len(floods)+PerFlood-1)/PerFlood) {
			return
		}
		n.lottery.open(now)
		live := n.live[:0]
		for _, f := range floods {
			live = n.pour(f, now, live)
		}
		for _, t := range tries {
			if t.repeat {
				n.lottery.enterRepeat(&t)
			} else if t.from.awaits(&t) {
				live = append(live, t)
			}
		}
		n.lottery.hold(live)
		n.live = live
		for _, t := range live {
			t.from.conclude(t, now)
		}
		n.pay(int(n.lottery.worked / PerFlood))
		n.lottery.worked %= PerFlood
		if m := n.lottery.meter; m != nil {
			n.pay(m.unpaid)
			m.unpaid = 0
		}
	}
}

// floodsThatMatter takes those that are due. Unless somebody heeds an answer in this second, it sets them aside.
// Otherwise it adds those that it has set aside, each at the point to which its rhythm has come.
func (n *network) floodsThatMatter(due []*flood, now int64, heeded bool) []*flood {
	if heeded || slices.ContainsFunc(due, func(f *flood) bool { return f.asker != nil }) {
		for _, f := range n.idle {
			f.pass(now - 1 - f.idleSince)
			f.owed += f.rate
		}
		due, n.idle = append(due, n.idle...), n.idle[:0]
		return due
	}
	for _, f := range due {
		f.idleSince = now
	}
	n.idle = append(n.idle, due...)
	n.pay(len(due) / PerFlood)
	return nil
}

// stepActors handles the events of a second in the order of rank, so each cache comes before its clients.
func (n *network) stepActors(now int64) {
	ranks := n.alarms.take(now)
	if len(ranks) == 0 {
		return
	}
	n.pay(len(n.wires) / perRound)
	for _, rank := range ranks {
		n.awake.add(int(rank))
	}
	n.awake.drain(func(rank int) bool {
		paid := n.pay(1)
		if paid {
			n.wires[rank].step(now)
		}
		return paid
	})
}
