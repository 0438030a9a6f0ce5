package lab

import (
	"os"
	"path/filepath"
	"testing"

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
// With the cache's restart at other hours it does not.
func TestAFailingKnotHandsOnAnExpiredSet(t *testing.T) {
	records := storedCase(t, "failing-knot", "resolved").Model
	if got := records[len(records)-1].Verdict; got != verdict.Unknown {
		t.Errorf("the client's last phase is %v, want unknown", got)
	}
}
