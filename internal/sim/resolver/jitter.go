package resolver

import (
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// A cache that jitters its probes may get a new key set at any hour (probe_jitter). Until it is sure to have that,
// a client is not sure of what it learns: it may see a new key only later, or never see the old signer again.

// A jitter is for how long that lasts.
type jitter uint8

const (
	noJitter jitter = iota
	// untilProbe is that of such a cache itself, if it asks the root. Any other copy may last untilExpiry.
	untilProbe
	untilExpiry
)

func (r *Resolver) jitterAsCache() jitter {
	switch jitters := r.tracksKeys() && r.profile.ProbeJitterPPB != 0; {
	case jitters && len(r.Upstreams) == 0:
		return untilProbe
	case jitters, r.forwarding.above.Jitter != noJitter:
		return untilExpiry
	}
	return noJitter
}

// cachesMayDiffer reports whether jitter decides if its caches still have the trust anchors from before a change.
func (r *Resolver) cachesMayDiffer(now int64) bool {
	w, f := r.World, &r.forwarding
	if f.above.Jitter == noJitter || f.fallenBack {
		return false
	}
	for i, era := range w.Eras[1:] {
		if last := w.Eras[i]; era.Published == last.Published && root.SignersOf(era) == root.SignersOf(last) {
			continue
		}
		first, last := w.Reach(r.sitesByDelay(), era.From)
		if !r.reached(now, first) {
			break
		}
		lingers := w.Sets[w.FirstOfEra[i+1]-1].TTL
		if f.above.Jitter == untilProbe {
			lingers = min(lingers, rfc5011.QueryInterval(lingers, keyset.Never))
		}
		if !r.reached(now, r.thawed(last)+lingers) {
			return true
		}
	}
	return false
}
