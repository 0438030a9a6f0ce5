package resolver

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// askerKind is one of the three reasons for which a resolver fetches the key set.
type askerKind uint8

const (
	probe   askerKind = iota // RFC 5011's active refresh
	refetch                  // a client needs the set, and the cache has no valid one
	flood                    // a bug that repeats the query while a revoked key is published
	askerKinds
)

// asker is a timer, and the fetch that it has under way. Timers count from the
// first try of a fetch, so that a slow fetch does not shift the later ones.
type asker struct {
	// due is the next try, the end of the last try's wait, or the next fetch.
	due   Moment
	began int64
	// calm is until when a repeat of the fetch is known to go the same way and change nothing.
	calm int64
	// reached has bit 2×try+transport set for each attempt that reached the root.
	reached uint64
	// untilLoss counts the fetches before the next that loses every try.
	untilLoss int64
	losses    int32

	kind          askerKind
	active        bool
	try, timeouts uint8
	overTCP       bool
	// background is set if the fetch under way, or the next, is background load (see Pressure).
	background bool
	// learned is set if the fetch changed the anchors, and a repeat of it could still go differently.
	learned bool
	trouble verdict.Cause
}

const (
	// everyTCP holds the bits of reached that stand for TCP.
	everyTCP = 0xaaaa_aaaa_aaaa_aaaa
	// truncatedAtOnce is the reached of a fetch whose first try went on over TCP, and was its only one.
	truncatedAtOnce = 0b11
)

// reply is the end of a fetch.
type reply struct {
	// set is noSet if no try got an answer.
	set int32
	// site is where the set came from, unless it is inherited from a cache.
	site      uint8
	inherited bool
	expires   int64
	outlook   Outlook
}

// ask handles an asker's event: a try, or the end of its retry budget.
func (r *Resolver) ask(a *asker, moment Moment) {
	now := moment.Second()
	if !a.active {
		a.active, a.began, a.calm = true, now, keyset.Never
	}
	got := reply{set: noSet}
	switch moment.Stage() {
	case StageLife:
		r.endFetch(a, now, &got)
		return
	case StageUDP, StageTCP:
		r.askRoot(a, moment, &got)
	default:
		r.askUpstream(a, now, &got)
	}
	switch {
	case got.set != noSet:
		r.endFetch(a, now, &got)
	case a.due == moment && !r.waiting:
		r.skipTries(a)
		r.tryAgain(a)
	}
}

func (r *Resolver) askRoot(a *asker, moment Moment, got *reply) {
	w, lane := r.env.World, r.lane(a)
	served := r.isServed(a, lane, moment)
	if r.waiting || !served && !a.overTCP {
		return
	}
	delay := w.Sites[lane.Site()].Propagation
	set := w.setAt(moment.Second() - delay)
	a.calm = min(a.calm, r.sameAnswerUntil(a, set, served)+delay)
	if !served {
		return
	}
	switch r.carry(a, w.Sets[set].Bytes, r.behaviour.EDNS) {
	case delivered:
		*got = reply{set: set, site: uint8(lane.Site()), expires: keyset.Never}
	case truncated:
		a.due = At(moment.Second(), StageTCP)
	case undelivered:
	}
}

// isServed makes an attempt, and reports whether the root answers it.
func (r *Resolver) isServed(a *asker, lane Lane, moment Moment) bool {
	obstacle, until := r.obstacle(a, lane, moment.Second())
	a.calm = min(a.calm, until)
	if obstacle != verdict.NoCause {
		a.hit(obstacle)
		return false
	}
	admission := r.admit(a, lane, moment)
	if admission == Undecided {
		r.waiting = true
		return false
	}
	a.reached |= 1 << (2*a.try + uint8(lane.Transport()))
	if admission == Dropped {
		a.hit(verdict.Overload)
	}
	return admission == Served
}

// sameAnswerUntil returns when the signer makes the first set with which an attempt could go differently.
func (r *Resolver) sameAnswerUntil(a *asker, set int32, served bool) int64 {
	w := r.env.World
	switch {
	case !r.clock.steady:
		return w.replacedAt(set)
	case r.env.History != nil: // its clients may have other buffers
		return w.era(set).To
	case served && a.try == 0 && w.Sets[set].Bytes > r.behaviour.EDNS && r.takesAnySize():
		// This fetch tries both transports, so it shows that a smaller or larger set would get through too.
		return w.era(set).keysUntil
	}
	return w.alikeUntil(set, r.behaviour.EDNS)
}

