package console

import (
	"slices"
	"strings"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// checkpoint is the action of a step that changes nothing.
const checkpoint = "checkpoint"

// A step is one phase of the plan, with its report as far as there is one.
type step struct {
	report.Phase
	Action       string
	Irreversible bool
	Saved        bool
	// Forecast is set if the step has yet to be taken, and its report is a forecast.
	Forecast bool
	Standing badge
	// SafePoint is set if the journal holds a safe point before the step.
	SafePoint bool
}

func (v *view) steps() []step {
	steps := make([]step, len(v.timeline.Phases))
	for i, phase := range v.timeline.Phases {
		s := step{
			Action: "before the first step", Saved: i < len(v.Report.Phases), SafePoint: v.hasSafePoint(phase.Step),
		}
		s.Standing = phaseStanding(v.Shown.Run, v.Plan, i)
		if i < len(v.Report.AcrossSeeds) && v.Shown.Phases[i].Latest() != nil && v.Plan.Limits != nil {
			ruling := v.Report.AcrossSeeds[i]
			s.Standing = badge{decisionBadge(ruling.Decision).Class, ruling.BriefBeside(v.Report.SeedPosition())}
		}
		if s.Saved {
			s.Phase = v.Report.Phases[i]
		} else if ahead := i - len(v.Report.Phases); ahead < len(v.Report.Forecast) {
			s.Phase, s.Forecast = v.Report.Forecast[ahead], true
		} else {
			s.Step = phase.Step
			s.From = v.Plan.Time(phase.From)
			s.To = v.Plan.Time(phase.To)
		}
		if i > 0 {
			s.Action, s.Irreversible = action(v.Plan.Steps[i-1]), v.Plan.Steps[i-1].Irreversible()
		}
		steps[i] = s
	}
	return steps
}

func (v *view) hasSafePoint(step string) bool {
	obsolete := v.History.SupersededBy()
	return slices.ContainsFunc(v.History.Entries, func(e journal.Entry) bool {
		return e.Kind == journal.KindSafePoint && e.Step == step && obsolete[e.Seq] == 0
	})
}

// action words what a step does: "publish K2; sign with K1, K2".
func action(s plan.Step) string {
	var parts []string
	add := func(verb string, keys []string) {
		if len(keys) > 0 {
			parts = append(parts, verb+" "+strings.Join(keys, ", "))
		}
	}
	add("publish", s.Publish)
	add("sign with", s.Sign)
	add("revoke", s.Revoke)
	add("remove", s.Remove)
	add("destroy", s.Destroy)
	add("compromise", s.Compromise)
	if s.DNSKEYTTL > 0 {
		parts = append(parts, "set the TTL to "+display.Duration(s.DNSKEYTTL))
	}
	if len(parts) == 0 {
		return checkpoint
	}
	return strings.Join(parts, "; ")
}

// Name is the step's id, marked if its figures are a forecast.
func (s step) Name() string {
	if s.Forecast {
		return s.Step + " (forecast)"
	}
	return s.Step
}

func (s step) window() chart.Window { return chart.Window{From: s.From, To: s.To} }

// Seconds is the length of the phase.
func (s step) Seconds() int64 { return s.To.Unix() - s.From.Unix() }

// A badge is a word with the class that colours it.
type badge struct{ Class, Text string }

func decisionBadge(decision report.Decision) badge {
	classes := map[report.Decision]string{report.Go: "good", report.NoGo: "bad", report.Undecided: "warn"}
	return badge{classes[decision], string(decision)}
}

// phaseStanding is a phase's decision, or the reason why it has none.
func phaseStanding(run journal.Run, p *plan.Plan, phase int) badge {
	seal := run.Phases[phase].Latest()
	switch {
	case phase > run.Saved && seal == nil && !run.Awaits(phase):
		return badge{"planned", "planned"}
	case seal == nil && run.Halted != "":
		return badge{"planned", run.Halting()}
	case seal == nil && run.Stopped() != nil:
		return badge{"planned", "stopped"}
	case seal == nil:
		return badge{"busy", "computing"}
	case p.Limits == nil:
		return badge{"quiet", "no limits"}
	}
	ruling := run.RulingOn(phase) // Seals have no margins, so this cannot tell which seed is the worst.
	if ruling.Open {
		return badge{decisionBadge(ruling.Decision).Class, ruling.Brief()}
	}
	return decisionBadge(ruling.Decision)
}

func track(run journal.Run, p *plan.Plan) []badge {
	badges := make([]badge, len(run.Phases))
	for i, phase := range run.Phases {
		standing := phaseStanding(run, p, i)
		if i > run.Saved && phase.Forecast != nil {
			standing = badge{standing.Class + " forecast", standing.Text + " in the forecast"}
		}
		badges[i] = badge{standing.Class, tip(phase.Step, standing.Text)}
	}
	return badges
}

// A standing is a run's decision, or the reason why it has none. Where names the step that decides, if one does.
type standing struct {
	badge
	Where string
}

func runStanding(run journal.Run, p *plan.Plan) standing {
	decided := standing{decisionBadge(run.Ruling().Decision), run.DecidedAt()}
	switch {
	case run.Alarm != "":
		return standing{badge: badge{"bad", "alarm"}}
	case run.Halted != "":
		return standing{badge: badge{"warn", run.Halting()}}
	case run.Computing():
		return standing{badge: badge{"busy", "computing"}}
	case p.Limits == nil:
		return standing{badge: badge{"quiet", "no limits"}}
	case decided.Class == "good" && run.Saved < len(run.Phases)-1:
		decided.Text += " so far"
	}
	if len(run.Overdue) > 0 {
		decided.Where += " (" + run.Overdue[0].Step + " is overdue)"
	}
	if run.Model != jobs.Model {
		decided.Where += " (model " + run.Model + ")"
	}
	return decided
}

// Verdicts shows how the step's resolvers divide.
func (s step) Verdicts() *chart.Meter {
	return chart.NewMeter(s.Validates+s.Fails+s.Unknown).Add("bad", s.Fails).Add("quiet", s.Unknown).
		Add("good", s.Validates)
}

// LimitMeter shows a step's users against what its deciding rule allows.
func (s step) LimitMeter() *chart.Meter {
	l := s.Limit
	return chart.NewMeter(max(2*l.Allowed(), l.UsersFailing+l.UsersUnknown)).
		Add("bad", l.UsersFailing).Add("quiet", l.UsersUnknown).Against(l.Allowed())
}

// Breach reports whether the Limit describes a whole stretch over users_failing.
// It then has that stretch's highest level, but not the time at which that was reached.
func (s step) Breach() bool { return s.Limit.Rule == report.RuleSustained && s.Limit.Margin < 0 }

// ByExposure reports whether the Limit counts those who trust a stolen key.
func (s step) ByExposure() bool { return s.Limit.Rule == report.RuleExposed }

// RuleInWords names the rule that decided the step.
func (s step) RuleInWords() string {
	return map[report.Rule]string{
		"":              "in one second only", // Model 1 looked at no more.
		report.RulePeak: "at the peak", report.RuleSustained: "outside a grace",
		report.RuleLastMinute: "in the last minute", report.RuleExposed: "trusting a stolen key at the end",
	}[s.Limit.Rule]
}

// A brokenRule is the first of a rule's findings, since one setting can break a rule at every roll.
type brokenRule struct {
	check.Finding
	Repeats int
}

// BrokenRules returns the timing rules that the plan breaks, errors first.
func (v *view) BrokenRules() []brokenRule {
	var rules []brokenRule
	for _, finding := range v.Check.Findings {
		if i := slices.IndexFunc(rules, func(r brokenRule) bool { return r.Rule == finding.Rule }); i >= 0 {
			rules[i].Repeats++
		} else {
			rules = append(rules, brokenRule{Finding: finding})
		}
	}
	return rules
}

// worstOf returns the step that the command line calls the worst.
func worstOf(steps []step) (worst step, ok bool) {
	var whole report.Report
	for _, s := range steps {
		whole.Phases = append(whole.Phases, s.Phase)
	}
	phase, ok := whole.Worst()
	if !ok {
		return step{}, false
	}
	return steps[slices.IndexFunc(steps, func(s step) bool { return s.Step == phase.Step })], true
}
