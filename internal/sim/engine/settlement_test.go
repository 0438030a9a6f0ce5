package engine_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
)

// A wrong settlement would only cost time, since the next pass finds it out. So this test also counts them.
func TestOneSettlementFindsTheCutoffs(t *testing.T) {
	const software = `{mix: [{share: 40%, value: unbound}, {share: 40%, value: bind}, {share: 20%, value: knot}]}`
	const storm = `restarts: [{at: {uniform: [101d, 101d10s]}}, {at: 101d20s, share: 10%}]`
	for name, c := range map[string]struct{ capacities, fleet, round string }{
		"a storm over TCP":         {"tcp_per_second: 40", storm + ", count: 2100, edns: 512, software: " + software, "step"},
		"a storm on both lanes":    {"udp_per_second: 25, tcp_per_second: 14", storm + ", count: 1000, edns: 512, software: " + software, "step"},
		"trees too large to send":  {"udp_per_second: 25, tcp_per_second: 14", storm + ", count: 1000, edns: 512, software: hasty", "step"},
		"a storm on lossy paths":   {"udp_per_second: 20", storm + ", count: 1000, loss: 30%, fragments: false, software: " + software, "step"},
		"a site that is too small": {"udp_per_second: 1, tcp_per_second: 1", "count: 800, site: a, edns: 512, restarts: [{mean_gap: 20d}], software: " + software, "gather"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sites := fmt.Sprintf("sites: [{name: a, share: 70%%, %s}, {name: b, share: 30%%, %[1]s}]", c.capacities)
			p := must.Have(plan.Parse("plan.yaml", append(must.Have(os.ReadFile("../../../examples/textbook/plan.yaml")), sites...)))
			groups := "profiles: {hasty: {base: unbound, tries: 8, try_gap: 1s}}\ngroups: [{name: fleet, " + c.fleet + "}]"
			job := newJob(t, p, must.Have(population.Parse("population.yaml", []byte(groups))), *firstCase)
			job.TreatAsLarge()
			compareWithPlain(t, job)

			rounds := slices.Compact(roundsOf(t, job))
			if settling := slices.DeleteFunc(slices.Clone(rounds), func(r string) bool { return r != "step" && r != "gather" }); !slices.Equal(settling, []string{c.round}) {
				t.Errorf("the rounds were %q, want one settlement by %s", rounds, c.round)
			}
		})
	}
}

func roundsOf(t *testing.T, job *engine.Job) (names []string) {
	t.Helper()
	rehearsal := job.Rehearse(0, nil)
	for task, more := rehearsal.Next(); more; task, more = rehearsal.Next() {
		names = append(names, task.String())
		if err := rehearsal.Accept(must.Have(job.Compute(t.Context(), task, task.Shards(), engine.Options{Threads: 2}))); err != nil {
			t.Fatal(err)
		}
	}
	return names
}
