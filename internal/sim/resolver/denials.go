package resolver

import (
	"cmp"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
)

// A denial is the reply for a name that does not exist (RFC 4035 section 3.1.3). With its three RRSIGs for each
// zone-signing key it can be larger than the key set, and it takes the same way.

// denialBytes returns the size of the largest denial that some sites now send.
func (r *Resolver) denialBytes(sites uint64) int {
	return r.World.WorstData(r.life.data, sites).DenialBytes
}

// denials is what a forwarder's caches do with a name that does not exist.
type denials struct {
	// arrive is set if any cache's denial reaches the forwarder, and trouble says why some other's does not.
	arrive  bool
	trouble verdict.Cause
}

// addDenials notes what comes of asking a cache, if that serves the resolver.
func (r *Resolver) addDenials(d *denials, cache *UpstreamState, got *reply) {
	if !r.isServedBy(cache) {
		return
	}
	var trouble verdict.Cause
	if cache.LacksDenials {
		trouble = verdict.UpstreamFailing
	} else if r.narrow() || got.noTCP {
		trouble = r.blocked(r.carryFromCache(got, ofSize(r.denialBytes(cmp.Or(cache.Sites, r.World.OpenSites)))))
	}
	d.arrive, d.trouble = d.arrive || trouble == verdict.NoCause, max(d.trouble, trouble)
}

// outcome returns why a forwarder may get no denial from any of those caches, or NoCause (takes_first_error).
func (d denials) outcome(p *profile.Profile) verdict.Cause {
	if d.arrive && !p.TakesFirstError && (!p.StaysOnTCP || d.trouble == verdict.UpstreamFailing) {
		return verdict.NoCause
	}
	return d.trouble
}

// denialTrouble returns why no denial reaches the resolver, or NoCause.
func (r *Resolver) denialTrouble() verdict.Cause {
	f := &r.forwarding
	if r.denialBytes(r.dataSites()) > keyset.MaxReplyBytes {
		return verdict.ResponseTooLarge
	}
	if len(r.Upstreams) > 0 && !f.fallenBack && (f.noDenials == verdict.NoCause || !r.behaviour.ForwardFirst) {
		return f.noDenials
	}
	gap := r.World.DataEras[r.life.data.Era].Gap
	if !r.narrow() && gap.UDPOnly == 0 {
		return verdict.NoCause
	}
	exceeds := ofSize(r.denialBytes(r.rootSites()))
	return cmp.Or(r.blocked(r.carryFromRoot(exceeds)), r.stoppedBy(gap, r.rootSites(), exceeds))
}
