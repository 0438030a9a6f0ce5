package resolver

import (
	"math/bits"
	"unsafe"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// Shape is a State without the times in it. It only says which of them have passed. Two shapes can be compared.
type Shape struct {
	// overdue holds the keys whose timers have run out.
	overdue  keyset.Keys
	readOnly bool
	// dated holds those of its dates that are set, and coming those of them that have not passed.
	dated, coming dateSet
	state         State
	// frozen is what a read-only disk holds, if readOnly is set.
	frozen rfc5011.Store
}

const datesInState, whensInState = 22, 8

// dates lists the times in a State, apart from those of its anchors. One that is not set is 0, Never or Always.
// Each that is a when comes first.
func (s *State) dates() [datesInState]*int64 {
	f := &s.forwarding
	return [...]*int64{
		(*int64)(&f.silentSince), (*int64)(&f.shunsUntil), (*int64)(&f.fallsBackAt), (*int64)(&f.reviewAt),
		(*int64)(&f.recoversAt), (*int64)(&f.timesOutAt), (*int64)(&s.evidence.unsure.until),
		(*int64)(&s.upkeep.late.sureAt),
		&s.life.crashAt, &s.life.clockSetAt,
		&s.evidence.unsure.race.From, &s.evidence.unsure.race.To,
		&s.cache.ttlEnds, &s.cache.oldDataUntil, &s.cache.newDataFrom,
		&s.losses[Refetch].until, &s.losses[Probe].until,
		&s.upkeep.repairAt, &s.upkeep.refreshAt, &s.upkeep.sighting.since,
		&s.upkeep.masking.repairAt, &s.upkeep.masking.until,
	}
}

// A dateSet has a bit for each of those.
type dateSet uint32

var dateOffsets = func() (offsets [32]uintptr) {
	s := new(State)
	for i, date := range s.dates() {
		offsets[i] = uintptr(unsafe.Pointer(date)) - uintptr(unsafe.Pointer(s)) //nolint:gosec // It lies within s.
	}
	return offsets
}()

// first returns the first of some dates. To list them all would take as long as the rest of an edge.
func (s *State) first(of dateSet) *int64 {
	offset := dateOffsets[bits.TrailingZeros32(uint32(of))]
	return (*int64)(unsafe.Add(unsafe.Pointer(s), offset)) //nolint:gosec // That is the offset of a field.
}

// firstSecond returns the second for which that stands.
func (s *State) firstSecond(of dateSet) int64 {
	if of&(1<<whensInState-1) != 0 {
		return when(*s.first(of)).second()
	}
	return *s.first(of)
}

// setFirstSecond makes it stand for another.
func (s *State) setFirstSecond(of dateSet, second int64) {
	if of&(1<<whensInState-1) != 0 {
		second = int64(whenAt(second))
	}
	*s.first(of) = second
}

// In a Shape, each date that is set is one of these. No rule would ever work one of them out.
const (
	passed = keyset.Always / 2
	ahead  = keyset.Never / 2
)

func isSet(date int64) bool { return date != 0 && date != keyset.Never && date != keyset.Always }

// Shape fills in the resolver's. It has none while it remembers anything else that is its own.
// Resolvers of one Class and Shape must fare alike. So whatever a rule reads and a Shape cannot hold denies it one.
// That is always safe, since the rules then play the resolver themselves.
func (r *Resolver) Shape(now int64, s *Shape) (ok bool) {
	frozen, hurried := r.life.frozen, r.isHurried()
	if !r.life.born || r.evidence.sight.has(isOwn) || r.cache.hurried && !hurried ||
		r.life.clockSetAt != keyset.Never && !r.startsLikeOthers() ||
		frozen != nil && (frozen.Timed() || frozen.Dated()) {
		return false
	}
	if r.due.unscheduled == 0 && r.due.undated != 0 { // A date at the plan's start would pass for one that is not set.
		return false
	}
	s.state = r.State
	s.dated, s.coming = 0, 0
	s.frozen, s.readOnly = rfc5011.Store{}, false
	s.overdue = s.state.store.Undate(r.clock.elapsed(now))
	s.state.cache.choice = Offers{} // It matters only in a shared cache, for which nothing stands in.
	if hurried {
		r.blur(&s.state.cache)
	}
	if frozen != nil {
		s.frozen, s.readOnly = *frozen, true
		s.state.life.frozen = nil
	}
	for rest := dateSet(1<<datesInState - 1); rest != 0; rest &= rest - 1 {
		switch date, bit := s.state.first(rest), rest&-rest; {
		case !isSet(*date):
		case s.state.firstSecond(rest) <= now:
			*date, s.dated = passed, s.dated|bit
		default:
			*date, s.dated = ahead, s.dated|bit
			s.coming |= bit
		}
	}
	return true
}

// Plain reports whether the shape is a whole State, without times or a disk that is read-only.
func (s *Shape) Plain() bool { return !s.Dated() && !s.Timed() && !s.readOnly }

// State returns what the shape has of one. It must not be changed.
func (s *Shape) State() *State { return &s.state }

// HasAged reports whether the same timers have run out, and the same dates have passed, as in a Shape.
func (r *Resolver) HasAged(s *Shape, now int64) bool {
	for rest := s.dated; rest != 0; rest &= rest - 1 {
		if r.firstSecond(rest) > now != (s.coming&rest&-rest != 0) {
			return false
		}
	}
	return r.store.Overdue(r.clock.elapsed(now)) == s.overdue
}

// ShapeUntil returns until when the resolver keeps its Shape if nothing happens to it. That may be now.
func (r *Resolver) ShapeUntil(now int64, s *Shape) int64 {
	return min(r.clock.anchorsUntil(&r.store, now), r.nextDate(now, s))
}

// anchorsUntil is ShapeUntil for the timers of a store.
func (c *clock) anchorsUntil(store *rfc5011.Store, now int64) int64 {
	if !store.Timed() {
		return keyset.Never
	}
	elapsed := c.elapsed(now)
	if store.Postdated(elapsed) { // Those who skip rely on a deadline only ever moving away.
		return now
	}
	return c.timeOf(store.SoonestDeadline(elapsed)) - clockRounding
}

// nextDate returns the first of its State's dates that is yet to come.
func (r *Resolver) nextDate(now int64, s *Shape) int64 {
	until := keyset.Never
	for rest := s.coming; rest != 0; rest &= rest - 1 {
		if date := r.firstSecond(rest); date > now {
			until = min(until, date)
		}
	}
	return until
}

// Mark is what a resolver's Class and Shape depend on, besides its State and the time.
type Mark struct {
	Mends uint8
	// Origin moves when it loses its state. Its timers then run again, even if the State is the same.
	Origin int64
}

// Mark returns the resolver's.
func (r *Resolver) Mark() Mark { return Mark{r.life.mends + r.life.layout, r.clock.origin} }

// Running returns the shapes to which this one can come as one of its keys' timers runs out.
func (s *Shape) Running() (later []Shape) {
	for keys := s.state.store.Timers() &^ s.overdue; keys != 0; keys &= keys - 1 {
		later = append(later, s.Aged(s.overdue|keys&-keys))
	}
	return later
}

// Overdue returns the keys whose timers have run out.
func (s *Shape) Overdue() keyset.Keys { return s.overdue }

// Aged returns the shape in which those of other keys have.
func (s *Shape) Aged(overdue keyset.Keys) Shape {
	aged := *s
	aged.overdue = overdue
	return aged
}

// Dated reports whether the shape has any date, apart from those of its anchors.
func (s *Shape) Dated() bool { return s.dated != 0 }

// DatedLike reports whether two shapes have the same dates.
func (s *Shape) DatedLike(other *Shape) bool {
	return s.dated == other.dated && s.coming == other.coming
}

// Timed reports whether any of its anchors has a timer, run out or not.
func (s *Shape) Timed() bool { return s.state.store.Timers() != 0 }

// HasRunningTimer reports whether any of those has yet to run out.
func (s *Shape) HasRunningTimer() bool { return s.state.store.Timers()&^s.overdue != 0 }

// On reports whether the resolver should be serving.
func (s *Shape) On() bool { return s.state.life.on }

// RecordsLike reports whether two shapes agree in all that an Account reads of them at the end of a phase,
// apart from what only RiskWith does.
func (s *Shape) RecordsLike(other *Shape) bool {
	a, b := &s.state, &other.state
	return a.store.Trusted == b.store.Trusted && a.evidence == b.evidence &&
		s.readOnly == other.readOnly && s.frozen.Trusted == other.frozen.Trusted && a.life.image == b.life.image &&
		a.forwarding.fallenBack == b.forwarding.fallenBack && a.forwarding.above.Sites == b.forwarding.above.Sites
}

// BlamedLike reports whether they agree in that too.
func (s *Shape) BlamedLike(other *Shape) bool { return s.state.blame == other.state.blame }

// assumeRecords gives the resolver just those parts of a shape.
func (r *Resolver) assumeRecords(s *Shape) {
	next := &s.state
	e, f := &r.evidence, &r.forwarding
	r.store.States, r.blame = next.store.States, next.blame
	e.open, r.life.image = next.evidence.open, next.life.image
	e.unsure.begun, e.unsure.ended = next.evidence.unsure.begun, next.evidence.unsure.ended
	e.unsure.leapt, e.unsure.tight = next.evidence.unsure.leapt, next.evidence.unsure.tight
	f.fallenBack, f.above.Sites = next.forwarding.fallenBack, next.forwarding.above.Sites
	r.life.frozen = nil
	if s.readOnly {
		r.life.frozen = &s.frozen
	}
}

// parts says where two shapes differ. Most events change little, and copying all would cost more than the rest of them.
type parts uint8

const (
	inStore parts = 1 << iota
	inLife
	inCache
	inForwarding
	inBlame
	elsewhere

	everywhere = 2*elsewhere - 1
)

func (s *Shape) differences(other *Shape) (p parts) {
	a, b := &s.state, &other.state
	// They are in the order of the constants.
	for i, differs := range [...]bool{
		a.store != b.store,
		a.life != b.life || s.frozen != other.frozen || s.readOnly != other.readOnly,
		a.cache != b.cache,
		a.forwarding != b.forwarding,
		a.blame != b.blame,
		a.losses != b.losses || a.upkeep != b.upkeep || a.evidence != b.evidence,
	} {
		if differs {
			p |= 1 << i
		}
	}
	return p
}

// assume gives the resolver some parts of a Shape. Where that has a date, the resolver keeps its own.
func (r *Resolver) assume(s *Shape, p parts) {
	if !s.Dated() {
		r.assumeUndated(s, p)
		return
	}
	var own [datesInState]int64
	for i, rest := 0, s.dated; rest != 0; i, rest = i+1, rest&(rest-1) {
		own[i] = *r.first(rest)
	}
	r.assumeUndated(s, p)
	for i, rest := 0, s.dated; rest != 0; i, rest = i+1, rest&(rest-1) {
		*r.first(rest) = own[i]
	}
}

func (r *Resolver) assumeUndated(s *Shape, p parts) {
	next := &s.state
	if p&inStore != 0 {
		r.store.Become(&next.store)
	}
	if p&inLife != 0 {
		r.life = next.life
		if s.readOnly {
			r.life.frozen = &s.frozen
		}
	}
	if p&inCache != 0 {
		r.cache = next.cache
	}
	if p&inForwarding != 0 {
		r.forwarding = next.forwarding
	}
	if p&inBlame != 0 {
		r.blame = next.blame
	}
	if p&elsewhere != 0 {
		r.losses, r.upkeep = next.losses, next.upkeep
		r.evidence = next.evidence
	}
}
