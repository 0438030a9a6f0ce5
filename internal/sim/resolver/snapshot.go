package resolver

import (
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// A Holding is the keys that a resolver trusts.
type Holding struct {
	Trusts  keyset.Keys
	Running bool
	// Open is set if its evidence leaves open whether it has other keys too.
	Open bool
}

// Holding returns that of a resolver in this State.
func (s *State) Holding() Holding { return Holding{s.store.Trusted, s.life.on, s.evidence.open} }

// Snapshot is what an observer can see of a resolver between two events.
type Snapshot struct {
	On     bool
	Starts int
	Image  keyset.Keys
	// Repairs and Refreshes count the times that its owner, and a helper, have mended its anchors.
	Repairs, Refreshes int
	// Mends counts those of its behaviour that have been carried out.
	Mends int
	// Unobserved is set before its anchors are observed, and ClockUnset between a start and the setting of its clock.
	Unobserved, ClockUnset bool
	// ObservedAt is when its anchors are next observed, and Awaited the keys that it is then seen to trust.
	ObservedAt int64
	Awaited    keyset.Keys
	// MayHoldOthers is set if until then it may have had keys that Anchors lacks.
	MayHoldOthers bool
	Doubt         Doubt
	// Reloaded is what Anchors was at its last start, before any fetch.
	Anchors, Reloaded rfc5011.States
	// HoldDownEnd is when the first unfinished hold-down ends, or keyset.Never.
	HoldDownEnd int64
	// Seen has the keys of the set that it last received, or is nil.
	Seen    *keyset.KeySet
	Failure verdict.Cause
}

// Snapshot describes the resolver after its event in the given second.
func (r *Resolver) Snapshot(now int64) Snapshot {
	s := Snapshot{
		On: r.life.on, Starts: r.starts, Image: r.life.image, Anchors: r.store.States, Reloaded: r.reloaded,
		Failure: r.failure(),
		Repairs: r.repairs, Refreshes: r.refreshes, Unobserved: r.evidence.awaited,
		ClockUnset:  r.life.clockSetAt != keyset.Never,
		ObservedAt:  r.looks.next,
		HoldDownEnd: r.clock.timeOf(r.store.HoldDownEnd(r.clock.elapsed(now))),
	}
	s.Mends = int(r.life.mends)
	if r.evidence.awaited {
		s.Awaited, s.MayHoldOthers = r.observedKeys(), r.evidence.open
	}
	s.Doubt = r.whyInDoubt()
	if r.seen != root.NoSet {
		s.Seen = &r.World.Sets[r.seen]
	}
	return s
}
