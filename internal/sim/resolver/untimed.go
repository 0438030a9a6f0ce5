package resolver

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Real programs fetch the key set by four timers that the model lacks:
//
//   - A cache that does not validate fetches nothing as it starts, but waits until a client asks.
//   - One with keeps_probe_time may, after a restart, also probe at the hour that it had stored.
//   - One with may_probe_when_static may probe although its anchors are fixed.
//   - One that a change between two dates or a helper restarted on an unknown day has its timers at any hour.
//     So has one that may or may not have held a lagging site's copy as that expired.
//
// Such a program may meet a fault of the root that the model's misses. So it and all below it are in doubt through
// each fault, and for one TTL more. The doubt is entered in the Account, and changes no event.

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
func (c *Account) expectHazards(w *root.World, b *population.Behaviour, cacheAt CacheAt, keeperOf KeeperOf) error {
	c.untimed, c.gaps = c.untimed[:0], keyset.Span{From: keyset.Never, To: keyset.Always}
	for _, w := range w.Worlds {
		calm := len(w.Hazards)+len(w.Leftovers)+len(w.Expiries(0, 0))+len(w.Apart) == 0
		if keeperOf == nil || calm && w.LastBadData == keyset.Always && !w.Foresight.Theft {
			continue
		}
		if err := c.expectHazardsIn(w, b, cacheAt, keeperOf); err != nil {
			return err
		}
	}
	slices.SortFunc(c.untimed, func(a, b untimedDoubt) int { return cmp.Compare(b.From, a.From) })
	return nil
}

func (c *Account) expectHazardsIn(w *root.World, b *population.Behaviour, cacheAt CacheAt, keeperOf KeeperOf) error {
	var room [8]fetcher
	chain, err := appendFetchers(w, room[:0], fetcher{Behaviour: b}, cacheAt)
	if err != nil {
		return err
	}
	way := wayThrough(w, chain)
	for _, span := range w.Leftovers {
		c.untimed = append(c.untimed, untimedDoubt{Span: span, causes: way.ofBogus(verdict.SetOf(verdict.StaleZSK))})
	}
	for at, f := range chain {
		if left := w.BadDataLeft(f.Behaviour); w.LastBadData != keyset.Always && left.From < left.To {
			causes := way.ofBogus(verdict.SetOf(verdict.BadSignatures))
			c.untimed = append(c.untimed, untimedDoubt{Span: left, causes: causes})
		}
		c.addExpiries(w, f, way)
		if f.Retimed != (keyset.Span{}) {
			c.gaps = keyset.Span{From: min(c.gaps.From, f.Retimed.From), To: max(c.gaps.To, f.Retimed.To)}
		}
		for stage, span := range f.stages {
			plain := f.cache && stage.Validation == population.Off && !stage.Profile.RelaysTransport
			untimed := keyset.Span{From: max(span.From, min(f.untimedFrom(stage, plain), f.retimedFrom)), To: span.To}
			untimed = keyset.Span{From: max(untimed.From, w.Lasts.From), To: min(untimed.To, w.Lasts.To)}
			if untimed.From < untimed.To && err == nil {
				err = c.addHazards(w, untimed, chain[at:], plain, way, keeperOf)
			}
		}
		f.retimedFrom = f.firstExpiry(w)
		if f.retimedFrom < w.Lasts.To && err == nil {
			untimed := keyset.Span{From: max(f.retimedFrom, w.Lasts.From), To: w.Lasts.To}
			err = c.addHazards(w, untimed, append([]fetcher{f}, chain[at+1:]...), false, way, keeperOf)
		}
	}
	return err
}

