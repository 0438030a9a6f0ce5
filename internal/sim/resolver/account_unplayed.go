package resolver

import (
	"cmp"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Once the play has ended, a resolver goes on against a root that drops nothing. If overload could still touch it,
// that shows only which failures it would have anyway.

// unplayed is what an Account knows of the time after the play's end.
type unplayed struct {
	// Span is the time in which overload could touch the resolver.
	keyset.Span
	// learners holds the behaviours that follow RFC 5011, among its own and those of all caches above it.
	learners []*population.Behaviour
	// longestFetch is that of any of them, and longestPause the longest that any waits after a fetch has failed.
	longestFetch, longestPause int64
	// cachesLag is set if any of those caches has one of its own, and cachesRepaired if any has an owner who steps in.
	cachesLag, cachesRepaired bool
	// fallsBack is set if it or any of them may ask the root in place of a cache.
	fallsBack bool
	// repaired holds the keys that its owner may have given it by now.
	repaired keyset.Keys
	// sure is the part of the last span of running time in which it fails, whatever is dropped.
	sure keyset.Span
	// failedFor is the running time of its present failure, and wanted holds the signers from when that first came of
	// a key that was not learned.
	failedFor int64
	wanted    keyset.Keys
	// unsureOf is the last cause of that, if other timers might have spared it by the end of the last span.
	unsureOf verdict.Cause
}

// CacheAt returns the resolver at an index among somebody's upstreams.
type CacheAt func(index int) (*population.Resolver, error)

// Expect tells the Account of the behaviour that comes next. Without keeperOf it is good only for what that Keeps.
func (c *Account) Expect(
	w *root.World, shares *load.Shares, key draw.Key, b *population.Behaviour, cacheAt CacheAt, keeperOf KeeperOf,
) error {
	if c == nil {
		return nil
	}
	c.unplayed = unplayed{learners: c.unplayed.learners[:0]}
	err := cmp.Or(c.expectCrowds(w, shares, key, b, cacheAt), c.expectHazards(w, b, cacheAt, keeperOf))
	if err != nil || shares.PlayedUntil == keyset.Never {
		return err
	}
	sites, err := c.unplayed.follow(w, b, cacheAt, map[int]bool{})
	c.unplayed.Span = keyset.Span{From: shares.NextLimit(sites, shares.PlayedUntil), To: keyset.Never}
	return err
}

// follow notes the learners from a behaviour upwards, and returns a bit for each site that any on the way may ask.
func (u *unplayed) follow(
	w *root.World, b *population.Behaviour, cacheAt CacheAt, seen map[int]bool,
) (sites uint64, _ error) {
	u.longestPause = max(u.longestPause, b.Profile.BogusTTL, b.Profile.RetryWhenFailing)
	u.longestFetch = max(u.longestFetch, LongestFetchOf(b))
	u.fallsBack = u.fallsBack || b.ForwardFirst && len(b.Upstreams) > 0
	if b.TracksKeys() {
		u.learners = append(u.learners, b)
	}
	for _, w := range w.Worlds {
		sites |= w.SitesAskedBy(b)
	}
	for _, index := range b.Upstreams {
		if seen[index] {
			continue
		}
		seen[index] = true
		cache, err := cacheAt(index)
		if err != nil {
			return 0, err
		}
		for k := range cache.Behaviours {
			own := &cache.Behaviours[k]
			u.cachesLag = u.cachesLag || len(own.Upstreams) > 0
			u.cachesRepaired = u.cachesRepaired || own.RepairAfter > 0 || prospectsOf(own).repaired
			above, err := u.follow(w, own, cacheAt, seen)
			if err != nil {
				return 0, err
			}
			sites |= above
		}
	}
	return sites, nil
}

// UnplayedFrom returns the second from which overload that was not played could touch the resolver, or keyset.Never.
func (c *Account) UnplayedFrom() int64 {
	if u := &c.unplayed; u.From < u.To {
		return u.From
	}
	return keyset.Never
}

// knownAnchors returns those that it holds at the end of the present phase. If that was not played, they lack whatever
// it would have had to fetch since its last record, or since it last lost its state.
func (c *Account) knownAnchors(r *Resolver) keyset.Keys {
	switch held := r.sureAnchors() &^ r.World.OtherKey(); {
	case c.phaseEnd <= c.UnplayedFrom() || !r.tracksKeys():
		return held
	case len(c.Records) > 0 && r.behaviour.State == population.Kept:
		return held & c.Records[len(c.Records)-1].Trusts
	default:
		return held & r.life.image
	}
}

// unplayedPart returns the end of a span of running time that rests on shares which nobody knows.
func (c *Account) unplayedPart(r *Resolver, span keyset.Span) keyset.Span {
	if u := &c.unplayed; u.From < u.To {
		span.From = min(max(span.From, u.From, c.standsUntil(r, span)), span.To)
		u.unsureOf = verdict.NoCause
		if sure, _ := u.isSure(span.To - 1); !sure {
			u.unsureOf = c.failure.Cause
		}
		return span
	}
	return keyset.Span{From: span.To, To: span.To}
}

// standsUntil returns until when the record has how the resolver stands in its next span of running time.
// A failure stands if any of it is sure to come whatever is dropped: see account_moved.go and account_spared.go.
func (c *Account) standsUntil(r *Resolver, span keyset.Span) int64 {
	u, s := &c.unplayed, &c.failure
	w := r.World
	if s.unlearned == 0 {
		u.wanted = 0
	} else if u.wanted == 0 {
		u.wanted = root.SignersOf(w.SignedAt(span.From))
	}
	u.sure = keyset.Span{}
	if !s.Cause.IsFailure() || s.Cause == verdict.PacketLoss {
		u.failedFor = 0
		if s.Cause.IsDoubt() {
			return span.To
		}
		return span.From
	}
	ttl := w.SignedAt(span.From).TTL
	from, repaired := c.latestStart(span, ttl), c.mayBeRepaired(r, span, ttl)
	if max(from, u.From) >= span.To {
		return span.From
	}
	until := min(w.LeftOverFrom(span, ttl+u.longestPause), u.mayHaveLearned(w, s.unlearned, span))
	sure := c.unmoved(r, keyset.Span{From: from, To: span.To}, ttl)
	sure.To = min(sure.To, until, repaired)
	if sure.From >= sure.To {
		return span.From
	}
	u.sure = sure
	return until
}

// isSure reports whether a second of the last span was played or is sure to fail, and until when that stays so.
func (u *unplayed) isSure(now int64) (sure bool, until int64) {
	if now < u.From {
		return true, u.From
	}
	return keyset.Within([]keyset.Span{u.sure}, now)
}
