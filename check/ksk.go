package check

import (
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/rfc5011"
)

var (
	prePublication  = rule{"ksk-pre-publication", Error, "RFC 7583 section 3.3.4.1"}
	replayAdd       = rule{"replay-safe-add", Warning, replayDraft}
	noAnchorLeft    = rule{"trust-point-deletion", Error, "RFC 5011 section 5"}
	earlyRevocation = rule{"revoke-before-dead", Warning, "RFC 7583 section 3.3.4.2"}
	overtaken       = rule{"revoke-before-propagation", Error, "RFC 5011 section 2.1"}
	revokedRemoval  = rule{"ksk-removal", Error, "RFC 7583 section 3.3.4.2"}
	replayRemove    = rule{"replay-safe-removal", Warning, replayDraft}
	removeHoldDown  = rule{"remove-hold-down", Warning, "RFC 5011 section 6.2"}
	neverRevoked    = rule{"never-revoked", Warning, "RFC 5011 section 4"}
)

const replayDraft = "draft-ietf-dnsop-rfc5011-security-considerations"

// switches checks each step that drops a signer. Only then must resolvers trust
// another key: a new key may sign beside a trusted one from its first day.
func (c *checker) switches() {
	for i, step := range c.plan.Steps {
		remaining := c.signers(i + 1)
		if remaining == 0 && c.signers(i) != 0 {
			c.report(noAnchorLeft, step.At, "Only revoked keys sign the set, so resolvers that see it "+
				"delete their trust point and stop validating. Sign with a trusted key first")
			continue
		}
		var checked []int
		for k, key := range c.timeline.Keys {
			if (c.signers(i)&^remaining)&(1<<k) == 0 {
				continue
			}
			// Each algorithm that goes on signing has a rollover of its own (RFC 7583 section 5).
			successors := remaining & c.ofAlgorithm(key.Algorithm)
			if successors == 0 || !c.standing[i][k].mayBeTrusted(step.At) {
				successors = remaining
			}
			later := c.puttingOff(i)
			if successor, s := later.firstTrusted(successors, i); !slices.Contains(checked, successor) {
				checked = append(checked, successor)
				c.takeOver(c.timeline.Keys[successor].Name, s, step.At, later)
			}
		}
	}
}

// puttingOff returns a checker for which the TTL stays as it is before a step, since a new one moves with its step.
func (c *checker) puttingOff(step int) *checker {
	later := &checker{plan: c.plan, timeline: c.timeline, states: slices.Clone(c.states)}
	for i := step + 1; i < len(later.states); i++ {
		later.states[i].TTL = c.states[step].TTL
	}
	later.standing = later.standings()
	return later
}

// firstTrusted returns the key that would be trusted first if the given step were put off, and its standing.
func (c *checker) firstTrusted(keys keyset.Keys, step int) (first int, best standing) {
	first, at := -1, c.plan.Steps[step].At
	for k, s := range c.standing[step] {
		if keys&(1<<k) == 0 {
			continue
		}
		if s.vouched == keyset.Never {
			s.published, s.vouched = min(s.published, at), at
			if later, _ := c.firstVouched(c.standing[step], k, step); later != keyset.Never {
				s.vouched = max(at, later)
			}
			s.trusted = s.vouched + c.trustWait(s.vouched)
		}
		if first < 0 || s.trusted < best.trusted {
			first, best = k, s
		}
	}
	return first, best
}

func (c *checker) takeOver(key string, s standing, at int64, later *checker) {
	if s.trusted == keyset.Always {
		return
	}
	purpose := "for propagation, the add hold-down and a probe before and after it"
	if s.vouched > s.published {
		purpose += ". The hold-down counts from " + c.plan.Date(s.vouched) +
			", since it needs a signer that resolvers trust and that is not revoked meanwhile"
	}
	published := gap{key, s.published, at, "Resolvers must trust %s when it has been published for %s"}
	first := len(c.Findings)
	c.require(prePublication, published, s.trusted-s.published, purpose)
	c.require(replayAdd, published, s.vouched-s.published+later.replayWait(s.vouched)+later.addHoldDown(s.vouched),
		"to outlast an attacker who replays the previous key set until its signature expires")
	for i := first; i < len(c.Findings) && s.published == at; i++ {
		c.Findings[i].Earliest = nil // The publication would move with the step.
	}
}

