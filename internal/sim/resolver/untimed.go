package resolver

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// Real programs fetch the key set by four timers that the model lacks:
//
//   - A cache that does not validate fetches nothing as it starts, but waits until a client asks.
//   - One with keeps_probe_time may, after a restart, also probe at the hour that it had stored.
//   - One with may_probe_when_static may probe although its anchors are fixed.
//   - One that a change between two dates or a helper restarted on an unknown day has its timers at any hour.
//
// Such a program may meet a fault of the root that the model's misses. So it and all below it are in doubt through
// each fault, and for one TTL more. The doubt is entered in the Account, and changes no event.

// A hazard is a time in which the root serves what one fetch may meet and the next miss.
type hazard struct {
	keyset.Span
	// lingers is how long what was fetched in it can be held.
	lingers int64
	sites   siteState
	// bytes is the size of the signer's set, and grown is set if that is larger than the one beside it.
	bytes int
	grown bool
	// signers, unless empty, have briefly taken over, or have given way, as the phase after before began.
	signers keyset.Keys
	before  int
	// setsBack, unless empty, holds keys whose hold-down it may restart, and which take over before that would end.
	setsBack            keyset.Keys
	published, takeover int64
	// leeway is set if the hazard is no fault, but the whole time for which those keys are published before that.
	// It is how far from that their hold-down must end, if the hours of fetches are not to matter.
	leeway int64
	// arrivals has when they were published, and each later thaw or layout. A cache may lack them for a TTL more.
	arrivals []int64
	// stale is set if a copy from this time can last until staleFrom, when none of its ZSKs signs.
	stale     bool
	staleFrom int64
}

// findHazards lists them. What it says of a moment rests on nothing after the end of that moment's phase.
func (w *World) findHazards() (hazards []hazard) {
	faulty := slices.Clone(w.ailing)
	for i := range w.Sites {
		faulty = append(faulty, w.Sites[i].Outages[keyset.TCP]...)
	}
	for _, span := range keyset.Merge(faulty) {
		for from := max(span.From, w.Sets[0].From); from < min(span.To, w.End); {
			sites, until := w.sitesAt(from, 1<<len(w.Sites)-1, 0)
			set := w.signedAt(from)
			part := keyset.Span{From: from, To: min(until, span.To)}
			hazards = append(hazards, hazard{Span: part, lingers: sites.ttl, sites: sites, bytes: set.Bytes})
			from = part.To
		}
	}
	faults := hazards
	for i := 1; i < len(w.Sets); i++ {
		hazards = append(hazards, w.setbacks(i, faults)...)
		if last := &w.Sets[i-1]; last.ZoneUntil < w.goneBy(i-1) {
			served := keyset.Span{From: last.From, To: w.Sets[i].From + w.slowest}
			hazards = append(hazards, hazard{Span: served, lingers: last.TTL, stale: true, staleFrom: last.ZoneUntil})
		}
		if h, brief := w.briefChange(i); brief {
			hazards = append(hazards, h)
		}
		if h := w.lastCopies(i); h.grown || h.signers != 0 {
			hazards = append(hazards, h)
		}
	}
	return hazards
}

// lastCopies describes what is left in caches of the set before one that adds a signer or is smaller.
// Whoever could not use that may go on failing.
func (w *World) lastCopies(i int) hazard {
	last, set := &w.Sets[i-1], &w.Sets[i]
	held := keyset.Span{From: set.From, To: w.goneBy(i - 1)}
	h := hazard{Span: held, bytes: last.Bytes, grown: last.Bytes > set.Bytes}
	if phase := w.phaseOf(set); signers(set)&^signers(last) != 0 && phase > 0 {
		h.signers, h.before = signers(last), phase-1
	}
	return h
}

// phaseOf returns the phase in which a set appears, or -1 if that is after the last.
func (w *World) phaseOf(set *keyset.KeySet) int {
	return slices.IndexFunc(w.Phases, func(p keyset.Phase) bool { return set.From < p.To })
}

