// Package manual_test holds the README and the manual to what the program does.
package manual_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"halvard.example/rollcall/internal/cli"
)

const repository = "../.."

// TestMain puts this test binary on the PATH as rollcall.
func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){
		"rollcall": func() { os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr)) },
	})
}

// A page is a Markdown file, cut at its code fences. Every second part is a code block.
type page struct {
	path  string
	parts []string
}

const fence = "\n```"

func readPage(t *testing.T, name string) page {
	t.Helper()
	path := filepath.Join(repository, name)
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return page{path, strings.Split(string(text), fence)}
}

// manual matches the pages that users read.
var manual = []string{
	"README.md", "docs/*.md", "docs/*/*.md", "internal/lab/README.md", "internal/lab/storm/README.md",
}

// eachPage runs a subtest for each page that the patterns match.
func eachPage(t *testing.T, patterns []string, test func(*testing.T, page)) {
	t.Helper()
	var names []string
	for _, pattern := range patterns {
		matches, err := fs.Glob(os.DirFS(repository), pattern)
		if len(matches) == 0 {
			t.Fatalf("no page matches %s: %v", pattern, err)
		}
		names = append(names, matches...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, readPage(t, name))
		})
	}
}

func (p page) prose() string {
	var text strings.Builder
	for i := 0; i < len(p.parts); i += 2 {
		text.WriteString(p.parts[i])
	}
	return text.String()
}

// A command is one command of a code block as it is written, and the output shown under it.
type command struct {
	text   string
	output []string
}

// commandsIn reads a code block. If it has "$ " prompts, its other lines are output.
func commandsIn(block string) (commands []command) {
	prompted := strings.Contains(block, "\n$ ")
	for _, line := range strings.Split(block, "\n")[1:] {
		text, isCommand := strings.CutPrefix(line, "$ ")
		switch last := len(commands) - 1; {
		case last >= 0 && strings.HasSuffix(commands[last].text, `\`):
			commands[last].text += "\n" + line
		case isCommand || !prompted:
			commands = append(commands, command{text: text})
		case last >= 0:
			commands[last].output = append(commands[last].output, line)
		}
	}
	return commands
}
