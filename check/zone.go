package check

import (
	"cmp"
	"maps"
	"slices"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
)

var (
	zskPrePublication = rule{"zsk-pre-publication", Error, "RFC 7583 section 3.2.1"}
	zskRemoval        = rule{"zsk-removal", Error, "RFC 7583 section 3.2.1"}
	algorithmIdle     = rule{"algorithm-not-signing", Error, "RFC 4035 section 2.2"}
	algorithmPartial  = rule{"algorithm-partly-signing", Warning, "RFC 6840 section 5.11"}
	signatureLapse    = rule{"signature-lapse", Error, "RFC 4035 section 5.3.1"}
	signatureMargin   = rule{"signature-margin", Warning, "RFC 6781 section 4.4.1"}
)

// zoneKeyRolls checks that a cached key set and cached zone data always have a key in common.
// Looking at what remains when a key goes covers double signatures as well as pre-publication.
func (c *checker) zoneKeyRolls() {
	// A roll before the start counts for as long as the caches remember it.
	whole := keyset.Span{From: c.timeline.Sets[0].From, To: c.plan.End}
	for _, old := range c.timeline.ZoneKeys {
		if at := old.Signing.To; whole.Contains(at) {
			next := successor(old, c.timeline.VerifiableZoneKeys(at),
				func(k keyset.ZoneKey) int64 { return k.Published.From })
			since := next.Published.From
			needed := c.propagation(since) + c.cachedTTL(since-1)
			if since != keyset.Always && max(at, since+needed-1) >= 0 {
				published := gap{next.Name, since, at, "%s takes over the zone's data %s after it is published"}
				c.require(byMethod(zskPrePublication, old, next), published, needed,
					"for propagation and the key set's TTL, so give a longer overlap")
			}
		}
		if at := old.Published.To; whole.Contains(at) {
			next := successor(old, c.timeline.PublishedZoneKeys(at),
				func(k keyset.ZoneKey) int64 { return k.Signing.From })
			since, needed := next.Signing.From, c.propagation(next.Signing.From)+c.plan.Zone.MaxTTL
			if since != keyset.Always && max(at, since+needed-1) >= 0 {
				retired := gap{old.Name, since, at, "%s is removed %s after the next key begins to sign"}
				c.require(byMethod(zskRemoval, old, next), retired, needed,
					"for propagation and the longest TTL of zone data, so give a longer overlap")
			}
		}
	}
}

// byMethod cites the double-signature method where the next key signs, beside the old one, from its publication.
func byMethod(r rule, old, next keyset.ZoneKey) rule {
	if next.Signing.From == next.Published.From && next.Signing.From < old.Signing.To {
		r.source = "RFC 7583 section 3.2.2"
	}
	return r
}

// successor returns the earliest of the keys that remain. Each algorithm that
// remains has a rollover of its own (RFC 7583 section 5), so then only its keys count.
func successor(old keyset.ZoneKey, keys []keyset.ZoneKey, when func(keyset.ZoneKey) int64) keyset.ZoneKey {
	unlike := func(key keyset.ZoneKey) bool { return key.Algorithm != old.Algorithm }
	if alike := slices.DeleteFunc(slices.Clone(keys), unlike); len(alike) > 0 {
		keys = alike
	}
	return slices.MinFunc(keys, func(a, b keyset.ZoneKey) int { return cmp.Compare(when(a), when(b)) })
}

// use says what one algorithm does at one moment. A revoked key neither announces
// its algorithm (RFC 6781 section 4.1.4.2) nor validates the set (RFC 5011 section 2.1).
type use struct{ hasKSK, hasRevoked, hasZSK, signsSet, signsData bool }

func (c *checker) algorithms() {
	algorithms := map[uint8]bool{}
	for _, key := range c.timeline.Keys {
		algorithms[key.Algorithm] = true
	}
	for _, key := range c.timeline.ZoneKeys {
		algorithms[key.Algorithm] = true
	}
	for _, algorithm := range slices.Sorted(maps.Keys(algorithms)) {
		for _, p := range periods(c.timeline, func(at int64) misuse { return c.use(algorithm, at).misuse() }) {
			if p.value != (misuse{}) {
				c.reportDuring(p.value.rule, p.Span, p.value.message, dnskey.AlgorithmName(algorithm))
			}
		}
	}
}

