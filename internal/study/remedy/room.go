package remedy

import (
	"math"
	"slices"

	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

func firstBlocked(r report.Report) (phase int) {
	if atFault := sweep.AtFault(r); len(atFault) > 0 {
		return atFault[0]
	}
	for phase < len(r.Phases) && r.Phases[phase].Decision == report.Go {
		phase++
	}
	return phase
}

func breaksRules(r report.Report) bool {
	return slices.ContainsFunc(r.Phases, func(p report.Phase) bool { return len(p.CheckErrors) > 0 })
}

// room is how many more users could fail in a phase that is a go, or else minus how many are too many.
func room(p report.Phase) int64 {
	if p.Limit == nil { // It is past, or has too many users to add up.
		return 0
	}
	return p.Limit.Margin
}

// shortfall says how far a report is from a go: the users too many in its worst phase, or more if
// it breaks a timing rule.
func shortfall(r report.Report) (users int64) {
	for _, p := range r.Phases {
		users = max(users, -room(p))
	}
	if breaksRules(r) {
		users += math.MaxInt64 / 2
	}
	return users
}

// hasCause leaves out the causes that the limits do not count.
func hasCause(p report.Phase, causes []verdict.Cause) bool {
	return slices.ContainsFunc(causes, func(c verdict.Cause) bool {
		cause := c.String()
		return p.Causes[cause]+p.UnknownCauses[cause] > 0 && (p.Limit == nil || !slices.Contains(p.Limit.Except, cause))
	})
}

// margin is the least room in any phase that counts.
func (s *search) margin(r report.Report) int64 {
	least := int64(math.MaxInt64)
	for _, phase := range r.Phases[s.past:] {
		least = min(least, room(phase))
	}
	return least
}
