package check

import (
	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/profile"
)

var algorithmUnsupported = rule{"algorithm-unsupported", Warning, "RFC 4035 section 5.2"}

// newAlgorithms warns once of each signing algorithm that no built-in profile verifies.
func (c *checker) newAlgorithms() {
	told := profile.Deployed
	consider := func(algorithm uint8, at int64) {
		if !told.Has(algorithm) {
			told |= 1 << algorithm
			c.report(algorithmUnsupported, max(at, 0), "No built-in profile verifies algorithm %s. "+
				"Give the resolvers that will a profile which lists it in algorithms", dnskey.AlgorithmName(algorithm))
		}
	}
	for i, state := range c.states {
		for _, name := range state.Signers {
			consider(c.plan.Keys[name].Algorithm, c.timeline.Phases[i].From)
		}
	}
	for _, key := range c.timeline.ZoneKeys {
		if key.Signing.From < c.plan.End {
			consider(key.Algorithm, key.Signing.From)
		}
	}
}