func (c *checker) use(algorithm uint8, at int64) (u use) {
	set := c.timeline.Sets[c.timeline.SetAt(at)]
	keys, signers := c.ofAlgorithm(algorithm), set.Signers&^set.Revoked
	if signers == 0 {
		return u // The graver trust-point-deletion says it all.
	}
	u.hasKSK = set.Published&keys != 0
	u.hasRevoked = set.Revoked&keys != 0
	u.signsSet = signers&keys != 0
	for _, key := range c.timeline.PublishedZoneKeys(at) {
		if key.Algorithm == algorithm {
			u.hasZSK = true
			u.signsData = u.signsData || key.Signing.Contains(at)
		}
	}
	return u
}

// A misuse is a broken rule, and a message with a verb for the time and one for the algorithm.
type misuse struct {
	rule
	message string
}

// misuse only warns of an algorithm that signs something, because validators accept any one valid path.
func (u use) misuse() misuse {
	switch {
	case u.hasKSK && !u.signsSet:
		return misuse{algorithmIdle,
			"%s an %s key-signing key is published, but that algorithm does not sign the key set. " +
				"Sign with it for as long as it is published: a revoked key's signature does not count"}
	case u.hasZSK && !u.hasKSK && !u.hasRevoked && !u.signsData:
		return misuse{algorithmIdle, "%s an %s zone-signing key is published, but that algorithm signs nothing. " +
			"Let the two series overlap, so that both sign"}
	case (u.signsSet || u.hasZSK) && !u.signsData:
		return misuse{algorithmPartial,
			"%s %s signs the key set but not the zone's data, which strict validators refuse. " +
				"Let a zone-signing key of that algorithm sign for the same time"}
	case u.signsData && !u.signsSet && !u.hasRevoked:
		return misuse{algorithmPartial,
			"%s %s signs the zone's data but not the key set, which strict validators refuse. " +
				"Let a key-signing key of that algorithm sign for the same time"}
	}
	return misuse{}
}

// signatures reports the first set in each phase that is served past its expiry, or else the first that is cached so.
// One setting cures them all.
func (c *checker) signatures() {
	sets := c.timeline.Sets
	var lapses []keyset.Span
	thin := keyset.Never
	var longestTTL int64
	for i, set := range sets {
		servedUntil := c.plan.End
		if i+1 < len(sets) {
			servedUntil = min(servedUntil, c.timeline.ReachesAll(sets[i+1].From))
		}
		expired := max(set.Expiration+1, 0)
		lapses = append(lapses, c.inEachPhase(keyset.Span{From: expired, To: servedUntil})...)
		if expired < min(servedUntil+set.TTL, c.plan.End) {
			thin = min(thin, expired)
		}
		longestTTL = max(longestTTL, set.TTL)
	}
	enough := input.FormatDuration(c.plan.Zone.ResignEvery + c.plan.Propagation() + longestTTL)
	slices.SortFunc(lapses, func(a, b keyset.Span) int { return cmp.Compare(a.From, b.From) })
	samePhase := func(a, b keyset.Span) bool { return c.stepAt(a.From) == c.stepAt(b.From) }
	for _, lapse := range slices.CompactFunc(lapses, samePhase) {
		c.report(signatureLapse, lapse.From,
			"From %s the root serves a key set whose signature has expired, so nobody can validate it. "+
				"Raise signature_validity to %s, or sign more often", c.plan.Date(lapse.From), enough)
	}
	if len(lapses) == 0 && thin != keyset.Never {
		c.report(signatureMargin, thin,
			"At %s a signature expires while its key set may still be cached, so those caches refetch together. "+
				"Raise signature_validity to %s, or sign more often", c.plan.Date(thin), enough)
	}
}
