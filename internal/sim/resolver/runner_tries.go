package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/load"
)

// A Runner's first tries always go straight home, and it accepts any site's reply. So it needs only a part of tries.go.

// countFirst returns the weight of a first try that has yet to be told.
func (u *Runner) countFirst(t *Track, kind Event, now moment) (weight uint32) {
	if t.log != nil && t.countedAt[kind&1] != int64(now) {
		t.countedAt[kind&1], weight = int64(now), u.firstWeight
	}
	return weight
}

// tellFirst is given what Tries call Answered.
func (u *Runner) tellFirst(t *Track, kind Event, now moment, answered uint8) {
	weight := u.countFirst(t, kind, now)
	if !t.direct || int64(now) >= t.log.SinglyUntil {
		t.sendOne(&load.Tries{
			First: int32(now), Last: int32(now), Weight: weight, Site: u.route.Home, Way: t.way, Answered: answered,
		})
		return
	}
	same := load.Band{Most: load.All}
	if answered != 0 {
		same.Least = t.lots[kind&1].Of(int64(now)) + 1
	}
	t.log.Contest(int64(now), same, weight, u.route.Home, t.way)
}

// begin makes the first try of a fetch, which is dropped, and goes on as drawLots does.
func (u *Runner) begin(t *Track, kind Event, now moment) {
	f := &u.fetches[kind&1]
	f.due, f.began = now, now
	f.stage, f.backsOff = Trying, u.starved
	f.try, f.queries = 0, 0
	f.turnTo(&u.route, t.regimeAt(now), int(u.route.Home), t.way, f.backsOff)
	u.drawLots(t, kind, u.countFirst(t, kind, now))
}

// drawLots settles the try that is pending, and all that follow it before any other event.
// It is given the weight of that try, unless the log has been told of it.
func (u *Runner) drawLots(t *Track, kind Event, weight uint32) {
	f, lots := &u.fetches[kind&1], t.lots[kind&1]
	other := min(u.fetches[kind&1^1].due, u.restart, u.single, u.Until)
	draws := lots.Key(int64(f.began))
	for spare := triesAfterDrop(&u.route, draws, int64(u.lossPPB)); ; weight = f.weight() {
		now := int64(f.due)
		*t.now, u.Last = now, int32(now)
		t.Events++
		band := f.draw(t.shares, lots, now)
		if t.direct && weight > 0 {
			t.log.Contest(now, band, weight, f.site, f.way)
		} else if t.log != nil {
			t.tellTry(f, f.way, weight)
			t.log.Draw(f.told(kind, band, now))
		}
		f.pending, f.answered = false, band.Most == load.All && survives(lots, now, int64(u.lossPPB))
		if f.answered || !u.pursue(t, f, draws, spare, other) {
			return
		}
	}
}

// pursue is as for a Resolver, after a drop. It reports whether the next try has a lot that can be drawn at once,
// before some other event. The log is then yet to be told of that try.
func (u *Runner) pursue(t *Track, f *running, draws draw.Key, spare uint8, other moment) bool {
	route := &u.route
	for f.try++; f.try < spare; f.try++ {
		f.due = f.began + moment(f.try)*moment(route.Gap)
		g, site := t.regimeAt(f.due), int(route.Home)
		if f.try%2 == 1 {
			site = g.Elsewhere(route, int(f.try), draws, int64(f.try))
		}
		asked := &g.Sites[site]
		f.turnTo(route, g, site, route.Way(int(f.try), asked), f.backsOff)
		if f.pending && f.due < other && int64(f.due) < *t.end {
			return true
		}
		if t.log != nil {
			t.tellTry(f, asked.Reached(f.way), f.weight())
		}
		if f.pending {
			return false
		}
		f.meetSilence(asked)
	}
	f.due = f.began + moment(route.Budget())
	return false
}

// tellTry does so for the one that is due, which loads its site by some way.
func (t *Track) tellTry(f *running, way load.Way, weight uint32) {
	if way != 0 && weight > 0 {
		t.sendOne(&load.Tries{First: int32(f.due), Last: int32(f.due), Weight: weight, Site: f.site, Way: way})
	}
}

// drawWhileWaiting makes the draw that is due, and those of a Refetch that follow it before any other event.
// It returns the second of the last.
func (u *Runner) drawWhileWaiting(t *Track, kind Event, now moment) moment {
	f, c := &u.fetches[kind&1], t.callerOf(u)
	other := min(u.fetches[kind&1^1].due, u.restart, u.single, u.Until, u.deadline)
	timer, site := u.setbacks.drawWhileWaiting(c, kind, int64(now))
	for ; timer.Stage == Waiting && kind == Refetch && timer.Due < min(int64(other), *t.end); t.Events++ {
		*t.now, now = timer.Due, moment(timer.Due)
		timer, site = u.setbacks.drawWhileWaiting(c, kind, int64(now))
	}
	t.Events, u.Last = t.Events+1, int32(now)
	f.set(timer)
	if timer.Stage == Trying {
		f.attempt, f.answered = attempt{site: site}, true
	} else if timer.Stage == Idle || kind == Probe {
		u.TellFloods(t, int64(now)+1)
	}
	return now
}

// TellFloods is as for a Resolver.
func (u *Runner) TellFloods(t *Track, from int64) {
	if t.log != nil && (u.starved || u.fetches[Probe].stage == Waiting || t.flooding()) {
		u.replaceFloods(t, from)
	}
}

func (u *Runner) replaceFloods(t *Track, from int64) {
	var retries, busy load.Rate
	for kind := range Fetches {
		if u.fetches[kind].stage == Waiting {
			retries += u.patienceOf(t.callerOf(u), kind).rate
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
		told.Route, told.Keeps = u.route, u.keeps
		told.Retries, told.Busy = retries, busy
	}
	if busy > 0 {
		told.BusySince, told.BusyLots = u.defeatsFrom.second(), t.shares.Lots(u.key, uint8(lotsOfUsers))
	}
	t.log.Flood(from, told)
}
