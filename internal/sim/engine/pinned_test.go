package engine_test

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

var update = flag.Bool("update", false, "pin the reports of this model version anew")

// Stored results are found by a key that holds Version and nothing else of the code. So a changed rule under
// an old number would serve old verdicts and decisions as new. Other tests say whether these reports are right.
func TestTheModelGivesTheReportsPinnedForItsVersion(t *testing.T) {
	var got strings.Builder
	fmt.Fprintf(&got, "model %d\n", engine.Version)
	var all []report.Phase
	for _, name := range []string{"every-cause", "overload"} {
		p := must.Have(plan.Read("testdata/" + name + "-plan.yaml"))
		people := must.Have(population.Read("testdata/" + name + "-population.yaml"))
		job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
		phases, shares, err := job.Run(t.Context(), engine.Options{Threads: 2})
		if err != nil {
			t.Fatal(err)
		}
		for i, phase := range phases {
			got.WriteString(pin(name, phase, shares[i]))
		}
		all = append(all, phases...)
	}
	demandEveryRule(t, all)

	const pinned = "testdata/pinned-reports.txt"
	if *update {
		if err := os.WriteFile(pinned, []byte(got.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if diff := cmp.Diff(string(must.Have(os.ReadFile(pinned))), got.String()); diff != "" {
		t.Errorf("the same inputs now give other reports. If model %d has been released, raise engine.Version. "+
			"Then run go test ./internal/sim/engine -run Pinned -update\n%s", engine.Version, diff)
	}
}

// pin spells out a phase's main figures. Its hashes cover every byte, and show which part has changed.
func pin(name string, p report.Phase, shares engine.Shares) string {
	hash := func(part any) [sha256.Size]byte { return sha256.Sum256(must.Have(json.Marshal(part))) }
	return fmt.Sprintf(`
%s, %s: %s, with %d validating, %d failing and %d unknown
  records  %s
  cut-offs %x
  load     %x
  limit    %x
  report   %x
`, name, p.Step, p.Decision, p.Validates, p.Fails, p.Unknown,
		p.Digest, sha256.Sum256(shares), hash(p.Sites), hash(p.Limit), hash(p))
}

func demandEveryRule(t *testing.T, phases []report.Phase) {
	t.Helper()
	for cause := range verdict.Causes {
		reached := func(p report.Phase) bool { return p.Causes[cause.String()] > 0 }
		if cause.IsFailure() && !slices.ContainsFunc(phases, reached) {
			t.Errorf("nobody has the cause %s, so its rule is not pinned; add a resolver that does", cause)
		}
	}
	for _, decision := range []report.Decision{report.Go, report.Undecided, report.NoGo} {
		if !slices.ContainsFunc(phases, func(p report.Phase) bool { return p.Decision == decision }) {
			t.Errorf("no phase is %s, so that decision is not pinned; change a plan's limits", decision)
		}
	}
}
