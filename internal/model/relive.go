package model

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/root"
)

// skipRestarts passes over whole lives of the daemon, each from one restart to
// the next, where they all go the same way. It leaves the resolver idle until
// the event that ends the last of them, which starts it afresh.
//
// deadline is when the first of the anchors' timers runs out.
func (r *Resolver) skipRestarts(a *asker, now int64, got *reply, c cycle, deadline int64) bool {
	horizon := min(a.calm, r.skipUntil, r.env.Account.phaseOver())
	if r.life.planned >= min(horizon, deadline) || !r.livesRepeat(a, now, got, c) {
		return false
	}
	// Timers that are stored run on through restarts. Those that are lost start again in each life.
	longestLife := deadline - now
	if r.behaviour.State == population.Kept {
		horizon, longestLife = min(horizon, deadline), root.Never
	}

	l := &r.life
	counts := !got.inherited && (r.env.Meter != nil || !r.mayNotCount())
	if counts && !r.countLife(a, c, 0, a.due.Second(), l.planned) {
		return false
	}
	for ; l.planned < l.upheaval; l.restart++ {
		start, end := l.planned, min(r.restartAt(l.restart+1), l.upheaval)
		if end >= horizon || end-start >= longestLife {
			break
		}
		if counts && !r.countLife(a, c, start, start+r.firstGap(start, c.interval, c.period), end) {
			break
		}
		l.planned = end
	}
	r.askers[probe].due, r.askers[refetch].due = Never, Never
	r.scheduleLife(now)
	return true
}

// livesRepeat reports whether every fetch after a restart would go as this one
// did, and would leave nothing behind that the next restart keeps.
func (r *Resolver) livesRepeat(a *asker, now int64, got *reply, c cycle) bool {
	l, fresh := &r.life, a.began == r.cache.since // only a first fetch shows how a fresh image fares
	switch {
	case !r.unwatched || r.env.History != nil || !c.renews || now != a.began || got.set == noSet:
		return false
	case r.behaviour.State == population.ReadOnly || l.due.Second() != l.planned || r.askers[flood].due != Never:
		return false
	case got.inherited && !r.mayNotCount(), !got.inherited && !c.contended:
		return false
	case !r.automatic:
		return fresh || r.store.Trusted == l.image // or a restart would bring a dropped anchor back
	case a.kind != probe || !c.secure || r.store.Off || r.askers[refetch].active || r.askers[refetch].due.Second() <= now:
		return false
	case r.behaviour.State == population.Lost:
		return fresh && r.profile.AddHoldDown > 0
	}
	return !a.learned && r.store.OutlivesRestart()
}

// countLife counts the fetches of a life: one at its start, unless that is zero, and a series from second on.
// It refuses a life in which a fetch would be lost.
func (r *Resolver) countLife(a *asker, c cycle, start, second, end int64) bool {
	var first, later int64
	if start > 0 {
		first = 1
	}
	if second < end {
		later = (end-second-1)/c.period + 1
	}
	if first+later > a.untilLoss {
		return false
	}
	a.untilLoss -= first + later
	r.count(a, false, start, c.period, first)
	r.count(a, a.background, second, c.period, later)
	return true
}
