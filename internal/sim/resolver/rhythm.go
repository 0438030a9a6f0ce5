package resolver

import "halvard.example/rollcall/keyset"

// A Rhythm is the fetch timers and the expiry of the cached set, counted from some second.
type Rhythm struct {
	due     [Fetches]int64
	expires int64
}

// MayRepeat reports whether the resolver does the same at any time at which the root does, given its State and Rhythm.
func (r *Resolver) MayRepeat() bool {
	return len(r.Upstreams) == 0 && r.clock.driftPPB == 0 && r.profile.ProbeJitterPPB == 0
}

// Rhythm returns the resolver's. It has none while a fetch is under way, or it has no set.
func (r *Resolver) Rhythm(now int64) (rhythm Rhythm, ok bool) {
	rhythm.expires, ok = r.Timers.Expires-now, r.cache.held
	for kind, f := range r.Timers.Fetch {
		rhythm.due[kind], ok = f.Due, ok && f.Stage == Idle
		if f.Due != keyset.Never {
			rhythm.due[kind] -= now
		}
	}
	return rhythm, ok
}

// Shift moves its Rhythm on by some seconds.
func (r *Resolver) Shift(by int64) {
	r.Timers.Expires += by
	for kind := range Fetches {
		r.Timers.Fetch[kind].putOff(by)
	}
}
