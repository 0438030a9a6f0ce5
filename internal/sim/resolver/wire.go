package resolver

import (
	"slices"
	"unsafe"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Wire carries each try to the root by itself, in place of the Shares.
type Wire interface {
	// Send begins a fetch in this second. The replies to the tries before first are lost on the way back.
	// The wire reports to Hear, for as long as the fetch is Trying.
	Send(kind Event, route *overload.Route, first, now int64)
	// SendUnheeded sends one query in this second, whose answer changes nothing.
	SendUnheeded(route *overload.Route, now int64)
	// SendInDoubt is the same for one that may not be sent at all, in this second or a later one.
	SendInDoubt(route overload.Route, at int64)
}

// send leaves a fetch to the wire. Unless that reports otherwise, no site is in service.
func (r *Resolver) send(kind Event, route *overload.Route, first, now int64) (unanswered int64) {
	f := &r.outcomes[kind]
	f.trouble = verdict.RootOutage
	if f.snag == verdict.NoCause {
		f.snag = verdict.RootOutage
	}
	r.Wire.Send(kind, route, first, now)
	return int64(r.route.Tries)
}

// Hear tells the resolver what a site in service did with a try, and when any answer arrives.
func (r *Resolver) Hear(kind Event, site int, at int64, answered bool) {
	f := &r.outcomes[kind]
	if answered {
		r.Timers.Fetch[kind].Due = at
		f.site = uint8(site)
		f.trouble = verdict.NoCause
		return
	}
	f.trouble, f.drawn = verdict.Overload, true
	if f.snag == verdict.RootOutage {
		f.snag = verdict.Overload
	}
}

// Discord returns the times in which it may matter which site is asked.
func (w *World) Discord() []keyset.Span { return w.discord }

// LossPPB returns the share of its replies that are lost at present, which a mend may change.
func (r *Resolver) LossPPB() int64 { return r.behaviour.LossPPB }

// Validates reports whether it has any use for the key set at present.
func (r *Resolver) Validates() bool { return r.behaviour.Validation != population.Off }

// TouchOwn is memory.Touch for the part of it that most events read.
func (r *Resolver) TouchOwn() byte { return memory.TouchFirst(r, unsafe.Offsetof(r.entry)+1) }

// TouchRest is the same for what they read elsewhere.
func (r *Resolver) TouchRest() byte {
	if r.Account == nil {
		return memory.Touch(r.behaviour)
	}
	return memory.Touch(r.behaviour) + memory.Touch(r.Account)
}

// CopyTo makes another resolver that can go on by itself, with an account of its own. It must not be counted.
func (r *Resolver) CopyTo(to *Resolver, account *Account) {
	*to = *r
	to.pastGaps, to.Account = slices.Clone(r.pastGaps), account
	r.Account.copyTo(account)
}

// AsksOn reports whether it goes on to another site after one's reply, because it rejects that and might not reject
// all (tries_when_bogus).
func (r *Resolver) AsksOn(site int, now int64) bool {
	if !r.asksInTurn() {
		return false
	}
	if differ, _ := keyset.Within(r.World.discord, now); !differ {
		return false
	}
	var got reply
	r.askSite(site, now, &got)
	return !r.usable(&got)
}

// pauseAtRandom returns when a fetch follows one that overload defeated.
func pauseAtRandom(now, mean int64, key draw.Key) int64 {
	const perSecond = 256
	return now + (key.Exponential(0, mean*perSecond)+perSecond/2)/perSecond
}

// Unheeded is the queries that a resolver sends besides the fetches that it gives to its Wire. Their answers
// change no verdict. It is worked out apart from Demand, so that each can be held to the other.
type Unheeded struct {
	// Home is the rate of those that go to its home site: floods, and retries for want of a reply.
	Home overload.Rate
	// InTurn is that of its retries after a bogus reply. Each round of Turns goes from site to site (tries_when_bogus).
	InTurn overload.Rate
	Turns  int
	// Busy is the rate that its users add while the root leaves it unanswered. They stop at the first answer.
	Busy overload.Rate
}

// Unheeded returns what the resolver sends of those, and by which route, for as long as its State stays as it is.
func (r *Resolver) Unheeded() (route *overload.Route, u Unheeded) {
	if !r.loadsRoot() {
		return &r.route, u
	}
	b, p := r.behaviour, r.profile
	switch trouble := r.cache.trouble; {
	case trouble == verdict.NoCause:
	case trouble == verdict.Overload, trouble == verdict.RootOutage:
		u.Busy = rateWhenUnanswered(b) - ownTries(p)
	case !r.cache.bogus():
		u.Home = rateWhenUnanswered(b)
	case r.asksInTurn():
		u.InTurn, u.Turns = min(rateWhenBogus(b), overload.MostQueries), p.TriesWhenBogus
	default:
		u.Home = rateWhenBogus(b)
	}
	if r.cache.flooding {
		u.Home += every(p.FloodWhenRevoked)
	}
	u.Home = min(u.Home, overload.MostQueries-u.InTurn)
	return r.rootRoute(), u
}
