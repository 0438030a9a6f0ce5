package resolver

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// life is what happens to a resolver from outside: its birth, restarts, outages and installs.
type life struct {
	due Moment
	// on is set while it should be serving, and crashed when it should be but its daemon is down.
	on, crashed bool
	// stranded is set once it will ask its cache only over TCP, which does not get through.
	stranded bool
	// unreadable is set while the zone's data is signed only with algorithms that it lacks.
	// That may change at zoneChange.
	unreadable bool
	zoneChange int64
	// restart, outage and install index the first of each that is not over.
	restart, outage, install int32
	image                    keyset.Keys
	starts                   int
	// planned is the next event of its schedules, and upheaval the next that is not a mere restart.
	planned, upheaval int64
	crashAt           int64
	// frozen is the state that a read-only disk holds.
	frozen *rfc5011.Store
}

// live handles whatever is due at the start of a second.
func (r *Resolver) live(now int64) {
	if now >= r.life.crashAt {
		r.halt()
		r.life.crashed = true
	}
	if now >= r.life.planned {
		r.followSchedules(now)
	}
	r.unsettle()
	r.scheduleLife(now)
}

func (r *Resolver) followSchedules(now int64) {
	wasOn := r.life.on
	restarted := r.advanceSchedules(now)
	r.freezeIfReadOnly(now)
	switch {
	case !r.life.on:
		r.halt()
	case !wasOn:
		r.cache.trouble = verdict.NoCause // it has no clients left to fail until a fetch does
		if now > r.behaviour.Born {
			r.missKeys(now)
		}
		r.boot(now)
	case restarted:
		r.boot(now)
	}
}

// advanceSchedules applies every install up to now, sets whether the resolver is on, and plans the next event.
func (r *Resolver) advanceSchedules(now int64) (restarted bool) {
	b, l := r.behaviour, &r.life
	l.upheaval = keyset.Never
	for ; int(l.install) < len(b.Installs); l.install++ {
		install := b.Installs[l.install]
		if install.At > now {
			l.upheaval = min(l.upheaval, install.At)
			break
		}
		r.install(install.Anchors)
		restarted = true
	}
	l.on = now >= b.Born
	if !l.on {
		l.upheaval = min(l.upheaval, b.Born)
	}
	for ; int(l.outage) < len(b.Outages); l.outage++ {
		if outage := b.Outages[l.outage]; outage.From > now {
			l.upheaval = min(l.upheaval, outage.From)
			break
		} else if outage.To > now {
			l.on, l.upheaval = false, min(l.upheaval, outage.To)
			break
		}
	}
	if b.State == population.ReadOnly && b.ReadOnlyFrom > now {
		l.upheaval = min(l.upheaval, b.ReadOnlyFrom)
	}
	for ; int(l.restart) < len(b.Restarts) && b.Restarts[l.restart] <= now; l.restart++ {
		restarted = true
	}
	l.planned = min(l.upheaval, r.restartAt(l.restart))
	return restarted
}

func (r *Resolver) restartAt(i int32) int64 {
	if int(i) >= len(r.behaviour.Restarts) {
		return keyset.Never
	}
	return r.behaviour.Restarts[i]
}

func (r *Resolver) scheduleLife(now int64) {
	if max(now, 0) >= r.life.zoneChange {
		r.life.unreadable, r.life.zoneChange = r.env.World.unreadable(r.profile, max(now, 0))
	}
	next := min(r.life.planned, r.life.crashAt, r.life.zoneChange)
	for _, edge := range [...]int64{r.cache.oldDataUntil, r.cache.newDataFrom} {
		if edge > now {
			next = min(next, edge)
		}
	}
	r.life.due = At(next, StageLife)
}

func (r *Resolver) install(anchors keyset.Keys) {
	r.life.image = anchors
	switch {
	case r.life.starts == 0:
		r.seed()
	case r.automatic && r.profile.InstallsReseed:
		r.store.Trust(anchors)
		if r.life.frozen != nil {
			r.life.frozen.Trust(anchors)
		}
	}
}

func (r *Resolver) seed() {
	supported := r.env.World.supportedKeys(r.profile)
	r.store.Seed(r.profile, supported, r.life.image, r.behaviour.AnchorsAsDS)
}

func (r *Resolver) freezeIfReadOnly(now int64) {
	b := r.behaviour
	writes := r.automatic || r.profile.StaticNeedsWritableState
	if writes && b.State == population.ReadOnly && now >= b.ReadOnlyFrom && r.life.frozen == nil && r.life.starts > 0 {
		frozen := r.store
		r.life.frozen = &frozen
	}
}

// halt stops the daemon, which empties its cache.
func (r *Resolver) halt() {
	r.abandonFetches()
	r.cache.empty()
	r.life.crashAt = keyset.Never
}

// boot starts the daemon, or starts it again. It fetches the key set at once.
func (r *Resolver) boot(now int64) {
	r.noteFruitlessLife()
	r.halt()
	r.life.starts++
	r.life.stranded = r.life.stranded && r.behaviour.State != population.Lost
	r.cache.since = now
	r.freezeIfReadOnly(now)
	if r.life.frozen != nil && r.profile.WhenReadOnly != profile.Continues {
		r.life.crashed = true
		return
	}
	r.reloadAnchors(now)
	first := &r.askers[refetch]
	if r.automatic && !r.store.Off {
		first = &r.askers[probe]
	}
	first.due = r.firstTry(now)
}

// noteFruitlessLife fails a daemon that is restarted while its first fetch is still going wrong.
// Otherwise one that is restarted again and again within its retry budget would never fail.
func (r *Resolver) noteFruitlessLife() {
	for kind := range r.askers {
		if trouble := r.askers[kind].trouble; trouble != verdict.NoCause && !r.cache.filled {
			r.cache.trouble = trouble
		}
	}
}

func (r *Resolver) reloadAnchors(now int64) {
	known := r.store.Trusted | r.store.Pending
	switch {
	case !r.automatic || r.behaviour.State == population.Lost || r.profile.StatelessUntilVerified && r.store.Seeded():
		r.seed()
	case r.life.frozen != nil:
		r.store = *r.life.frozen
	}
	r.blame.forgotten |= known &^ (r.store.Trusted | r.store.Pending)
	if r.automatic {
		r.store.Restart(r.clock.elapsed(now))
	}
}

// writeState is called whenever the program would save its anchors.
func (r *Resolver) writeState(now int64) {
	if r.life.frozen != nil && r.profile.WhenReadOnly == profile.Exits {
		r.life.crashAt = min(r.life.crashAt, now+1)
		r.scheduleLife(now)
	}
}
