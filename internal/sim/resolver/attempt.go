package resolver

import (
	"math/bits"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Attempt is one query that is about to reach the root.
type Attempt struct {
	Lane Lane
	Draw uint32
}

// Attempts appends the attempts that the resolver makes at its next moment.
func (r *Resolver) Attempts(attempts []Attempt) []Attempt {
	next := r.Next()
	if stage := next.Stage(); stage != StageUDP && stage != StageTCP {
		return attempts
	}
	for kind := range r.askers {
		if a := &r.askers[kind]; a.due == next && !a.background {
			lane := r.lane(a)
			if obstacle, _ := r.obstacle(a, lane, next.Second()); obstacle == verdict.NoCause {
				attempts = append(attempts, Attempt{lane, r.lottery(purposeLottery, a, next)})
			}
		}
	}
	return attempts
}

// obstacle returns what keeps an attempt from reaching its lane, and until when that stays so.
func (r *Resolver) obstacle(a *asker, lane Lane, now int64) (verdict.Cause, int64) {
	if a.untilLoss == 0 {
		return verdict.PacketLoss, keyset.Never
	}
	out, until := keyset.Within(r.env.World.Sites[lane.Site()].Outages[lane.Transport()], now)
	if out {
		return verdict.RootOutage, until
	}
	if r.env.Pressure == nil || a.background {
		return verdict.NoCause, until
	}
	switch spared, sparedUntil := r.env.Pressure.Spared(lane, now); {
	case spared == AllSpared:
		return verdict.NoCause, min(until, sparedUntil)
	case r.lottery(purposeShedding, a, lane.Moment(now)) >= spared:
		return verdict.Overload, now
	}
	return verdict.NoCause, now
}

func (r *Resolver) admit(a *asker, lane Lane, moment Moment) Admission {
	switch r.env.World.Capacity(lane) {
	case keyset.Unlimited:
		return Served
	case 0:
		return Dropped
	}
	if a.background {
		return Served
	}
	admission, openUntil := r.env.Network.Admit(lane, moment.Second(), r.lottery(purposeLottery, a, moment))
	switch admission {
	case Served:
		a.calm = min(a.calm, openUntil)
	case Dropped:
		a.calm = 0
	case Undecided:
	}
	return admission
}

func (r *Resolver) lottery(purpose draw.Purpose, a *asker, moment Moment) uint32 {
	return uint32(r.key.For(purpose).At(int64(moment)*int64(askerKinds)+int64(a.kind)) >> 32)
}

// inBackground reports whether an asker's next fetch is background load.
func (r *Resolver) inBackground(a *asker) bool {
	switch r.cache.trouble {
	case verdict.NoCause, verdict.Overload, verdict.RootOutage, verdict.PacketLoss, verdict.UpstreamDown, verdict.UpstreamFailing:
		return a.kind == flood
	default:
		return true
	}
}

// count gives the meter the attempts of some fetches that all went like the asker's last.
func (r *Resolver) count(a *asker, background bool, began, period, fetches int64) {
	if r.env.Meter == nil || fetches == 0 {
		return
	}
	if a.reached == truncatedAtOnce && (began != a.began || fetches > 1) {
		r.meter(background, LaneOf(int(r.home), keyset.UDP), began, period, fetches)
		r.countTruncated(background, began, period, fetches)
		return
	}
	r.countAttempts(a.reached, background, began, period, fetches)
}

// countAttempts counts fetches that each made the same attempts.
func (r *Resolver) countAttempts(reached uint64, background bool, began, period, fetches int64) {
	for ; reached != 0; reached &= reached - 1 {
		lane, delay := r.firstAttempt(reached)
		r.meter(background, lane, began+delay, period, fetches)
	}
}

// firstAttempt returns where the first of some attempts went, and how long after the start of its fetch.
func (r *Resolver) firstAttempt(reached uint64) (lane Lane, delay int64) {
	bit := bits.TrailingZeros64(reached)
	try := uint8(bit / 2)
	return LaneOf(r.site(try), keyset.Transport(bit%2)), int64(try) * r.profile.TryGap
}

// countTruncated counts the TCP attempts of a series of fetches, in which the size of the set may change.
func (r *Resolver) countTruncated(background bool, first, period, fetches int64) {
	for fetches > 0 {
		truncated, until := r.truncates(first)
		alike := fetches
		if first+(fetches-1)*period >= until {
			alike = (until-first-1)/period + 1
		}
		if truncated {
			r.meter(background, LaneOf(int(r.home), keyset.TCP), first, period, alike)
		}
		first, fetches = first+alike*period, fetches-alike
	}
}

func (r *Resolver) meter(background bool, lane Lane, first, period, attempts int64) {
	if background {
		r.env.Meter.AddBackground(lane, first, period, attempts)
	} else {
		r.env.Meter.Add(lane, first, period, attempts)
	}
}