// setbacks returns those of the faults that may restart a hold-down so late that a set comes before its end.
// It leaves out any so long that the model's probes meet it too, and begins with the time of the hold-down itself.
func (w *World) setbacks(i int, faults []hazard) (setbacks []hazard) {
	last, set := &w.Sets[i-1], &w.Sets[i]
	if signers(last)&^signers(set) == 0 {
		return nil
	}
	var bad []keyset.Span
	for _, h := range faults {
		if h.sites.unsound|h.sites.expired != 0 && h.From < set.From {
			bad = append(bad, keyset.Span{From: h.From, To: min(h.To, set.From)})
		}
	}
	since := w.publishedSince(signers(set), int(w.eraOf[i]))
	wait := w.slowest + rfc5011.AddHoldDown(last.TTL) + 2*last.TTL
	pendingUntil := since + wait
	if phase := w.phaseOf(set); since != keyset.Always && phase > 0 {
		arrivals := []int64{since}
		for _, site := range w.Sites {
			for _, frozen := range site.Frozen {
				if frozen.To > since {
					arrivals = append(arrivals, frozen.To)
				}
			}
		}
		setbacks = append(setbacks, hazard{
			Span: keyset.Span{From: since, To: set.From}, lingers: last.TTL, setsBack: signers(set), before: phase - 1,
			published: since, takeover: set.From + w.fastest, leeway: w.slowest + max(last.TTL, 2*input.Hour),
			arrivals: arrivals,
		})
	}
	for _, span := range keyset.Merge(bad) {
		if span.To <= since || span.From >= pendingUntil {
			continue
		}
		pendingUntil = span.To + wait
		for _, h := range faults {
			if span.Contains(h.From) && span.To-span.From < 2*last.TTL && set.From < pendingUntil {
				h.To = min(h.To, span.To)
				h.setsBack, h.published = signers(set), since
				h.takeover = set.From + w.fastest
				setbacks = append(setbacks, h)
			}
		}
	}
	return setbacks
}

// briefChange describes a set that drops a signer or grows, if it or its phase ends before everybody has met it.
func (w *World) briefChange(i int) (h hazard, brief bool) {
	last, set := &w.Sets[i-1], &w.Sets[i]
	met := w.goneBy(i - 1)
	phase := w.phaseOf(set)
	h = hazard{Span: keyset.Span{From: set.From + w.fastest, To: met}, bytes: set.Bytes, grown: set.Bytes > last.Bytes}
	if signers(last)&^signers(set) != 0 && phase > 0 {
		h.signers, h.before = signers(set), phase-1
	}
	if phase < 0 || h.signers == 0 && !h.grown {
		return h, false
	}
	for _, next := range w.Sets[i+1:] {
		if next.From >= met {
			break
		}
		if h.signers != 0 && signers(&next) != h.signers || h.grown && next.Bytes < set.Bytes {
			h.To = max(met, next.From+w.slowest+set.TTL)
			return h, true
		}
	}
	return h, w.Phases[phase].To < met
}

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

// An untimedDoubt is what a hazard may do to one resolver.
type untimedDoubt struct {
	keyset.Span
	causes verdict.CauseSet
	// It does nothing if holder, the resolver or one of its caches, keeps any of signers as the phase before ends.
	holder  Keeper
	signers keyset.Keys
	before  int
	// ifTight is set if it does nothing unless that holder's hold-down is Tight.
	ifTight bool
}

func (d *untimedDoubt) applies() bool {
	if d.signers == 0 && !d.ifTight {
		return true
	}
	kept := d.holder.Keeps(d.before)
	return kept.Keys&d.signers == 0 && (kept.Tight || !d.ifTight)
}

// Kept is what a behaviour has as a phase ends.
type Kept struct {
	// Keys are those that it is sure to trust, also after a restart.
	Keys keyset.Keys
	// Tight is set if the hold-down of a key that then takes over ends within the leeway.
	Tight bool
}

// A Keeper gives that for each phase.
type Keeper interface {
	Keeps(phase int) Kept
}

// KeeperOf returns that of a cache which is not opaque.
type KeeperOf func(population.Met) (Keeper, error)

// Keeps implements Keeper, for the phases that have ended.
func (c *Account) Keeps(phase int) Kept { return c.Records[phase].keeps }

// expectHazards lists the doubts of the behaviour that comes next.
func (c *Account) expectHazards(w *World, b *population.Behaviour, cacheAt CacheAt, keeperOf KeeperOf) error {
	c.untimed, c.gaps = c.untimed[:0], keyset.Span{From: keyset.Never, To: keyset.Always}
	for _, w := range w.layouts {
		calm := len(w.hazards)+len(w.leftovers) == 0 && w.lastBadData == keyset.Always
		if keeperOf == nil || calm && w.Phases[len(w.Phases)-1].Stolen == 0 {
			continue
		}
		if err := c.expectHazardsIn(w, b, cacheAt, keeperOf); err != nil {
			return err
		}
	}
	slices.SortFunc(c.untimed, func(a, b untimedDoubt) int { return cmp.Compare(b.From, a.From) })
	return nil
}

