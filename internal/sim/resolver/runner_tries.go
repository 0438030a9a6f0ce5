package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/load"
)

// This file is tries.go and wait.go for a Runner, whose first tries always go straight home.

func (u *Runner) tellFirst(t *Track, kind Event, way load.Way, now int64, answered bool) {
	try := load.Tries{First: int32(now), Last: int32(now), Site: u.route.Home, Way: way}
	if t.countedAt[kind] != now {
		try.Weight = u.firstWeight
	}
	if answered {
		try.Answered = uint8(kind) + 1
	}
	t.countedAt[kind] = now
	t.log.SendOne(try)
}

func (u *Runner) countRefetchBeside(t *Track, way load.Way, now int64) {
	if f := &u.fetches[Refetch]; int64(f.due) == now && f.stage == Idle {
		u.tellFirst(t, Refetch, way, now, false)
	}
}

// begin makes the first try of a fetch, which is dropped.
func (u *Runner) begin(t *Track, kind Event, way load.Way, now int64) {
	f := &u.fetches[kind]
	*f = running{
		due: moment(now), began: moment(now), stage: Trying, way: way, site: u.route.Home, backsOff: u.starved,
	}
	if !f.backsOff && t.regimeAt(now).Sites[f.site].DropsOverUDP(way) {
		f.mostQueries = u.route.Queries
	}
	u.drawLot(t, kind)
}

// Retry is as for a Resolver. If it MeetsRefetch, that goes some straight way.
func (u *Runner) Retry(t *Track, beside load.Way, now int64) bool {
	kind := u.KindDue(now)
	f := &u.fetches[kind]
	if f.stage == Idle || u.restartsAt(now) || f.stage == Trying && !f.pending {
		return false
	}
	if beside != 0 {
		u.countRefetchBeside(t, beside, now)
	}
	if f.stage == Waiting {
		u.drawWhileWaiting(t, kind, now)
	} else {
		u.drawLot(t, kind)
	}
	return int64(f.due) > now
}

func (u *Runner) drawLot(t *Track, kind Event) {
	f, lots := &u.fetches[kind], &t.lots[kind]
	now := int64(f.due)
	lot := lots.Of(now)
	if f.queries > 1 {
		lot /= load.Share(f.queries)
	}
	d := t.shares.Draw(int(f.site), f.way, now, lot)
	if !d.Won() {
		f.queries = d.Volley(t.shares, f.mostQueries)
	} else if f.try == 0 {
		d.Answered = uint8(kind) + 1
	}
	if t.log != nil {
		t.log.Draw(d)
	}
	if d.Won() && (u.lossPPB == 0 || !lots.Key(now).For(purposeLoss).Chance(0, int64(u.lossPPB))) {
		f.pending, f.answered = false, true
		return
	}
	f.try++
	u.pursue(t, f, lots.Key(int64(f.began)))
}

// pursue is given the draws of the second in which the fetch began.
func (u *Runner) pursue(t *Track, f *running, draws draw.Key) {
	route := &u.route
	f.pending = false
	for spare := triesAfterDrop(route, draws, int64(u.lossPPB)); f.try < spare; f.try++ {
		f.due = f.began + moment(f.try)*moment(route.Gap)
		g, site := t.regimeAt(int64(f.due)), int(route.Home)
		if f.try%2 == 1 {
			site = g.Elsewhere(route, int(f.try), draws, int64(f.try))
		}
		asked := &g.Sites[site]
		f.site, f.way = uint8(site), route.Way(int(f.try), asked)
		f.mostQueries = 0
		if !asked.DropsOverUDP(f.way) {
			f.queries = 0
		} else if !f.backsOff {
			f.mostQueries = route.Queries
		}
		if reached := asked.Reached(f.way); t.log != nil && reached != 0 {
			at, weight := int32(f.due), uint32(max(f.queries, 1))*uint32(load.PerSecond)
			t.log.SendOne(load.Tries{First: at, Last: at, Weight: weight, Site: f.site, Way: reached})
		}
		f.pending = f.way&(asked.Out|asked.Refuses) == 0
		if f.pending {
			return
		}
		if f.way&asked.Out == 0 {
			f.queries = f.mostQueries
		}
	}
	f.due = f.began + moment(route.Budget())
}

func (u *Runner) retryAfterDefeat(t *Track, kind Event, now, pause int64) {
	f := &u.fetches[kind]
	f.due, f.stage = moment(now+pause), Idle
	if kind == Probe {
		if t.profile.ProbeJitterPPB > 0 {
			u.probePause = moment(pause)
			u.probeAtRandom(t, now)
		}
		return
	}
	if moment(now) > u.defeatsTo {
		u.defeatsFrom = moment(now)
	}
	u.defeatsTo = moment(now + pause + u.LongestFetch())
	if pause < load.LongPause {
		u.wait(t, Refetch, now, u.lastingGap(t, Refetch, now))
	}
}

func (u *Runner) probeAtRandom(t *Track, now int64) {
	f, pause := &u.fetches[Probe], int64(u.probePause)
	if gap := u.lastingGap(t, Probe, now); gap > 2*pause {
		u.wait(t, Probe, now, gap)
	} else {
		f.due, f.stage = moment(now+pauseAtRandom(t.lots[Probe], now, pause)), Idle
	}
}

func (u *Runner) lastingGap(t *Track, kind Event, now int64) int64 {
	var wire load.Wire
	if t.log != nil {
		wire = t.log
	}
	return t.shares.LastingGap(&u.route, u.rateAnswerable(t, kind), now, wire)
}

func (u *Runner) wait(t *Track, kind Event, now, gap int64) {
	f, lots := &u.fetches[kind], waitingLots(t.shares, u.key, kind)
	f.wait = load.NewLongWait(t.shares.Schedule, u.rateAnswerable(t, kind), lots, now, gap)
	f.due, f.stage = moment(f.wait.Due), Waiting
}

func (u *Runner) rateWhileWaiting(t *Track, kind Event) load.Rate {
	return waitingRate(t.profile, kind, int64(u.probePause))
}

func (u *Runner) rateAnswerable(t *Track, kind Event) load.Rate {
	return survivingRate(u.rateWhileWaiting(t, kind), int64(u.lossPPB))
}

func (u *Runner) drawWhileWaiting(t *Track, kind Event, now int64) {
	f, lots := &u.fetches[kind], waitingLots(t.shares, u.key, kind)
	rate := u.rateAnswerable(t, kind)
	d, inService := f.wait.Draw(t.shares, &u.route, rate, lots)
	if t.log != nil && d.Way != 0 {
		t.log.Draw(d)
	}
	switch {
	case !inService:
		f.due, f.stage = moment(now+1), Idle
		u.TellFloods(t, now+1)
	case d.Won():
		*f = running{due: moment(now), stage: Trying, site: d.Site, answered: true}
	case kind == Probe:
		u.probeAtRandom(t, now)
		u.TellFloods(t, now+1)
	default:
		f.wait.Next(t.shares.Schedule, rate, lots)
		f.due = moment(f.wait.Due)
	}
}
