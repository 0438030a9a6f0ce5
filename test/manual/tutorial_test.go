package manual_test

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/testsize"
)

var update = flag.Bool("update", false, "rewrite the output that the tutorials show")

// progressLine is printed only by a command that has taken some seconds.
var progressLine = regexp.MustCompile(`(?m)^\d+% (\S+: (\d+ of \d+ phases? sealed|waiting for its ).*|.* begun)\n`)

func TestTutorialPrintsWhatItShows(t *testing.T) { checkTranscript(t, "docs/tutorial.md", "walk") }

func TestTutorialOfTheRecordPrintsWhatItShows(t *testing.T) {
	testsize.Long(t)
	checkTranscript(t, "docs/guides/record.md", "record")
}

// checkTranscript runs a page's console blocks in a copy of its example.
func checkTranscript(t *testing.T, name, example string) {
	t.Helper()
	t.Parallel()
	dir, status := t.TempDir(), 0
	if err := os.CopyFS(dir, os.DirFS(repository+"/examples/"+example)); err != nil {
		t.Fatal(err)
	}
	transcript{page: name, blur: strings.Clone, run: func(command string) (output string, _ int) {
		output, status = bash(t, dir, fmt.Sprintf("(exit %d)\n%s", status, command))
		return progressLine.ReplaceAllString(output, ""), status
	}}.check(t)
}

// A transcript is a page whose console blocks show what their commands print.
// An output that ends in a line of "..." is compared, and rewritten, only as far as it is shown.
type transcript struct {
	page string
	run  func(command string) (output string, status int)
	// blur hides what may differ.
	blur func(text string) string
	// before, unless it is nil, gets the prose above each block. The page's sh blocks are then run too.
	before func(prose string)
}

func (tr transcript) check(t *testing.T) {
	t.Helper()
	p := readPage(t, tr.page)
	shown := strings.Join(p.parts, fence)
	for i, block := range p.parts {
		showsOutput := strings.HasPrefix(block, "console\n")
		if tr.before != nil && i%2 == 1 {
			tr.before(p.parts[i-1])
		} else if !showsOutput {
			continue
		}
		lines := []string{"console"}
		for _, c := range commandsIn(block) {
			output, status := tr.run(c.text)
			if status != 0 && status != exitRefused {
				t.Fatalf("%s\nexits %d:\n%s", c.text, status, output)
			}
			lines = append(append(lines, "$ "+c.text), asShown(output, c.output)...)
		}
		if showsOutput {
			p.parts[i] = strings.Join(lines, "\n")
		}
	}

	printed := strings.Join(p.parts, fence)
	if *update {
		if err := os.WriteFile(p.path, []byte(printed), 0o600); err != nil {
			t.Fatal(err)
		}
	} else if diff := cmp.Diff(tr.blur(shown), tr.blur(printed)); diff != "" {
		t.Errorf("%s is out of date; run go test ./test/manual -run Tutorial -update, and read its prose again\n%s",
			tr.page, diff)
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
