package manual_test

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

var update = flag.Bool("update", false, "rewrite the output shown in docs/tutorial.md and docs/journal.md")

func TestTutorialPrintsWhatItShows(t *testing.T) { checkTranscript(t, "docs/tutorial.md", "walk") }

func TestTutorialOfTheRecordPrintsWhatItShows(t *testing.T) {
	checkTranscript(t, "docs/journal.md", "record")
}

// checkTranscript runs a page's console blocks in a copy of its example.
// An output that ends in a line of "..." is compared, and rewritten, only as far as it is shown.
func checkTranscript(t *testing.T, name, example string) {
	t.Helper()
	t.Parallel()
	p, dir := readPage(t, name), t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(repository+"/examples/"+example)); err != nil {
		t.Fatal(err)
	}
	shown, status := strings.Join(p.parts, fence), 0
	for i, block := range p.parts {
		if !strings.HasPrefix(block, "console\n") {
			continue
		}
		lines := []string{"console"}
		for _, c := range commandsIn(block) {
			var output string
			output, status = bash(t, dir, fmt.Sprintf("(exit %d)\n%s", status, c.text))
			if status != 0 && status != exitRefused {
				t.Fatalf("%s\nexits %d:\n%s", c.text, status, output)
			}
			lines = append(append(lines, "$ "+c.text), asShown(output, c.output)...)
		}
		p.parts[i] = strings.Join(lines, "\n")
	}

	printed := strings.Join(p.parts, fence)
	if *update {
		if err := os.WriteFile(p.path, []byte(printed), 0o600); err != nil {
			t.Fatal(err)
		}
	} else if diff := cmp.Diff(shown, printed); diff != "" {
		t.Errorf("%s is out of date; run go test ./test/manual -run Tutorial -update, and read its prose again\n%s",
			name, diff)
	}
}

// asShown cuts an output where the page does.
func asShown(output string, shown []string) []string {
	if output == "" {
		return nil
	}
	lines := strings.Split(strings.TrimSuffix(output, "\n"), "\n")
	if cut := slices.Index(shown, "..."); cut >= 0 && cut < len(lines) {
		return append(lines[:cut], "...")
	}
	return lines
}
