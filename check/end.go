package check

import (
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// EndsTooSoon is the Rule of a plan that ends before its last change has reached every cache.
const EndsTooSoon = "ends-too-soon"

// endsTooSoon is no fault of the rollover, so it is not an Error. But it keeps a rehearsal from showing a go.
var endsTooSoon = rule{EndsTooSoon, Warning, "RFC 7583 section 3.3"}

// BarsGo reports whether the finding leaves its phase undecided at best.
func (f Finding) BarsGo() bool { return f.Severity == Error || f.Rule == endsTooSoon.name }

// ending checks that the plan lasts until its last change has reached every cache.
// Until then some resolvers live on the set before it, and a rehearsal cannot show what it does to them.
// Faults can hold a change back, so this rule alone takes the zone and its timeline as they are rehearsed.
func (c *checker) ending(zone plan.Zone, rehearsed *keyset.Timeline) {
	at, change := c.lastChange()
	if change == "" {
		return
	}
	intended := at + c.propagation(at) + c.cachedTTL(at-1)
	met := rehearsed.SoundFrom(zone)(max(intended, olderSetsExpire(zone, rehearsed, at))-1) + 1
	if c.plan.End >= met {
		return
	}
	purpose := "propagation and the key set's TTL"
	if met > intended {
		purpose = "the faults that hide that step to end, and for " + purpose
	}
	finding := c.report(endsTooSoon, c.plan.End-1, "The plan ends %s after %s. It takes %s for %s, so give a later end",
		input.FormatDuration(c.plan.End-at), change, input.FormatDuration(met-at), purpose)
	finding.At, finding.Earliest = c.plan.Time(c.plan.End), new(c.plan.Time(met))
}

// lastChange returns the last step that changes the zone, unless a zone-signing key later makes the key set larger than
// any that has reached every cache.
func (c *checker) lastChange() (at int64, name string) {
	for i, step := range c.plan.Steps {
		if !c.states[i+1].SameZone(c.states[i]) {
			at, name = step.At, step.ID
		}
	}
	met := 0
	for _, p := range periods(c.timeline, c.setSize) {
		if p.value > met && p.From > at {
			at, name = p.From, "a zone-signing key makes the key set larger than before"
		}
		if p.From == 0 || p.To-p.From >= c.propagation(p.From)+c.cachedTTL(p.From-1) {
			met = max(met, p.value)
		}
	}
	return at, name
}

// olderSetsExpire returns when the last set from before a change has left the caches.
func olderSetsExpire(zone plan.Zone, t *keyset.Timeline, changed int64) int64 {
	last := t.SetAt(changed - 1)
	expire := t.Arrival(zone, changed) + t.Sets[last].TTL
	for i, next := range t.Sets[1 : last+1] {
		if t.Sets[i].TTL > next.TTL {
			expire = max(expire, t.Arrival(zone, next.From)+t.Sets[i].TTL)
		}
	}
	return expire
}
