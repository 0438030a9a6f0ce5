package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Once the play has ended, a resolver goes on against a root that drops nothing. If overload could still touch it,
// that shows only which failures it would have anyway.

// SitesAskedBy returns a bit for each site that a behaviour or any cache above it may ask.
func (w *World) SitesAskedBy(b *population.Behaviour, cacheAt func(int) (*population.Resolver, error)) (uint64, error) {
	var sites uint64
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
			above, err := w.SitesAskedBy(&cache.Behaviours[k], cacheAt)
			if err != nil {
				return 0, err
			}
			sites |= above
		}
	}
	return sites, nil
}

// unplayedPart returns the end of a span of running time that rests on shares which nobody knows.
// A failure does not, once it has outlasted a TTL, unless it comes by the luck of a draw.
func (c *Account) unplayedPart(w *World, span keyset.Span) keyset.Span {
	cause, none := c.failure.Cause, keyset.Span{From: span.To, To: span.To}
	if c.Unplayed.From >= c.Unplayed.To {
		return none
	}
	if cause.IsFailure() && cause != verdict.PacketLoss {
		c.failedFor += span.To - span.From
	} else {
		c.failedFor = 0
	}
	if cause.IsDoubt() || c.failedFor > w.Sets[w.SetAt(span.From)].TTL {
		return none
	}
	return keyset.Span{From: min(max(span.From, c.Unplayed.From), span.To), To: span.To}
}
