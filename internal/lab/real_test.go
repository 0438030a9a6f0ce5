package lab

import (
	"runtime"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/lab/labtest"
	"halvard.example/rollcall/internal/lab/rig"
)

func TestRealProgramsInKnownSituations(t *testing.T) {
	r := labtest.Rig(t)
	eachSituation(t, r.Release(), func(t *testing.T, c Case, want fate) {
		histories, _, err := r.Run(t.Context(), c.Trial)
		if err != nil {
			t.Fatal(err)
		}
		if got := realFate(histories[len(histories)-1]); want.lucky == nil || !want.lucky.matches(got) {
			want.check(t, got)
		}
	})
}

// Two PowerDNS caches stand above an Unbound, and the top one restarts in the second in which a timer of
// the other is due. If that timer met the closed port, the inner cache would shun the top one for a minute.
func TestARestartTakesNoTime(t *testing.T) {
	testsize.Long(t)
	c := storedCase(t, "restarted-cache", "unbound-306")
	report, err := Run(t.Context(), labtest.Rig(t), []Case{c}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if result := report.Results[0]; !result.Agrees || result.Phases[0].Real.Verdict != "validates" {
		t.Errorf("%+v", result)
	}
}

// A resolver with a static anchor fails once its copy of the old key set expires, by default a day later.
func TestRealProgramsGetTheirMaxTTL(t *testing.T) {
	testsize.Long(t)
	r := labtest.Rig(t)
	s := situation{
		resolver: "updates: manual, max_ttl: 2h, restarts: [{at: 19d23h}]",
		steps:    publish + ", {id: switch, at: 20d, sign: [K2]}",
	}
	for _, program := range slices.DeleteFunc(rig.Programs(), func(p string) bool { return !rig.CapsTTL(p) }) {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			histories, _, err := r.Run(t.Context(), s.caseFor(t, r.Release(), program).Trial)
			if err != nil {
				t.Fatal(err)
			}
			if h := histories[0]; h.At(20*day) != rig.Secure || h.At(20*day+3*hour) != rig.Error {
				t.Errorf("its history is %v", h)
			}
		})
	}
}

func TestModelAgreesWithRealPrograms(t *testing.T) {
	testsize.Long(t)
	const seed, each = 1, 20
	r := labtest.Rig(t)
	var cases []Case
	for _, software := range rig.Programs() {
		for number := range each {
			cases = append(cases, generated(t, seed, r.Release(), software, number+1))
		}
	}
	report, err := Run(t.Context(), r, cases, Options{Parallel: runtime.GOMAXPROCS(0)})
	if err != nil {
		t.Fatal(err)
	}
	for _, result := range report.Results {
		if !result.Agrees && !result.Lucky {
			t.Errorf("disagreement; see it with: rollcall lab --seed %d --scenario %s\n%+v", seed, result.Name, result)
		}
	}
	for _, tally := range report.Software {
		if tally.RealFails*3 < each || tally.RealFails == each {
			t.Errorf("%s really failed in %d of %d scenarios, which tests little", tally.Name, tally.RealFails, each)
		}
	}
}
