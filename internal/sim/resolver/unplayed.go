package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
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
	// longestPause is the longest that it or any of those caches waits after a fetch has failed.
	longestPause int64
	// failedFor is the running time of its present failure, and wanted holds the signers from when that first came of
	// a key that was not learned.
	failedFor int64
	wanted    keyset.Keys
}

// CacheAt returns the resolver at an index among somebody's upstreams.
type CacheAt func(index int) (*population.Resolver, error)

// Expect tells the Account of the behaviour that comes next. That is needed only if the shares' play may have ended.
func (c *Account) Expect(w *World, shares *load.Shares, b *population.Behaviour, cacheAt CacheAt) error {
	if c == nil {
		return nil
	}
	c.unplayed = unplayed{learners: c.unplayed.learners[:0]}
	if shares.PlayedUntil == keyset.Never {
		return nil
	}
	sites, err := c.unplayed.follow(w, b, cacheAt)
	c.unplayed.Span = keyset.Span{From: shares.NextLimit(sites, shares.PlayedUntil), To: keyset.Never}
	return err
}

// follow notes the learners from a behaviour upwards, and returns a bit for each site that any on the way may ask.
func (u *unplayed) follow(w *World, b *population.Behaviour, cacheAt CacheAt) (sites uint64, _ error) {
	u.longestPause = max(u.longestPause, b.Profile.BogusTTL, b.Profile.RetryWhenFailing)
	if tracksKeys(b) {
		u.learners = append(u.learners, b)
	}
	switch {
	case len(b.Upstreams) > 0 && !b.ForwardFirst:
	case b.Site == population.None:
		sites = w.openSites
	default:
		sites = 1 << b.Site
	}
	for _, index := range b.Upstreams {
		cache, err := cacheAt(index)
		if err != nil {
			return 0, err
		}
		for k := range cache.Behaviours {
			above, err := u.follow(w, &cache.Behaviours[k], cacheAt)
			if err != nil {
				return 0, err
			}
			sites |= above
		}
	}
	return sites, nil
}

// unplayedPart returns the end of a span of running time that rests on shares which nobody knows.
func (c *Account) unplayedPart(w *World, span keyset.Span) keyset.Span {
	if u := &c.unplayed; u.From < u.To {
		span.From = min(max(span.From, u.From, u.sureUntil(w, &c.failure, span)), span.To)
		return span
	}
	return keyset.Span{From: span.To, To: span.To}
}

// sureUntil returns until when no drops could change how the resolver stands in its next span of running time.
// A failure is sure once it has outlasted a TTL, unless it comes by the luck of a draw, or of what the resolver has
// happened to see: see spared.go.
func (u *unplayed) sureUntil(w *World, s *Standing, span keyset.Span) int64 {
	if s.unlearned == 0 {
		u.wanted = 0
	} else if u.wanted == 0 {
		u.wanted = signers(w.signedAt(span.From))
	}
	if !s.Cause.IsFailure() || s.Cause == verdict.PacketLoss {
		u.failedFor = 0
		if s.Cause.IsDoubt() {
			return span.To
		}
		return span.From
	}
	ttl := w.signedAt(span.From).TTL
	until := w.leftOverFrom(span, ttl+u.longestPause)
	lasted := u.failedFor + until - span.From
	u.failedFor += span.To - span.From
	if lasted <= ttl {
		return span.From
	}
	return min(until, u.mayHaveLearned(w, s.unlearned, span))
}
