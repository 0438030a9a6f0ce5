package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
)

// retryAfterDefeat is retry where the lottery decided. A long pause is kept to the second, and so is that of a program
// which does not jitter its probes.
func (r *Resolver) retryAfterDefeat(kind Event, now, pause int64) {
	r.Timers.Fetch[kind] = Fetch{Due: now + pause}
	r.byLuck()
	if kind == Probe {
		if r.profile.ProbeJitterPPB > 0 {
			r.probePause = pause
			r.probeAtRandom(now)
		}
		return
	}
	if now > r.defeats.To {
		r.defeats.From = now
	}
	r.defeats.To = now + pause + r.LongestFetch()
	if pause < load.LongPause {
		r.wait(Refetch, now, r.lastingGap(Refetch, now))
	}
}

// probeAtRandom lets a probe wait, if most of its tries would be in vain for many pauses to come.
func (r *Resolver) probeAtRandom(now int64) {
	if gap := r.lastingGap(Probe, now); gap > 2*r.probePause {
		r.wait(Probe, now, gap)
		return
	}
	r.Timers.Fetch[Probe] = Fetch{Due: now + pauseAtRandom(r.lots(Probe), now, r.probePause)}
}

func pauseAtRandom(lots load.Lots, now, mean int64) int64 {
	return 1 + lots.Key(now).For(purposeWait).Exponential(0, mean)
}

func (r *Resolver) lastingGap(kind Event, now int64) int64 {
	return r.Shares.LastingGap(r.rootRoute(), r.rateAnswerable(kind), now, r.Wire)
}

func (r *Resolver) wait(kind Event, now, gap int64) {
	r.waits[kind] = load.NewLongWait(r.Shares.Schedule, r.rateAnswerable(kind), r.lotsOfWait(kind), now, gap)
	r.Timers.Fetch[kind] = Fetch{Due: int64(r.waits[kind].Due), Stage: Waiting}
}

func (r *Resolver) lotsOfWait(kind Event) load.Lots { return waitingLots(r.Shares, r.key, kind) }

func waitingLots(s *load.Shares, key draw.Key, kind Event) load.Lots {
	return s.Lots(key, uint8([...]Event{lotsOfWait, lotsOfWaitingProbe}[kind]))
}

func (r *Resolver) rateWhileWaiting(kind Event) load.Rate {
	return waitingRate(r.profile, kind, r.probePause)
}

func waitingRate(p *profile.Profile, kind Event, probePause int64) load.Rate {
	if kind == Probe {
		return load.Rate(p.Tries) * load.PerSecond / load.Rate(probePause+int64(p.Tries)*p.TryGap)
	}
	return ownTries(p)
}

// rateAnswerable is that of the tries, while a fetch is Waiting, whose replies would not be lost.
func (r *Resolver) rateAnswerable(kind Event) load.Rate {
	return survivingRate(r.rateWhileWaiting(kind), r.behaviour.LossPPB)
}

func survivingRate(rate load.Rate, lossPPB int64) load.Rate {
	return max(rate*load.Rate(draw.Billion-lossPPB)/draw.Billion, 1)
}

func (r *Resolver) drawWhileWaiting(kind Event, now int64) {
	timer, wait := &r.Timers.Fetch[kind], &r.waits[kind]
	lots, rate := r.lotsOfWait(kind), r.rateAnswerable(kind)
	r.countRefetchBeside(kind, now)
	d, inService := wait.Draw(r.Shares, r.rootRoute(), rate, lots)
	if r.Wire != nil && d.Way != 0 {
		r.Wire.Draw(d)
	}
	switch {
	case !inService || !r.goesToRoot(): // Overload is no longer why it fails, so it fetches in the usual way.
		*timer = Fetch{Due: now + 1}
		r.tellFloods(now + 1)
	case d.Won():
		*timer = Fetch{Due: now, Stage: Trying}
		r.outcomes[kind] = outcome{site: d.Site, snag: verdict.Overload, drawn: true}
	case kind == Probe:
		r.probeAtRandom(now)
		r.tellFloods(now + 1)
	default:
		wait.Next(r.Shares.Schedule, rate, lots)
		timer.Due = int64(wait.Due)
	}
}
