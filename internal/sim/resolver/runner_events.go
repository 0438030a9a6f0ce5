package resolver

import (
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/load"
)

// Run stops at the track's end, at the first event that the Runner cannot have, or after some most.
// If its resolver may coast, it also stops where that is quicker.
func (u *Runner) Run(t *Track, most int64, mayCoast bool) {
	for goes := true; goes && most > 0; most-- {
		probe, restart := u.fetches[Probe].due, min(u.restart, u.single)
		now := min(u.fetches[Refetch].due, probe, restart)
		if now >= u.Until || int64(now) >= *t.end || now >= u.deadline && !u.age(t, int64(now)) {
			break
		}
		*t.now = int64(now)
		kind := Refetch
		if now == probe {
			kind = Probe
		}
		if now == restart {
			goes = (!mayCoast || !u.isCalm(t, now)) && u.startAgain(t, now)
		} else {
			goes = u.fetch(t, kind, now)
		}
	}
	if next := u.Next(); next <= int64(u.Last) {
		u.Until = moment(next)
	}
}

// worthCoasting is the least time without a risk through which that is quicker than a Runner.
const worthCoasting = 3 * input.Day

// isCalm reports whether no fetch is under way, and the root can leave no first try unanswered for long.
func (u *Runner) isCalm(t *Track, now moment) bool {
	return u.fetches[Refetch].stage|u.fetches[Probe].stage == Idle && u.single != now &&
		t.shares.NextRisk(&u.route, int64(now)) > int64(now)+worthCoasting
}

func (u *Runner) startAgain(t *Track, now moment) bool {
	cue := Restarted
	if u.single == now {
		cue = RestartedOnce
	}
	return u.fetches[Refetch].stage != Trying && u.fetches[Probe].stage != Trying && u.single != u.restart &&
		u.take(t, cue, t.move(u, cue, now), now)
}

// usualCue is as for a Resolver, for a fetch.
func (u *Runner) usualCue(kind Event) Cue {
	if u.fetches[kind&1^1].due == never {
		return Cue(kind) | alone
	}
	return Cue(kind)
}

// fetch has the event of a timer, and reports whether it could.
func (u *Runner) fetch(t *Track, kind Event, now moment) bool {
	f, cue := &u.fetches[kind&1], u.usualCue(kind)
	beside := u.meetsRefetch(t, kind, now)
	if beside && (!t.isStraight(u, now) || !t.move(u, u.usualCue(Refetch), now).competed) {
		return false
	}
	if f.stage == Idle {
		m := t.move(u, cue, now)
		if m.steady && t.isStraight(u, now) {
			return u.stride(t, kind, m, now)
		}
		return u.take(t, cue, m, now)
	}
	if beside && (f.stage == Waiting || f.pending) {
		u.tellFirst(t, Refetch, now, 0)
	}
	if f.stage == Waiting {
		now = u.drawWhileWaiting(t, kind, now)
	} else if f.pending {
		u.drawLots(t, kind, 0)
	}
	if f.due > now {
		return true
	}
	cue |= lost
	if f.answered {
		cue ^= lost | late
	}
	return u.take(t, cue, t.move(u, cue, now), now)
}

// meetsRefetch reports whether a client's query leaves beside a probe, and must be told: see countRefetchBeside.
func (u *Runner) meetsRefetch(t *Track, kind Event, now moment) bool {
	f := &u.fetches
	return f[Refetch].due == f[Probe].due && kind == Probe && f[Refetch].due == now && f[Refetch].stage == Idle &&
		t.log != nil
}

// take is given the move of a cue. It makes that, or the one of a defeat, and reports whether it could.
func (u *Runner) take(t *Track, cue Cue, m *move, now moment) bool {
	if m.competed {
		if !t.isStraight(u, now) {
			return false
		}
		if !t.shares.Answers(int(u.route.Home), t.way, int64(now), t.lots[m.rival&1].Of(int64(now))) {
			m = t.move(u, cue+Defeated, now)
		}
	}
	return u.follow(t, m, now)
}

// follow is a Resolver's Follow, and reports whether the Runner could.
func (u *Runner) follow(t *Track, m *move, now moment) bool {
	if m.effect == nil || m.redates && !u.redate(t, m, int64(now)) {
		return false
	}
	if m.started {
		u.start(t, now)
	}
	if m.renewed {
		u.expires = now + m.lifetime
	}
	u.Node, u.starved = m.to, m.starves
	t.changes, t.redated = t.changes|m.changes, t.redated || m.redates
	t.Events, u.Last = t.Events+1, int32(now)
	if m.competed && t.log != nil {
		if !m.started && u.meetsRefetch(t, m.rival, now) {
			u.tellFirst(t, Refetch, now, 0)
		}
		if !m.defeated {
			u.tellFirst(t, m.rival, now, uint8(m.rival)+1)
		}
	}
	if m.how[Refetch] != kept {
		u.setTimer(t, Refetch, m, now)
	}
	if m.how[Probe] != kept {
		u.setTimer(t, Probe, m, now)
	}
	if m.shows && t.owner != nil {
		t.owner.Account.enter(t.owner, int64(now), &m.effect.Failure)
	}
	u.TellFloods(t, int64(now)+1)
	if m.defeated {
		u.begin(t, m.rival, now)
	}
	return true
}

