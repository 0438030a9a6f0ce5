package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// A program that jitters its probes keeps no step: one may come at any moment (probe_jitter). The model's keep the mean
// interval, so they can all miss the time between a change of signer and the end of the new signer's hold-down.

// A race is such a time. It lasts until the hold-down has ended even if it began at the latest.
type race struct {
	keyset.Span
	// keys are the new signers, and running is set within the span.
	keys    keyset.Keys
	running bool
}

// watchRace follows a sighting, given the anchors before it. It notes a race that begins before the next probe is
// sure to have come. If the hold-down has longer than that to run, a probe fails anyway.
func (r *Resolver) watchRace(before *rfc5011.Store, now int64) {
	if before.Pending == 0 || r.profile.ProbeJitterPPB == 0 {
		return
	}
	w := r.World
	fastest, _ := r.delays()
	for i, era := range w.eras {
		from, keys := era.From+fastest, signers(era)&before.Pending
		if keys == 0 || signers(era)&before.Trusted != 0 || r.reached(now, from) {
			continue
		}
		interval := r.probeInterval(r.probedTTL(w.Sets[max(w.firstOfEra[i]-1, 0)].TTL), keyset.Never)
		if !r.reached(now, from-interval) {
			return
		}
		r.unrepeatable()
		ends := r.clock.timeOf(before.HoldDownEndOf(keys))
		if from <= ends-interval {
			return
		}
		next := race{Span: keyset.Span{From: from, To: ends + r.mayHaveSeenLater(keys, ends, interval)}, keys: keys}
		if from >= next.To {
			return
		}
		if before.Trusted&^era.Revoked == 0 { // Such a probe would cost it its last anchor.
			next.To = keyset.Never
		}
		r.evidence.unsure.race = next
		r.scheduleLife(now)
		return
	}
}

// mayHaveSeenLater returns by how much it may have first seen some keys later than it did, given when their hold-down
// ends. That is up to a whole interval after their publication, or else by one probe's jitter, but no later than its
// next start. An observation fixes the moment.
func (r *Resolver) mayHaveSeenLater(keys keyset.Keys, ends, interval int64) int64 {
	w, seen := r.World, ends-r.profile.AddHoldDown
	for _, learned := range r.behaviour.Observation(max(r.lastLook(), 0)).Learned {
		if learned.Key&keys != 0 && abs(learned.PendingSince-seen) <= clockRounding {
			return 0
		}
	}
	_, slowest := r.delays()
	latest := w.publishedSince(keys, int(w.eraOf[w.SetAt(seen)])) + slowest + interval
	if latest < seen {
		latest = seen + 2*(interval-meanInterval(r.profile, interval))
	}
	var restart population.RestartCursor
	r.restarts.Seek(&restart, seen-clockRounding)
	latest = min(latest, restart.Next)
	for _, start := range r.startsIn(keyset.Span{From: seen - clockRounding, To: latest}) {
		latest = min(latest, start)
	}
	return max(latest-seen, 0)
}

// follow moves on to a second, and returns when it next begins or ends.
func (c *race) follow(now int64) (next int64) {
	switch {
	case c.keys == 0, now >= c.To:
		*c = race{}
		return keyset.Never
	case now < c.From:
		return c.From
	}
	c.running = true
	return c.To
}
