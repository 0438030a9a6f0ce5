// Package resolver simulates one resolver: its anchors, its cache, its timers and its
// way to the root. It has no sockets, disks, wall clock or goroutines.
//
// A Resolver is driven in one of two ways, with the same result. Next and Step
// take every event singly, as the plain scheduler does. Run takes the same steps,
// but passes over fetches that would only repeat the last one (see skip.go).
package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// Resolver is one behaviour of one resolver, part-way through a plan.
type Resolver struct {
	askers [askerKinds]asker
	life   life
	cache  cache

	env       *Surroundings
	behaviour *population.Behaviour
	profile   *profile.Profile
	key       draw.Key
	automatic bool
	// home is the site that it asks first, and detour the one that it tries next.
	home, detour uint8
	clock        clock
	// skipUntil bounds the fetches that may be passed over. It is zero unless Run is driving.
	skipUntil int64
	// waiting is set while the network has not decided on its next attempt.
	waiting bool
	// unwatched is set if restarts may be passed over too.
	unwatched bool

	// failure is why it is failing, or NoCause.
	failure verdict.Cause
	blame   blame
	store   rfc5011.Store
}

var (
	purposeSite     = draw.NewPurpose("root site")
	purposeAge      = draw.NewPurpose("cache age")
	purposeJitter   = draw.NewPurpose("probe jitter")
	purposeLoss     = draw.NewPurpose("packet loss")
	purposeShedding = draw.NewPurpose("pressure")
	purposeLottery  = draw.NewPurpose("overload")
)

// Start puts the resolver at the start of the plan. It keeps both pointers.
func (r *Resolver) Start(env *Surroundings, key draw.Key, b *population.Behaviour) {
	r.identify(env, key, b)
	r.pickSites()
	for kind := range r.askers {
		r.askers[kind] = asker{kind: askerKind(kind), due: Never}
		r.drawNextLoss(&r.askers[kind])
	}
	r.begin()
	r.failure = r.currentFailure(0)
	env.Account.open(r)
	env.History.note(r, keyset.Always)
}

func (r *Resolver) identify(env *Surroundings, key draw.Key, b *population.Behaviour) {
	*r = Resolver{
		env: env, behaviour: b, profile: b.Profile, key: key,
		automatic: b.Updates == population.Automatic && b.Profile.TracksKeys,
		clock:     newClock(b, env),
	}
}

// Next returns the moment of the resolver's next event.
func (r *Resolver) Next() Moment {
	return min(r.life.due, r.askers[probe].due, r.askers[refetch].due, r.askers[flood].due)
}

// Step handles the next event.
func (r *Resolver) Step() { r.step(r.Next()) }

// Run handles every event before the given second, and passes over fetches that change nothing.
// It returns false if it had to stop at an attempt on which the network is undecided.
func (r *Resolver) Run(until int64) (reached bool) {
	r.skipUntil, r.waiting, r.unwatched = until, false, true
	for next := r.Next(); next.Second() < until && !r.waiting; next = r.Next() {
		r.step(next)
	}
	return !r.waiting
}

// Leap handles the next event as Run would, for a caller that watches each change.
func (r *Resolver) Leap(until int64) {
	r.skipUntil = until
	r.Step()
}

// Finish ends the resolver at a second that no event of its own precedes, and completes its results.
func (r *Resolver) Finish(end int64) {
	r.abandonFetches()
	r.env.Account.reach(r, end)
	r.env.History.complete()
}

func (r *Resolver) step(moment Moment) {
	now := moment.Second()
	r.env.Account.reach(r, now)
	switch moment {
	case r.life.due:
		r.live(now)
	case r.askers[probe].due:
		r.ask(&r.askers[probe], moment)
	case r.askers[refetch].due:
		r.ask(&r.askers[refetch], moment)
	default:
		r.ask(&r.askers[flood], moment)
	}
	r.failure = r.currentFailure(now)
	r.env.Account.note(r, now)
	r.env.History.note(r, now)
}

func (r *Resolver) currentFailure(now int64) verdict.Cause {
	switch {
	case !r.life.on:
		return verdict.NoCause
	case r.life.crashed:
		return verdict.ReadOnlyState
	case r.store.Off:
		return verdict.ValidationOff
	case r.cache.trouble != verdict.NoCause:
		return r.cache.trouble
	case r.life.unreadable:
		return verdict.UnsupportedAlgorithm
	case now < r.cache.oldDataUntil || now >= r.cache.newDataFrom:
		return verdict.StaleZSK
	}
	return verdict.NoCause
}

// Offer returns what the resolver would answer as a shared cache.
func (r *Resolver) Offer(int64) Offer {
	held := Holding{Set: noSet, Down: !r.life.on || r.life.crashed, MaxReply: uint16(r.profile.MaxReply)}
	bogus := r.cache.trouble != verdict.NoCause || r.life.unreadable
	held.Slow = r.cache.trouble == verdict.RootOutage || r.cache.trouble == verdict.UpstreamDown
	if r.cache.set != noSet && (!bogus || !r.behaviour.Strict) {
		held.Set, held.Bogus, held.Expires = r.cache.set, bogus, r.cache.expires
	}
	return Offer{Holding: held}
}

// Snapshot is what an observer can see of a resolver between two events.
type Snapshot struct {
	On      bool
	Starts  int
	Image   keyset.Keys
	Anchors rfc5011.States
	// HoldDownEnd is when the first unfinished hold-down ends, or root.Never.
	HoldDownEnd int64
	// Seen is the key set that it last received, or nil.
	Seen    *keyset.KeySet
	Failure verdict.Cause
}

// Snapshot describes the resolver after its event in the given second.
func (r *Resolver) Snapshot(now int64) Snapshot {
	s := Snapshot{
		On: r.life.on, Starts: r.life.starts, Image: r.life.image, Anchors: r.store.States, Failure: r.failure,
		HoldDownEnd: r.clock.timeOf(r.store.HoldDownEnd(r.clock.elapsed(now))),
	}
	if r.cache.seen != noSet {
		s.Seen = &r.env.World.Sets[r.cache.seen]
	}
	return s
}
