package report

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

const (
	curvePoints = 48
	// MaxGroups is the most groups that a phase lists.
	MaxGroups = 50
)

// Frame is what is known of a phase's report before any resolver is simulated.
type Frame struct {
	plan     *plan.Plan
	timeline *keyset.Timeline
	phase    keyset.Phase
	// samples holds the seconds of the curve, among them limitAt.
	samples []int64
	limitAt int64
}

// NewFrame returns the frame of one phase.
func NewFrame(p *plan.Plan, t *keyset.Timeline, phase int) *Frame {
	f := &Frame{plan: p, timeline: t, phase: t.Phases[phase]}
	from, length := f.phase.From, max(f.phase.To-f.phase.From-1, 0)
	for i := range int64(curvePoints + 1) {
		f.samples = append(f.samples, from+length*i*i/(curvePoints*curvePoints))
	}
	if p.Limits != nil {
		f.limitAt = from + min(p.Limits.After, length)
		f.samples = append(f.samples, f.limitAt)
	}
	slices.Sort(f.samples)
	f.samples = slices.Compact(f.samples)
	return f
}

// sampleFrom returns the index of the first sample at or after a second.
func (f *Frame) sampleFrom(second int64) int {
	i, _ := slices.BinarySearch(f.samples, second)
	return i
}

// FailsAtLimit reports whether one of the failures covers the moment at which the plan's limit is tested.
func (f *Frame) FailsAtLimit(failures []keyset.Span) bool {
	inside, _ := keyset.Within(failures, f.limitAt)
	return inside
}

// Time returns the date of a second of the plan.
func (f *Frame) Time(second int64) time.Time { return f.plan.Time(second) }

// Blank returns the phase's report before any result has arrived.
func (f *Frame) Blank(resolvers, users int64) Phase {
	p := f.empty()
	p.Unknown, p.UsersUnknown = resolvers, users
	p.UnknownCauses[verdict.NotComputed.String()] = resolvers
	return p
}

func (f *Frame) empty() Phase {
	p := Phase{
		Step: f.phase.Step, From: f.Time(f.phase.From), To: f.Time(f.phase.To), Decision: Undecided,
		Causes: map[string]int64{}, UsersByCause: map[string]int64{}, UnknownCauses: map[string]int64{},
		Risks: map[string]int64{}, Trusting: map[string]int64{},
		Durations: map[string]Duration{}, Groups: []Group{}, Sites: []Site{}, Curve: []Point{},
	}
	first := f.timeline.SetAt(min(f.phase.From, f.phase.To-1))
	for _, set := range f.timeline.Sets[first : f.timeline.SetAt(f.phase.To-1)+1] {
		p.ResponseBytes = max(p.ResponseBytes, set.Bytes)
	}
	return p
}

// Complete returns the phase's report from the tally of every resolver. The caller adds the digest and the sites.
func (f *Frame) Complete(t *Tally, groupNames []string) Phase {
	p := f.empty()
	p.Complete = true
	for index, part := range t.Groups {
		group := Group{Name: groupNames[index], Counts: part.Counts, Causes: map[string]int64{}, Durations: map[string]Duration{}}
		for i, duration := range part.Durations {
			if cause := verdict.Cause(i).String(); duration.Seconds > 0 {
				group.Durations[cause], p.Durations[cause] = duration, p.Durations[cause].plus(duration)
			}
		}
		name(group.Causes, part.Causes[:], verdict.Cause.IsFailure)
		name(p.Causes, part.Causes[:], verdict.Cause.IsFailure)
		name(p.UnknownCauses, part.Causes[:], verdict.Cause.IsUnknown)
		p.add(part.Counts)
		p.Groups = append(p.Groups, group)
	}
	slices.SortFunc(p.Groups, byHarm)
	p.Groups = p.Groups[:min(len(p.Groups), MaxGroups)]
	name(p.UsersByCause, t.UsersByCause[:], verdict.Cause.IsFailure)
	name(p.Risks, t.Risks[:], verdict.Cause.IsFailure)
	for i, key := range f.timeline.Keys {
		if t.Trusting[i] > 0 {
			p.Trusting[key.Name] = t.Trusting[i]
		}
	}

	var point Point
	for i, second := range f.samples {
		point = Point{f.Time(second), point.Resolvers + t.Resolvers[i], point.Users + t.FailingUsers[i]}
		p.Curve = append(p.Curve, point)
	}
	if f.plan.Limits != nil {
		f.decide(&p, t)
	}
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

func byHarm(a, b Group) int {
	return cmp.Or(
		cmp.Compare(b.UsersFailing, a.UsersFailing), cmp.Compare(b.Fails, a.Fails),
		cmp.Compare(b.UsersAtRisk, a.UsersAtRisk), cmp.Compare(b.AtRisk, a.AtRisk),
		cmp.Compare(b.UsersUnknown, a.UsersUnknown), cmp.Compare(a.Name, b.Name))
}

func (f *Frame) decide(p *Phase, t *Tally) {
	high, low := bits.Mul64(uint64(t.Users), uint64(f.plan.Limits.UsersFailingPPB))
	allowed, _ := bits.Div64(high, low, uint64(input.Whole))
	point := p.Curve[f.sampleFrom(f.limitAt)]
	p.Limit = &Limit{At: point.At, UsersAllowed: int64(allowed), UsersFailing: point.Users, UsersUnknown: p.UsersUnknown + t.UsersInDoubt}
	switch {
	case p.Limit.UsersFailing > p.Limit.UsersAllowed:
		p.Decision = NoGo
	case p.Limit.UsersFailing+p.Limit.UsersUnknown <= p.Limit.UsersAllowed:
		p.Decision = Go
	}
}