// replayWait is the time in which a replayed set can hide a change, and two probes more.
// It counts a whole signature life, so it holds however recently the previous set was signed.
func (c *checker) replayWait(changed int64) int64 {
	validity := c.plan.Zone.SignatureValidity
	return max(validity, c.propagation(changed)) + 2*probeGap(min(validity, c.cachedTTL(changed)))
}

// retirements checks each key that is revoked or leaves the set.
func (c *checker) retirements() {
	revokedAt := map[string]int64{}
	for i, step := range c.plan.Steps {
		for _, key := range step.Revoke {
			if !slices.Contains(c.states[i].Revoked, key) {
				revokedAt[key] = step.At
				c.revocation(key, i)
				c.overtaking(key, i)
			}
		}
		for _, key := range step.Remove {
			if since, revoked := revokedAt[key]; revoked {
				c.removal(gap{key, since, step.At, "%s is removed %s after it is revoked"})
			} else if c.abandoned(key, i) {
				c.report(neverRevoked, step.At,
					"%s leaves the set and is never revoked, so resolvers may trust it for good. "+
						"Revoke it before you remove it", key)
			}
		}
	}
}

// revocation checks that no cache still holds a set which the key signed without any of its successors.
func (c *checker) revocation(key string, step int) {
	successors := c.signers(step + 1)
	for phase := step; phase >= 0 && successors != 0; phase-- {
		if signers := c.signers(phase); signers&c.timeline.Named(key) != 0 && signers&successors == 0 {
			replaced := c.timeline.Phases[phase].To
			c.require(earlyRevocation, gap{
				key, replaced, c.plan.Steps[step].At, "%s is revoked %s after another key takes over",
			},
				c.propagation(replaced)+c.cachedTTL(replaced-1),
				"for the sets that only it signed to leave the caches")
			return
		}
	}
}

// overtaking checks that no site still serves a set which rests on the key, once another serves its revocation.
func (c *checker) overtaking(key string, step int) {
	at := c.plan.Steps[step].At
	seen, _ := c.timeline.Spread(at)
	var usable keyset.Keys
	for k, s := range c.standing[step] {
		if s.trusted <= at {
			usable |= 1 << k
		}
	}
	usable &^= c.timeline.Named(c.plan.Steps[step].Revoke...)
	if c.signers(step+1)&usable == 0 {
		return // A graver finding says it all.
	}
	for phase := step; phase >= 0; phase-- {
		replaced := c.timeline.Phases[phase].To
		_, served := c.timeline.Spread(replaced)
		if served <= seen {
			return
		}
		signers := c.signers(phase) &^ c.timeline.Named(c.states[step].Revoked...)
		if signers&c.timeline.Named(key) != 0 && signers&usable == 0 {
			finding := c.report(overtaken, at, "%s is revoked while the slowest site, which is %s behind the fastest, "+
				"serves a set that no other trusted key signs. Resolvers that have seen the revocation reject that set",
				key, input.FormatDuration(served-replaced-(seen-at)))
			finding.Earliest = new(c.plan.Time(at + served - seen))
			return
		}
	}
}

func (c *checker) removal(revoked gap) {
	c.require(revokedRemoval, revoked, c.noticeWait(revoked.from), "for propagation and one probe by every resolver")
	c.require(replayRemove, revoked, c.replayWait(revoked.from),
		"to outlast an attacker who hides the revocation by replay")
	c.require(removeHoldDown, revoked, rfc5011.HoldDown, "to cover the remove hold-down")
}

// abandoned reports whether a key that the given step removes may be trusted, and never returns.
func (c *checker) abandoned(key string, step int) bool {
	returns := slices.ContainsFunc(c.plan.Steps[step:], func(s plan.Step) bool {
		return slices.Contains(s.Publish, key)
	})
	return !returns && c.standing[step][slices.Index(c.plan.KeyNames(), key)].mayBeTrusted(c.plan.Steps[step].At)
}
