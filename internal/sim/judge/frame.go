// Package judge sums the records of a phase, holds them to the plan's limits, and writes the phase's report.
package judge

import (
	"cmp"
	"slices"
	"time"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// Frame is what is known of a phase's report before any resolver is simulated.
type Frame struct {
	plan     *plan.Plan
	timeline *keyset.Timeline
	phase    keyset.Phase
	// origin is the start of the clock minute in which the phase begins.
	origin int64

	limits *plan.Limits
	// graceEnd is the start of the clock minute in which the grace ends.
	graceEnd    int64
	excepted    verdict.CauseSet
	checkErrors []string
}

// NewFrames returns the frame of each phase of a plan, given its timeline.
func NewFrames(p *plan.Plan, t *keyset.Timeline) ([]*Frame, error) {
	checked, err := check.Plan(p)
	if err != nil {
		return nil, err
	}
	frames := make([]*Frame, len(t.Phases))
	for i, phase := range t.Phases {
		f := &Frame{plan: p, timeline: t, phase: phase, limits: p.Limits, graceEnd: p.GraceEnd(i)}
		f.origin = phase.From - int64(p.Time(phase.From).Second())
		f.graceEnd -= int64(p.Time(f.graceEnd).Second())
		for cause := range verdict.Causes {
			if p.Limits != nil && slices.Contains(p.Limits.Except, cause.String()) {
				f.excepted |= verdict.SetOf(cause)
			}
		}
		for _, finding := range checked.Findings {
			if finding.BarsGo() && finding.Step == phase.Step && !slices.Contains(f.checkErrors, finding.Rule) {
				f.checkErrors = append(f.checkErrors, finding.Rule)
			}
		}
		frames[i] = f
	}
	return frames, nil
}

// CheckErrors names the rules of package check that the plan breaks in the phase.
// Unlike all else that decides the phase, they may depend on any later step.
func (f *Frame) CheckErrors() []string { return f.checkErrors }

func (f *Frame) minuteOf(second int64) int64 { return (second - f.origin) / input.Minute }

// minuteStart returns the first second of one of the phase's minutes. The first and the last may be short.
func (f *Frame) minuteStart(minute int64) int64 {
	return min(max(f.origin+minute*input.Minute, f.phase.From), f.phase.To)
}

// Time returns the date of a second of the plan.
func (f *Frame) Time(second int64) time.Time { return f.plan.Time(second) }

// Blank returns the phase's report before any result has arrived.
func (f *Frame) Blank(resolvers, users int64) report.Phase {
	p := f.empty()
	p.Unknown, p.UsersUnknown = resolvers, users
	p.UnknownCauses[verdict.NotComputed.String()] = resolvers
	return p
}

func (f *Frame) empty() report.Phase {
	p := report.Phase{
		Step: f.phase.Step, From: f.Time(f.phase.From), To: f.Time(f.phase.To), Decision: report.Undecided,
		CheckErrors: f.checkErrors,
		Causes:      map[string]int64{}, UsersByCause: map[string]int64{}, UnknownCauses: map[string]int64{},
		Risks: map[string]int64{}, Trusting: map[string]int64{},
		Durations: map[string]report.Duration{}, Groups: []report.Group{}, Sites: []report.Site{},
		Curve: []report.Point{},
	}
	first := f.timeline.SetAt(min(f.phase.From, f.phase.To-1))
	for _, set := range f.timeline.Sets[first : f.timeline.SetAt(f.phase.To-1)+1] {
		p.ResponseBytes = max(p.ResponseBytes, set.Bytes)
	}
	return p
}

// Complete returns the phase's report from the tally of every resolver. The caller adds the digest and the sites.
func (f *Frame) Complete(t *Tally, groupNames []string) report.Phase {
	t.changes.settle()
	p := f.empty()
	p.Complete = true
	for index, part := range t.Groups {
		group := report.Group{
			Name: groupNames[index], Counts: part.Counts, Causes: map[string]int64{},
			Durations: map[string]report.Duration{},
		}
		for _, c := range part.causes {
			cause := c.cause.String()
			if c.duration.Seconds > 0 {
				group.Durations[cause], p.Durations[cause] = c.duration, addDurations(p.Durations[cause], c.duration)
			}
			if c.cause.IsFailure() {
				group.Causes[cause], p.Causes[cause] = c.resolvers, p.Causes[cause]+c.resolvers
			}
			if c.cause.IsUnknown() {
				p.UnknownCauses[cause] += c.resolvers
			}
		}
		addCounts(&p.Counts, part.Counts)
		p.Groups = append(p.Groups, group)
	}
	slices.SortFunc(p.Groups, byHarm)
	p.Groups = slices.Clone(p.Groups[:min(len(p.Groups), report.MaxGroups)]) // A copy lets the rest be collected.
	name(p.UsersByCause, t.UsersByCause[:], verdict.Cause.IsFailure)
	name(p.Risks, t.Risks[:], verdict.Cause.IsFailure)
	for i, key := range f.timeline.Keys {
		if t.Trusting[i] > 0 {
			p.Trusting[key.Name] = t.Trusting[i]
		}
	}
	if t.Users <= MaxUsers {
		f.judge(&p, t)
	}
	f.judgeExposure(&p, t)
	return p
}

// name adds the counts of some causes to a map by their names.
func name(named map[string]int64, counts []int64, wanted func(verdict.Cause) bool) {
	for i, n := range counts {
		if cause := verdict.Cause(i); n > 0 && wanted(cause) {
			named[cause.String()] += n
		}
	}
}

func byHarm(a, b report.Group) int {
	return cmp.Or(
		cmp.Compare(b.UsersFailing, a.UsersFailing), cmp.Compare(b.Fails, a.Fails),
		cmp.Compare(b.UsersAtRisk, a.UsersAtRisk), cmp.Compare(b.AtRisk, a.AtRisk),
		cmp.Compare(b.UsersUnknown, a.UsersUnknown), cmp.Compare(a.Name, b.Name))
}
