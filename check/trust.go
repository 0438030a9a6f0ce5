package check

import (
	"slices"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// A standing is how far the slowest RFC 5011 resolver has come with one key.
type standing struct {
	// published is when the key last entered the set untrusted.
	published int64
	// vouched is when the first set that starts the hold-down was signed, and
	// trusted when every resolver has ended it. Both are Never until then.
	vouched, trusted int64
	// vouchers has the trusted signers of each set in which a resolver may first have seen the key.
	vouchers []keyset.Keys
}

var unpublished = standing{published: keyset.Never, vouched: keyset.Never, trusted: keyset.Never}

// mayBeTrusted reports whether even the quickest resolver can have accepted the key.
func (s standing) mayBeTrusted(at int64) bool { return s.vouched+rfc5011.HoldDown <= at }

// standings follows RFC 5011 section 2.2 through the plan. It returns each key's standing at the end of each phase.
func (c *checker) standings() (all [][]standing) {
	now := make([]standing, len(c.timeline.Keys))
	for k, key := range c.timeline.Keys {
		switch since := key.PublishedSince; since {
		case keyset.Always, keyset.Never:
			now[k] = standing{published: since, vouched: since, trusted: since}
		default:
			now[k] = standing{since, since, since + c.trustWait(since), []keyset.Keys{c.possibleVouchers(k, 0)}}
		}
	}
	for phase := range c.timeline.Phases {
		next := make([]standing, len(now))
		for k := range next {
			next[k] = c.advance(now, k, phase)
		}
		all, now = append(all, next), next
	}
	return all
}

// advance takes key k through a phase. A key that is trusted stays so. A hold-down
// starts again if the key is removed, or if every key that vouched for it is revoked.
func (c *checker) advance(before []standing, k, phase int) standing {
	s := before[k]
	span := c.timeline.Phases[phase].Span
	state := c.states[phase]
	switch {
	case s.trusted <= span.From:
		return s
	case !slices.Contains(state.Published, c.timeline.Keys[k].Name):
		return unpublished
	}
	s.published, s.vouchers = min(s.published, span.From), slices.Clone(s.vouchers)
	for i := range s.vouchers {
		s.vouchers[i] &^= c.timeline.Named(state.Revoked...)
	}
	if slices.Contains(s.vouchers, 0) {
		s.vouched = keyset.Never
		s.trusted = keyset.Never
		s.vouchers = nil
	}
	at, vouchers := c.firstVouched(before, k, phase)
	switch {
	case at >= span.To:
	case s.vouched == keyset.Never:
		s.vouched = at
		s.trusted = at + c.trustWait(at)
		s.vouchers = []keyset.Keys{vouchers}
	case at < s.vouched+c.noticeWait(s.vouched):
		s.vouchers = append(s.vouchers, vouchers)
	}
	return s
}

// firstVouched returns the first moment at which a trusted key would vouch
// for key k if the phase went on for ever, and all that do so then.
func (c *checker) firstVouched(standings []standing, k, phase int) (first int64, vouchers keyset.Keys) {
	first, possible := keyset.Never, c.possibleVouchers(k, phase)
	for v, s := range standings {
		at := max(s.trusted, c.timeline.Phases[phase].From)
		if possible&(1<<v) == 0 || at > first {
			continue
		}
		if at < first {
			first, vouchers = at, 0
		}
		vouchers |= 1 << v
	}
	return first, vouchers
}

// possibleVouchers returns the other signers of a phase. If key k's algorithm has been
// signing since the start, some resolvers may know no other, so only its keys count.
func (c *checker) possibleVouchers(k, phase int) keyset.Keys {
	signers, alike := c.signers(phase)&^(1<<k), c.ofAlgorithm(c.timeline.Keys[k].Algorithm)
	if c.signers(0)&alike != 0 && signers&alike != 0 {
		return signers & alike
	}
	return signers
}

// signers returns the keys that sign in a phase and are not revoked.
func (c *checker) signers(phase int) keyset.Keys { return c.timeline.Named(c.states[phase].Signers...) }

func (c *checker) ofAlgorithm(algorithm uint8) (keys keyset.Keys) {
	for k, key := range c.timeline.Keys {
		if key.Algorithm == algorithm {
			keys |= 1 << k
		}
	}
	return keys
}

// probeGap is RFC 7583's modifiedQueryInterval: the longest time between two probes by one resolver.
func probeGap(ttl int64) int64 { return rfc5011.QueryInterval(ttl, keyset.Never) }

// noticeWait is the time from a change to the set until every resolver that keeps probing has seen it.
func (c *checker) noticeWait(changed int64) int64 {
	return c.propagation(changed) + probeGap(c.cachedTTL(changed-1))
}

// trustWait is the time from the first set that vouches for a key until every resolver that keeps probing trusts it.
func (c *checker) trustWait(vouched int64) int64 {
	holdDownEnd := c.noticeWait(vouched) + c.addHoldDown(vouched)
	propagation := c.propagation(vouched)
	confirmed := holdDownEnd + probeGap(c.longestTTL(vouched+holdDownEnd-propagation, vouched+holdDownEnd))
	return max(confirmed, propagation+c.cachedTTL(vouched-1))
}

// addHoldDown goes by the longest TTL with which a resolver may first see the key.
func (c *checker) addHoldDown(vouched int64) (holdDown int64) {
	first, last := c.timeline.PhaseAt(vouched), c.timeline.PhaseAt(vouched+c.noticeWait(vouched))
	for _, state := range c.states[first : last+1] {
		holdDown = max(holdDown, rfc5011.AddHoldDown(state.TTL))
	}
	return holdDown
}
