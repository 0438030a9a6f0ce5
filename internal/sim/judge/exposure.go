package judge

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// AddExposure counts a resolver by the stolen keys that it surely trusts, and those that it may.
func (t *Tally) AddExposure(sure, possible keyset.Keys, users int64) {
	switch e := &t.exposure; {
	case sure != 0:
		e.Resolvers, e.Users = e.Resolvers+1, e.Users+users
	case possible != 0:
		e.Unknown, e.UsersUnknown = e.Unknown+1, e.UsersUnknown+users
	}
}

func (t *Tally) exposed() [4]*int64 {
	return [...]*int64{&t.exposure.Resolvers, &t.exposure.Users, &t.exposure.Unknown, &t.exposure.UsersUnknown}
}

// LimitsExposure reports whether users_exposed applies to the phase. At a theft nearly everybody is exposed, so the
// limit is on what the whole plan leaves.
func (f *Frame) LimitsExposure() bool {
	return f.limits != nil && f.phase.Stolen != 0 && f.phase.To == f.plan.End
}

// judgeExposure follows judge. Too much exposure takes the place of its rule, unless that has the graver outcome, or
// the same and is broken by more users.
func (f *Frame) judgeExposure(p *report.Phase, t *Tally) {
	if f.phase.Stolen == 0 {
		return
	}
	e, l := new(t.exposure), p.Limit
	e.Keys, p.Exposed = f.timeline.Names(f.phase.Stolen), e
	if l == nil || !f.LimitsExposure() {
		return
	}
	allowed := roundedDown(shareOf(t.Users, f.limits.UsersExposed()))
	l.Exposed = &report.ExposureLimit{Users: e.Users + e.UsersUnknown, Allowed: allowed}
	margin := allowed - l.Exposed.Users
	switch {
	case e.Users > allowed && (p.Decision != report.NoGo || margin < l.Margin):
		p.Decision = report.NoGo
	case p.Decision != report.NoGo && margin < min(l.Margin, 0):
		p.Decision = report.Undecided
	default:
		return
	}
	l.Rule, l.Cause = report.RuleExposed, verdict.StolenKey.String()
	l.At, l.Seconds = f.Time(f.phase.To-1), 1
	l.UsersFailing, l.UsersUnknown = e.Users, e.UsersUnknown
	l.Margin = margin
}