func (c *Account) expectHazardsIn(w *World, b *population.Behaviour, cacheAt CacheAt, keeperOf KeeperOf) error {
	var room [8]fetcher
	chain, err := w.appendFetchers(room[:0], fetcher{Behaviour: b}, cacheAt)
	if err != nil {
		return err
	}
	way := w.wayThrough(chain)
	for _, span := range w.leftovers {
		c.untimed = append(c.untimed, untimedDoubt{Span: span, causes: way.ofBogus(verdict.SetOf(verdict.StaleZSK))})
	}
	if left := w.badDataLeft(b); w.lastBadData != keyset.Always && left.From < left.To {
		causes := way.ofBogus(verdict.SetOf(verdict.BadSignatures))
		c.untimed = append(c.untimed, untimedDoubt{Span: left, causes: causes})
	}
	for at, f := range chain {
		if f.Retimed != (keyset.Span{}) {
			c.gaps = keyset.Span{From: min(c.gaps.From, f.Retimed.From), To: max(c.gaps.To, f.Retimed.To)}
		}
		for stage, span := range f.stages {
			plain := f.cache && stage.Validation == population.Off && !stage.Profile.RelaysTransport
			untimed := keyset.Span{From: max(span.From, min(f.untimedFrom(stage, plain), f.retimedFrom)), To: span.To}
			untimed = keyset.Span{From: max(untimed.From, w.lasts.From), To: min(untimed.To, w.lasts.To)}
			if untimed.From < untimed.To && err == nil {
				err = c.addHazards(w, untimed, chain[at:], plain, way, keeperOf)
			}
		}
	}
	return err
}

