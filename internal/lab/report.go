package lab

import (
	"slices"

	"halvard.example/rollcall/verdict"
)

// Report is the outcome of a lab run.
type Report struct {
	// Software has one tally for each program, in the order in which they first ran.
	Software []Tally  `json:"software"`
	Results  []Result `json:"results"`
}

// Tally counts the cases of one program.
type Tally struct {
	Name  string `json:"name"`
	Cases int    `json:"cases"`
	// Chains counts those behind a cache, and RealFails those in which the real program failed in some phase.
	Chains    int `json:"chains"`
	RealFails int `json:"real_fails"`
	// Agree counts those that agree in every phase, and SlowRecoveries those of them that need SlowRecovery to.
	Agree          int `json:"agree"`
	SlowRecoveries int `json:"slow_recoveries"`
	// Lucky counts those that disagree only by faring better than the worst choice of servers would have them.
	Lucky int `json:"lucky"`
	// Missed counts the worst kind of disagreement: the model says that
	// it validates in a phase in which the real program fails, however briefly.
	Missed int `json:"missed"`
}

func summarise(results []Result) *Report {
	report := &Report{Results: results}
	for _, result := range results {
		i := slices.IndexFunc(report.Software, func(t Tally) bool { return t.Name == result.Software })
		if i < 0 {
			i, report.Software = len(report.Software), append(report.Software, Tally{Name: result.Software})
		}
		report.Software[i].add(result)
	}
	return report
}

func (t *Tally) add(r Result) {
	count := func(total *int, applies bool) {
		if applies {
			*total++
		}
	}
	inSomePhase := func(test func(Phase) bool) bool { return slices.ContainsFunc(r.Phases, test) }
	t.Cases++
	count(&t.Chains, len(r.Caches) > 0)
	count(&t.RealFails, inSomePhase(func(p Phase) bool { return p.Real.Verdict == verdict.Fails.String() }))
	count(&t.Agree, r.Agrees)
	count(&t.SlowRecoveries, r.Agrees && inSomePhase(func(p Phase) bool { return p.Difference == SlowRecovery }))
	count(&t.Lucky, r.Lucky)
	count(&t.Missed, inSomePhase(func(p Phase) bool {
		return p.Model.Verdict == verdict.Validates.String() && p.Real.Verdict == verdict.Fails.String() &&
			!p.Difference.Agrees()
	}))
}
