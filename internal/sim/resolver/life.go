package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// life is what has happened to a resolver from outside: its birth, outages and installs.
type life struct {
	// frozen is the state that a read-only disk holds. It is replaced, never changed.
	frozen  *rfc5011.Store
	crashAt int64
	// clockSetAt is when its clock will be set, while it is waiting for that (clock_set_after).
	clockSetAt int64
	// sitesSilent is set while the resolver may run out of tries on sites that are out, and astray has the sites in
	// a rift. These, data and relics may change at zoneChange.
	data       root.DataState
	relics     root.Relics
	zoneChange int64
	astray     uint64
	// fetched has the keys of the image that may be only a helper's: see mayBeFetched.
	image, fetched keyset.Keys
	sitesSilent    bool
	// on is set while it should be serving, and crashed when it should be but its daemon is down.
	on, crashed, born bool
	// setBack is set if a mend has set its clock back since it last read its anchors.
	setBack bool
	// mends counts those carried out, and layout is the place of its World among those of the plan.
	mends, layout uint8
}

// An Agenda is how far a resolver has come through its single restarts, its outages and its installs.
type Agenda struct {
	// restart, outage and install index the first of each that is not over. next is the first
	// second in which any is due.
	restart, outage, install int
	next                     int64
}

// Next returns the first second in which anything is due.
func (s *Agenda) Next() int64 { return s.next }

// due is what scheduleLife last found, apart from the schedules and the observations.
type due struct {
	// unscheduled is the first Life event, and undated the first that is not at one of its State's dates.
	unscheduled, undated int64
	// own is no later than the first that does not come of the root alone.
	own int64
}

// Restarts returns the schedule through which Timers.Restart moves.
func (r *Resolver) Restarts() *population.Restarts { return &r.restarts }

// scheduleLife sets the timer of everything that happens at a certain time.
func (r *Resolver) scheduleLife(now int64) {
	l, c := &r.life, &r.cache
	if now >= l.zoneChange {
		r.surveyRoot(now)
	}
	c.oldData, c.newData = now < c.oldDataUntil, now >= c.newDataFrom
	byRoot, next := min(l.zoneChange, r.TimeoutsChange(now)), min(r.nextMend(), r.nextLayout(), r.freshStateAt)
	r.due.undated = min(byRoot, next)
	next = min(next, l.crashAt, l.clockSetAt, r.upkeep.repairAt, r.upkeep.refreshAt)
	next = min(next, r.evidence.unsure.race.follow(now))
	f := &r.forwarding
	for _, edge := range [...]int64{ // A when that is not set has long passed.
		c.oldDataUntil, c.newDataFrom, r.upkeep.late.sureAt.second(),
		f.shunsUntil.second(), f.fallsBackAt.second(), f.reviewAt.second(), f.recoversAt.second(),
	} {
		if edge > now {
			next = min(next, edge)
		}
	}
	r.due.own = next
	r.setLife(min(byRoot, next))
}

// TimeoutsChange returns when mayTimeOut next does. That is a Life event like one of a Notice.
func (r *Resolver) TimeoutsChange(now int64) int64 {
	_, until := r.mayTimeOut(now)
	return until
}

// surveyRoot notes how the root stands for its program, whatever it fetches.
func (r *Resolver) surveyRoot(now int64) {
	var changes [4]int64
	l, w := &r.life, r.World
	l.data, changes[0] = w.DataAt(r.profile, now, !r.route.Pinned && !r.profile.WaitsForTCP)
	l.astray, changes[1] = w.Astray(r.profile, now)
	l.sitesSilent, changes[2] = w.SitesSilent(r.profile, now)
	l.relics, changes[3] = w.RelicsAt(r.profile, now)
	l.zoneChange = slices.Min(changes[:])
}

// setLife sets that timer, given when the first Life event is due that is neither scheduled nor an observation.
func (r *Resolver) setLife(unscheduled int64) {
	r.due.unscheduled, r.Timers.Life = unscheduled, min(r.schedules.next, r.looks.next, unscheduled)
}

// live handles whatever scheduleLife or Notice has made due.
func (r *Resolver) live(now int64) {
	r.followLayout(now)
	if now >= r.life.zoneChange {
		r.surveyRoot(now)
	}
	if now >= r.life.crashAt {
		r.halt()
		r.life.crashed = true
	}
	if now >= r.life.clockSetAt {
		r.setClock(now)
	}
	if now >= r.looks.next {
		r.adoptEvidence(now)
	}
	if now >= r.schedules.next {
		r.followSchedules(now)
	}
	r.keepPromises(now)
	r.doUpkeep(now)
	if now >= r.freshStateAt {
		r.takeFreshState(now)
		return
	}
	if len(r.Upstreams) > 0 && r.life.on {
		r.followUpstreams(now)
	}
	r.scheduleLife(now)
}

