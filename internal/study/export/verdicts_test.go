package export

import (
	"bytes"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/plan"
)

func TestAnUnsealedPhaseExportsEveryResolverOnceAsNotComputed(t *testing.T) {
	const resolvers = 40_001 // several batches, the last one short
	p, err := plan.Read("../../../examples/textbook/plan.yaml")
	check(t, err)
	fleet, err := population.Parse("fleet.yaml", []byte("groups: [{name: a, count: 40001}]"))
	check(t, err)
	job, err := engine.NewJob(p, fleet.Manifest, fleet.Chunks, 1)
	check(t, err)
	selection, err := Select(&records.Run{
		Choice: records.Choice{Run: journal.Run{Phases: []journal.Phase{{Step: plan.Baseline}}}}, Job: job,
	}, Filter{})
	check(t, err)
	var out bytes.Buffer
	check(t, selection.Write(t.Context(), NewWriter[Verdict](&out, CSV)))

	lines := strings.Split(strings.TrimSpace(out.String()), "\n")[1:]
	seen := map[string]bool{}
	for _, line := range lines {
		id, rest, _ := strings.Cut(line, ",")
		seen[id] = true
		if rest != "a,,baseline,unknown,not-computed,,0,false,false,,1" {
			t.Fatalf("got the record %s", line)
		}
	}
	if len(lines) != resolvers || len(seen) != resolvers {
		t.Errorf("got %d records of %d resolvers", len(lines), len(seen))
	}
}
