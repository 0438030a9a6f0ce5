package engine_test

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

var update = flag.Bool("update", false, "pin the digests of this model version anew")

// Stored results are found by a key that holds Version and nothing else of the code. So a changed rule
// under an old number would serve old verdicts as new. Other tests say whether these digests are right.
func TestTheModelGivesTheDigestsPinnedForItsVersion(t *testing.T) {
	p := must.Have(plan.Read("testdata/every-cause-plan.yaml"))
	people := must.Have(population.Read("testdata/every-cause-population.yaml"))
	phases, _, err := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1)).Run(t.Context(), engine.Options{Threads: 2})
	if err != nil {
		t.Fatal(err)
	}
	var got strings.Builder
	reached := map[string]bool{}
	for _, phase := range phases {
		fmt.Fprintf(&got, "%-8s %4d validate %4d fail %s\n", phase.Step, phase.Validates, phase.Fails, phase.Digest)
		for cause, count := range phase.Causes {
			reached[cause] = reached[cause] || count > 0
		}
	}
	for cause := range verdict.Causes {
		if cause.IsFailure() && !reached[cause.String()] {
			t.Errorf("nobody has the cause %s, so its rule is not pinned; add a resolver that does", cause)
		}
	}

	pinned := fmt.Sprintf("testdata/digests-of-model-%d.txt", engine.Version)
	if *update {
		if err := os.WriteFile(pinned, []byte(got.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	want, _ := os.ReadFile(pinned) // A new version has none, which shows as a difference.
	if diff := cmp.Diff(string(want), got.String()); diff != "" {
		t.Errorf("the same inputs now give other records. If model %d has been released, raise engine.Version. "+
			"Then run go test ./internal/sim/engine -run Pinned -update\n%s", engine.Version, diff)
	}
}
