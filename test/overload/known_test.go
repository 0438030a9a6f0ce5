package overload

import (
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// In each of these, mean rates stay within the limits, and the queries of single seconds do not.
func TestKnownStormsAreNoGo(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for _, entry := range must.Have(os.ReadDir("testdata")) {
		t.Run(entry.Name(), func(t *testing.T) {
			t.Parallel()
			p := must.Have(plan.Read(filepath.Join("testdata", entry.Name(), "plan.yaml")))
			people := must.Have(population.Read(filepath.Join("testdata", entry.Name(), "population.yaml")))
			if worst := report.Decisive(rehearse(t, newJob(p, people, 1)).phases); worst.Decision != report.NoGo {
				t.Errorf("%s is %s. %s", worst.Step, worst.Decision, worst.Reason())
			}
		})
	}
}

// The census's root has always answered, so it lacks the retries of those whom the real one refused before the start.
func TestRetriesAfterARefusalInThePastLoadTheFirstPhase(t *testing.T) {
	c := overTCP(trial{ttl: "2d", end: "2h", sites: "{name: a, tcp_per_second: 0}"}.with(
		"count: 3, " + static + "software: powerdns, born: -2h"))
	if compareWithPlain(t, jobOf(t, c, 1)).phases[0].Sites[0].TCP.Dropped == 0 {
		t.Error("nothing is dropped")
	}
}

// In each, a client of several caches is brought up to the play by a proof that leaves out what one of them passes on.
func TestAClientThatIsPlayedAgainSendsAllThatItDid(t *testing.T) {
	for _, seed := range []uint64{160770, 160850} {
		compareWithPlain(t, jobOf(t, populationtest.Brief(seed, 40).Flooded(seed).Recent(), seed))
	}
}
