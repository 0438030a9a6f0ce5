package resolver

import (
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Fetch is the timer of one kind of fetch.
type Fetch struct {
	// Due is when the next fetch begins, or when the one under way ends.
	Due   int64
	Stage Stage
}

// Stage is how far a fetch has come.
type Stage uint8

// An Idle timer begins a fetch when it is due. One that is Trying has lost its first try, and is due at a later one
// or at the fetch's end. One that is Waiting has lost all of them to overload, and is due at the next draw of its Wait.
const (
	Idle Stage = iota
	Trying
	Waiting
)

// reply is the end of a fetch.
type reply struct {
	// set is NoSet if no try got an answer, and trouble then says why.
	set     int32
	trouble verdict.Cause
	// timely is set if the set's signatures are valid by the resolver's clock.
	timely bool
	// rejected is a bogus set that came first, from another server, if retried is set.
	rejected int32
	retried  bool
	// afterUnsound is set if that set was unsound.
	afterUnsound bool
	// mayStayOnUDP is set if it comes only over TCP, which a rejected set may have kept the resolver from trying.
	mayStayOnUDP bool
	// disputed holds the keys that only some servers' valid replies publish, and choice what else it may have got.
	disputed keyset.Keys
	choice   Offers
	// drawn is set if it was chance that no try got an answer.
	drawn bool
	// upstream is the cache that it came from, or None. That cache's copy lasts until expires, and
	// it sends at most maxReply bytes over UDP.
	upstream int
	expires  int64
	maxReply int
	// repeatsFor is how long that cache gives the same reply to a probe's query.
	repeatsFor int32
	// cookie is what that cache adds to the reply, and noTCP is set if it cannot answer over TCP.
	cookie uint8
	noTCP  bool
	// passed is set if that cache passes the query on to the root, and unanswered if no site takes it there,
	// or if that cache has refused the set.
	passed, unanswered, refused bool
	passage                     passage
	// silent has a bit for each cache whose query no site takes, if it may as well ask that one.
	silent uint8
	// copies is how many more sites give the same, and rank orders the last of them among those of other replies.
	copies, rank uint8
}

func noReply(trouble verdict.Cause) reply {
	return reply{set: root.NoSet, trouble: trouble, upstream: None}
}

// hasWholeTTL reports whether it comes from the root, and not from a cache's copy.
func (got *reply) hasWholeTTL() bool { return got.upstream == None || got.passed }

// fetch handles a timer's event: a whole fetch if its first try settles it, and otherwise its beginning or its end.
func (r *Resolver) fetch(kind Event, now int64) {
	f, end := &r.Timers.Fetch[kind], &r.outcomes[kind]
	var got reply
	if !r.asksRoot(now, &got) && got.set == root.NoSet && got.trouble == verdict.NoCause {
		// Its cache has only just started, or awaits new signatures, and will know in a moment.
		r.unrepeatable()
		*f = Fetch{Due: now + 1}
		return
	}
	switch {
	case f.Stage != Trying:
		if due := r.try(kind, now, &got); due > now {
			f.Due, f.Stage = due, Trying
			return
		}
	case end.trouble != verdict.NoCause:
		got = noReply(end.trouble)
		got.drawn = end.drawn
	case got.refused: // The set has changed since its first try.
		got = noReply(verdict.UpstreamFailing)
	case got.upstream == None && got.set != root.NoSet:
		r.receive(int(end.site), now, &got)
	}
	if f.Stage == Trying && end.drawn {
		r.byLuck()
	}
	f.Stage = Idle
	r.conclude(kind, now, &got)
}

// asksRoot fills in what the resolver's first try would get if nothing went wrong on the way, and
// reports whether that is from the root.
func (r *Resolver) asksRoot(now int64, got *reply) bool {
	if len(r.Upstreams) > 0 {
		r.askUpstreams(now, got)
		if !r.forwarding.fallenBack {
			return false
		}
	}
	r.receive(int(r.route.Home), now, got)
	return true
}

// usable reports whether a reply validates with the anchors as they are.
func (r *Resolver) usable(got *reply) bool {
	return r.store.Off || got.timely && r.verifies(&r.World.Sets[got.set])
}

// try begins a fetch's tries, and returns when its timer is next due. That is now if the first settles it.
func (r *Resolver) try(kind Event, now int64, got *reply) (due int64) {
	if got.set == root.NoSet {
		return now
	}
	f := &r.outcomes[kind]
	set := &r.World.Sets[got.set]
	first, snag := r.firstToCarry(set, now, got)
	*f = outcome{began: now, attempt: attempt{site: r.route.Home}, snag: snag}
	switch {
	case first == int64(r.route.Tries):
		f.trouble = snag
	case got.refused:
		f.trouble, f.snag = verdict.UpstreamFailing, verdict.UpstreamFailing
	case !got.unanswered && r.cache.bogus() && !r.usable(got) &&
		(got.upstream != None || r.reachesRoot(&r.route, set, first, now)):
		// It fails whether or not this reply arrives, and retries too often for one loss to matter.
		r.losses[kind] = loss{}
		return now + first*r.profile.TryGap
	case r.losesEveryTry(kind, now):
		f.trouble, f.snag = verdict.PacketLoss, verdict.PacketLoss
	case got.unanswered:
		return r.tryThroughOutage(kind, first, now, got)
	case got.upstream == None || got.passed && r.passedOn():
		return r.compete(kind, r.errandBy(r.rootRoute(), first, now), now)
	default:
		if r.passedOn() { // Another of its caches has the set, but it may have asked this one first.
			r.sendUnheeded(kind, 1, true, now)
		}
		return now + first*r.profile.TryGap
	}
	if r.goesToRoot() && !r.floodsUnanswered() {
		r.sendUnheeded(kind, r.route.Tries, got.refused, now)
	}
	return now + r.route.Budget()
}

// conclude acts on the end of a fetch, and sets the timers.
func (r *Resolver) conclude(kind Event, now int64, got *reply) {
	trouble := r.validate(kind, now, got)
	if got.set != root.NoSet {
		r.see(got.set)
		r.cache.flooding = r.profile.FloodWhenRevoked > 0 && r.World.Sets[got.set].Revoked != 0
	}
	if kind == Probe {
		r.concludeProbe(now, got, trouble)
		return
	}
	recovered := trouble == verdict.NoCause && r.cache.trouble != verdict.NoCause
	r.hold(now, got, trouble, r.lifetime(now, got, trouble))
	if recovered && r.tracksKeys() && r.profile.ClientFetchesAreSeen && !r.store.Off {
		r.scheduleProbe(now, r.refreshInterval(now, got), true)
	}
}
