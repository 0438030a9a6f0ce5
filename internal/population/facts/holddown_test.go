package facts_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/holdings"
	"halvard.example/rollcall/keyset"
)

func TestACachesSignalInItsHoldDownSparesItsClients(t *testing.T) {
	t.Parallel()
	const pending = state + "15d,K1 K2@11d"
	for _, c := range []struct {
		name, field, value string
		updates            []string
		spared             bool
	}{
		{"one signal", "owner", "", []string{signal + "20d,K1"}, true},
		{"on the first day", "owner", "", []string{signal + "10d,K1"}, true},
		{"on the last", "owner", "", []string{signal + "40d,K1"}, true},
		{"several", "owner", "", []string{signal + "12d,K1", signal + "13d,K1", signal + "30d,K1"}, true},
		{"since before", "anchors", "K1", []string{signal + "5d,K1", signal + "30d,K1"}, true},
		{"after its files", "owner", "", []string{pending, signal + "30d,K1"}, true},
		{"an install that its state outranks", "installs", "at 15d anchors K1 K2", []string{signal + "20d,K1"}, true},
		{"a usual drift", "clock_drift_ppm", "50", []string{signal + "39d,K1"}, true},

		{"one that is late", "owner", "", []string{signal + "50d,K1"}, false},
		{"one that lacks what it had", "anchors", "K1 K2", []string{signal + "20d,K1", signal + "25d,K1"}, false},
		{"a clock that has ended the hold-down", "clock_drift_ppm", "5000", []string{signal + "40d,K1"}, false},
	} {
		pop := after(t, fmt.Sprintf("id,software,upstream,%s\na,unbound,,%s\nb,unbound,a,", c.field, c.value),
			c.updates...)
		for _, pop := range []*population.Population{pop, after(t, written(t, pop))} {
			if got := phasesOf(t, pop)[2]; (got.Validates == 2) != c.spared || got.Fails > 0 {
				t.Errorf("%s: %d validate and %d fail, as\n%s", c.name, got.Validates, got.Fails, written(t, pop))
			}
		}
	}
}

func TestASignalInTheHoldDownStillOutranksAMend(t *testing.T) {
	t.Parallel()
	for from, want := range map[string]string{"15d": "fails fails", "25d": healthy} {
		pop := after(t, "id,software,state,restarts\na,unbound,lost,every 7d", signal+"20d,K1")
		pop.Manifest = must.Have(pop.Manifest.WithPromise(
			[]string{"inventory"}, map[string]string{"from": from, "add_keys": "[K2]"}))
		if got := verdicts(t, pop); got != want {
			t.Errorf("with a mend from %s, it %s", from, got)
		}
	}
}

// heldBefore returns what a lone resolver is forecast to hold just before a second.
func heldBefore(t *testing.T, pop *population.Population, second int64) holdings.Holding {
	t.Helper()
	job := must.Have(engine.NewJob(rollover, pop.Manifest, pop.AllChunks(), 1))
	_, shares, err := job.Run(t.Context(), engine.Options{Threads: 1})
	window := keyset.Span{From: second - 1, To: second}
	var table holdings.Table
	must.Have(0, table.Open(must.Have(job.Holdings(t.Context(), must.Have(shares, err), window, nil)).Sheets[0]))
	all := table.Lives[0].Courses()[0].Holdings
	return all[len(all)-1]
}

// A signal may be passed over only if the forecast holds just its keys on its date, and it then changes no record.
func TestOnlyASignalThatAgreesWithTheForecastLeavesItAlone(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const day = 24 * 3600
	confirming := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 2))
		seldom := func(values ...string) string {
			return append(values, make([]string, 5)...)[random.IntN(len(values)+5)]
		}
		row := "id,software,state,restarts,born,installs,anchors,clock_offset,clock_set_after,clock_drift_ppm," +
			"anchor_refresh,repair_after,offline\na," + strings.Join([]string{
			[]string{"unbound", "bind", "knot", "rfc5011"}[random.IntN(4)], seldom("lost", "read-only"),
			seldom("every 3d", "12d"), seldom("5d", "12d"), seldom("at 3d anchors K1 K2", "at 14d anchors K1 K2"),
			seldom("K1", "K1 K2"), seldom("-20d", "2h"), seldom("1h"), seldom("300000"),
			seldom("at_start every 1d"), seldom("1d"), seldom("at 9d for 3d"),
		}, ",")
		at := 13 + random.Int64N(35)
		was, is := after(t, row), after(t, row, fmt.Sprintf("%s%dd,K1", signal, at))
		if !strings.Contains(written(t, is), "as_forecast") {
			continue
		}
		confirming++
		if !reflect.DeepEqual(phasesOf(t, was), phasesOf(t, is)) {
			t.Errorf("a signal on day %d changes the reports of\n%s", at, row)
		}
		if held := heldBefore(t, was, at*day); held.Running && held.Trusts != timeline.Named("K1") {
			t.Errorf("a signal on day %d refutes %+v, of\n%s", at, held, row)
		}
	}
	if confirming < 40 {
		t.Errorf("only %d signals confirmed the forecast", confirming)
	}
}
