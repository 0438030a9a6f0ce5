package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/profile"
)

// clock is a resolver's own idea of the time. Signatures are checked against its
// date, and hold-downs against its elapsed time. Cache and probe timers keep true time.
type clock struct {
	offset, driftPPB int64
	// early and late are the program's tolerances before inception and after expiry.
	early, late int64
	// punctual is set when every signature that the resolver can ever receive
	// is valid by this clock, with more to spare than it looks ahead.
	punctual bool
	// steady is set if it is punctual, or so far off that no such signature is valid. Then a new one changes nothing.
	steady bool
}

func newClock(b *population.Behaviour, env *Surroundings) clock {
	w := env.World
	c := clock{offset: b.ClockOffset, driftPPB: b.ClockDriftPPB}
	c.early, c.late = b.Profile.Skew(w.validity)
	drifted := c.date(w.End) - w.End
	least, most := min(c.offset, drifted), max(c.offset, drifted)
	spare := w.spare - env.staleness()
	c.punctual = least >= -w.backdated-c.early && most+lookAhead(b.Profile, w.longestTTL) < spare
	farOff := most < spare-w.validity-c.early || least > w.validity-w.backdated+c.late
	c.steady = c.punctual || farOff && w.longestTTL < spare
	return c
}

// lookAhead returns how much of a signature's life must remain for it to shorten none of a program's timers.
func lookAhead(p *profile.Profile, ttl int64) int64 {
	if p.TracksKeys && !p.ProbeIgnoresExpiry && !p.ProbeUsesCappedTTL {
		return ttl
	}
	return p.CappedTTL(ttl)
}

// staleness bounds how long after the last site replaced a set the resolver may still receive it.
func (env *Surroundings) staleness() int64 {
	if env.Upstream == nil {
		return 0
	}
	return env.World.longestTTL + int64(env.Depth)*hour
}

func (c *clock) elapsed(now int64) int64 { return now + now*c.driftPPB/draw.Billion }

func (c *clock) date(now int64) int64 { return c.elapsed(now) + c.offset }

// clockRounding bounds the error of timeOf.
const clockRounding = 3

// timeOf returns about when the clock shows an elapsed time.
func (c *clock) timeOf(elapsed int64) int64 {
	const beyondAnyPlan = 1 << 32
	switch {
	case elapsed >= beyondAnyPlan:
		return keyset.Never
	case c.driftPPB == 0:
		return elapsed
	}
	return elapsed * draw.Billion / (draw.Billion + c.driftPPB)
}

// timely reports whether the set's signatures are valid by this clock.
func (c *clock) timely(set *keyset.KeySet, now int64) bool {
	date := c.date(now)
	return date >= set.Inception-c.early && date <= set.Expiration+c.late
}

// sameUntil returns until when the clock judges a set's signatures as it does now.
// In the last margin before their expiry, or before the end of its tolerance, it promises nothing.
func (c *clock) sameUntil(set *keyset.KeySet, now, margin int64) int64 {
	until := keyset.Never
	if expired := set.Expiration + c.late + 1; now < expired {
		until = expired // a clock error turns into the root's fault
	}
	date := c.date(now)
	if date > set.Expiration+c.late {
		return until
	}
	edge := set.Expiration + c.late + 1
	switch {
	case margin == 0:
	case date > set.Expiration: // within its tolerance, where probes are at their most frequent
		edge = set.Expiration + c.late - margin
	default:
		edge = set.Expiration - margin
	}
	if valid := set.Inception - c.early; date < valid {
		edge = valid
	}
	return min(until, c.timeOf(max(edge, date)-c.offset)-clockRounding)
}
