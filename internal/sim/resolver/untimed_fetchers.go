package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A fetcher is a program on the way from a resolver to the root.
type fetcher struct {
	*population.Behaviour
	met   population.Met
	cache bool
	// sites has a bit for each that it may get a set from.
	sites uint64
	// retimedFrom is from when it may have restarted on an unknown day, or keyset.Never.
	retimedFrom int64
}

// appendFetchers appends each cache above a fetcher, once, and then that one.
func appendFetchers(w *root.World, chain []fetcher, f fetcher, cacheAt CacheAt) ([]fetcher, error) {
	f.retimedFrom = keyset.Never
	if f.Retimed != (keyset.Span{}) {
		f.retimedFrom = f.Retimed.From
	}
	if restarts := undatedRestarts(w, f.Behaviour); len(restarts) > 0 {
		f.retimedFrom = min(f.retimedFrom, restarts[0].From)
	}
	f.sites = w.SitesAskedBy(f.Behaviour)
	for i, index := range f.Upstreams {
		cache, err := cacheAt(index)
		if err != nil {
			return nil, err
		}
		if cache.Opaque { // That is a doubt of its own.
			f.sites |= w.OpenSites
			continue
		}
		above := fetcher{Behaviour: &cache.Behaviours[f.Meets[i]], met: f.Met(i), cache: true}
		at := slices.IndexFunc(chain, func(other fetcher) bool { return other.met == above.met })
		if at < 0 {
			chain, err = appendFetchers(w, chain, above, cacheAt)
			if err != nil {
				return nil, err
			}
			at = len(chain) - 1
		}
		f.sites |= chain[at].sites
	}
	return append(chain, f), nil
}

// stages yields what its mends make of it, each with its time.
func (f fetcher) stages(yield func(*population.Behaviour, keyset.Span) bool) {
	stage, from := f.Behaviour, keyset.Always
	for i := range f.Mends {
		if !yield(stage, keyset.Span{From: from, To: f.Mends[i].At}) {
			return
		}
		stage, from = &f.Mends[i].Then, f.Mends[i].At
	}
	yield(stage, keyset.Span{From: from, To: keyset.Never})
}

// untimedFrom returns from when the model would lack one of a fetcher's timers, with the settings of one stage.
func (f fetcher) untimedFrom(stage *population.Behaviour, plain bool) int64 {
	p, automatic := stage.Profile, stage.Updates == population.Automatic
	switch {
	case plain && f.Born != keyset.Always:
		return f.Born
	case plain:
		return f.firstRestart()
	case stage.Validation == population.Off:
	case p.KeepsProbeTime && automatic && stage.State != population.Lost:
		return f.firstRestart()
	case p.MayProbeWhenStatic && !automatic:
		return keyset.Always
	}
	return keyset.Never
}

// firstExpiry returns when a copy first expires that it may have from one of several sites, or keyset.Never. Whoever
// holds that asks again in that very second. So its hour is no longer drawn, but set by the site that it last asked.
func (f fetcher) firstExpiry(w *root.World) int64 {
	first := keyset.Never
	for _, then := range w.Worlds {
		sites := then.SitesAskedBy(f.Behaviour)
		for _, e := range then.Expiries(0, 0) {
			if then.Lasts.From <= w.Lasts.From && sites>>e.Site&1 != 0 && sites != 1<<e.Site {
				first = min(first, e.From)
			}
		}
	}
	return first
}

// firstRestart returns the first stop of any kind, or keyset.Never. One at random may come at any time.
func (f fetcher) firstRestart() int64 {
	if f.Restarts.MeanGap > 0 {
		return f.Born
	}
	first := f.Restarts.NextOfCycles(max(f.Born+1, dawn))
	if len(f.Restarts.Times) > 0 {
		first = min(first, f.Restarts.Times[0])
	}
	if len(f.Installs) > 0 {
		first = min(first, f.Installs[0].At)
	}
	if len(f.Outages) > 0 {
		first = min(first, f.Outages[0].From)
	}
	if i := slices.IndexFunc(f.Mends, func(m population.Mended) bool { return m.Restarts }); i >= 0 {
		first = min(first, f.Mends[i].At)
	}
	return first
}

