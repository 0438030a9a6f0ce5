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
	whole := keyset.Span{To: c.plan.End}
	for _, old := range c.timeline.ZoneKeys {
		if at := old.Signing.To; whole.Contains(at) {
			next := earliest(c.timeline.SigningZoneKeys(at), func(k keyset.ZoneKey) int64 { return k.Published.From })
			if since := next.Published.From; since != keyset.Always {
				published := gap{next.Name, since, at, "%s takes over the zone's data %s after it is published"}
				c.require(zskPrePublication, published, c.plan.Propagation()+c.cachedTTL(since-1),
					"for propagation and the key set's TTL, so give a longer overlap")
			}
		}
		if at := old.Published.To; whole.Contains(at) {
			next := earliest(c.timeline.PublishedZoneKeys(at), func(k keyset.ZoneKey) int64 { return k.Signing.From })
			if since := next.Signing.From; since != keyset.Always {
				retired := gap{old.Name, since, at, "%s is removed %s after the next key begins to sign"}
				c.require(zskRemoval, retired, c.plan.Propagation()+c.plan.Zone.MaxTTL,
					"for propagation and the longest TTL of zone data, so give a longer overlap")
			}
		}
	}
}

func earliest(keys []keyset.ZoneKey, when func(keyset.ZoneKey) int64) keyset.ZoneKey {
	return slices.MinFunc(keys, func(a, b keyset.ZoneKey) int { return cmp.Compare(when(a), when(b)) })
}

// use says what one algorithm does at one moment.
type use struct{ hasKSK, hasZSK, signsSet, signsData bool }

func (c *checker) algorithms() {
	algorithms := map[uint8]bool{}
	for _, key := range c.timeline.Keys {
		algorithms[key.Algorithm] = true
	}
	for _, key := range c.timeline.ZoneKeys {
		algorithms[key.Algorithm] = true
	}
	for _, algorithm := range slices.Sorted(maps.Keys(algorithms)) {
		for _, p := range periods(c.timeline, func(at int64) use { return c.use(algorithm, at) }) {
			c.judgeUse(dnskey.AlgorithmName(algorithm), p)
		}
	}
}

func (c *checker) use(algorithm uint8, at int64) (u use) {
	set := c.timeline.Sets[c.timeline.SetAt(at)]
	for i, key := range c.timeline.Keys {
		if key.Algorithm == algorithm {
			u.hasKSK = u.hasKSK || (set.Published|set.Revoked)&(1<<i) != 0
			u.signsSet = u.signsSet || set.Signers&(1<<i) != 0
		}
	}
	for _, key := range c.timeline.PublishedZoneKeys(at) {
		if key.Algorithm == algorithm {
			u.hasZSK = true
			u.signsData = u.signsData || key.Signing.Contains(at)
		}
	}
	return u
}

// judgeUse only warns of an algorithm that signs something, because validators accept any one valid path.
func (c *checker) judgeUse(name string, p period[use]) {
	switch u, during := p.value, c.during(p.Span); {
	case u.hasKSK && !u.signsSet:
		c.report(algorithmIdle, p.From, "%s an %s key-signing key is published, but that algorithm does not sign the key set. "+
			"Sign with it for as long as it is published", during, name)
	case u.hasZSK && !u.hasKSK && !u.signsData:
		c.report(algorithmIdle, p.From, "%s an %s zone-signing key is published, but that algorithm signs nothing. "+
			"Let the two series overlap, so that both sign", during, name)
	case u.signsSet && !u.signsData:
		c.report(algorithmPartial, p.From, "%s %s signs the key set but not the zone's data, which strict validators refuse. "+
			"Let a zone-signing key of that algorithm sign for the same time", during, name)
	case u.signsData && !u.signsSet:
		c.report(algorithmPartial, p.From, "%s %s signs the zone's data but not the key set, which strict validators refuse. "+
			"Let a key-signing key of that algorithm sign for the same time", during, name)
	}
}

// signatures reports the first set that is served or cached past its expiry. One setting cures them all.
func (c *checker) signatures() {
	sets, lapse, thin := c.timeline.Sets, keyset.Never, keyset.Never
	var longestTTL int64
	for i, set := range sets {
		servedUntil := c.plan.End
		if i+1 < len(sets) {
			servedUntil = min(servedUntil, sets[i+1].From+c.plan.Propagation())
		}
		expired := max(set.Expiration+1, 0)
		if expired < servedUntil {
			lapse = min(lapse, expired)
		}
		if expired < min(servedUntil+set.TTL, c.plan.End) {
			thin = min(thin, expired)
		}
		longestTTL = max(longestTTL, set.TTL)
	}
	enough := input.FormatDuration(c.plan.Zone.ResignEvery + c.plan.Propagation() + longestTTL)
	switch {
	case lapse != keyset.Never:
		c.report(signatureLapse, lapse,
			"From %s the root serves a key set whose signature has expired, so nobody can validate it. "+
				"Raise signature_validity to %s, or sign more often", c.plan.Date(lapse), enough)
	case thin != keyset.Never:
		c.report(signatureMargin, thin,
			"At %s a signature expires while its key set may still be cached, so those caches refetch together. "+
				"Raise signature_validity to %s, or sign more often", c.plan.Date(thin), enough)
	}
}