// addExpiries adds the doubts that come of a fetcher which may hold the copy of a site that is behind, whichever the
// model gives it. A cache may hand that on after it has expired. Any other asks again just then.
func (c *Account) addExpiries(w *root.World, f fetcher, way way) {
	var ahead, late int64
	for stage := range f.stages {
		ahead = max(ahead, stage.ClockOffset+draw.MulDiv(max(stage.ClockDriftPPB, 0), keyset.MaxPast, draw.Billion))
		if _, skew := stage.Profile.Skew(w.Validity); f.cache { // It may also fetch one that only its clients reject.
			slow := draw.MulDiv(max(-stage.ClockDriftPPB, 0), keyset.MaxPast, draw.Billion)
			late = max(late, skew-stage.ClockOffset+slow)
		}
	}
	for _, e := range w.Expiries(ahead, late) {
		if f.sites>>e.Site&1 == 0 || f.sites == 1<<e.Site {
			continue
		}
		causes := verdict.SetOf(verdict.SignatureExpired)
		if ahead > 0 {
			causes |= verdict.SetOf(verdict.ClockError)
		}
		if way.mayHoldUpAny(w, e.From) { // It may go on to another site in vain.
			causes |= tooLargeFor
		}
		if f.cache {
			causes |= verdict.SetOf(verdict.UpstreamFailing)
		} else if s, _ := w.SitesAt(e.From, f.sites, -ahead); causes&tooLargeFor == 0 &&
			!mayEndUpAt(f.Behaviour, s.Expired, s.Up) {
			continue
		}
		c.untimed = append(c.untimed, untimedDoubt{Span: e.Span, causes: way.ofBogus(causes)})
	}
}

// mayHoldUpAny reports whether the set that any site serves in a second may be too large for it.
func (way way) mayHoldUpAny(w *root.World, at int64) (large bool) {
	for site := range w.Served {
		large = large || w.Sets[w.Served[site].SetAt(at)].Bytes > way.narrowest
	}
	return large && way.fragile
}

// addHazards adds the doubts that come of the first of some fetchers, for a time in which it is untimed.
// The others hold all that are below it.
func (c *Account) addHazards(
	w *root.World, untimed keyset.Span, from []fetcher, plain bool, way way, of KeeperOf,
) error {
	for i := range w.Hazards {
		h := &w.Hazards[i]
		met := keyset.Span{From: max(h.From, untimed.From), To: min(h.To, untimed.To)}
		if met.From >= met.To {
			continue
		}
		met.To += h.Lingers
		if h.Stale {
			met.From = max(met.From, h.StaleFrom)
		}
		bogus, others, onceRetimed := threats(h, from[0], plain, way)
		c.addOnceRetimed(h, met, from[0].retimedFrom, onceRetimed)
		switch {
		case h.SetsBack == 0 && bogus|others != 0:
			c.untimed = append(c.untimed, untimedDoubt{Span: met, causes: way.ofBogus(bogus) | others})
		case h.Leeway != 0 && (plain || from[0].retimedFrom < h.To):
		case h.SetsBack != 0 && bogus == 0:
			continue
		}
		for _, f := range from {
			if !bearsOn(h, f) || f.cache && !way.checked {
				continue
			}
			var room [8]keyset.Span
			tight := h.Leeway != 0 &&
				isUnbroken(w, h, f, untimed.From, appendBreaks(w, room[:0], h, from[0], plain, way), way)
			doubt := untimedDoubt{met, way.ofBogus(lackOfKey), c, h.Signers, h.Before, tight}
			if h.SetsBack != 0 { // Without the signer it can verify no set, so the hold-down never ends.
				doubt.Span = keyset.Span{From: h.Takeover, To: keyset.Never}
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

// addOnceRetimed adds the doubt of a hazard that needs a fetcher to be retimed. It begins no sooner than that may be,
// since whether the hazard lasts so long may be for a later phase to say.
func (c *Account) addOnceRetimed(h *root.Hazard, met keyset.Span, retimedFrom int64, causes verdict.CauseSet) {
	if h.SetsBack == 0 && causes != 0 && retimedFrom < h.To {
		met.From = max(met.From, retimedFrom)
		c.untimed = append(c.untimed, untimedDoubt{Span: met, causes: causes})
	}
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
