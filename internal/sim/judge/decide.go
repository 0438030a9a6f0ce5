package judge

import (
	"math"
	"math/big"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// MaxUsers is the most users whose seconds in a minute can be added up. A phase with more stays undecided.
const MaxUsers = math.MaxInt64 / (2 * input.Minute)

// A worstSpan is the part of a phase that comes nearest to breaking one rule, or breaks it by the most.
type worstSpan struct {
	rule report.Rule
	// level is the failing share that holds throughout the span. It is lowest in the stretch.
	level   mean
	span    keyset.Span
	stretch stretch
}

// raise keeps the earlier of two with the same level, and the longer if they begin together.
func (r *worstSpan) raise(other *worstSpan) {
	order := other.level.compare(r.level)
	if r.rule == "" || order > 0 || order == 0 && other.span.From <= r.span.From {
		*r = *other
	}
}

// A limitGauge finds the worstSpan for each rule from a phase's stretches, as they pass in order.
type limitGauge struct {
	frame                  *Frame
	peak, sustained, atEnd worstSpan
	// rising holds the levels that have held without a break up to now, each from its span's start.
	rising []worstSpan
}

func (g *limitGauge) pass(s *stretch, level mean) {
	f := g.frame
	if g.peak.rule == "" || level.compare(g.peak.level) > 0 {
		g.peak = worstSpan{
			report.RulePeak, level, keyset.Span{From: s.From, To: f.minuteStart(f.minuteOf(s.From) + 1)}, *s,
		}
	}
	if s.To > f.graceEnd {
		g.hold(s, level)
	}
	if s.To == f.phase.To {
		g.atEnd = worstSpan{
			report.RuleLastMinute, level, keyset.Span{From: f.minuteStart(f.minuteOf(s.To - 1)), To: s.To}, *s,
		}
		g.fallTo(mean{0, 1}, s.To)
	}
}

// hold follows the level outside the grace.
func (g *limitGauge) hold(s *stretch, level mean) {
	from := max(s.From, g.frame.graceEnd)
	g.rising = append(g.rising, worstSpan{report.RuleSustained, level, keyset.Span{From: g.fallTo(level, from)}, *s})
}

// fallTo ends the levels that are at least as high as a new one, and returns since when the new one has held.
func (g *limitGauge) fallTo(level mean, now int64) (since int64) {
	since = now
	for last := len(g.rising) - 1; last >= 0 && g.rising[last].level.compare(level) >= 0; last-- {
		ended := &g.rising[last]
		ended.span.To = now
		if now-ended.span.From > g.frame.limits.For {
			g.sustained.raise(ended)
		}
		since, g.rising = ended.span.From, g.rising[:last]
	}
	return since
}

// tightest returns the worstSpan with the least margin, and that margin in users. It is negative if the rule is broken.
func (g *limitGauge) tightest(users int64) (worstSpan, *big.Rat) {
	margin := func(r worstSpan) *big.Rat {
		return new(big.Rat).Sub(shareOf(users, g.frame.allowedPPB(r.rule)), r.level.exactly())
	}
	taken := slices.DeleteFunc([]worstSpan{g.sustained, g.atEnd, g.peak},
		func(r worstSpan) bool { return r.rule == "" })
	least := slices.MinFunc(taken, func(a, b worstSpan) int { return margin(a).Cmp(margin(b)) })
	return least, margin(least)
}

func (f *Frame) allowedPPB(rule report.Rule) int64 {
	if rule == report.RulePeak {
		return f.limits.Peak()
	}
	return f.limits.UsersFailingPPB
}

func shareOf(users, ppb int64) *big.Rat {
	share := big.NewRat(ppb, input.Whole)
	return share.Mul(share, big.NewRat(users, 1))
}

func roundedDown(r *big.Rat) int64 { return new(big.Int).Div(r.Num(), r.Denom()).Int64() }

// breach returns the whole time around a moment in which the level is over users_failing, outside the grace.
func (f *Frame) breach(t *Tally, level func(*stretch) mean, at int64) keyset.Span {
	breach := keyset.Span{From: max(f.phase.From, f.graceEnd), To: f.phase.To}
	for s := range f.stretches(t) {
		switch {
		case level(&s).exceeds(f.limits.UsersFailingPPB, t.Users):
		case s.To <= at:
			breach.From = max(breach.From, s.To)
		default:
			return keyset.Span{From: breach.From, To: s.From}
		}
	}
	return breach
}

// judge draws the phase's curve, and decides it if the plan has limits.
func (f *Frame) judge(p *report.Phase, t *Tally) {
	known := limitGauge{frame: f}
	possible := limitGauge{frame: f}
	curve := newCurve(f)
	for s := range f.stretches(t) {
		curve.pass(&s)
		if f.limits != nil {
			known.pass(&s, s.known())
			possible.pass(&s, s.possible())
		}
	}
	p.Curve = curve.points(known.peak)
	if f.limits == nil {
		return
	}
	if f.phase.From == f.phase.To { // the baseline of a plan whose first step is at its start
		known.peak = worstSpan{report.RulePeak, mean{0, 1}, f.phase.Span, stretch{seconds: 1}}
		possible.peak = known.peak
	}

	p.CheckErrors = f.errorsFor(p, t)
	decisive, margin := known.tightest(t.Users)
	level, blamed := (*stretch).known, verdict.Cause.IsFailure
	if margin.Sign() < 0 {
		p.Decision = report.NoGo
		margin.Sub(margin, decisive.stretch.unknown().exactly())
	} else {
		decisive, margin = possible.tightest(t.Users)
		if margin.Sign() < 0 {
			level, blamed = (*stretch).possible, verdict.Cause.IsUnknown
		} else if len(p.CheckErrors) == 0 && t.Users > 0 {
			p.Decision = report.Go
		}
	}
	if margin.Sign() < 0 && decisive.rule == report.RuleSustained {
		decisive.span = f.breach(t, level, decisive.span.From)
	}
	failing := decisive.stretch.known().roundedUp()
	p.Limit = &report.Limit{
		Rule: decisive.rule, At: f.Time(decisive.span.From), Seconds: decisive.span.To - decisive.span.From,
		UsersFailing: failing, UsersUnknown: decisive.stretch.possible().roundedUp() - failing,
		Cause: f.mainCause(t, decisive.stretch.From, blamed).String(), Margin: roundedDown(margin),
		UsersAllowed: roundedDown(shareOf(t.Users, f.limits.UsersFailingPPB)),
		PeakAllowed:  roundedDown(shareOf(t.Users, f.limits.Peak())),
		WorstAt:      f.Time(known.peak.span.From), WorstUsers: known.peak.level.roundedUp(), Except: f.limits.Except,
	}
	p.Limit.NotePossible(possible.peak.level.roundedUp())
}

// Levels returns the most users of a tally who may be failing in any minute: of those in which users_failing applies,
// and of all.
func (f *Frame) Levels(t *Tally) (limited, all int64) {
	t.changes.settle()
	for s := range f.stretches(t) {
		level := s.possible().roundedUp()
		all = max(all, level)
		if s.To > f.graceEnd || s.To == f.phase.To {
			limited = max(limited, level)
		}
	}
	return limited, all
}
