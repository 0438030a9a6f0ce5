package resolver

import (
	"math"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Under overload nearly every event is a try, and changes only timers and which Shape a resolver has. A Runner is just
// those timers, in a fifteenth of the bytes. It can follow any Effect that Runs.

// A Runner is a resolver without caches, whose only trouble can be overload. It holds before Until.
// The zero value stands for nobody.
type Runner struct {
	fetches [Fetches]running
	// Node is the number of its Shape in the Automaton. Last is the second of its last event, or a later one.
	Node, Last int32
	Until      moment
	// restart is the next that repeats: by its dice, or by a cycle. There may be a single one besides.
	restart, single moment
	// cycle is the next restart of one that comes so often.
	cycle, every moment
	// These are as in a Resolver.
	expires, started moment
	// starved is set while overload is failing it.
	starved, punctual bool
	// keeps is for how long it leaves each connection open.
	keeps uint16

	key         draw.Key
	dice        population.Dice
	route       load.Route
	firstWeight uint32
	lossPPB     int32
	// busy is what its users add to its queries while it is starved.
	busy uint32
	setbacks
	diary
}

// A moment is a second, in the few bytes that any plan needs.
type moment int32

const never moment = math.MaxInt32

func momentOf(second int64) moment { return moment(min(max(second, -math.MaxInt32), math.MaxInt32)) }

func (m moment) second() int64 {
	switch m {
	case never:
		return keyset.Never
	case -never:
		return keyset.Always
	}
	return int64(m)
}

// running is a Fetch with its outcome. One that is Trying has had a try dropped.
type running struct {
	due, began moment
	attempt
	stage              Stage
	answered, backsOff bool
}

func (f *running) set(timer Fetch) { f.due, f.stage = momentOf(timer.Due), timer.Stage }

// Stands reports whether it does so for anybody.
func (u *Runner) Stands() bool { return u.Node != 0 }

// Next returns the second of the Runner's next event, which may be one that it cannot have.
func (u *Runner) Next() int64 {
	return int64(min(u.fetches[Refetch].due, u.fetches[Probe].due, u.restart, u.single, u.Until))
}

// IsMidway reports whether it has stopped within a second. Only its track knew what it has told of that.
func (u *Runner) IsMidway() bool { return int32(u.Until) <= u.Last }

// Tidy clears what is left of fetches that are over, so that it differs less from others.
func (u *Runner) Tidy() {
	for kind := range u.fetches {
		if f := &u.fetches[kind]; f.stage == Idle {
			*f, u.waits[kind] = running{due: f.due}, load.Wait{}
		}
	}
}

// Home returns the root site that it asks first.
func (u *Runner) Home() uint8 { return u.route.Home }

// LongestFetch is as for a Resolver.
func (u *Runner) LongestFetch() int64 { return u.route.Budget() + 1 }

// runs reports whether a Runner could stand for the resolver, as far as its Shape goes.
func (r *Resolver) runs() bool {
	trouble := r.cache.trouble
	return len(r.Upstreams) == 0 && r.loadsRoot() && !r.cache.flooding &&
		(trouble == verdict.NoCause || trouble == verdict.Overload)
}

// noteRunning finds whether the stand-in's Effect Runs, given that it began so, with some doubt.
func (s *StandIn) noteRunning(from *Shape, doubt Doubt) {
	e := &s.Effect
	e.starves = s.r.cache.trouble == verdict.Overload
	e.Runs = s.r.runs() && s.r.whyInDoubt() == doubt && s.Next.DatedLike(from) && !e.Unheeded
	for kind, set := range e.timers {
		e.Runs = e.Runs && (set.stage == Idle || e.defeated && e.Rival == Event(kind))
	}
}

// IsForRunner reports whether a Runner may be quicker from the next event on, in a second. It is near a draw that can
// be lost, and at telling a Wire of each life, unless the restarts of a cycle can be told as a series.
func (r *Resolver) IsForRunner(now int64, eachLife bool) bool {
	t := &r.Timers
	_, retold := r.Wire.(*Reteller) // A Runner knows no strands.
	switch {
	case len(r.Upstreams) > 0 || now >= r.World.End || now == t.Life || retold:
		return false
	case t.Fetch[Refetch].Stage|t.Fetch[Probe].Stage != Idle:
		return r.outcomes[Refetch].drawn || r.outcomes[Probe].drawn
	case r.Wire == nil && r.NextRisk(now) > now+worthCoasting || !r.runs():
		return false
	}
	way, _ := r.straightWay(now)
	if r.Wire == nil || eachLife && len(r.restarts.Cycles) == 0 {
		return way != 0 || r.straight.homely && r.isPunctual()
	}
	return way != 0 && !r.safe.Contains(now) && !r.Shares.Answers(int(r.route.Home), way, now, load.All-1)
}

// Pack makes a Runner of the resolver, but for its Node and Last, and reports whether it could.
// It is given its Shape, and until when it keeps its Class.
func (r *Resolver) Pack(u *Runner, c *Class, s *Shape, now, until int64) bool {
	t, b := &r.Timers, r.behaviour
	silent := !r.life.on && len(r.Upstreams) == 0 && !r.echoes()
	if !silent && (!r.runs() || r.Shares.Lottery.Most && r.inDoubt()) {
		return false
	}
	for kind := range Fetches {
		if !r.packFetch(kind, &u.fetches[kind]) {
			return false
		}
	}
	u.key, u.route = r.key, r.route
	u.keeps = uint16(r.profile.KeepsConnectionFor)
	u.setbacks, u.punctual = r.setbacks, r.isPunctual()
	u.firstWeight, u.lossPPB = uint32(r.firstWeight), int32(b.LossPPB)
	u.starved, u.busy = r.cache.trouble == verdict.Overload && !silent, uint32(rateWhenBusy(b))
	u.started, u.expires = momentOf(r.started), momentOf(t.Expires)

	u.Until = momentOf(min(until, r.nextDate(now, s), r.packLife(u), r.packCycles(u), t.Strays, r.World.End))
	dice, fits := r.restarts.Dice(t.Restart)
	u.restart, u.dice = momentOf(t.Restart.Next), dice
	return fits && r.packDiary(&u.diary, c, s, now)
}

// packCycles gives the Runner the cycle that is next due. It returns when any other is.
func (r *Resolver) packCycles(u *Runner) (other int64) {
	first, other := keyset.Never, keyset.Never
	for _, cycle := range r.restarts.Cycles {
		next := cycle.From(min(r.Timers.Restart.Next, r.World.End))
		if next < first {
			u.every = moment(min(cycle.Every, 2*keyset.MaxPast))
		}
		first, other = min(first, next), min(other, max(first, next))
	}
	u.cycle = momentOf(first)
	return other
}

// packLife gives the Runner the next Life event, if that is only a restart. It returns when the first other one is.
func (r *Resolver) packLife(u *Runner) int64 {
	at, s := r.Timers.Life, r.schedules
	u.single = never
	if times := r.behaviour.Restarts.Times[s.restart:]; len(times) == 0 || times[0] != at || !r.life.on {
		return at
	}
	if r.Timers.Restart.Next == keyset.Never && (r.restarts.MeanGap > 0 || len(r.restarts.Cycles) > 0) {
		return at // Those that repeat have been passed over until then.
	}
	on, _, installs := r.Advance(&s, at)
	other := min(r.due.unscheduled, r.looks.next)
	if !on || len(installs) > 0 || other <= at || r.behaviour.TurnsReadOnly() {
		return at
	}
	u.single = moment(at)
	return min(s.next, other)
}

func (r *Resolver) packFetch(kind Event, f *running) bool {
	timer, o := r.Timers.Fetch[kind], &r.outcomes[kind]
	f.set(timer)
	if timer.Stage != Trying {
		return true
	}
	f.began, f.attempt = moment(o.began), o.attempt
	f.answered, f.backsOff = o.trouble == verdict.NoCause, o.backsOff
	usual := Errand{route: r.route, asksOn: r.asksInTurn(), backsOff: o.backsOff}
	if o.pending {
		differ, _ := keyset.Within(r.World.Detours(r.isPunctual()), o.began)
		return o.drawn && o.snag == verdict.Overload && o.Errand == usual && !differ
	}
	return o.drawn && o.snag == verdict.Overload
}

// Unpack gives the resolver what has become of its Runner on a track, where that has come to some Shape.
// It reports whether the times of its anchors may have changed.
func (r *Resolver) Unpack(u *Runner, t *Track, s *Shape) (redated bool) {
	if u.started != momentOf(r.started) {
		r.started = int64(u.started)
		r.restarts.Seek(&r.Timers.Restart, r.started+1)
		if r.started >= r.schedules.next {
			r.advanceSchedules(r.started)
			r.setLife(r.due.unscheduled)
		}
	}
	if t.changes != 0 {
		r.assume(s, t.changes)
	}
	if t.redated {
		r.unpackTimes(&u.diary)
	}
	r.unpackTimers(u, t)
	return t.redated
}

// Restore makes a dormant resolver the whole of what a Runner that IsWhole has become on a track, with some Shape.
// It goes on telling that track's log.
func (r *Resolver) Restore(u *Runner, t *Track, s *Shape) {
	r.started = u.started.second()
	now := max(u.Next()-1, r.started)
	if now >= max(r.looks.next, r.behaviour.ObservedAt) {
		r.looks = Looks{next: keyset.Never}
	} else if now >= r.looks.next {
		r.awaitEvidence(now)
	}
	r.assumeUndated(s, everywhere)
	if r.life.layout > 0 {
		r.inhabit(r.Layout(r.World).Lasts.From)
	}
	r.unpackTimes(&u.diary)
	r.unpackDates(&u.diary, s)
	r.Advance(&r.schedules, now)
	r.Timers.Halt, r.Timers.Restart = r.schedules.next, population.RestartCursor{Next: keyset.Never}
	if u.restart != never {
		r.restarts.Seek(&r.Timers.Restart, now+1)
	}
	if now >= r.freshStateAt {
		r.freshStateAt = keyset.Never
	}
	r.scheduleLife(now)
	r.Wire = t.wire
	r.unpackTimers(u, t)
}

func (r *Resolver) unpackTimers(u *Runner, t *Track) {
	for kind := range Fetches {
		f, o := &u.fetches[kind], &r.outcomes[kind]
		r.Timers.Fetch[kind] = Fetch{Due: f.due.second(), Stage: f.stage}
		if f.stage == Idle {
			continue
		}
		*o = outcome{
			began: int64(f.began), Errand: Errand{route: r.route, asksOn: r.asksInTurn(), backsOff: f.backsOff},
			attempt: f.attempt, snag: verdict.Overload, drawn: true,
		}
		if !f.answered {
			o.trouble = verdict.Overload
		}
	}
	r.Timers.Expires, r.setbacks = u.expires.second(), u.setbacks
	r.countedAt = t.countedAt
	if t.log != nil && t.flooding() {
		r.floods = t.floods
	} else if t.log != nil {
		r.floods = load.Floods{}
	}
}
