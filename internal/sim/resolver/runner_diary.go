package resolver

import (
	"math/bits"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
)

// A diary holds the times that a Runner's Shape lacks. The two together are its State.
type diary struct {
	// deadline is as in anchorsUntil, and wake as in holdDownWake.
	deadline, wake moment
	// These are its clock's.
	origin, driftPPB int32
	anchors          rfc5011.Times
	// dates holds the seconds of those that are set, in their order, if whole is. No event of a Runner changes them.
	dates [3]moment
	whole bool
}

// IsWhole reports whether a Runner and its behaviour say all about the resolver.
func (d *diary) IsWhole() bool { return d.whole }

func (r *Resolver) packDiary(d *diary, c *Class, s *Shape, now int64) bool {
	d.origin, d.driftPPB = int32(r.clock.origin), int32(r.clock.driftPPB)
	d.whole = len(r.mends) == 0 && r.clock.jump == 0 && bits.OnesCount32(uint32(s.dated)) <= len(d.dates)
	for i, rest := 0, s.dated; rest != 0 && d.whole; i, rest = i+1, rest&(rest-1) {
		d.dates[i] = min(momentOf(r.firstSecond(rest)), never-1)
	}
	return int64(d.origin) == r.clock.origin && d.note(&r.store, c, now)
}

func (r *Resolver) unpackTimes(d *diary) {
	r.clock.origin = int64(d.origin)
	r.store.SetTimes(&d.anchors)
}

func (r *Resolver) unpackDates(d *diary, s *Shape) {
	for i, rest := 0, s.dated; rest != 0; i, rest = i+1, rest&(rest-1) {
		r.setFirstSecond(rest, int64(d.dates[i]))
	}
}

func (d *diary) clock() clock { return clock{origin: int64(d.origin), driftPPB: int64(d.driftPPB)} }

// note enters those times of a store that the members of a class may read, and reports whether they fit.
func (d *diary) note(store *rfc5011.Store, c *Class, now int64) (fits bool) {
	keys := ^keyset.Keys(0)
	if c.IgnoresOldTimes() {
		keys = store.Timers()
	}
	d.watch(store, c.profile, now)
	return store.GetTimes(keys, &d.anchors)
}

func (d *diary) watch(store *rfc5011.Store, p *profile.Profile, now int64) {
	clock := d.clock()
	d.deadline, d.wake = momentOf(clock.anchorsUntil(store, now)), momentOf(clock.holdDownWake(store, p, now))
}

// redate does to the times what a move does. If they would not fit, it does nothing, and reports false.
func (d *diary) redate(t *Track, m *move, now int64) bool {
	next, clock := *d, d.clock()
	if m.forgets {
		clock.origin = clock.run(now)
		next.origin = int32(clock.origin)
	}
	if m.timeless {
		d.origin, d.anchors = next.origin, rfc5011.Times{}
		d.deadline, d.wake = never, never
		return true
	}
	class, shape := t.automaton.Node(m.to)
	store := shape.state.store
	store.SetTimes(&d.anchors)
	store.Date(m.effect.Dating, clock.elapsed(now))
	if !next.note(&store, class, now) {
		return false
	}
	*d = next
	return true
}

// age takes a Runner whose deadline has come to the Shape that it has now, and reports whether it has any.
func (u *Runner) age(t *Track, now int64) bool {
	class, shape := t.automaton.Node(u.Node)
	next, clock := u.diary, u.clock()
	store := shape.state.store
	store.SetTimes(&u.anchors)
	next.watch(&store, class.profile, now)
	if int64(next.deadline) <= now {
		return false
	}
	node := t.automaton.Aged(u.Node, store.Overdue(clock.elapsed(now)))
	if node != 0 {
		u.Node, u.diary = node, next
	}
	return node != 0
}

// ShapeUntilBy is ShapeUntil for a resolver that has just been unpacked, given a second with the same dates to come.
func (r *Resolver) ShapeUntilBy(u *Runner, now int64, s *Shape) int64 {
	return min(u.deadline.second(), r.nextDate(now, s))
}
