package check

import (
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/rfc5011"
)

var (
	stolenNotRevoked  = rule{"stolen-not-revoked", Warning, "RFC 5011 section 6.4"}
	stolenRevokedLate = rule{"stolen-revoked-late", Warning, "RFC 5011 section 2.2"}
)

// thefts checks each stolen key that resolvers can have learned.
func (c *checker) thefts() {
	for _, step := range c.plan.Steps {
		for _, key := range step.Compromise {
			published := slices.IndexFunc(c.states,
				func(s plan.State) bool { return slices.Contains(s.Published, key) })
			if published >= 0 {
				c.theft(key, max(step.At, c.timeline.Phases[published].From))
			}
		}
	}
}

// theft checks the revocation of a key that a thief can use from some moment on.
func (c *checker) theft(key string, from int64) {
	i := slices.IndexFunc(c.plan.Steps, func(s plan.Step) bool { return slices.Contains(s.Revoke, key) })
	if i < 0 {
		c.report(stolenNotRevoked, from,
			"%s is stolen and never revoked, so resolvers trust it until their owners take it out", key)
	} else if at := c.plan.Steps[i].At; at-from >= rfc5011.HoldDown {
		c.report(stolenRevokedLate, at, "The thief can use %s for %s before it is revoked. That outlasts the "+
			"hold-down, so resolvers could be given an anchor of the thief's own", key, input.FormatDuration(at-from))
	}
}
