// Package check judges a plan by the timing rules of RFC 7583 and RFC 5011,
// and by the size of its responses. It needs no population.
package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// Severity is Error for a broken RFC rule and Warning for advice.
type Severity string

// The severities.
const (
	Error   Severity = "error"
	Warning Severity = "warning"
)

// Result is the judgement of one plan.
type Result struct {
	// OK is set if no finding is an Error.
	OK bool `json:"ok"`
	// Findings has the errors first, each severity in order of time.
	Findings []Finding `json:"findings"`
	// Waits shows how each waiting rule applies, whether or not it is kept.
	Waits     []Wait     `json:"waits"`
	Responses []Response `json:"responses"`
}

// Finding is one place where the plan breaks a rule.
type Finding struct {
	Rule string `json:"rule"`
	// Step is the step at fault, or the one in whose phase the trouble begins.
	Step     string    `json:"step"`
	Severity Severity  `json:"severity"`
	Message  string    `json:"message"`
	Source   string    `json:"source"`
	At       time.Time `json:"at"`
	// Earliest is the first time that would keep the rule, or nil if waiting does not help.
	Earliest *time.Time `json:"earliest"`
}

// Wait is the time that a rule demands between two events, and the time that the plan leaves.
type Wait struct {
	Rule           string   `json:"rule"`
	Step           string   `json:"step"`
	Severity       Severity `json:"severity"`
	Key            string   `json:"key"`
	NeededSeconds  int64    `json:"needed_seconds"`
	PlannedSeconds int64    `json:"planned_seconds"`
}

// Count returns the number of findings of one severity.
func (r *Result) Count(severity Severity) (count int) {
	for _, finding := range r.Findings {
		if finding.Severity == severity {
			count++
		}
	}
	return count
}

// Plan applies every rule to the plan as it is meant to go. The faults of
// the signer and of sites are there to be rehearsed, and break no rule. They may only call for a later end.
func Plan(p *plan.Plan) (*Result, error) {
	zone := p.Zone
	rehearsed, err := keyset.Build(p)
	if err != nil {
		return nil, err
	}
	timeline := rehearsed
	if len(zone.Faults) > 0 {
		p = new(*p)
		p.Zone.Faults = nil
		timeline, err = keyset.Build(p)
		if err != nil {
			return nil, err
		}
	}
	c := &checker{
		plan: p, timeline: timeline, states: p.States(), Result: Result{Findings: []Finding{}, Waits: []Wait{}},
	}
	c.standing = c.standings()
	c.switches()
	c.retirements()
	c.thefts()
	c.zoneKeyRolls()
	c.algorithms()
	c.newAlgorithms()
	c.signatures()
	c.sizes()
	c.denials()
	c.keySizes()
	c.keyTags()
	c.ending(zone, rehearsed)
	slices.SortStableFunc(c.Findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Severity, b.Severity), a.At.Compare(b.At)) // "error" sorts before "warning"
	})
	c.OK = c.Count(Error) == 0
	return &c.Result, nil
}

type checker struct {
	Result
	plan     *plan.Plan
	timeline *keyset.Timeline
	// states has one element for each phase, so states[i] comes just before step i.
	states []plan.State
	// standing has each key's at the end of each phase.
	standing [][]standing
}

// A rule has a name that scripts can rely on, and the source that findings cite.
type rule struct {
	name     string
	severity Severity
	source   string
}

func (c *checker) report(r rule, at int64, format string, args ...any) *Finding {
	c.Findings = append(c.Findings, Finding{
		Rule: r.name, Step: c.stepAt(at), Severity: r.severity, At: c.plan.Time(at),
		Message: fmt.Sprintf(format, args...) + ".", Source: r.source,
	})
	return &c.Findings[len(c.Findings)-1]
}

// A gap is the time between two events. Its story has a verb for the key and one for the length.
type gap struct {
	key      string
	from, to int64
	story    string
}

// require reports a gap that is shorter than needed, and says what the time is for.
func (c *checker) require(r rule, g gap, needed int64, purpose string) {
	planned := g.to - g.from
	c.Waits = append(c.Waits, Wait{
		Rule: r.name, Step: c.stepAt(g.to), Severity: r.severity, Key: g.key, NeededSeconds: needed,
		PlannedSeconds: planned,
	})
	if planned < needed {
		story := fmt.Sprintf(g.story, g.key, input.FormatDuration(planned))
		finding := c.report(r, g.to, "%s. It takes %s %s", story, input.FormatDuration(needed), purpose)
		finding.Earliest = new(c.plan.Time(g.from + needed))
	}
}

func (c *checker) stepAt(at int64) string { return c.timeline.Phases[c.timeline.PhaseAt(at)].Step }

// propagation is the time that what is signed at a moment takes to the slowest site.
func (c *checker) propagation(signed int64) int64 { return c.timeline.ReachesAll(signed) - signed }

// inEachPhase returns the parts of a span. What bars a go belongs to every phase in which it holds.
func (c *checker) inEachPhase(span keyset.Span) (parts []keyset.Span) {
	for _, phase := range c.timeline.Phases {
		if part := (keyset.Span{From: max(span.From, phase.From), To: min(span.To, phase.To)}); part.From < part.To {
			parts = append(parts, part)
		}
	}
	return parts
}

// reportDuring reports a rule that is broken for some time. The format's first verb is for that time.
func (c *checker) reportDuring(r rule, span keyset.Span, format string, args ...any) {
	parts := []keyset.Span{span}
	if r.severity == Error {
		parts = c.inEachPhase(span)
	}
	for _, part := range parts {
		during := "From " + c.plan.Date(part.From) + " to " + c.plan.Date(part.To)
		c.report(r, part.From, format, append([]any{during}, args...)...)
	}
}

// cachedTTL is the longest TTL among the key sets that a cache may hold at the given moment.
func (c *checker) cachedTTL(at int64) int64 { return c.longestTTL(at, at) }

// longestTTL is cachedTTL for any moment from one to another.
func (c *checker) longestTTL(from, to int64) int64 {
	current := c.timeline.PhaseAt(to)
	longest := c.states[current].TTL
	for i, phase := range c.timeline.Phases[:current] {
		if ttl := c.states[i].TTL; phase.To+ttl > from {
			longest = max(longest, ttl)
		}
	}
	return longest
}

// A period is a stretch of the plan in which something stays the same.
type period[T comparable] struct {
	keyset.Span
	value T
}

// periods divides the plan wherever valueAt changes, which it may do only with a new set, zone signer or layout.
func periods[T comparable](t *keyset.Timeline, valueAt func(at int64) T) (all []period[T]) {
	moments := []int64{0}
	for _, set := range t.Sets {
		moments = append(moments, set.From)
	}
	for _, key := range t.ZoneKeys {
		moments = append(moments, key.Signing.From, key.Signing.To)
	}
	for _, layout := range t.Layouts {
		moments = append(moments, layout.From)
	}
	slices.Sort(moments)
	for _, at := range slices.Compact(moments) {
		if at < 0 || at >= t.End {
			continue
		}
		value := valueAt(at)
		if last := len(all) - 1; last >= 0 {
			if all[last].value == value {
				continue
			}
			all[last].To = at
		}
		all = append(all, period[T]{keyset.Span{From: at, To: t.End}, value})
	}
	return all
}
