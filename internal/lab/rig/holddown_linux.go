package rig

import "time"

// BIND wakes in the very second in which a hold-down ends, and must not be kept waiting for the
// next step. If a revoked key's removal is due too and even one second has passed, it deletes
// that key twice and abandons the update. It then stops refreshing its keys if the lab's clock has
// also held up the timer that writes the state of its last probe.

// noteHoldDown remembers when a hold-down that began in this step would end, by the resolver's own clock.
func (b *bench) noteHoldDown(r *resolver) {
	const justInTime = 990 * time.Millisecond
	set := b.Timeline.Sets[b.Timeline.SetAt(b.second())]
	if r.process != nil && r.Profile.WakesAtHoldDown && set.Revoked != 0 {
		r.holdDownEnds = append(r.holdDownEnds, r.clock.date().Truncate(time.Second).Add(seconds(holdDown)+justInTime))
	}
}

// stopAtHoldDowns lets the resolvers act at each remembered moment that comes before a limit.
func (b *bench) stopAtHoldDowns(limit time.Duration) error {
	for {
		var first *resolver
		at := limit
		for _, r := range b.resolvers {
			if len(r.holdDownEnds) > 0 && b.now+r.clock.until(r.holdDownEnds[0]) < at {
				first, at = r, b.now+r.clock.until(r.holdDownEnds[0])
			}
		}
		if first == nil {
			return nil
		}
		first.holdDownEnds = first.holdDownEnds[1:]
		b.moveClocks(max(at, b.now))
		if err := b.settle(); err != nil {
			return err
		}
		if err := b.waitOutTimeouts(); err != nil {
			return err
		}
	}
}
