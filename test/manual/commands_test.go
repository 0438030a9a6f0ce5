package manual_test

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"
)

const exitRefused = 3

var (
	callsRollcall = regexp.MustCompile(`^(rollcall|rc) `)
	// elsewhere matches what needs other machines, lost ones, captures or real resolvers, or runs until stopped.
	elsewhere = regexp.MustCompile(`^rollcall (lab|serve|console|cluster recover|import traffic)\b|^rollcall up[^&]*$|/var/lib/`)
	// afterArguments matches a command's comment, redirection, pipe or "&".
	afterArguments = regexp.MustCompile(`(?s)\s[#<>|&].*`)
)

// commands returns the commands of each code block that calls rollcall.
func (p page) commands() (texts []string) {
	for i := 1; i < len(p.parts); i += 2 {
		commands := commandsIn(p.parts[i])
		if slices.ContainsFunc(commands, func(c command) bool { return callsRollcall.MatchString(c.text) }) {
			for _, c := range commands {
				texts = append(texts, c.text)
			}
		}
	}
	return texts
}

// bash runs a script, and returns all that it prints and its exit code.
func bash(t *testing.T, dir, script string) (string, int) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "bash", "-c", script)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "ROLLCALL_CLUSTER=")
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return string(output), cmd.ProcessState.ExitCode()
}

// TestEveryCommandIsWellFormed covers also the commands that cannot run here: --help still checks each flag.
func TestEveryCommandIsWellFormed(t *testing.T) {
	eachPage(t, manual, func(t *testing.T, p page) {
		dir := t.TempDir()
		for _, text := range p.commands() {
			if strings.HasPrefix(text, "rollcall ") {
				if output, status := bash(t, dir, afterArguments.ReplaceAllString(text, "")+" --help"); status != 0 {
					t.Errorf("%s\n%s", text, output)
				}
			}
		}
	})
}

// prologue stops a script at its first failure, and then stops what it left running.
// A command may be refused only because a plan's limit is not met.
const prologue = `set -e
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
checked() { "$@" >/dev/null 2>stderr || { [ $? = 3 ] && grep -q 'limit is not met' stderr; } || { cat stderr; false; }; }
`

// TestPagesRun runs a page's commands in order. Its archive in testdata holds
// a script that sets the scene, and the files that the page takes for granted.
func TestPagesRun(t *testing.T) {
	eachPage(t, manual, func(t *testing.T, p page) {
		scene, err := txtar.ParseFile(filepath.Join("testdata",
			strings.TrimSuffix(filepath.Base(p.path), ".md")+".txtar"))
		if errors.Is(err, fs.ErrNotExist) {
			t.Skip("the page has no scene")
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, tool := range []string{"curl", "jq"} {
			if _, err := exec.LookPath(tool); err != nil &&
				strings.Contains(strings.Join(p.commands(), " "), tool+" ") {
				t.Skip(err)
			}
		}
		dir := t.TempDir()
		if err := errors.Join(txtar.Write(scene, dir),
			os.CopyFS(dir+"/examples", os.DirFS(repository+"/examples"))); err != nil {
			t.Fatal(err)
		}
		script := prologue + "{\n" + string(scene.Comment) + ":; } >/dev/null\nset -v\n"
		for _, text := range slices.DeleteFunc(p.commands(), elsewhere.MatchString) {
			if strings.HasPrefix(text, "rollcall ") && !strings.HasSuffix(text, "&") {
				text = "checked " + text
			}
			script += text + "\n"
		}
		if output, status := bash(t, dir, script); status != 0 {
			t.Errorf("exit code %d:\n%s", status, output)
		}
	})
}
