package lab

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/verdict"
)

// storedCase reads a scenario from a folder of testdata.
func storedCase(t *testing.T, folder, name string) Case {
	t.Helper()
	read := func(file string) string {
		text, err := os.ReadFile(filepath.Join("testdata", folder, file))
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	c, err := Scenario{Name: name, Plan: read("plan.yaml"), Population: read("population.yaml")}.Case()
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// The real systemd-resolved fails for two hours on day 31, when the set that its cache goes on giving has expired.
func TestAFailingKnotHandsOnAnExpiredSet(t *testing.T) {
	records := storedCase(t, "failing-knot", "resolved").Model
	var wrong error
	if records[len(records)-1].Verdict == verdict.Validates {
		wrong = errors.New("the client validates throughout the last phase")
	}
	known.Issue(t, wrong)
}
