package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A record has the anchors that a resolver is sure to hold, since lacking one is what fails it. For a stolen key the
// harm lies in holding it, so this file bounds the anchors from the other side.

const anyKey = ^keyset.Keys(0)

// trust describes the anchors at a phase's end.
type trust struct {
	// held are those of the simulation, and possible all that the real resolver may have.
	held, possible keyset.Keys
	// revoked holds the keys that the root has revoked so far, and dropped those whose revocation it has surely seen.
	revoked, dropped keyset.Keys
	// unsure holds the keys that only the simulation's luck has kept from it. That shows a resolver each revocation as
	// soon as any of its servers has it, and a new key only once all have.
	unsure keyset.Keys
	// lax is set if it then passes on what it cannot validate.
	lax bool
}

// getsKeySets reports whether a running resolver that stands so surely receives the root's key sets, and heeds them.
func (s *Standing) getsKeySets() bool {
	return s.Cause == verdict.NoCause || s.Cause.IsFailure() && !s.hidesAnchors() && s.risks&^lackOfKey == 0
}

// noteTrust describes the phase that is ending.
func (c *Account) noteTrust(r *Resolver) {
	w, b := r.World, r.behaviour
	e := &c.current.trust
	if len(c.Records) > 0 {
		*e = c.Records[len(c.Records)-1].trust
	}
	e.revoked |= w.SignedAt(c.phaseEnd - 1).Revoked
	e.dropped |= w.RevokedAtAll(r.dataSites(), c.servedUntil-1)
	switch lost := e.revoked & e.held &^ r.store.Trusted; {
	case b.Updates == population.Automatic, b.AnchorRefresh.Every > 0:
		e.unsure |= lost
	case r.profile.StaticDropsRevoked:
		e.unsure = (e.unsure | lost) & r.life.image
	}
	e.held, e.lax = r.store.Trusted, b.Validation != population.Enforcing || r.store.Off
	e.possible = e.held | (e.unsure|r.evidence.unsure.leapt|r.mayHaveLearned(c.phaseEnd))&^e.dropped
	e.possible |= r.restoredByStart()
	seen := b.Observed && c.gaps.To <= b.ObservedAt && b.ObservedAt < c.phaseEnd
	if c.gaps.From < min(c.gaps.To, c.phaseEnd) && !seen {
		e.possible |= w.LeftOpenBy(min(c.gaps.To, c.phaseEnd-1), e.dropped)
	}
	if r.evidence.open {
		e.possible = anyKey
	}
}

// restoredByStart returns the keys that the resolver has after any start, whatever it has seen before.
func (r *Resolver) restoredByStart() keyset.Keys {
	switch {
	case !r.tracksKeys() || r.behaviour.State == population.Lost:
		return r.life.image & r.supported
	case r.life.frozen != nil:
		return r.life.frozen.Trusted
	}
	return 0
}

// mayHaveLearned returns the keys on which the resolver's servers have differed before a moment, and that it could
// have accepted by asking those which had them.
func (r *Resolver) mayHaveLearned(before int64) (keys keyset.Keys) {
	w, b := r.World, r.behaviour
	if !r.tracksKeys() {
		return 0
	}
	for rest := w.Phases[w.PhaseAt(before-1)].Stolen & r.supported &^ r.store.Trusted; rest != 0; rest &= rest - 1 {
		key := rest & -rest
		some, all := w.Publication(key, r.dataSites(), before)
		if some.From >= some.To || b.Observed && some.To <= b.ObservedAt && b.ObservedAt < before {
			continue
		}
		differ := len(r.Upstreams) > 1 || all.From > some.From+root.HarmlessLag || all.To < some.To-root.HarmlessLag
		ttl := w.SignedAt(some.To - 1).TTL
		if len(r.Upstreams) > 0 {
			some.To = min(some.To+ttl, before)
		}
		ready := max(some.From, b.Born)
		if !r.profile.TrustsAllAtFirstStart || b.Born < some.From {
			ready += r.profile.HoldDown(ttl)
		}
		if differ && ready < some.To {
			keys |= key
		}
	}
	return keys
}

// TakesOnTrust reports whether it does not enforce validation at the end of a phase with a stolen key.
func (c *Account) TakesOnTrust(phase int) bool { return c.Records[phase].trust.lax }

// MayTrust returns the keys that any of a resolver's behaviours may trust at the end of a phase with a stolen key.
// An opaque one without candidates may trust any.
func MayTrust(accounts []Account, phase int) (keys keyset.Keys) {
	if len(accounts) == 0 {
		return anyKey
	}
	for i := range accounts {
		keys |= accounts[i].Records[phase].trust.possible
	}
	return keys
}
