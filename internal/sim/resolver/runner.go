package resolver

import (
	"math"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// Under overload nearly every event is a try, and changes only timers and which Shape a resolver has. A Runner is just
// those timers, in a twentieth of the bytes. It can follow any Effect that Runs.

// A Runner is a resolver without caches, whose only trouble can be overload. It holds before Until.
type Runner struct {
	fetches [Fetches]running
	Until   moment
	// restart is the next that repeats: by its dice, or by a cycle. There may be a single one besides.
	restart, single moment
	// starved is set while overload is failing it.
	starved bool
	// vague is set once wake is only the soonest that it can be.
	vague, punctual bool

	key         draw.Key
	dice        population.Dice
	route       load.Route
	firstWeight uint32
	lossPPB     int32
	// busy is what its users add to its queries while it is starved.
	busy uint32
	// cycle is the next restart of one that comes so often.
	cycle, every moment
	// wake is as in holdDownWake. The others are as in a Resolver.
	wake, expires, started, probePause, defeatsFrom, defeatsTo moment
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

// running is a Fetch with its outcome and its wait. One that is Trying has had a try dropped.
type running struct {
	due, began moment
	stage      Stage
	way        load.Way

	site, try, queries, mostQueries uint8
	pending, answered, backsOff     bool

	wait load.Wait
}

// A Track is what Runners have around them, one after another. Its zero value needs Lay.
type Track struct {
	world  *World
	shares *load.Shares
	// log may be nil, and so may owner, whose Account is told of failures.
	log   *load.Log
	owner *Resolver

	// These are of the Runner at hand.
	profile   *profile.Profile
	lots      [Fetches]load.Lots
	countedAt [Fetches]int64
	floods    load.Floods
	changes   parts

	// The regime is the last that was looked up, and agreed a time without detours for those who are as punctual.
	regime   *load.Regime
	agreed   keyset.Span
	punctual bool
}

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
	e.Redates = e.changes&inStore != 0 || e.Forgets || e.Dating != rfc5011.Dating{}

	was, is := &from.state.store, &s.Next.state.store
	running := is.Timers() &^ s.Next.overdue
	moved := (was.Pending ^ is.Pending) | (was.Missing ^ is.Missing) | (was.Revoked ^ is.Revoked) | from.overdue
	if e.Forgets || e.Dating.Cleared {
		moved = running
	}
	e.Runs = e.Runs && running&^e.Dating.Stamped&(moved|^was.Timers()) == 0
	shortest, _ := is.Lengths(running & e.Dating.Stamped)
	e.lasts = moment(min(shortest/2, keyset.MaxPast))
}

// redate follows an Effect that does so. The Runner then knows only how long its timers last at least.
func (u *Runner) redate(t *Track, e *Effect, now moment) {
	u.Until, u.vague = min(u.Until, now+e.lasts), true
	if t.profile.WakesAtHoldDown {
		u.wake = min(u.wake, now+e.lasts)
	}
}

// IsContested reports whether the next event, in a second, may be a draw that can be lost.
func (r *Resolver) IsContested(now int64) bool {
	t := &r.Timers
	if len(r.Upstreams) > 0 || now >= r.World.End || now == t.Life {
		return false
	}
	if t.Fetch[Refetch].Stage|t.Fetch[Probe].Stage != Idle {
		return r.outcomes[Refetch].drawn || r.outcomes[Probe].drawn
	}
	if r.safe.Contains(now) {
		return false
	}
	way, _ := r.straightWay(now)
	return way != 0 && !r.Shares.Answers(int(r.route.Home), way, now, load.All-1)
}

// Pack makes a Runner of the resolver, which keeps its Shape until some second, and reports whether it could.
func (r *Resolver) Pack(u *Runner, now, until int64) bool {
	t, b := &r.Timers, r.behaviour
	if !r.runs() || r.Shares.Lottery.Most && r.inDoubt() || r.Shares.Lightens(r.profile.KeepsConnectionFor) {
		return false
	}
	for kind := range Fetches {
		if !r.packFetch(kind, &u.fetches[kind]) {
			return false
		}
	}
	u.key, u.route = r.key, r.route
	u.vague, u.punctual = false, r.isPunctual()
	u.firstWeight, u.lossPPB = uint32(r.firstWeight), int32(b.LossPPB)
	u.starved, u.busy = r.cache.trouble == verdict.Overload, uint32(rateWhenBusy(b))
	u.wake, u.expires = momentOf(r.holdDownWake(now)), momentOf(t.Expires)
	u.started, u.probePause = momentOf(r.started), momentOf(r.probePause)
	u.defeatsFrom, u.defeatsTo = momentOf(r.defeats.From), momentOf(r.defeats.To)

	u.Until = momentOf(min(until, r.packLife(u), r.packCycles(u), t.Strays, r.World.End))
	dice, fits := r.restarts.Dice(t.Restart)
	u.restart, u.dice = momentOf(t.Restart.Next), dice
	return fits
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
	if times := r.behaviour.Restarts.Times[s.restart:]; len(times) == 0 || times[0] != at {
		return at
	}
	if r.Timers.Restart.Next == keyset.Never && (r.restarts.MeanGap > 0 || len(r.restarts.Cycles) > 0) {
		return at // Those that repeat have been passed over until then.
	}
	on, _, installs := r.Advance(&s, at)
	other := min(r.due.unscheduled, r.looks.next)
	if !on || len(installs) > 0 || other <= at || r.behaviour.State == population.ReadOnly {
		return at
	}
	u.single = moment(at)
	return min(s.next, other)
}

func (r *Resolver) packFetch(kind Event, f *running) bool {
	timer, o := &r.Timers.Fetch[kind], &r.outcomes[kind]
	*f = running{due: momentOf(timer.Due), stage: timer.Stage, wait: r.waits[kind]}
	if timer.Stage != Trying {
		return true
	}
	f.began, f.way = moment(o.began), o.way
	f.site, f.try = o.site, o.try
	f.queries, f.mostQueries = o.queries, o.mostQueries
	f.pending, f.backsOff = o.pending, o.backsOff
	f.answered = o.trouble == verdict.NoCause
	usual := Errand{route: r.route, asksOn: r.asksInTurn(), backsOff: o.backsOff}
	if o.pending {
		differ, _ := keyset.Within(r.World.detours(r.isPunctual()), o.began)
		return o.drawn && o.snag == verdict.Overload && o.Errand == usual && !differ
	}
	return o.drawn && o.snag == verdict.Overload
}

// Unpack gives the resolver what has become of its Runner on a track, where that has come to some Shape.
func (r *Resolver) Unpack(u *Runner, t *Track, s *Shape) {
	for kind := range Fetches {
		f := &u.fetches[kind]
		r.Timers.Fetch[kind], r.waits[kind] = Fetch{Due: f.due.second(), Stage: f.stage}, f.wait
		if f.stage != Trying {
			continue
		}
		o := &r.outcomes[kind]
		*o = outcome{
			began: int64(f.began), Errand: Errand{route: r.route, asksOn: r.asksInTurn(), backsOff: f.backsOff},
			pending: f.pending, try: f.try, queries: f.queries, way: f.way, mostQueries: f.mostQueries, site: f.site,
			snag: verdict.Overload, drawn: true,
		}
		if !f.answered {
			o.trouble = verdict.Overload
		}
	}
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
	r.Timers.Expires, r.probePause = u.expires.second(), int64(u.probePause)
	r.defeats = keyset.Span{From: u.defeatsFrom.second(), To: u.defeatsTo.second()}
	r.countedAt = t.countedAt
	if t.log != nil {
		r.floods = t.floods
	}
}

// Lay readies the track for a Runner of some class, which has told its log of nothing yet. The log may be nil.
func (t *Track) Lay(w *World, shares *load.Shares, log *load.Log, c *Class, u *Runner) {
	if t.world != w || t.shares != shares {
		*t = Track{world: w, shares: shares, regime: shares.RegimeAt(w.Origin)}
	}
	if t.punctual != u.punctual {
		t.punctual, t.agreed = u.punctual, keyset.Span{}
	}
	t.log, t.owner = log, nil
	t.profile, t.changes = c.profile, 0
	t.floods.Retries, t.floods.Busy = 0, 0
	for kind := range Fetches {
		t.lots[kind], t.countedAt[kind] = shares.Lots(u.key, uint8(kind)), keyset.Always
	}
}

// Adopt has a track go on from a second for the resolver whose Runner it was laid for. That ends with the phase.
func (t *Track) Adopt(r *Resolver, u *Runner, now int64) {
	t.countedAt = r.countedAt
	if t.log != nil {
		t.floods = r.floods
	}
	if r.Account != nil {
		r.Account.reach(r, now)
		t.owner, u.Until = r, min(u.Until, momentOf(r.Account.phaseEnd))
	}
}

func (t *Track) regimeAt(now int64) *load.Regime {
	if !t.regime.Contains(now) {
		t.regime = t.shares.RegimeAt(now)
	}
	return t.regime
}

// StraightWay is a Resolver's straightWay.
func (t *Track) StraightWay(u *Runner, now int64) (way load.Way, until int64) {
	if !t.agreed.Contains(now) && !t.findAccord(now) {
		return 0, now
	}
	g := t.regimeAt(now)
	home := &g.Sites[u.route.Home]
	way = u.route.Way(0, home)
	if way&(home.Out|home.Refuses) != 0 {
		return 0, now
	}
	return way, min(g.To, t.agreed.To)
}

func (t *Track) findAccord(now int64) bool {
	t.agreed = keyset.Span{From: keyset.Always, To: keyset.Never}
	for _, span := range t.world.detours(t.punctual) {
		if span.To > now {
			t.agreed.To = span.From
			break
		}
		t.agreed.From = span.To
	}
	return now < t.agreed.To
}

// Next returns the second of the Runner's next event, which may be one that it cannot have.
func (u *Runner) Next() int64 {
	return int64(min(u.fetches[Refetch].due, u.fetches[Probe].due, u.restart, u.single, u.Until))
}

// Stop lets it have no further event.
func (u *Runner) Stop() { u.Until = moment(u.Next()) }

// Home returns the root site that it asks first.
func (u *Runner) Home() uint8 { return u.route.Home }

// LongestFetch is as for a Resolver.
func (u *Runner) LongestFetch() int64 { return u.route.Budget() + 1 }

// IsCalm reports whether no fetch is under way, and the root can leave no first try unanswered for long.
func (u *Runner) IsCalm(t *Track, now int64) bool {
	const long = 3 * input.Day
	return u.fetches[Refetch].stage|u.fetches[Probe].stage == Idle && t.shares.NextRisk(&u.route, now) > now+long
}
