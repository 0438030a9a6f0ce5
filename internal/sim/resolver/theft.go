package resolver

import (
	"math/bits"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// A record has the anchors that a resolver is sure to hold, since lacking one is what fails it. For a stolen key the
// harm lies in holding it, so this file bounds the anchors from the other side.

const anyKey = ^keyset.Keys(0)

// trust describes the anchors at a phase's end.
type trust struct {
	// held are those of the simulation, and possible all that the real resolver may have.
	held, possible keyset.Keys
	// revoked holds the keys that the root has revoked so far. The simulation shows a resolver each revocation as soon
	// as any of its servers has it, and missed holds those that the real one may never have seen.
	revoked, missed keyset.Keys
}

// noteTrust describes the phase that is ending.
func (c *Account) noteTrust(r *Resolver) {
	w, e := r.World, &c.current.trust
	if len(c.Records) > 0 {
		*e = c.Records[len(c.Records)-1].trust
	}
	e.revoked |= w.Sets[w.SetAt(c.phaseEnd-1)].Revoked
	if r.behaviour.Updates == population.Automatic {
		e.missed |= e.revoked & e.held &^ r.store.Trusted
	}
	if e.missed != 0 && !c.failure.Cause.IsDoubt() {
		e.missed &^= w.revokedAtAll(r.dataSites(), c.phaseEnd-1)
	}
	e.held, e.possible = r.store.Trusted, r.store.Trusted|e.missed
	if r.evidence.open {
		e.possible = anyKey
	}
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
