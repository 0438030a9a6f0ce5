package fastforward

import (
	"cmp"
	"slices"
	"sync/atomic"
	"unsafe"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A lull is all the places that a resolver may have come to, whenever it fetched or restarted, if it fares alike in
// each. Lulls are the nodes of a second automaton, whose steps are turns.
type lull struct {
	// on says that its members are, and running that one of them has a timer that has not run out.
	on, running bool
	// varied is set if a phase's record would depend on the member. Otherwise shape gives that record,
	// unless blameVaries is set and the resolver is at risk.
	varied, blameVaries bool
	// timeless is set if no rule reads the times that their anchors have, and forgettable if a fresh state would keep
	// nothing of theirs.
	timeless, forgettable bool
	traits
	shape *resolver.Shape
	// survey is the NextSurvey of them all.
	survey int64
	// failure is that of all members that are not about to fetch.
	failure resolver.Standing
	turns   [turns]atomic.Pointer[edges]
	members []member
}

// traits is what tells two lulls with the same members apart.
type traits struct {
	// aging is set while any timer of the anchors may run out, and detoured while any fetch may be delayed.
	aging, detoured bool
	// waits holds the furthest that any event has set each fetch timer.
	waits [resolver.Fetches]int32
}

type member struct {
	node *node
	resolver.Timing
	failure resolver.Standing
}

// A turn is what happens to a resolver in a known second, and so leads from one lull to another.
type turn uint8

const (
	// onward is a change at the root or in a cache that nobody is told of.
	onward turn = iota
	noticed
	surveyed
	detourBegins
	detourEnds
	// The anchors' timers run out between these two.
	mayRunOut
	haveRunOut
	// looked is an observation. It comes again for each Sight that may be awaited afterwards.
	looked
	// These two come again for each image that may be installed just before.
	started     = looked + mostSights
	switchedOff = started + 1

	turns  = switchedOff + 1 + 2*mostImages
	noTurn = turns

	mostImages, mostSights = 6, 12
)

// lookBefore returns the turn of an observation, after which another is awaited or none is.
func (c *class) lookBefore(then resolver.Sight) turn {
	for i := range c.sights {
		if c.sights[i].Load() == nil {
			c.sights[i].CompareAndSwap(nil, new(then))
		}
		if *c.sights[i].Load() == then {
			return looked + turn(i)
		}
	}
	return noTurn
}

// withImage returns the turn that is like started or switchedOff, after an install.
func (c *class) withImage(t turn, anchors keyset.Keys) turn {
	word := uint64(anchors) + 1
	for i := range c.images {
		if c.images[i].Load() == 0 {
			c.images[i].CompareAndSwap(0, word)
		}
		if c.images[i].Load() == word {
			return t + 2*turn(i+1)
		}
	}
	return noTurn
}

// imageOf undoes withImage.
func (c *class) imageOf(t turn) (plain turn, anchors keyset.Keys) {
	return started + (t-started)%2, keyset.Keys(c.images[(t-started)/2-1].Load() - 1)
}

// A crossing is where a turn leads.
type crossing struct {
	lull *lull
	// rest leads on to the members that are left after so many seconds without a turn. It is nil if those are all.
	rest      *crossing
	settlesIn int32
	// shows is set if the resolver fares otherwise than before.
	shows bool
	// narrows is set if it is worth knowing the next restart: that leaves fewer members, though more than one.
	narrows bool
	// entry is the edge of the turn's own start, and restart that of any in the lull, if all members' are alike.
	entry, restart *edge
	// entering is what the turn may do to the anchors' times, and inside what the events in the lull may.
	entering, inside dating
}

type dating struct {
	redates bool
	// Any timer that is started runs for between these many seconds. Without one, longest is zero.
	shortest, longest int64
}

func (d *dating) add(c *class, e *edge) {
	d.redates = d.redates || e.Dating.Cleared || e.Dating.Stamped != 0
	switch shortest, longest := c.Runs(&e.to.shape, e.Dating); {
	case d.longest == 0:
		d.shortest, d.longest = shortest, longest
	case longest > 0:
		d.shortest, d.longest = min(d.shortest, shortest), max(d.longest, longest)
	}
}

// compareMembers gives most equal sets one order. For the others there are two lulls.
func compareMembers(a, b member) int {
	return cmp.Or(cmp.Compare(a.node.hash, b.node.hash), slices.Compare(bytesOf(&a.Timing), bytesOf(&b.Timing)))
}

// lull returns the class's own with the traits and the members of a given one, or nil if there is no room for it.
func (a *automaton) lull(c *class, like *lull) *lull {
	members := slices.SortedFunc(slices.Values(like.members), compareMembers)
	first := members[0].node
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, l := range first.lulls {
		if l.traits == like.traits && slices.Equal(l.members, members) {
			return l
		}
	}
	if c.lulls == mostLulls || !a.take(unsafe.Sizeof(*like)+uintptr(len(members))*unsafe.Sizeof(member{})) {
		return nil
	}
	l := &lull{traits: like.traits, members: members, shape: &first.shape, on: first.shape.On()}
	l.survey = first.shape.NextSurvey()
	l.timeless, l.forgettable = c.IgnoresOldTimes(), true
	for _, m := range members {
		shape := &m.node.shape
		l.running, l.varied = l.running || shape.HasRunningTimer(), l.varied || !shape.RecordsLike(l.shape)
		l.timeless, l.forgettable = l.timeless && !shape.Timed(), l.forgettable && shape.Forgettable()
		l.blameVaries = l.blameVaries || !shape.BlamedLike(l.shape)
		if !m.Urgent {
			l.failure = m.failure
		}
	}
	first.lulls = append(first.lulls, l)
	c.lulls++
	return l
}