// A way is the worst of all the fetchers between a resolver and the root, at any time.
type way struct {
	fetchers []fetcher
	// narrowest is the largest reply that surely needs neither TCP nor fragments, and fragile is set if one may fail.
	narrowest int
	fragile   bool
	// permissive is set if the resolver itself is, and checked if a cache may withhold a set that it cannot validate.
	permissive, checked bool
}

func wayThrough(w *root.World, chain []fetcher) way {
	way := way{fetchers: chain, narrowest: keyset.MaxReplyBytes}
	for i := range w.Sites {
		way.narrowest = min(way.narrowest, w.Sites[i].MaxReply)
	}
	for _, f := range chain {
		way.add(f.Behaviour, f.cache)
		for i := range f.Mends {
			way.add(&f.Mends[i].Then, f.cache)
		}
	}
	way.narrowest -= keyset.CookieBytes
	return way
}

func (w *way) add(b *population.Behaviour, cache bool) {
	w.narrowest = min(w.narrowest, b.EDNS, b.Unfragmented())
	w.fragile = w.fragile || !b.TCP || b.LosesFragments()
	w.checked = w.checked || len(b.Upstreams) > 0 && !b.Profile.SetsCD(b.Validation == population.Off)
	if cache {
		w.checked = w.checked || b.Strict
		w.narrowest, w.fragile = min(w.narrowest, b.Profile.MaxReply), w.fragile || b.RefusesTCP
	} else {
		w.permissive = w.permissive || b.Validation == population.Permissive
	}
}

// ofBogus returns what the resolver may fail of, given why a set may be bogus.
func (w *way) ofBogus(causes verdict.CauseSet) verdict.CauseSet {
	if w.permissive && causes != 0 {
		return causes | verdict.SetOf(verdict.ValidationOff)
	}
	return causes
}

// bearsOn reports whether the hazard may leave a fetcher without the signer, at any stage of its life.
func bearsOn(h *root.Hazard, f fetcher) bool {
	inImage := f.Anchors&h.SetsBack != 0 && (!f.Profile.SavesOnlyPublished || f.Born >= h.Published)
	spared := f.Observed && f.ObservedAt >= h.To || !f.Observed && inImage
	if h.Signers == 0 && (h.SetsBack == 0 || spared) {
		return false
	}
	for stage, span := range f.stages {
		switch {
		case stage.Validation == population.Off:
		case h.SetsBack == 0:
			return true
		case !stage.TracksKeys() || span.To <= h.Published:
		default:
			return h.Leeway != 0 || f.Profile.UnverifiedResetsTimers
		}
	}
	return false
}

// threats returns the causes of which a fetch in the hazard may fail those below a fetcher, apart from their anchors.
// A further probe that gets no reply does no harm, but a plain cache has no other way to renew its copy,
// and one that has been retimed may lose its own just then.
func threats(h *root.Hazard, f fetcher, plain bool, way way) (bogus, others, onceRetimed verdict.CauseSet) {
	up := h.Sites.Up & f.sites
	if bad := (h.Sites.Unsound | h.Sites.Expired) & up; plain && bad != 0 || mayEndUpAt(f.Behaviour, bad, up) {
		bogus = h.Sites.CausesAt(up)
	}
	if h.Stale {
		bogus = verdict.SetOf(verdict.StaleZSK)
	}
	if f.cache && !plain && bogus != 0 {
		others |= verdict.SetOf(verdict.UpstreamFailing)
	}
	large := h.Bytes > way.narrowest
	cutOff := h.Sites.Asked && (up == 0 || large && up&h.Sites.TCP == 0)
	switch {
	case cutOff && f.cache && plain:
		others |= cacheFaults
	case cutOff && f.cache:
		onceRetimed = cacheFaults
	case cutOff:
		onceRetimed = cacheFaults | verdict.SetOf(verdict.RootOutage)
	}
	switch tooLarge := h.Grown && large && way.fragile; {
	case tooLarge && f.cache:
		others |= tooLargeFor | cacheFaults
	case tooLarge:
		onceRetimed |= tooLargeFor | cacheFaults
	}
	return bogus, others, onceRetimed
}
