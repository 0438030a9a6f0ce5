package resolver

import "halvard.example/rollcall/internal/sim/load"

// A Runner's first tries always go straight home, and it accepts any site's reply. So it needs only a part of tries.go.

func (u *Runner) tellFirst(t *Track, kind Event, now moment, answered bool) {
	var weight uint32
	var lots uint8
	if t.countedAt[kind&1] != int64(now) {
		weight = u.firstWeight
	}
	if answered {
		lots = uint8(kind) + 1
	}
	t.countedAt[kind&1] = int64(now)
	t.log.SendOne(load.Tries{
		First: int32(now), Last: int32(now), Weight: weight, Site: u.route.Home, Way: t.way, Answered: lots,
	})
}

// begin makes the first try of a fetch, which is dropped.
func (u *Runner) begin(t *Track, kind Event, now moment) {
	f := &u.fetches[kind&1]
	f.due, f.began = now, now
	f.stage, f.backsOff = Trying, u.starved
	f.try, f.queries = 0, 0
	f.turnTo(&u.route, t.regimeAt(now), int(u.route.Home), t.way, f.backsOff)
	u.drawLot(t, kind)
}

// drawLot is as for a Resolver.
func (u *Runner) drawLot(t *Track, kind Event) {
	f, lots := &u.fetches[kind&1], t.lots[kind&1]
	now := int64(f.due)
	band := f.draw(t.shares, lots, now)
	if t.log != nil {
		t.log.Draw(f.told(kind, band, now))
	}
	f.answered = band.Most == load.All && survives(lots, now, int64(u.lossPPB))
	f.pending = false
	if !f.answered {
		u.pursue(t, f, lots)
	}
}

// pursue is as for a Resolver, after a drop.
func (u *Runner) pursue(t *Track, f *running, lots load.Lots) {
	route, draws := &u.route, lots.Key(int64(f.began))
	f.try++
	for spare := triesAfterDrop(route, draws, int64(u.lossPPB)); f.try < spare; f.try++ {
		f.due = f.began + moment(f.try)*moment(route.Gap)
		g, site := t.regimeAt(f.due), int(route.Home)
		if f.try%2 == 1 {
			site = g.Elsewhere(route, int(f.try), draws, int64(f.try))
		}
		asked := &g.Sites[site]
		f.turnTo(route, g, site, route.Way(int(f.try), asked), f.backsOff)
		if t.log != nil && asked.Reached(f.way) != 0 {
			at := int32(f.due)
			t.log.SendOne(load.Tries{First: at, Last: at, Weight: f.weight(), Site: f.site, Way: asked.Reached(f.way)})
		}
		if f.pending {
			return
		}
		f.meetSilence(asked)
	}
	f.due = f.began + moment(route.Budget())
}

func (u *Runner) drawWhileWaiting(t *Track, kind Event, now moment) {
	f := &u.fetches[kind&1]
	timer, site := u.setbacks.drawWhileWaiting(t.callerOf(u), kind, int64(now))
	f.set(timer)
	if timer.Stage == Trying {
		f.attempt, f.answered = attempt{site: site}, true
	} else if timer.Stage == Idle || kind == Probe {
		u.TellFloods(t, int64(now)+1)
	}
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
			retries += u.rateWhileWaiting(t.callerOf(u).profile, kind)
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
		told.Route, told.Keeps = u.route, uint16(t.callerOf(u).profile.KeepsConnectionFor)
		told.Retries, told.Busy = retries, busy
	}
	if busy > 0 {
		told.BusySince, told.BusyLots = u.defeatsFrom.second(), t.shares.Lots(u.key, uint8(lotsOfUsers))
	}
	t.log.Flood(from, told)
}
