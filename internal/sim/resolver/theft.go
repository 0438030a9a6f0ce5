package resolver

import (
	"math/bits"

	"halvard.example/rollcall/internal/population"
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
	e.revoked |= w.signedAt(c.phaseEnd - 1).Revoked
	e.dropped |= w.revokedAtAll(r.dataSites(), c.servedUntil-1)
	switch lost := e.revoked & e.held &^ r.store.Trusted; {
	case b.Updates == population.Automatic, b.AnchorRefresh.Every > 0:
		e.unsure |= lost
	case r.profile.StaticDropsRevoked:
		e.unsure = (e.unsure | lost) & r.life.image
	}
	e.held = r.store.Trusted
	e.possible = e.held | (e.unsure|r.evidence.unsure.leapt|r.mayHaveLearned(c.phaseEnd))&^e.dropped
	if !c.on {
		e.possible |= r.restoredByStart()
	}
	seen := b.Observed && c.gaps.To <= b.ObservedAt && b.ObservedAt < c.phaseEnd
	if c.gaps.From < min(c.gaps.To, c.phaseEnd) && !seen {
		e.possible |= w.leftOpenBy(min(c.gaps.To, c.phaseEnd-1), e.dropped)
	}
	if r.evidence.open {
		e.possible = anyKey
	}
}

// leftOpenBy returns the keys that a resolver may have for a change at an unknown time up to a second. The courses of
// a gap bound only what it may lack. So it may have any that had come or gone by then, unless it later saw it revoked.
func (w *World) leftOpenBy(second int64, dropped keyset.Keys) keyset.Keys {
	var published, revoked keyset.Keys
	steady := w.InitialSigners
	for i := range w.SetAt(second) + 1 {
		set := &w.Sets[i]
		published, revoked = published|set.Published, revoked|set.Revoked
		steady &= set.Published
	}
	return revoked | published&^steady&^dropped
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
	for rest := w.Phases[len(w.Phases)-1].Stolen & r.supported &^ r.store.Trusted; rest != 0; rest &= rest - 1 {
		key := rest & -rest
		some, all := w.publication(key, r.dataSites(), before)
		if some.From >= some.To || b.Observed && some.To <= b.ObservedAt && b.ObservedAt < before {
			continue
		}
		differ := len(r.Upstreams) > 1 || all.From > some.From+harmlessLag || all.To < some.To-harmlessLag
		ttl := w.signedAt(some.To - 1).TTL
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

// publication returns from when until when any of some sites has served a key before a moment, and all of them.
func (w *World) publication(key keyset.Keys, sites uint64, before int64) (some, all keyset.Span) {
	none := keyset.Span{From: keyset.Never, To: keyset.Always}
	some, all = none, keyset.Span{From: keyset.Always, To: keyset.Never}
	for ; sites != 0; sites &= sites - 1 {
		own := none
		for _, s := range w.Served[bits.TrailingZeros64(sites)].between(keyset.Always, before-1) {
			if w.Sets[s.Set].Published&key != 0 {
				own = keyset.Span{From: min(own.From, s.From), To: min(s.To, before)}
			}
		}
		some = keyset.Span{From: min(some.From, own.From), To: max(some.To, own.To)}
		all = keyset.Span{From: max(all.From, own.From), To: min(all.To, own.To)}
	}
	return some, all
}

// revokedAtAll returns the keys that each of some sites serves with the revoke bit.
func (w *World) revokedAtAll(sites uint64, at int64) keyset.Keys {
	revoked := anyKey
	for ; sites != 0; sites &= sites - 1 {
		set, _ := w.Timeline.Served(bits.TrailingZeros64(sites), at)
		revoked &= w.Sets[set].Revoked
	}
	return revoked
}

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
