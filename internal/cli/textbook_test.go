package cli

import (
	"bytes"
	"encoding/csv"
	"os"
	"slices"
	"testing"
)

// rollcall runs a command in this process, and returns its standard output.
func rollcall(t *testing.T, args ...string) *bytes.Buffer {
	t.Helper()
	var stdout, stderr bytes.Buffer
	if code := Main(args, &stdout, &stderr); code != 0 {
		t.Fatalf("rollcall %v: exit code %d: %s", args, code, &stderr)
	}
	return &stdout
}

func TestTextbookGivesItsExpectedVerdicts(t *testing.T) {
	const example = "../../examples/textbook/"
	data := t.TempDir()
	rollcall(t, "rehearse", example+"plan.yaml", "--population", example+"population.yaml", "--seed",
		"1", "--data", data)
	records, err := csv.NewReader(rollcall(t, "verdicts", "textbook", "--data", data)).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	seen := map[[2]string][]string{}
	for _, record := range records {
		group := record[1]
		phase := record[3]
		verdict := record[4]
		if key := [2]string{group, phase}; !slices.Contains(seen[key], verdict) {
			seen[key] = append(seen[key], verdict)
		}
	}

	text, err := os.ReadFile(example + "expected.csv")
	if err != nil {
		t.Fatal(err)
	}
	expected, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	phases := expected[0][1 : len(expected[0])-1]
	for _, row := range expected[1:] {
		for i, phase := range phases {
			got, want := seen[[2]string{row[0], phase}], row[1+i]
			either := want == "either" && len(got) > 0 && !slices.Contains(got, "unknown")
			if !either && !slices.Equal(got, []string{want}) {
				t.Errorf("%s in %s: got %v, want %s (%s)", row[0], phase, got, want, row[len(row)-1])
			}
		}
	}
}
