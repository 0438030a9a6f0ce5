package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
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

// watchRace follows a sighting, given the anchors before it. It looks for a race in the eras that are yet to come.
func (r *Resolver) watchRace(before *rfc5011.Store, now int64) {
	if before.Pending == 0 || r.profile.ProbeJitterPPB == 0 {
		return
	}
	fastest, _ := r.delays()
	for i, era := range r.World.Eras {
		if onlyPendingSign(era, before) && !r.reached(now, era.From+fastest) {
			r.noteRace(before, i, now)
			return
		}
	}
}

// joinRace follows a moment at which it is given its anchors, without a sighting. A race may be under way by then.
func (r *Resolver) joinRace(now int64) {
	w := r.World
	fastest, _ := r.delays()
	if i := int(w.EraOf[w.SetAt(now-fastest)]); r.profile.ProbeJitterPPB != 0 && onlyPendingSign(w.Eras[i], &r.store) {
		r.noteRace(&r.store, i, now)
	}
	r.watchRace(&r.store, now)
}

func onlyPendingSign(set *keyset.KeySet, anchors *rfc5011.Store) bool {
	return root.SignersOf(set)&anchors.Pending != 0 && root.SignersOf(set)&anchors.Trusted == 0
}

// noteRace notes that of an era, if it begins before the next probe is sure to have come. If the hold-down has longer
// than that to run, a probe fails anyway.
func (r *Resolver) noteRace(anchors *rfc5011.Store, era int, now int64) {
	w := r.World
	fastest, _ := r.delays()
	from, keys := max(w.Eras[era].From+fastest, now), root.SignersOf(w.Eras[era])&anchors.Pending
	interval := r.probeInterval(r.probedTTL(w.Sets[max(w.FirstOfEra[era]-1, 0)].TTL), keyset.Never)
	if !r.reached(now, from-interval) {
		return
	}
	r.unrepeatable()
	ends := r.clock.timeOf(anchors.HoldDownEndOf(keys))
	if from <= ends-interval {
		return
	}
	to := ends + r.mayHaveSeenLater(keys, ends, interval)
	if from >= to {
		return
	}
	// A probe in the race may cost it its last anchor. That shows only after the race, so in no earlier phase.
	if anchors.Trusted&^w.RevokedBefore(era, to-fastest) == 0 {
		to = keyset.Never
	}
	switch c := &r.evidence.unsure.race; {
	case !c.Contains(now):
		*c = race{Span: keyset.Span{From: from, To: to}, keys: keys}
	case from < c.To: // What is yet to come must not end a doubt.
		c.To = max(c.To, to)
	}
	r.scheduleLife(now)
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
	latest := w.PublishedSince(keys, int(w.EraOf[w.SetAt(seen)])) + slowest + interval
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