func (r *Resolver) followSchedules(now int64) {
	wasOn := r.life.on
	restarted := r.advanceSchedules(now)
	r.freezeIfReadOnly(now)
	switch {
	case !r.life.on:
		r.halt()
		r.Timers.Restart.Next, r.cache.flooding = keyset.Never, false
		return
	case !wasOn:
		r.cache.trouble = verdict.NoCause // It has no clients left to fail until a fetch does.
		if r.life.born {
			r.missKeys(now)
		}
	case !restarted:
		return
	}
	if !r.mendRestartsBy(now) { // What a second start sends would depend on the answer to the first.
		r.boot(now)
	}
}

// advanceSchedules applies every install up to now, sets whether the resolver is on, and finds the next thing due.
func (r *Resolver) advanceSchedules(now int64) (restarted bool) {
	for installs, s := r.behaviour.Installs, &r.schedules; s.install < len(installs) && installs[s.install].At <= now; {
		s.install++
		r.install(installs[s.install-1])
		restarted = true
	}
	on, once, _ := r.Advance(&r.schedules, now)
	r.life.on, r.Timers.Halt = on, r.schedules.next
	if b := r.behaviour; b.TurnsReadOnly() && b.ReadOnlyFrom > now {
		r.schedules.next = min(r.schedules.next, b.ReadOnlyFrom)
	}
	return restarted || once
}

// Advance moves an Agenda past a second. It returns whether the resolver is then on, and what was due.
func (r *Resolver) Advance(s *Agenda, now int64) (on, restarted bool, installs []population.Install) {
	b, first := r.behaviour, s.install
	s.next = keyset.Never
	for ; s.install < len(b.Installs); s.install++ {
		if at := b.Installs[s.install].At; at > now {
			s.next = at
			break
		}
		restarted = true
	}
	for ; s.restart < len(b.Restarts.Times); s.restart++ {
		if at := b.Restarts.Times[s.restart]; at > now {
			s.next = min(s.next, at)
			break
		}
		restarted = true
	}
	on = now >= b.Born
	if !on {
		s.next = min(s.next, b.Born)
	}
	for ; s.outage < len(b.Outages); s.outage++ {
		if outage := b.Outages[s.outage]; outage.From > now {
			s.next = min(s.next, outage.From)
			break
		} else if outage.To > now {
			on, s.next = false, min(s.next, outage.To)
			break
		}
	}
	return on, restarted, b.Installs[first:s.install]
}

// install replaces the image's anchors. Whether they reach the stored state is up to the program (installs_reseed).
func (r *Resolver) install(install population.Install) {
	if b := r.behaviour; b.Observed && install.At < b.ObservedAt && b.ObservedAt <= b.Born {
		return // It has had from the outset what was observed afterwards.
	}
	r.life.image, r.life.fetched = install.Anchors, 0
	if !r.tracksKeys() {
		r.upkeep.late.keys = 0
	}
	if u := &r.upkeep; u.sighting.keys != 0 {
		u.sighting, u.planned = sighting{}, false
	}
	switch {
	case !r.life.born && (r.store.Seeded() || !r.tracksKeys()):
		r.seed()
	case r.tracksKeys() && r.profile.InstallsReseed:
		r.storeKeys(install.Anchors & r.mayKeep())
	}
}

// addKeys puts keys into both the image and the stored state, as an owner does by hand.
func (r *Resolver) addKeys(keys keyset.Keys) {
	if keys != 0 {
		r.life.image, r.life.fetched = r.life.image|keys, r.life.fetched&^keys
		r.storeKeys(keys)
	}
}

// storeKeys adds trusted keys to the stored state, even on a read-only disk.
func (r *Resolver) storeKeys(keys keyset.Keys) {
	r.store.Trust(keys)
	r.evidence.unsure.settle(keys)
	r.forgetLeeway(keys)
	r.upkeep.late.keys &^= keys
	if u := &r.evidence.unsure; u.race.keys&keys != 0 {
		u.race = race{}
	}
	if r.life.frozen != nil {
		r.life.frozen = new(*r.life.frozen)
		r.life.frozen.Trust(keys)
	}
}

func (r *Resolver) seed() {
	r.evidence.unsure = unsure{}
	if r.evidence.awaited {
		r.seedUnobserved()
		return
	}
	r.store.Seed(r.profile, r.supported, r.life.image, r.behaviour.AnchorsAsDS)
}

func (r *Resolver) freezeIfReadOnly(now int64) {
	b := r.behaviour
	if !b.TurnsReadOnly() || now < b.ReadOnlyFrom || r.life.frozen != nil || !r.life.born {
		return
	}
	if r.tracksKeys() || r.profile.StaticNeedsWritableState {
		r.life.frozen = new(r.store)
	}
}

// halt stops the daemon, which empties its cache.
func (r *Resolver) halt() {
	r.Timers.Fetch = [Fetches]Fetch{{Due: keyset.Never}, {Due: keyset.Never}}
	r.cache.empty()
	r.life.crashAt = keyset.Never
	r.forwarding = forwarding{stranding: r.forwarding.stranding}
}

// boot starts the machine, or starts it again.
func (r *Resolver) boot(now int64) {
	r.awaitClock(now)
	if r.life.clockSetAt != keyset.Never {
		r.scheduleLife(now)
	}
	r.startDaemon(now)
}