func (u *Runner) start(t *Track, now moment) {
	u.started = now
	if u.single == now {
		u.single = never
		return
	}
	if u.cycle == now {
		u.cycle += u.every
	}
	if moment(u.dice.At) == now {
		u.dice.Roll(t.world.Calendar(0))
	}
	u.restart = min(u.cycle, moment(u.dice.At))
}

func (u *Runner) setTimer(t *Track, kind Event, m *move, now moment) {
	f, after := &u.fetches[kind&1], m.after[kind&1]
	f.due, f.stage = now+after, Idle
	switch m.how[kind&1] {
	case kept, later:
	case cleared:
		f.due = never
	case atExpiry:
		f.due = max(u.expires, now+1)
	case byProbeRule:
		if m.firstProbe {
			f.due = now + moment(jitteredGap(u.key, t.world.Calendar(int64(now)), int64(m.interval), int64(after)))
		}
		if u.wake != never {
			f.due = max(min(f.due, u.wake), now+1)
		}
	case byRetryRule:
		f.set(u.retryAfterDefeat(t.callerOf(u), kind, int64(now), int64(after)))
	}
}

// stride is given a steady move of the fetch that is due. It makes all of both kinds, up to the first that is dropped.
func (u *Runner) stride(t *Track, kind Event, m *move, now moment) bool {
	other, cue := &u.fetches[kind&1^1], u.usualCue(kind)
	horizon := min(t.wayUntil, momentOf(*t.end), u.Until, u.deadline, u.restart, u.single, m.until, u.wake-m.interval)
	if other.stage != Idle {
		horizon = min(horizon, other.due)
	}
	if horizon <= now || max(t.countedAt[Refetch], t.countedAt[Probe]) == int64(now) {
		return u.take(t, cue, m, now)
	}
	horizon = u.firstDropped(t, kind, m, horizon)
	if horizon == now {
		return u.follow(t, t.move(u, cue+Defeated, now), now)
	}
	if horizon <= other.due {
		return u.repeat(t, kind, m, horizon)
	}

	own := *m
	m = t.move(u, u.usualCue(kind^1), other.due)
	if !m.steady || m.redates && own.redates {
		horizon = other.due
	} else {
		horizon = u.firstDropped(t, kind^1, m, max(min(horizon, m.until, u.wake-m.interval), other.due))
	}
	switch {
	case horizon == now:
		return u.take(t, cue, &own, now)
	case horizon == other.due:
		return u.repeat(t, kind, &own, horizon)
	case m.redates: // Only such a move can fail.
		return u.repeat(t, kind^1, m, horizon) && u.repeat(t, kind, &own, horizon)
	}
	return u.repeat(t, kind, &own, horizon) && u.repeat(t, kind^1, m, horizon)
}

// firstDropped returns that of the fetches which a steady move makes, or a horizon if that is sooner.
func (u *Runner) firstDropped(t *Track, kind Event, m *move, horizon moment) moment {
	first, period := int64(u.fetches[kind&1].due), int64(m.after[kind&1])
	first = t.shares.FirstDropped(int(u.route.Home), t.way, t.lots[kind&1], first, period, int64(horizon))
	return moment(min(first, int64(horizon)))
}

// repeat makes those that come before a second, and reports whether it could. Each is answered at once.
func (u *Runner) repeat(t *Track, kind Event, m *move, before moment) bool {
	f, period := &u.fetches[kind&1], m.after[kind&1]
	last := f.due
	if before-f.due > period {
		last = before - 1 - moment(uint32(before-1-f.due)%uint32(period))
	}
	if m.redates && !u.redate(t, m, int64(last)) {
		return false
	}
	if t.log != nil {
		u.tellSeries(t, kind, last, period)
	}
	if m.renewed {
		u.expires = last + m.lifetime
	}
	f.due, t.redated = last+period, t.redated || m.redates
	t.Events, u.Last = t.Events+1, max(u.Last, int32(last))
	return true
}

// tellSeries does so for the first tries from the one that is due up to a last.
func (u *Runner) tellSeries(t *Track, kind Event, last, period moment) {
	first := u.fetches[kind&1].due
	if t.direct && t.log.TakesSingly(int64(first), int64(last), int64(period)) {
		aim := load.Aim{Site: u.route.Home, Way: t.way}
		t.log.Spell(int64(first), int64(last), int64(period), u.firstWeight, aim, t.lots[kind&1])
		return
	}
	t.wire.Send(load.Tries{
		First: int32(first), Last: int32(last), Period: int32(period), Weight: u.firstWeight,
		Site: u.route.Home, Way: t.way, Answered: uint8(kind) + 1,
	})
}
