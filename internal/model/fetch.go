package model

import (
	"math/bits"

	"halvard.example/rollcall/internal/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/root"
	"halvard.example/rollcall/internal/verdict"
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
	// learned is set if the fetch changed the anchors.
	learned bool
	trouble verdict.Cause
}

// everyTCP holds the bits of reached that stand for TCP.
const everyTCP = 0xaaaa_aaaa_aaaa_aaaa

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

// Attempt is one query that is about to reach the root.
type Attempt struct {
	Lane Lane
	Draw uint32
}

// Attempts appends the attempts that the resolver makes at its next moment.
func (r *Resolver) Attempts(attempts []Attempt) []Attempt {
	next := r.Next()
	if stage := next.Stage(); stage != StageUDP && stage != StageTCP {
		return attempts
	}
	for kind := range r.askers {
		if a := &r.askers[kind]; a.due == next && !a.background {
			lane := r.lane(a)
			if obstacle, _ := r.obstacle(a, lane, next.Second()); obstacle == verdict.NoCause {
				attempts = append(attempts, Attempt{lane, r.lottery(purposeLottery, a, next)})
			}
		}
	}
	return attempts
}

// ask handles an asker's event: a try, or the end of its retry budget.
func (r *Resolver) ask(a *asker, moment Moment) {
	now := moment.Second()
	if !a.active {
		a.active, a.began, a.calm = true, now, root.Never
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
		r.tryAgain(a)
	}
}

func (r *Resolver) askRoot(a *asker, moment Moment, got *reply) {
	w, now, lane := r.env.World, moment.Second(), r.lane(a)
	obstacle, until := r.obstacle(a, lane, now)
	a.calm = min(a.calm, until)
	if obstacle != verdict.NoCause {
		a.hit(obstacle)
		return
	}
	admission := r.admit(a, lane, moment)
	if admission == Undecided {
		r.waiting = true
		return
	}
	a.reached |= 1 << (2*a.try + uint8(lane.Transport()))
	if admission == Dropped {
		a.hit(verdict.Overload)
		return
	}

	delay := w.Sites[lane.Site()].Propagation
	set := w.setAt(now - delay)
	switch {
	case !r.clock.punctual:
		a.calm = min(a.calm, w.replacedAt(set)+delay)
	case r.env.History != nil: // its clients may have other buffers
		a.calm = min(a.calm, w.era(set).To+delay)
	default:
		a.calm = min(a.calm, w.alikeUntil(set, r.behaviour.EDNS)+delay)
	}
	switch r.carry(a, w.Sets[set].Bytes, r.behaviour.EDNS) {
	case delivered:
		*got = reply{set: set, site: uint8(lane.Site()), expires: root.Never}
	case truncated:
		a.due = At(now, StageTCP)
	case undelivered:
	}
}