// lastBoot returns the last one that is dated no later than a moment, or keyset.Always.
func (r *Resolver) lastBoot(by int64) int64 { return lastBoot(r.behaviour, r.mends, by) }

func lastBoot(b *population.Behaviour, mends []population.Mended, by int64) int64 {
	last := b.Restarts.Before(by + 1)
	eachSingleBoot(b, mends, func(at int64) {
		if at <= by {
			last = max(last, at)
		}
	})
	return last
}

// eachSingleBoot visits those that are not among its Restarts, in no order.
func eachSingleBoot(b *population.Behaviour, mends []population.Mended, consider func(at int64)) {
	consider(b.Born)
	for _, install := range b.Installs {
		consider(install.At)
	}
	for _, outage := range b.Outages {
		consider(outage.To)
	}
	for i := range mends {
		if mends[i].Restarts {
			consider(mends[i].At)
		}
	}
}

// startDaemon reloads the anchors, and fetches the key set at once.
func (r *Resolver) startDaemon(now int64) {
	r.noteFruitlessLife(now)
	r.halt()
	r.restarts.Seek(&r.Timers.Restart, now+1)
	r.life.born = true
	r.started = now
	r.starts++
	r.life.crashed = !r.canStart(now)
	if r.life.crashed {
		if len(r.Upstreams) > 0 {
			r.watchUpstreams(now)
		}
		return
	}
	r.reloadAnchors(now)
	if r.behaviour.AnchorRefresh.AtStart {
		r.refresh(now)
	}
	r.fetchFirst(now)
}

// canStart reports whether the daemon starts on its disk as that is now (when_read_only, writes_once_verified).
func (r *Resolver) canStart(now int64) bool {
	r.freezeIfReadOnly(now)
	if r.life.frozen == nil || r.profile.WhenReadOnly == profile.Continues {
		return true
	}
	return r.profile.WritesOnceVerified && !r.life.frozen.Heeds(&r.World.Sets[r.served(int(r.route.Home), now)], true)
}

// fetchFirst fills an empty cache.
func (r *Resolver) fetchFirst(now int64) {
	if r.tracksKeys() && !r.store.Off {
		r.fetch(Probe, now)
	} else {
		r.fetch(Refetch, now)
	}
}

// noteFruitlessLife fails a daemon that is restarted while its first fetch is still going wrong.
// Otherwise one that is restarted again and again within its retry budget would never fail.
func (r *Resolver) noteFruitlessLife(now int64) {
	if r.cache.filled || r.started == now {
		return
	}
	for kind, f := range r.Timers.Fetch {
		if f.Stage == Trying {
			r.cache.trouble = r.outcomes[kind].snag
		}
	}
}

// reloadAnchors takes the anchors from the stored state, or from the image (stateless_until_verified).
func (r *Resolver) reloadAnchors(now int64) {
	known := r.store.Trusted | r.store.Pending
	switch {
	case r.behaviour.State == population.Lost:
		r.clock.origin = r.clock.run(now)
		r.forwarding.stranding = stranding{}
		r.seed()
		r.doubtFetched()
	case !r.tracksKeys() || r.profile.StatelessUntilVerified && (r.store.Seeded() || r.store.Empty()):
		r.seed()
	case r.life.frozen != nil:
		r.store = *r.life.frozen
	}
	r.blame.forgotten |= known &^ (r.store.Trusted | r.store.Pending)
	r.blame.missed &^= r.blame.forgotten
	if r.tracksKeys() {
		r.watchHoldDowns(now)
		r.store.Restart(r.clock.elapsed(now))
		r.miss(known &^ r.store.Pending) // It had not stored them, nor begun to learn them.
	}
	if trusted := r.store.Trusted; r.tracksKeys() && (r.life.clockSetAt != keyset.Never || r.life.setBack) {
		r.particular() // A Shape does not tell when each key was accepted.
		r.store.StartBehind(r.clock.elapsed(now), r.clock.whenSet(r.heldSince(now)))
		r.blame.setBack |= trusted &^ r.store.Trusted
	}
	r.reloaded, r.life.setBack = r.store.States, false
}

// heldSince returns when a key of unknown age counts as accepted, at a start: by the first date on which the
// resolver is known to have been running, and a hold-down ago at the least.
func (r *Resolver) heldSince(now int64) int64 {
	since := min(now-r.profile.AddHoldDown, r.behaviour.Observation(0).At)
	for i, era := range r.World.Eras[1:] {
		if era.Published&^r.World.Eras[i].Published != 0 && era.From > r.behaviour.Born {
			return min(since, era.From)
		}
	}
	return since
}

// writes reports whether a probe that gets a set makes the program save its anchors (writes_once_verified).
func (r *Resolver) writes(set *keyset.KeySet, timely bool) bool {
	return !r.profile.WritesOnceVerified || r.store.Heeds(set, timely)
}

// writeState is called whenever the program would save its anchors on a read-only disk (when_read_only).
func (r *Resolver) writeState(now int64) {
	if r.profile.WhenReadOnly == profile.Exits {
		r.life.crashAt = min(r.life.crashAt, now+1)
		r.scheduleLife(now)
	}
}
