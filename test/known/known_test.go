// Package known_test shows known issues on the real program. The README and docs/reference/known-issues.md list them.
//
// testdata/open.txt has a line for each: a case, and a pattern for how it fails. The top of the case's check gives
// the situation, the right answer and the likely cause.
package known_test

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
)

var binary = flag.String("binary", "", "the whole `path` of the program")

func TestEachKnownIssueFailsForItsReason(t *testing.T) {
	if *binary == "" {
		t.Skip("it needs Python: run .ci/checks.d/2-tests/known.sh")
	}
	for line := range strings.Lines(string(must.Have(os.ReadFile("testdata/open.txt")))) {
		name, reason, _ := strings.Cut(strings.TrimSpace(line), " ")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var said []byte
			for range 4 { // Some of the bugs need a race to go their way.
				check := exec.CommandContext(t.Context(), "testdata/"+name+"/check")
				check.Env = append(os.Environ(), "ROLLCALL="+*binary)
				var err error
				said, err = check.CombinedOutput()
				if err != nil && regexp.MustCompile(reason).Match(said) {
					return
				}
			}
			t.Errorf("it does not fail with %q; if it is fixed, take it out here and in the manual:\n%s", reason, said)
		})
	}
}
