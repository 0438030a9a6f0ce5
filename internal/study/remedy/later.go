package remedy

import (
	"context"
	"slices"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// mostProbes spreads the first pass of a search over two years, four weeks apart.
const mostProbes = 27

// helpedByTime holds the causes that a later change of signers may take away.
var helpedByTime = append([]verdict.Cause{verdict.ReadOnlyState}, wantOfKey...)

// A move shifts the steps from first up to end by some days: later if direction is 1, and earlier if it is -1.
type move struct{ first, end, direction, days int }

// delayOf returns the move that delays a step and all after it.
func delayOf(p *plan.Plan, step, days int) move { return move{step, len(p.Steps), 1, days} }

// of returns a plan with the move made. The plan's end follows its last step, but never comes closer.
func (m move) of(p *plan.Plan) *plan.Plan {
	q, shift := *p, int64(m.direction*m.days)*input.Day
	q.Steps = slices.Clone(p.Steps)
	for i := m.first; i < m.end; i++ {
		q.Steps[i].At += shift
	}
	if m.end == len(p.Steps) {
		q.End += max(shift, 0)
	}
	return &q
}

// An era is the phases from a step that changes the keys up to the next such step.
// The baseline's era has the first step -1, and the last era ends at len(Steps).
type era struct{ first, next int }

func eraOf(p *plan.Plan, phase int) era {
	changesKeys := func(s plan.Step) bool { return len(s.Publish)+len(s.Sign)+len(s.Revoke)+len(s.Remove) > 0 }
	e := era{phase - 1, phase}
	for e.first >= 0 && !changesKeys(p.Steps[e.first]) {
		e.first--
	}
	for e.next < len(p.Steps) && !changesKeys(p.Steps[e.next]) {
		e.next++
	}
	return e
}

// goThrough reports whether every phase up to and including one is a go.
func (t *trial) goThrough(phase int) bool { return t != nil && (t.isGo() || t.blocked() > phase) }

// keepsRules reports whether a plan is valid, and breaks no timing rule up to and including a phase.
func (s *search) keepsRules(p *plan.Plan, phase int) bool {
	if !s.allows(p) {
		return false
	}
	result, err := check.Plan(p)
	return err == nil && !slices.ContainsFunc(result.Findings, func(f check.Finding) bool {
		of := p.StepIndex(f.Step) + 1
		return f.Severity == check.Error && of >= s.past && of <= phase
	})
}

// eraByEra has mend make a go of the first era that is not one, until all are or it returns nil.
// It goes through the plan twice at most: a play may fault an era that a screen had passed.
func eraByEra(t *trial, mend func(*trial, era) (*trial, error)) (_ *trial, err error) {
	for left := 2 * len(t.Phases); err == nil && t != nil && !t.isGo(); left-- {
		if left == 0 {
			return nil, nil
		}
		t, err = mend(t, eraOf(t.plan, t.blocked()))
	}
	return t, err
}

// earliestDelay delays each step that is in trouble as little as it can, and the later steps with it.
// If that leaves a later era beyond help, it tries one longer delay for the whole rest of the plan.
func (s *search) earliestDelay(ctx context.Context, from *trial) (*trial, error) {
	delay := func(t *trial, through int) (*trial, error) {
		for _, step := range s.stepsToDelay(t) {
			if found, err := s.delay(ctx, t, step, through); found != nil || err != nil {
				return found, err
			}
		}
		return nil, nil
	}
	found, err := eraByEra(from, func(t *trial, e era) (*trial, error) { return delay(t, e.next) })
	if found != nil || err != nil {
		return found, err
	}
	s.cutShort = false
	return delay(from, len(from.plan.Steps))
}

// stepsToDelay returns those whose delay might help the first phase that is not a go: the step that
// begins its era, the last change of signers, and the step that ends it before resolvers have recovered.
func (s *search) stepsToDelay(t *trial) []int {
	blocked := t.blocked()
	steps := []int{eraOf(t.plan, blocked).first}
	if len(t.Phases[blocked].CheckErrors) > 0 {
		steps = []int{blocked - 1}
	}
	for i := blocked - 1; i >= 0 && hasCause(t.Phases[blocked], helpedByTime); i-- {
		if len(t.plan.Steps[i].Sign) > 0 {
			steps = append(steps, i)
			break
		}
	}
	limit := t.Phases[blocked].Limit
	if limit != nil && limit.Rule == report.RuleLastMinute && blocked < len(t.plan.Steps) {
		steps = append(steps, blocked)
	}
	return slices.DeleteFunc(slices.Compact(steps), func(step int) bool { return step < s.fixed })
}

// daysToKeepRules returns the shortest delay of a step and all after it, from least days on, that
// keeps the rules through a phase.
func (s *search) daysToKeepRules(p *plan.Plan, step, through, least int) (days int, ok bool) {
	count := longestDelayOf(p) + 1 - least
	i, _ := sweep.Earliest(count, count/7+2, func(i int) (bool, error) {
		return s.keepsRules(delayOf(p, step, least+i).of(p), through), nil
	})
	return least + i, i < count
}

// longestDelayOf is in days.
func longestDelayOf(p *plan.Plan) int {
	return int(min(2*input.Year, plan.MaxLength-p.End) / input.Day)
}

// delay finds the fewest days by which a step and all after it must wait, for a go up to and including a phase.
func (s *search) delay(ctx context.Context, from *trial, step, through int) (*trial, error) {
	least, ok := s.daysToKeepRules(from.plan, step, through, 1)
	if !ok {
		return nil, nil
	}
	longest := delayOf(from.plan, step, longestDelayOf(from.plan))
	probes := min(s.allowance/2, mostProbes)
	if s.onlyOverload && s.oneIn == 0 { // Each date has to be played in full.
		probes = fewestRehearsals / 2
	}
	return s.shortestMove(ctx, from, longest, least, through, probes)
}

// shortestMove tries a move with from least days up to its own, for a go up to and including a phase.
func (s *search) shortestMove(
	ctx context.Context, from *trial, m move, least, through, probes int,
) (found *trial, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	try := func(ctx context.Context, s *search, i int) (*trial, error) {
		p := move{m.first, m.end, m.direction, least + i}.of(from.plan)
		if !s.keepsRules(p, through) {
			return nil, ctx.Err()
		}
		return s.tryDates(ctx, from, p, through)
	}
	count, threads := m.days+1-least, threadsFor(s.run.Resolvers/max(s.oneIn, 1))
	passed, begun := map[int]bool{}, map[int]bool{}
	_, err = sweep.Earliest(count, probes, func(i int) (bool, error) {
		for _, next := range likelyNext(count, probes, passed, found != nil) {
			begun[next] = begun[next] ||
				s.foresee(ctx, threads, func(ctx context.Context, f *search) { _, _ = try(ctx, f, next) })
		}
		t, err := try(ctx, s, i)
		passed[i] = t.goThrough(through)
		if passed[i] {
			found = t
		}
		return passed[i], err
	})
	return found, err
}

// likelyNext returns the dates that sweep.Earliest may ask about after the one at hand: the next few of its walk, or
// one on each side once it is halving.
func likelyNext(count, probes int, passed map[int]bool, halving bool) []int {
	after := func(answer bool, most int) []int {
		var asked []int
		_, _ = sweep.Earliest(count, probes, func(i int) (bool, error) {
			if known, ok := passed[i]; ok {
				return known, nil
			}
			asked = append(asked, i)
			return answer, nil
		})
		return asked[1:min(1+most, len(asked))]
	}
	if halving {
		return append(after(false, 1), after(true, 1)...)
	}
	const few = 6
	return after(false, few)
}
