// Package examples_test shows that each shipped example gives the result that it is there for.
package examples_test

import (
	"runtime"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/report"
)

// rehearse returns an example's phases by step.
func rehearse(t *testing.T, planFile, populationFile string) map[string]report.Phase {
	t.Helper()
	p, err := plan.Read(planFile)
	if err != nil {
		t.Fatal(err)
	}
	return rehearsePlan(t, p, populationFile)
}

func rehearsePlan(t *testing.T, p *plan.Plan, populationFile string) map[string]report.Phase {
	t.Helper()
	pop, err := population.Read(populationFile)
	if err != nil {
		t.Fatal(err)
	}
	job, err := engine.NewJob(p, pop.Manifest, pop.Chunks, 1)
	if err != nil {
		t.Fatal(err)
	}
	phases, _, err := job.Run(t.Context(), engine.Options{Threads: runtime.GOMAXPROCS(0)})
	if err != nil {
		t.Fatal(err)
	}
	byStep := map[string]report.Phase{}
	for _, phase := range phases {
		if counted := phase.Validates + phase.Fails + phase.Unknown; counted != int64(pop.Manifest.Len()) {
			t.Errorf("phase %s counts %d resolvers of %d", phase.Step, counted, pop.Manifest.Len())
		}
		byStep[phase.Step] = phase
	}
	return byStep
}

func expect(t *testing.T, what string, got, least, most int64) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s: got %d, want %d to %d", what, got, least, most)
	}
}

func TestHalvardWithLimitsIsOtherwiseTheSamePlan(t *testing.T) {
	limited := must.Have(plan.Read("halvard/plan-with-limits.yaml"))
	if limited.Limits == nil {
		t.Fatal("it has no limits")
	}
	limited.Limits = nil
	if limited.Hash() != must.Have(plan.Read("halvard/plan.yaml")).Hash() {
		t.Error("the two plans have drifted apart")
	}
}

func TestStormOverloadsTCPAndEchoes(t *testing.T) {
	phases := rehearse(t, "storm/plan.yaml", "storm/population.yaml")
	storm, echo := phases["revoke"], phases["review"]
	expect(t, "failures at the restart", phases["baseline"].Fails, 0, 0)
	expect(t, "response size", int64(storm.ResponseBytes), 1700, 1700)
	expect(t, "fell back to TCP", storm.FellBackToTCP, 500_000, 500_000)
	// Five seconds of first tries and four more of retries, at 16,000 a second.
	expect(t, "overload failures", storm.Causes["overload"], 500_000-9*16_000, 500_000-5*16_000)
	// The losers come back together every 906 s, and each time only nine seconds' worth get through.
	expect(t, "longest failure", storm.LongestFailure, 15*60, 2*60*60)
	expect(t, "still failing", storm.FailingAtEnd, 0, 0)
	// 50,000 first tries, and most of the second and third tries of the seconds before.
	expect(t, "peak UDP in the north", storm.Sites[0].UDP.Peak, 100_000, 150_000)

	for i, site := range storm.Sites {
		again := echo.Sites[i].TCP
		if site.TCP.Peak <= *site.TCP.Capacity || again.Peak <= *again.Capacity {
			t.Errorf("%s: TCP peaks of %d and %d stay within its capacity", site.Name, site.TCP.Peak, again.Peak)
		}
		// The winners of each of the storm's first nine seconds come back, and chance says which are too many.
		gap := again.Bursts[0].From.Sub(site.TCP.Bursts[0].From)
		if gap < 48*time.Hour || gap >= 48*time.Hour+9*time.Second {
			t.Errorf("%s: the echo comes after %v, want a TTL", site.Name, gap)
		}
	}
	expect(t, "failures once the answer fits UDP", phases["remove"].Fails, 0, 0)
}

func TestAmpleCapacityAbsorbsTheStorm(t *testing.T) {
	phases := rehearse(t, "storm/plan-ample.yaml", "storm/population.yaml")
	for step, phase := range phases {
		expect(t, "failures in "+step, phase.Fails, 0, 0)
	}
	for _, step := range []string{"revoke", "review"} {
		expect(t, "peak TCP in the north in "+step, phases[step].Sites[0].TCP.Peak, 49_000, 51_500)
	}
}

func TestTightHoldDownStrandsTheDisturbed(t *testing.T) {
	phases := rehearse(t, "tight-hold-down/plan.yaml", "tight-hold-down/population.yaml")
	before, after := phases["publish"], phases["switch"]
	expect(t, "failing before the switch", before.Fails, 0, 0)
	expect(t, "at risk", before.AtRisk, 40_000, 40_000)
	expect(t, "failing at the switch", after.Fails, 40_000, 40_000)
	for _, cause := range []string{"lost-state", "missed-sightings"} {
		expect(t, "at risk from "+cause, before.Risks[cause], 20_000, 20_000)
		expect(t, "failing from "+cause, after.Causes[cause], 20_000, 20_000)
	}
}

func TestTwinKeepsItsStateAndSightings(t *testing.T) {
	for step, phase := range rehearse(t, "tight-hold-down/plan.yaml", "tight-hold-down/population-twin.yaml") {
		expect(t, "at risk or failing in "+step, phase.AtRisk+phase.Fails, 0, 0)
	}
}
