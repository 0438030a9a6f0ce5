package engine

import (
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/report"
)

// Users counts the population's users, and refuses more than can be judged.
func (j *Job) Users() (int64, error) {
	users, err := j.roster.Users()
	if users > judge.MaxUsers {
		return 0, fault.BadInputf("the population has %s, and the limit is %s",
			display.Plural(users, "user"), display.Count(judge.MaxUsers)).WithFix("check the field users")
	}
	return users, err
}

// Basis returns the promises and assumptions on which the job's decision rests, given its Users.
func (j *Job) Basis(users int64) (report.Basis, error) {
	promised, err := j.roster.Promised()
	basis := report.Basis{Promised: promised, Guessed: j.manifest.Guessed(), Assumptions: j.manifest.Assumptions()}
	if users == 0 && j.plan.Limits != nil {
		basis.Guessed = true
		basis.Assumptions = append(basis.Assumptions,
			"No resolver has users, so the limits are met whatever fails. Give users to weigh them.")
	}
	return basis, err
}
