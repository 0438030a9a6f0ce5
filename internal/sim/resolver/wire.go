package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/verdict"
)

// Wire carries each try to the root by itself, in place of the Shares. The overload rule is measured against one.
type Wire interface {
	// Send begins a fetch in this second. The replies to the tries before first are lost on the way back.
	// The wire reports to Hear, for as long as the fetch is Trying.
	Send(kind Event, route *overload.Route, first, now int64)
}

// send leaves a fetch to the wire. Unless that reports otherwise, no site is in service.
func (r *Resolver) send(kind Event, first, now int64) (unanswered int64) {
	f := &r.outcomes[kind]
	if f.trouble = verdict.RootOutage; f.snag == verdict.NoCause {
		f.snag = verdict.RootOutage
	}
	r.Wire.Send(kind, &r.route, first, now)
	return int64(r.route.Tries)
}

// Hear tells the resolver what a site in service did with a try, and when any answer arrives.
func (r *Resolver) Hear(kind Event, site int, at int64, answered bool) {
	f := &r.outcomes[kind]
	if answered {
		r.Timers.Fetch[kind].Due, f.site, f.trouble = at, uint8(site), verdict.NoCause
		return
	}
	if f.trouble, f.drawn = verdict.Overload, true; f.snag == verdict.RootOutage {
		f.snag = verdict.Overload
	}
}

// pauseAtRandom returns when a fetch follows one that overload defeated.
func pauseAtRandom(now, mean int64, key draw.Key) int64 {
	const perSecond = 256
	return now + (key.Exponential(0, mean*perSecond)+perSecond/2)/perSecond
}
