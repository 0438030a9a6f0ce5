package check

import (
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

var (
	prePublication = rule{"ksk-pre-publication", Error, "RFC 7583 section 3.3.4.1"}
	replayAdd      = rule{"replay-safe-add", Warning, replayDraft}
	noAnchorLeft   = rule{"trust-point-deletion", Error, "RFC 5011 section 5"}
	revokedRemoval = rule{"ksk-removal", Error, "RFC 7583 section 3.3.4.2"}
	replayRemove   = rule{"replay-safe-removal", Warning, replayDraft}
	removeHoldDown = rule{"remove-hold-down", Warning, "RFC 5011 section 6.2"}
	neverRevoked   = rule{"never-revoked", Warning, "RFC 5011 section 4"}
)

const (
	replayDraft = "draft-ietf-dnsop-rfc5011-security-considerations"
	// holdDown is both hold-down times of RFC 5011 section 2.4.
	holdDown = 30 * input.Day
)

// queryInterval is RFC 7583's modifiedQueryInterval: the longest time between two probes by one resolver.
func queryInterval(ttl int64) int64 { return max(input.Hour, min(15*input.Day, ttl/2)) }

// switches checks each step that drops a signer. Only then must resolvers trust
// another key: a new key may sign beside a trusted one from its first day.
func (c *checker) switches() {
	for i, step := range c.plan.Steps {
		remaining := c.states[i+1].Signers
		if c.timeline.Named(c.states[i].Signers...)&^c.timeline.Named(remaining...) == 0 {
			continue
		}
		if len(remaining) == 0 {
			c.report(noAnchorLeft, step.At, "Only revoked keys sign the set, so resolvers that see it "+
				"delete their trust point and stop validating. Sign with a trusted key first")
			continue
		}
		key, since := c.oldest(remaining, i)
		if since == keyset.Always {
			continue
		}
		published := gap{key, since, step.At, "Resolvers must trust %s when it has been published for %s"}
		c.require(prePublication, published, c.trustWait(since),
			"for propagation, the add hold-down and a probe before and after it")
		c.require(replayAdd, published, c.replayWait(since)+c.addHoldDown(since),
			"to outlast an attacker who replays the previous key set until its signature expires")
	}
}

// oldest returns the key that has been published longest at the given step, and since when.
func (c *checker) oldest(keys []string, step int) (oldest string, since int64) {
	since = keyset.Never
	for _, key := range keys {
		if from := c.publishedSince(key, step); from < since {
			oldest, since = key, from
		}
	}
	return oldest, since
}

// publishedSince returns when the key's hold-down began, as of the given step.
// A key that was trusted stays so. A hold-down that is still running restarts if the key is
// removed, or if every key that signed its first set is revoked (RFC 5011 section 2.2).
func (c *checker) publishedSince(key string, step int) int64 {
	since := c.timeline.Keys[slices.Index(c.plan.KeyNames(), key)].PublishedSince
	vouchers := c.timeline.InitialSigners
	for i, s := range c.plan.Steps[:step+1] {
		vouchers &^= c.timeline.Named(s.Revoke...) | c.timeline.Named(key)
		running := since != keyset.Never && s.At < since+c.trustWait(since)
		switch {
		case running && slices.Contains(s.Remove, key):
			since = keyset.Never
		case since == keyset.Never && slices.Contains(s.Publish, key),
			running && vouchers == 0 && len(s.Revoke) > 0 && i < step:
			since, vouchers = s.At, c.timeline.Named(c.states[i+1].Signers...)
		}
	}
	return since
}

// trustWait is the time from a key's publication until every resolver that keeps probing trusts it.
func (c *checker) trustWait(published int64) int64 {
	cached := c.cachedTTL(published - 1)
	holdDownEnd := queryInterval(cached) + c.addHoldDown(published)
	return c.plan.Propagation() + max(holdDownEnd+queryInterval(c.cachedTTL(published+holdDownEnd)), cached)
}

// addHoldDown is that of RFC 5011 section 2.4.1, which a very long TTL extends.
func (c *checker) addHoldDown(published int64) int64 {
	return max(holdDown, c.states[c.timeline.PhaseAt(published)].TTL)
}

// replayWait is the time in which a replayed set can hide a change, and two probes more.
// It counts a whole signature life, so it holds however recently the previous set was signed.
func (c *checker) replayWait(changed int64) int64 {
	validity := c.plan.Zone.SignatureValidity
	return max(validity, c.plan.Propagation()) + 2*queryInterval(min(validity, c.cachedTTL(changed)))
}

// retirements checks each key that leaves the set.
func (c *checker) retirements() {
	revokedAt := map[string]int64{}
	for i, step := range c.plan.Steps {
		for _, key := range step.Revoke {
			if !slices.Contains(c.states[i].Revoked, key) {
				revokedAt[key] = step.At
			}
		}
		for _, key := range step.Remove {
			if since, revoked := revokedAt[key]; revoked {
				c.removal(gap{key, since, step.At, "%s is removed %s after it is revoked"})
			} else if c.abandoned(key, i) {
				c.report(neverRevoked, step.At, "%s leaves the set and is never revoked, so resolvers may trust it for good. "+
					"Revoke it before you remove it", key)
			}
		}
	}
}

func (c *checker) removal(revoked gap) {
	c.require(revokedRemoval, revoked, c.plan.Propagation()+queryInterval(c.cachedTTL(revoked.from-1)),
		"for propagation and one probe by every resolver")
	c.require(replayRemove, revoked, c.replayWait(revoked.from), "to outlast an attacker who hides the revocation by replay")
	c.require(removeHoldDown, revoked, holdDown, "to cover the remove hold-down")
}

// abandoned reports whether a key that the given step removes may be trusted, and never returns.
func (c *checker) abandoned(key string, step int) bool {
	returns := slices.ContainsFunc(c.plan.Steps[step:], func(s plan.Step) bool { return slices.Contains(s.Publish, key) })
	return !returns && c.publishedSince(key, step-1)+holdDown <= c.plan.Steps[step].At
}