// appendFetchers appends each cache above a fetcher, once, and then that one.
func (w *World) appendFetchers(chain []fetcher, f fetcher, cacheAt CacheAt) ([]fetcher, error) {
	f.retimedFrom = keyset.Never
	if f.Retimed != (keyset.Span{}) {
		f.retimedFrom = f.Retimed.From
	}
	if restarts := w.undatedRestarts(f.Behaviour); len(restarts) > 0 {
		f.retimedFrom = min(f.retimedFrom, restarts[0].From)
	}
	f.sites = w.sitesAskedBy(f.Behaviour)
	for i, index := range f.Upstreams {
		cache, err := cacheAt(index)
		if err != nil {
			return nil, err
		}
		if cache.Opaque { // That is a doubt of its own.
			f.sites |= w.openSites
			continue
		}
		above := fetcher{Behaviour: &cache.Behaviours[f.Meets[i]], met: f.Met(i), cache: true}
		at := slices.IndexFunc(chain, func(other fetcher) bool { return other.met == above.met })
		if at < 0 {
			chain, err = w.appendFetchers(chain, above, cacheAt)
			if err != nil {
				return nil, err
			}
			at = len(chain) - 1
		}
		f.sites |= chain[at].sites
	}
	return append(chain, f), nil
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

func (w *World) wayThrough(chain []fetcher) way {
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

// addHazards adds the doubts that come of the first of some fetchers, for a time in which it is untimed.
// The others hold all that are below it.
func (c *Account) addHazards(w *World, untimed keyset.Span, from []fetcher, plain bool, way way, of KeeperOf) error {
	for i := range w.hazards {
		h := &w.hazards[i]
		met := keyset.Span{From: max(h.From, untimed.From), To: min(h.To, untimed.To)}
		if met.From >= met.To {
			continue
		}
		met.To += h.lingers
		if h.stale {
			met.From = max(met.From, h.staleFrom)
		}
		bogus, others := h.threats(from[0], plain, way)
		switch {
		case h.setsBack == 0 && bogus|others != 0:
			c.untimed = append(c.untimed, untimedDoubt{Span: met, causes: way.ofBogus(bogus) | others})
		case h.leeway != 0 && (plain || from[0].retimedFrom < h.To):
		case h.setsBack != 0 && bogus == 0:
			continue
		}
		for _, f := range from {
			if !h.bearsOn(f) || f.cache && !way.checked {
				continue
			}
			var room [8]keyset.Span
			tight := h.leeway != 0 &&
				w.isUnbroken(h, f, untimed.From, w.appendBreaks(room[:0], h, from[0], plain, way), way)
			doubt := untimedDoubt{met, way.ofBogus(lackOfKey), c, h.signers, h.before, tight}
			if h.setsBack != 0 { // Without the signer it can verify no set, so the hold-down never ends.
				doubt.Span = keyset.Span{From: h.takeover, To: keyset.Never}
			}
			if f.cache {
				holder, err := of(f.met)
				if err != nil {
					return err
				}
				doubt.holder, doubt.causes = holder, doubt.causes|cacheFaults
			}
			c.untimed = append(c.untimed, doubt)
		}
	}
	return nil
}

// bearsOn reports whether the hazard may leave a fetcher without the signer, at any stage of its life.
func (h *hazard) bearsOn(f fetcher) bool {
	inImage := f.Anchors&h.setsBack != 0 && (!f.Profile.SavesOnlyPublished || f.Born >= h.published)
	spared := f.Observed && f.ObservedAt >= h.To || !f.Observed && inImage
	if h.signers == 0 && (h.setsBack == 0 || spared) {
		return false
	}
	for stage, span := range f.stages {
		switch {
		case stage.Validation == population.Off:
		case h.setsBack == 0:
			return true
		case !tracksKeys(stage) || span.To <= h.published:
		default:
			return h.leeway != 0 || f.Profile.UnverifiedResetsTimers
		}
	}
	return false
}

// watchLeeway notes the takeovers for which a hold-down of some keys is tight, given when that began.
// Whatever made it begin late, the resolver's own sighting shows it.
func (r *Resolver) watchLeeway(keys keyset.Keys, began int64) {
	if keys == 0 {
		return
	}
	for i := range r.World.hazards {
		h := &r.World.hazards[i]
		if h.leeway == 0 || h.setsBack&keys == 0 {
			continue
		}
		due, latest := h.To-r.profile.HoldDown(h.lingers), began
		for _, arrival := range h.arrivals {
			if r.reached(began, arrival) {
				latest = max(latest, arrival+h.lingers)
			}
		}
		if r.reached(latest, due-h.leeway+1) && !r.reached(began, due+h.leeway) {
			r.evidence.unsure.tight |= 1 << h.before
		}
	}
}

// forgetLeeway is for keys that it has been given, and for which it therefore needs no hold-down.
func (r *Resolver) forgetLeeway(keys keyset.Keys) {
	for i := range r.World.hazards {
		if h := &r.World.hazards[i]; h.leeway != 0 && h.setsBack&keys != 0 {
			r.evidence.unsure.tight &^= 1 << h.before
		}
	}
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

// threats returns the causes of which a fetch in the hazard may fail those below a fetcher, apart from their anchors.
// A further probe that gets no reply does no harm, but a plain cache has no other way to renew its copy,
// and one that is retimed may lose its own just then.
func (h *hazard) threats(f fetcher, plain bool, way way) (bogus, others verdict.CauseSet) {
	up := h.sites.up & f.sites
	if bad := (h.sites.unsound | h.sites.expired) & up; plain && bad != 0 || mayEndUpAt(f.Behaviour, bad, up) {
		bogus = h.sites.causesAt(up)
	}
	if h.stale {
		bogus = verdict.SetOf(verdict.StaleZSK)
	}
	if f.cache && !plain && bogus != 0 {
		others |= verdict.SetOf(verdict.UpstreamFailing)
	}
	large := h.bytes > way.narrowest
	cutOff := h.sites.asked && (up == 0 || large && up&h.sites.tcp == 0)
	retimed := f.retimedFrom < h.To
	switch {
	case cutOff && f.cache && (plain || retimed):
		others |= cacheFaults
	case cutOff && retimed:
		others |= cacheFaults | verdict.SetOf(verdict.RootOutage)
	}
	if (f.cache || retimed) && h.grown && large && way.fragile {
		others |= tooLargeFor | cacheFaults
	}
	return bogus, others
}

// untimedAt returns the causes of which a timer that the model lacks may fail it in a second, and until when.
// It forgets the doubts that are over by then, or do nothing.
func (c *Account) untimedAt(now int64) (causes verdict.CauseSet, until int64) {
	until = keyset.Never
	for i := len(c.untimed) - 1; i >= 0; i-- {
		switch d := &c.untimed[i]; {
		case now < d.From:
			return causes, min(until, d.From)
		case now < d.To && d.applies():
			causes, until = causes|d.causes, min(until, d.To)
		default:
			c.untimed = slices.Delete(c.untimed, i, i+1)
		}
	}
	return causes, until
}
