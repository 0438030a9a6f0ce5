package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// An observation of the anchors alone does not show whether a key is in the image, or was fetched by a helper and will
// be lost with the state. So a key that is first seen after its publication is unsure once the state has been lost,
// until an install or the owner brings it.

// mayBeFetched returns those keys, as of one of its observations. A helper that runs at each start fetches them again.
func (r *Resolver) mayBeFetched(look int) keyset.Keys {
	b, w := r.behaviour, r.World
	if b.AnchorRefresh.Every == 0 || b.AnchorRefresh.AtStart {
		return 0
	}
	r.particular()
	sure, installs := w.InitialSigners, b.Installs
	for i := range look + 1 {
		o := b.Observation(i)
		for ; len(installs) > 0 && installs[0].At <= o.At; installs = installs[1:] {
			sure = installs[0].Anchors
		}
		switch {
		case o.HasLearned && i > 0 && o.Anchors == b.Observation(i-1).Anchors: // It says nothing new of the image.
		case o.HasLearned || !o.Observed || o.At <= b.Born:
			sure = o.Anchors
		default:
			sure = o.Anchors & (sure | ^w.PublishedBy(o.At))
		}
	}
	return r.life.image &^ sure
}

// doubtFetched follows a start that has lost the state.
func (r *Resolver) doubtFetched() {
	u := &r.evidence.unsure
	u.begun = r.life.fetched & r.store.Trusted
	u.opaque = u.begun != 0
}

// undatedRestarts returns the times in which a helper may restart a resolver, without the model knowing the day.
// It does so to add or drop a fixed anchor. An observation shows neither when it did, nor how far its hold-down is.
func undatedRestarts(w *root.World, b *population.Behaviour) (spans []keyset.Span) {
	if b.AnchorRefresh.Every == 0 || !b.Observed || b.TracksKeys() ||
		b.State == population.Lost || b.ObservedAt <= b.Born {
		return nil
	}
	// until adds the time up to the first observation that shows the helper's work done, or else up to its latest.
	until := func(from, latest int64, done func(anchors keyset.Keys) bool) {
		for i := len(b.SeenBefore); i >= 0 && b.Observation(i).Observed && done(b.Observation(i).Anchors); i-- {
			latest = b.Observation(i).At
		}
		from = max(from, b.Born)
		if from < latest {
			spans = append(spans, keyset.Span{From: from, To: latest})
		}
	}
	last := &keyset.KeySet{Published: w.InitialSigners}
	for i, era := range w.Eras[:w.EraOf[w.SetAt(b.ObservedAt)]+1] {
		holdDown := rfc5011.AddHoldDown(era.TTL)
		if added := era.Published &^ last.Published; added != 0 {
			until(w.PublishedSince(added, i)+rfc5011.HoldDown, b.ObservedAt+holdDown+2*b.AnchorRefresh.Every,
				func(anchors keyset.Keys) bool { return added&^anchors == 0 })
		}
		if revoked := era.Revoked &^ last.Revoked; revoked != 0 {
			until(era.From, b.ObservedAt, func(anchors keyset.Keys) bool { return revoked&anchors == 0 })
		}
		last = era
	}
	return keyset.Merge(spans)
}

// weighUndatedRestart follows a fall-back from silent caches. After a restart it would wait for them again.
func (r *Resolver) weighUndatedRestart(now int64) {
	r.particular()
	possible, changes := keyset.Within(undatedRestarts(r.World, r.behaviour), now)
	if possible {
		r.forwarding.risks |= verdict.SetOf(verdict.UpstreamDown)
	}
	if changes != keyset.Never {
		r.reviewBy(changes)
	}
}
