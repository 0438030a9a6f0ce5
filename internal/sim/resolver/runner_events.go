package resolver

import (
	"halvard.example/rollcall/internal/sim/load"
)

// KindDue returns that of the fetch which comes first in a second.
func (u *Runner) KindDue(now int64) Event {
	if int64(u.fetches[Probe].due) == now {
		return Probe
	}
	return Refetch
}

func (u *Runner) restartsAt(now int64) bool { return int64(min(u.restart, u.single)) == now }

// Cue is as for a Resolver. It is not ok for a restart that a fetch is under way at.
func (u *Runner) Cue(now int64) (cue Cue, ok bool) {
	if u.restartsAt(now) {
		cue = Restarted
		if int64(u.single) == now {
			cue = RestartedOnce
		}
		return cue, u.fetches[Refetch].stage != Trying && u.fetches[Probe].stage != Trying && u.single != u.restart
	}
	kind := u.KindDue(now)
	cue = u.UsualCue(kind)
	switch f := &u.fetches[kind]; {
	case f.stage != Trying:
		return cue, true
	case f.answered:
		return cue | late, true
	}
	return cue | lost, true
}

// UsualCue is as for a Resolver, for a fetch.
func (u *Runner) UsualCue(kind Event) Cue {
	if u.fetches[1-kind].due == never {
		return Cue(kind) | alone
	}
	return Cue(kind)
}

// Due returns when a fetch is, and whether one then begins.
func (u *Runner) Due(kind Event) (at int64, begins bool) {
	return int64(u.fetches[kind].due), u.fetches[kind].stage == Idle
}

// MeetsRefetch reports whether a client's query leaves beside a probe in a second, and must be told.
func (u *Runner) MeetsRefetch(t *Track, now int64) bool {
	f := &u.fetches
	return f[Refetch].due == f[Probe].due && int64(f[Probe].due) == now && f[Refetch].stage == Idle &&
		t.log != nil && !u.restartsAt(now)
}

// Wins reports whether the first try of a fetch that begins in a second is answered.
func (u *Runner) Wins(t *Track, kind Event, way load.Way, now int64) bool {
	return t.shares.Answers(int(u.route.Home), way, now, t.lots[kind].Of(now))
}

// Follow is as for a Resolver. If the event asks the root, its first try goes some straight way.
func (u *Runner) Follow(t *Track, e *Effect, way load.Way, now int64) {
	if e.started {
		u.start(t, moment(now))
	}
	if e.Redates {
		u.redate(t, e, moment(now))
	}
	if e.Renewed {
		u.expires = moment(now) + moment(e.Lifetime)
	}
	u.starved, t.changes = e.starves, t.changes|e.changes
	if e.Competed && t.log != nil {
		if e.Rival == Probe && !e.started {
			u.countRefetchBeside(t, way, now)
		}
		u.tellFirst(t, e.Rival, way, now, !e.defeated)
	}
	for kind := range Fetches {
		switch s, f := &e.timers[kind], &u.fetches[kind]; s.how {
		case kept:
		case cleared:
			f.due, f.stage = never, Idle
		case later:
			f.due, f.stage = moment(now)+moment(s.after), Idle
		case atExpiry:
			f.due, f.stage = max(u.expires, moment(now)+1), Idle
		case byProbeRule:
			u.scheduleProbe(t, e, now)
		case byRetryRule:
			u.retryAfterDefeat(t, kind, now, int64(s.after))
		}
	}
	if e.defeated {
		u.begin(t, e.Rival, way, now)
	}
	if e.Shows && t.owner != nil {
		t.owner.Account.enter(t.owner, now, &e.Failure)
	}
	u.TellFloods(t, now+1)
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

func (u *Runner) scheduleProbe(t *Track, e *Effect, now int64) {
	gap := meanInterval(t.profile, e.probe.now)
	if e.firstProbe {
		gap = jitteredGap(t.profile, u.key, t.world.Calendar(now), e.probe.now)
	}
	due := moment(now + gap)
	if due > u.wake && u.vague {
		u.Until = moment(now) + 1
	} else if u.wake != never {
		due = max(min(due, u.wake), moment(now)+1)
	}
	u.fetches[Probe].due, u.fetches[Probe].stage = due, Idle
}

// SteadyUntil returns the first second in which its fetches may no longer come a period apart, given some lead.
func (u *Runner) SteadyUntil(lead int32) int64 {
	return min(int64(min(u.Until, u.restart, u.single)), int64(u.wake)-int64(lead))
}

// FirstDropped is that of the fetches of a kind, from the next on and a period apart, whose tries go a straight way.
func (u *Runner) FirstDropped(t *Track, kind Event, way load.Way, period, horizon int64) int64 {
	return t.shares.FirstDropped(int(u.route.Home), way, t.lots[kind], int64(u.fetches[kind].due), period, horizon)
}

// Repeat makes those that come before a second, and returns the last. Each is answered at once, and changes nothing.
func (u *Runner) Repeat(t *Track, kind Event, e *Effect, way load.Way, period, before int64) int32 {
	f := &u.fetches[kind]
	last := f.due
	if before-int64(last) > period {
		last += moment(uint32(before-1-int64(last)) / uint32(period) * uint32(period))
	}
	if t.log != nil {
		t.log.Send(load.Tries{
			First: int32(f.due), Last: int32(last), Period: int32(period), Weight: u.firstWeight,
			Site: u.route.Home, Way: way, Answered: uint8(kind) + 1,
		})
	}
	if e.Renewed {
		u.expires = last + moment(e.Lifetime)
	}
	f.due = last + moment(period)
	return int32(last)
}

// HasCounted reports whether a first try of the present second has been told ahead of its fetch.
func (t *Track) HasCounted(now int64) bool {
	return t.countedAt[Refetch] == now || t.countedAt[Probe] == now
}

// TellFloods is as for a Resolver.
func (u *Runner) TellFloods(t *Track, from int64) {
	f := &u.fetches
	if t.log != nil && (u.starved || f[Probe].stage == Waiting || t.floods.Retries|t.floods.Busy != 0) {
		u.replaceFloods(t, from)
	}
}

func (u *Runner) replaceFloods(t *Track, from int64) {
	var retries, busy load.Rate
	for kind := range Fetches {
		if u.fetches[kind].stage == Waiting {
			retries += u.rateWhileWaiting(t, kind)
		}
	}
	if u.starved {
		busy = load.Rate(u.busy)
	}
	told := &t.floods
	if retries == told.Retries && busy == told.Busy && (busy == 0 || told.BusySince == u.defeatsFrom.second()) {
		return
	}
	*told = load.Floods{}
	if retries|busy != 0 {
		told.Route, told.Keeps = u.route, uint16(t.profile.KeepsConnectionFor)
		told.Retries, told.Busy = retries, busy
	}
	if busy > 0 {
		told.BusySince, told.BusyLots = u.defeatsFrom.second(), t.shares.Lots(u.key, uint8(lotsOfUsers))
	}
	t.log.Flood(from, told)
}
