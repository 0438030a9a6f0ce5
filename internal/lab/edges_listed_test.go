package lab

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/lab/labtest"
	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// decisionsOf rehearses a scenario in which no failure is allowed.
func decisionsOf(t *testing.T, s Scenario) []report.Phase {
	t.Helper()
	p := must.Have(plan.Parse("plan", []byte(s.Plan+"limits: {users_failing: 1%}")))
	people := must.Have(population.Parse("people.yaml", []byte(s.Population)))
	phases, _, err := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1)).Run(t.Context(), engine.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return phases
}

// In these scenarios a real program has failed in a phase in which the model's resolver validates.
func TestNoGoRestsOnAFailureThatWasMissedOnTheEdges(t *testing.T) {
	for number, phase := range map[uint64]int{
		1092: 1, 1140: 0, 1219: 1, 1278: 1, 1284: 0, 1297: 1, 1398: 0, 1576: 1, 1654: 1, 1685: 2, 1776: 2, 1830: 1, 1985: 1,
		3096: 1, 3233: 0, 3467: 1, 3555: 1, 3603: 0, 3649: 1, 3740: 0, 3773: 1, 3834: 0, 3885: 1, 3902: 0, 3966: 0, 3996: 1,
	} {
		if p := decisionsOf(t, onEdge(rig.Releases[0], number))[phase]; p.Decision == report.Go {
			t.Errorf("scenario %d: %s", number, p.Reason())
		}
	}
}

// The model's resolver is always asked. Asked once an hour, a real one fetches an hour later each time.
func TestNoFailureIsMissedOfAProgramThatIsAskedOften(t *testing.T) {
	testsize.Long(t)
	r := labtest.Rig(t)
	var cases []Case
	for _, number := range []uint64{1122, 1685} {
		c := must.Have(onEdge(r.Release(), number).Case())
		c.AskEvery = hour / 12
		cases = append(cases, c)
	}
	for _, result := range must.Have(Run(t.Context(), r, cases, Options{Parallel: len(cases)})).Results {
		if slices.ContainsFunc(result.Phases, isMissed) || result.Error != "" {
			t.Errorf("%+v", result)
		}
	}
}

// In each of these, a real BIND after a restart or a Knot with static anchors sent a probe that met a brief fault.
func TestAProgramThatMayProbeAtAnotherHourIsInDoubt(t *testing.T) {
	for number, phase := range map[uint64]int{
		1092: 1, 1278: 1, 1284: 0, 1398: 0, 1576: 1, 1654: 1, 1776: 2, 1830: 1,
		3467: 1, 3555: 1, 3834: 0, 3885: 1, 3966: 0, 3996: 1,
	} {
		if must.Have(onEdge(rig.Releases[0], number).Case()).Model[phase].Verdict == verdict.Validates {
			t.Errorf("in scenario %d it validates", number)
		}
	}
}