func (r *Resolver) askUpstream(a *asker, now int64, got *reply) {
	offer := r.env.Upstream.Offer(now)
	if r.takesAnySize() && r.env.History == nil {
		a.calm = min(a.calm, offer.KeysUntil)
	} else {
		a.calm = min(a.calm, offer.Until)
	}
	if (offer.Down || offer.Slow) && r.profile.StaysOnTCP && !r.behaviour.TCP && !r.life.stranded {
		r.life.stranded = true
		r.unsettle()
	}
	switch {
	case a.untilLoss == 0:
		a.hit(verdict.PacketLoss)
	case offer.Down || r.life.stranded:
		a.hit(verdict.UpstreamDown)
	case offer.Set == noSet || offer.Bogus && !r.disablesChecking():
		a.hit(verdict.UpstreamFailing)
	case r.carry(a, r.env.World.Sets[offer.Set].Bytes, min(r.behaviour.EDNS, int(offer.MaxReply))) != undelivered:
		*got = reply{set: offer.Set, inherited: true, expires: offer.Expires, outlook: offer.Outlook}
	}
}

// disablesChecking reports whether it forwards with the CD bit, and so gets a set that its cache cannot validate.
func (r *Resolver) disablesChecking() bool {
	return !r.profile.NeedsValidUpstream && (!r.store.Off || !r.profile.DropsCDWhenOff)
}

// hit records why a try failed. Trouble on the resolver's own path outweighs trouble at the root.
func (a *asker) hit(cause verdict.Cause) {
	a.timeouts++
	switch a.trouble {
	case verdict.NoCause, verdict.RootOutage, verdict.UpstreamDown, verdict.UpstreamFailing:
		a.trouble = cause
	case verdict.Overload:
		if cause != verdict.RootOutage {
			a.trouble = cause
		}
	default:
	}
}

func (r *Resolver) tryAgain(a *asker) {
	a.try++
	at := a.began + int64(a.try)*r.profile.TryGap
	if r.asksRoot(a.try) && !r.asksRoot(a.try-1) {
		a.timeouts, a.overTCP = 0, false
	}
	if limit := r.profile.TCPAfterTimeouts; limit > 0 && int(a.timeouts) >= limit && r.behaviour.TCP && a.trouble != verdict.RootOutage {
		a.overTCP = true
	}
	switch {
	case a.try == r.tries():
		a.due = At(at, StageLife)
	case !r.asksRoot(a.try):
		a.due = r.firstTry(at)
	case a.overTCP:
		a.due = At(at, StageTCP)
	default:
		a.due = At(at, StageUDP)
	}
}

// tries is the length of a fetch. A forward-first resolver gives its cache one try, then the root all of its own.
func (r *Resolver) tries() uint8 {
	if r.env.Upstream != nil && r.behaviour.ForwardFirst {
		return uint8(r.profile.Tries) + 1
	}
	return uint8(r.profile.Tries)
}

func (r *Resolver) budget() int64 { return int64(r.tries()) * r.profile.TryGap }

func (r *Resolver) asksRoot(try uint8) bool {
	return r.env.Upstream == nil || r.behaviour.ForwardFirst && try > 0
}

func (r *Resolver) firstTry(second int64) Moment {
	if r.env.Upstream == nil {
		return At(second, StageUDP)
	}
	return At(second, stageForward+Stage(r.env.Depth))
}

// endFetch acts on a reply, passes over its repeats if Run allows it, and counts the load.
func (r *Resolver) endFetch(a *asker, now int64, got *reply) {
	if a.reached&everyTCP != 0 {
		r.env.Account.noteTCP(a)
	}
	if a.untilLoss--; a.untilLoss < 0 {
		r.drawNextLoss(a)
		if a.untilLoss > 0 {
			a.calm = 0
		}
	}
	cycle := r.conclude(a, now, got)
	detour := r.detour
	if a.trouble == verdict.RootOutage && got.set == noSet {
		detour = r.findDetour(a, now)
	}

	r.count(a, a.background, a.began, cycle.period, 1)
	cycle.contended = !a.background
	if a.background = r.inBackground(a); !cycle.contended && !a.background {
		a.calm = 0 // it never asked the network, which its repeats will
	}
	r.skip(a, now, got, cycle)
	r.detour = detour
	a.rest()
}

func (a *asker) rest() {
	a.active, a.overTCP, a.learned = false, false, false
	a.try, a.timeouts, a.reached, a.trouble = 0, 0, 0, verdict.NoCause
}

// abandonedPeriod is the time over which the load of an unfinished fetch is spread.
const abandonedPeriod = 60

func (r *Resolver) abandonFetches() {
	for kind := range r.askers {
		a := &r.askers[kind]
		if a.active {
			r.count(a, a.background, a.began, abandonedPeriod, 1)
			a.rest()
		}
		a.due, a.calm, a.background = Never, 0, false
	}
}
