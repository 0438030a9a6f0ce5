package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// recall gives an automatic resolver what it would have learned, and kept, before the plan's start.
func (r *Resolver) recall(set keyset.KeySet, fetched, probeCycle int64) {
	b, since := r.behaviour, r.behaviour.Born
	if b.State == population.Lost {
		since = r.lastStart()
	}
	if r.observedEarlier() && since > b.ObservedAt {
		r.seed()
	}
	if since > b.Born {
		r.blame.forgotten |= r.publishedBy(set, since).Published &^ r.store.Trusted
	}
	if r.observedEarlier() && since <= b.ObservedAt {
		// It went on from what was observed at its next probe, which may have been a whole cycle away.
		since = min(b.ObservedAt+probeCycle, fetched)
		r.blame.missed |= r.publishedBy(set, b.ObservedAt).Published &^ r.store.Trusted
	}
	if b.State == population.ReadOnly && b.ReadOnlyFrom > keyset.Always && b.ReadOnlyFrom < 0 {
		r.learnUntil(set, since, min(b.ReadOnlyFrom, fetched), probeCycle)
		r.freezeIfReadOnly(0)
		if r.profile.LearnsOnlyWhatItWrites {
			return
		}
		if restarted := r.lastStart(); restarted > b.ReadOnlyFrom {
			since = max(since, restarted)
			r.blame.forgotten |= r.publishedBy(set, since).Published &^ r.store.Trusted
		}
	}
	if r.life.on {
		r.learnEarlierKeys(&set, since, fetched, probeCycle)
	} else {
		r.learnUntil(set, since, fetched, probeCycle)
	}
}

// observedEarlier reports whether its anchors are evidence from its life before the plan's start (observed_at).
func (r *Resolver) observedEarlier() bool {
	return r.behaviour.Born < r.behaviour.ObservedAt && r.behaviour.ObservedAt < 0
}

// lastStart returns the daemon's last start before the plan's.
func (r *Resolver) lastStart() int64 {
	b := r.behaviour
	last := max(b.Born, b.Restarts.Before(0))
	if r.schedules.outage > 0 {
		last = max(last, b.Outages[r.schedules.outage-1].To)
	}
	return last
}

// learnUntil includes the last fetch, which may lie before the timeline's first set.
func (r *Resolver) learnUntil(set keyset.KeySet, born, fetched, probeCycle int64) {
	set = r.publishedBy(set, fetched)
	if fetched >= born {
		r.learnEarlierKeys(&set, born, fetched, probeCycle)
		r.store.Observe(&set, true, fetched)
	}
}

// publishedBy returns an initial set as it was at an earlier time.
func (r *Resolver) publishedBy(set keyset.KeySet, at int64) keyset.KeySet {
	for i := range r.World.Keys {
		if r.World.Keys[i].PublishedSince > at {
			set.Published &^= 1 << i
		}
	}
	return set
}

// learnEarlierKeys gives the store what it would have learned from a fresh start at born until before a fetch.
func (r *Resolver) learnEarlierKeys(set *keyset.KeySet, born, fetched, probeCycle int64) {
	if !r.store.Verifies(set) {
		return
	}
	keys := r.World.Keys
	atBirth := *set
	for i := range keys {
		// An image of unknown age is taken to be no older than the published keys that it holds.
		inImage := born == keyset.Always && r.store.Trusted&(1<<i) != 0
		if keys[i].PublishedSince > born && !inImage {
			atBirth.Published &^= 1 << i
		}
	}
	r.store.Observe(&atBirth, true, born)
	if born == keyset.Always {
		r.store.MissingSince(fetched) // A key that was shipped early has not been waiting for ever.
	}
	for i := range keys {
		key := set.Published &^ atBirth.Published & (1 << i)
		seen := keys[i].PublishedSince + r.key.For(purposeAge).Below(-1, probeCycle)
		if away, back := keyset.Within(r.behaviour.Outages, seen); away && key != 0 {
			seen, r.blame.missed = back, r.blame.missed|key
		}
		if key != 0 && seen < fetched {
			r.store.Hold(key, set, seen)
		}
	}
}
