// Package labtest gives tests the real resolvers, where there are any.
package labtest

import (
	"os"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/internal/lab/zone"
)

// Programs returns the folder of unpacked resolvers, or nothing if the installed ones are to be used.
func Programs() string { return os.Getenv("ROLLCALL_LAB_PROGRAMS") }

// Rig returns a rig that has every program. Without one it skips
// the test, or fails it if ROLLCALL_LAB_REQUIRED is set, as it is in CI.
func Rig(t *testing.T) *rig.Rig {
	t.Helper()
	var everything rig.Trial
	for _, program := range rig.Programs() {
		everything.Links = append(everything.Links, rig.Link{Program: program})
	}
	r, err := rig.New(t.Context(), Programs(), zone.Keyring(t.TempDir()))
	if err == nil {
		err = r.Require(everything)
	}
	Need(t, err)
	return r
}

// Need skips the test if looking for a real program gave an error, or fails it where they are required.
func Need(t *testing.T, err error) {
	t.Helper()
	testsize.Long(t)
	switch {
	case err == nil:
	// This keeps a missing program from passing as a skip; there is no gain to measure. It is off so that go test
	// needs only Go. CI turns it on, as should anyone who has unpacked the programs. See journal/lab-clock.md.
	case os.Getenv("ROLLCALL_LAB_REQUIRED") != "":
		t.Fatalf("the real programs are required here: %v", err)
	default:
		t.Skipf("this test runs real programs; set ROLLCALL_LAB_PROGRAMS to where they are unpacked: %v", err)
	}
}
