package cli

import (
	"bytes"
	"strings"
	"testing"
)

func TestWordsThatAreNotUTF8AreRefused(t *testing.T) {
	const example = "../../examples/textbook/"
	data := t.TempDir()
	rollcall(t, "rehearse", example+"plan.yaml", "--population", example+"population.yaml", "--name", "r",
		"--data", data, "--note", "für Jörg")
	for _, args := range [][]string{
		{"delete", "r", "--note", "f\xfcr J\xf6rg"},
		{"amend", "r", example + "plan.yaml", "--reason", "f\xfcr J\xf6rg"},
	} {
		var stdout, stderr bytes.Buffer
		code := Main(append(args, "--data", data), &stdout, &stderr)
		if code != 2 || !strings.Contains(stderr.String(), "is not UTF-8") {
			t.Errorf("%q: exit code %d: %s", args, code, &stderr)
		}
	}
	if journal := rollcall(t, "journal", "r", "--json", "--data", data); !strings.Contains(journal.String(), "für Jörg") {
		t.Errorf("the note in UTF-8 is not in %s", journal)
	}
}
