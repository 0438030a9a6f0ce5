package resolver

import (
	"math/bits"

	"halvard.example/rollcall/internal/population"
)

// After a signer's fault or a hasty ZSK roll, something bad may be cached for a TTL. Where the model cannot tell
// whether a program has it, the resolver or its clients are in doubt until all of it has expired.

// mayKeepBadSet reports whether it may still hold one that the root has replaced (keeps_twice_bad_set).
func (r *Resolver) mayKeepBadSet() bool {
	bad := r.life.relics.BadSigners
	if !r.evidence.open {
		bad &= r.store.Trusted
	}
	return bits.OnesCount32(uint32(bad)) > 1
}

// mayMixZSKs reports whether a cache may leave a client with a key set and zone data from different sides of a roll,
// although its simulated copies do not. A real one's probes keep their own hour through restarts, even while it does
// not validate. And one that rejects its set keeps its data.
func (r *Resolver) mayMixZSKs() bool {
	return r.life.relics.MixedZSKs && (r.behaviour.Updates == population.Automatic || r.cache.bogus())
}
