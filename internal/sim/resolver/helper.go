package resolver

import "halvard.example/rollcall/keyset"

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
			sure = o.Anchors & (sure | ^w.publishedBy(o.At))
		}
	}
	return r.life.image &^ sure
}

// publishedBy returns the keys that have been published up to a second.
func (w *World) publishedBy(at int64) (keys keyset.Keys) {
	for _, era := range w.eras[:w.eraOf[w.SetAt(at)]+1] {
		keys |= era.Published
	}
	return keys
}

// doubtFetched follows a start that has lost the state.
func (r *Resolver) doubtFetched() {
	u := &r.evidence.unsure
	u.begun = r.life.fetched & r.store.Trusted
	u.opaque = u.begun != 0
}
