package sweep

import (
	"fmt"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
)

func TestAssumptionsAndTheirHalvesAndDoubles(t *testing.T) {
	found := must.Have(Assumptions([]byte(`groups:
  - name: g
    count: 5
    owner: 30d
    tcp: {mix: [{share: 97%, value: true}, {share: 3%, value: false}]}
    installs: [{at: {lognormal: {median: 40d, sigma: 1}}, anchors: [K2], share: 99%}]
    restarts: [{at: {uniform: [2027-03-01, 2027-03-01T00:00:10Z]}}, {mean_gap: 90m}, {at: 2027-05-01}]
    clock_drift_ppm: {uniform: [-50, 50]}
    loss: 0%`), must.Have(input.ParseDate("2027-01-01"))))
	var got []string
	for _, a := range found {
		got = append(got, fmt.Sprint(a.Path, " ", a.Scaled(0.5), " ", a.Scaled(2)))
	}
	if diff := cmp.Diff([]string{
		"groups.g.tcp.false.share 1.52% 5.83%",
		"groups.g.installs.at.lognormal.median 20d 80d",
		"groups.g.installs.share 98.02% 99.497%",
		"groups.g.restarts.1.at.uniform.2 2027-03-01T00:00:05Z 2027-03-01T00:00:20Z",
		"groups.g.restarts.2.mean_gap 45m 3h",
		"groups.g.clock_drift_ppm.uniform.2 0 150",
	}, got); diff != "" {
		t.Error(diff)
	}
}

func TestADriftIsRoundedAlikeOnEveryProcessor(t *testing.T) {
	// A tenth of the width is 2.5 once it is rounded, but a little more within a fused multiply-add.
	for low, want := range map[int]string{-3: "-1", -7: "-5"} {
		if got := scaleNumber(fmt.Sprint(low), fmt.Sprint(low+25))(0.1); got != want {
			t.Errorf("from %d it is %s, want %s", low, got, want)
		}
	}
}

func TestEveryAssumptionOfARandomPopulationCanBeEdited(t *testing.T) {
	testsize.Long(t)
	for seed := range uint64(8) {
		p, resolvers := populationtest.New(seed).Load(t)
		file := must.Have(resolvers.Manifest.YAML())
		for _, a := range must.Have(Assumptions(file, p.Start)) {
			edited, err := Edit(file, Setting{a.Path, a.Value})
			unwritten := a.Group == "" && a.Value == "100%"
			var same *population.Manifest
			if err == nil {
				same, err = resolvers.Manifest.WithYAML(edited)
			}
			if err != nil || !unwritten && same.Hash() != resolvers.Manifest.Hash() {
				t.Fatalf("seed %d: setting %s to its own value changed the population: %v", seed, a.Path, err)
			}
			if _, err := resolvers.Manifest.WithYAML(must.Have(Edit(file, Setting{a.Path, a.Scaled(2)}))); err != nil {
				t.Errorf("seed %d: %s=%s: %v", seed, a.Path, a.Scaled(2), err)
			}
		}
	}
}

func TestATimeBeforeTheStartIsScaledToADate(t *testing.T) {
	file := "groups: [{name: a, count: 1, born: {uniform: [-300d, 200d]}, clock_offset: -2h}]"
	var got []string
	for _, a := range must.Have(Assumptions([]byte(file), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))) {
		got = append(got, a.Scaled(0.5))
	}
	if want := "[2026-11-12 -1h]"; fmt.Sprint(got) != want {
		t.Errorf("got %v, want %s", got, want)
	}
}
