package check

import "halvard.example/rollcall/internal/base/input"

// EndsTooSoon is the Rule of a plan that ends before its last change has reached every cache.
const EndsTooSoon = "ends-too-soon"

// endsTooSoon is no fault of the rollover, so it is not an Error. But it keeps a rehearsal from showing a go.
var endsTooSoon = rule{EndsTooSoon, Warning, "RFC 7583 section 3.3"}

// BarsGo reports whether the finding leaves its phase undecided at best.
func (f Finding) BarsGo() bool { return f.Severity == Error || f.Rule == endsTooSoon.name }

// ending checks that the plan lasts until its last change has reached every cache.
// Until then some resolvers live on the set before it, and a rehearsal cannot show what it does to them.
func (c *checker) ending() {
	for phase := len(c.states) - 1; phase > 0; phase-- {
		if c.states[phase].SameZone(c.states[phase-1]) {
			continue
		}
		step := c.plan.Steps[phase-1]
		needed := c.plan.Propagation() + c.cachedTTL(step.At-1)
		if planned := c.plan.End - step.At; planned < needed {
			finding := c.report(endsTooSoon, c.plan.End-1,
				"The plan ends %s after %s. It takes %s for propagation and the key set's TTL, so give a later end",
				input.FormatDuration(planned), step.ID, input.FormatDuration(needed))
			finding.At, finding.Earliest = c.plan.Time(c.plan.End), new(c.plan.Time(step.At+needed))
		}
		return
	}
}