func (r *Resolver) askUpstream(a *asker, now int64, got *reply) {
	offer := r.env.Upstream.Offer(now)
	if b := r.behaviour; b.TCP && (b.Fragments || b.EDNS <= root.UnfragmentedBytes) && r.env.History == nil {
		a.calm = min(a.calm, offer.KeysUntil) // a response of any size gets through at once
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

// obstacle returns what keeps an attempt from reaching its lane, and until when that stays so.
func (r *Resolver) obstacle(a *asker, lane Lane, now int64) (verdict.Cause, int64) {
	if a.untilLoss == 0 {
		return verdict.PacketLoss, root.Never
	}
	out, until := root.Within(r.env.World.Sites[lane.Site()].Outages[lane.Transport()], now)
	if out {
		return verdict.RootOutage, until
	}
	if r.env.Pressure == nil || a.background {
		return verdict.NoCause, until
	}
	switch spared, sparedUntil := r.env.Pressure.Spared(lane, now); {
	case spared == AllSpared:
		return verdict.NoCause, min(until, sparedUntil)
	case r.lottery(purposeShedding, a, lane.Moment(now)) >= spared:
		return verdict.Overload, now
	}
	return verdict.NoCause, now
}

func (r *Resolver) admit(a *asker, lane Lane, moment Moment) Admission {
	switch r.env.World.Capacity(lane) {
	case root.Unlimited:
		return Served
	case 0:
		return Dropped
	}
	if a.background {
		return Served
	}
	admission, openUntil := r.env.Network.Admit(lane, moment.Second(), r.lottery(purposeLottery, a, moment))
	switch admission {
	case Served:
		a.calm = min(a.calm, openUntil)
	case Dropped:
		a.calm, r.shaken = 0, true
	case Undecided:
	}
	return admission
}

func (r *Resolver) lottery(purpose draw.Purpose, a *asker, moment Moment) uint32 {
	return uint32(r.key.For(purpose).At(int64(moment)*int64(askerKinds)+int64(a.kind)) >> 32)
}

type delivery uint8

const (
	delivered delivery = iota
	truncated
	undelivered
)

// carry says what the resolver's path does to a response of the given size, if UDP takes no more than buffer.
func (r *Resolver) carry(a *asker, bytes, buffer int) delivery {
	b := r.behaviour
	if a.timeouts > 0 && r.profile.ShrinksOnTimeout {
		buffer = min(buffer, root.UnfragmentedBytes)
	}
	switch {
	case a.overTCP:
		return delivered
	case bytes > buffer && b.TCP:
		a.overTCP = true
		return truncated
	case bytes > buffer:
		a.hit(verdict.ResponseTooLarge)
		if r.asksRoot(a.try) || !b.ForwardFirst {
			a.try = r.tries() - 1 // the remaining tries go over TCP, and reach nobody
		}
		return undelivered
	case bytes > root.UnfragmentedBytes && !b.Fragments:
		a.hit(verdict.FragmentsLost)
		return undelivered
	}
	return delivered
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
		if r.behaviour.LossPPB < draw.Billion {
			a.calm = 0
		}
	}
	r.shaken = r.shaken && got.set == noSet && a.trouble == verdict.Overload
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

// inBackground reports whether an asker's next fetch is background load.
func (r *Resolver) inBackground(a *asker) bool {
	switch r.cache.trouble {
	case verdict.NoCause, verdict.Overload, verdict.RootOutage, verdict.PacketLoss, verdict.UpstreamDown, verdict.UpstreamFailing:
		return a.kind == flood
	default:
		return true
	}
}

func (a *asker) rest() {
	a.active, a.overTCP, a.learned = false, false, false
	a.try, a.timeouts, a.reached, a.trouble = 0, 0, 0, verdict.NoCause
}

// count gives the meter the attempts of some fetches that all went like the asker's last.
func (r *Resolver) count(a *asker, background bool, began, period, fetches int64) {
	if r.env.Meter == nil || fetches == 0 {
		return
	}
	for reached := a.reached; reached != 0; reached &= reached - 1 {
		bit := bits.TrailingZeros64(reached)
		try := uint8(bit / 2)
		lane := LaneOf(r.site(try), root.Transport(bit%2))
		if first := began + int64(try)*r.profile.TryGap; background {
			r.env.Meter.AddBackground(lane, first, period, fetches)
		} else {
			r.env.Meter.Add(lane, first, period, fetches)
		}
	}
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

// drawNextLoss picks the asker's next fetch that loses every try. A fetch that
// loses fewer is only a few seconds late, which the model leaves out.
func (r *Resolver) drawNextLoss(a *asker) {
	loss := r.behaviour.LossPPB
	allLost := loss
	for try := 1; try < r.profile.Tries && allLost > 0; try++ {
		allLost = allLost * loss / draw.Billion
	}
	if allLost == 0 {
		a.untilLoss = root.Never
		return
	}
	a.losses++
	a.untilLoss = r.key.For(purposeLoss).Geometric(int64(a.losses)*int64(askerKinds)+int64(a.kind), allLost)
}

func (r *Resolver) pickSites() {
	w, key := r.env.World, r.key.For(purposeSite)
	home := r.behaviour.Site
	if home == population.None {
		home = w.pickSite(key, 0, population.None)
	}
	r.home, r.detour = uint8(home), uint8(w.pickSite(key, 1, home))
}

func (r *Resolver) lane(a *asker) Lane {
	if a.overTCP {
		return LaneOf(r.site(a.try), root.TCP)
	}
	return LaneOf(r.site(a.try), root.UDP)
}

// site returns where a try goes: home, then each other site in turn from the detour.
func (r *Resolver) site(try uint8) int {
	if r.env.Upstream != nil {
		try--
	}
	if try == 0 || r.behaviour.Site != population.None {
		return int(r.home)
	}
	sites := len(r.env.World.Sites)
	turn := int(try) % sites
	if turn == 0 {
		return int(r.home)
	}
	site := int(r.detour)
	for ; turn > 1; turn-- {
		if site = (site + 1) % sites; site == int(r.home) {
			site = (site + 1) % sites
		}
	}
	return site
}

// findDetour returns a site that is in service, for a resolver whose tries met only outages.
func (r *Resolver) findDetour(a *asker, now int64) uint8 {
	sites := r.env.World.Sites
	for i := range sites {
		site := (int(r.detour) + i) % len(sites)
		udpOut, udpUntil := root.Within(sites[site].Outages[root.UDP], now)
		tcpOut, tcpUntil := root.Within(sites[site].Outages[root.TCP], now)
		a.calm = min(a.calm, udpUntil, tcpUntil)
		if site != int(r.home) && !udpOut && (!tcpOut || !a.overTCP) {
			if site != int(r.detour) {
				r.unsettle()
			}
			return uint8(site)
		}
	}
	return r.detour
}
