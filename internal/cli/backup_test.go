package cli

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"halvard.example/rollcall/internal/base/must"
)

func TestAReadOnlyFolderCanBeBackedUp(t *testing.T) {
	const nobody = 65534
	dir := must.Have(os.MkdirTemp("", "read-only")) //nolint:usetesting // Another user must be able to reach it.
	chmodAll := func(root string, mode fs.FileMode) {
		must.Have(0, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			return errors.Join(err, os.Chmod(path, mode)) //nolint:gosec // The folder is this test's own.
		}))
	}
	defer func() { must.Have(0, os.RemoveAll(dir)) }()
	defer chmodAll(dir, 0o700)
	program := filepath.Join(dir, "rollcall")
	must.Have(0, os.WriteFile(program, must.Have(os.ReadFile(must.Have(os.Executable()))), 0o700))
	chmodAll(dir, 0o777)
	expect := func(code int, args ...string) {
		t.Helper()
		cmd := exec.Command(program, args...)
		cmd.Dir = dir
		if os.Getuid() == 0 { // Root may write anywhere.
			cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		}
		output, err := cmd.CombinedOutput()
		if cmd.ProcessState == nil {
			t.Skipf("no process of another user can be started: %v", err)
		} else if cmd.ProcessState.ExitCode() != code {
			t.Fatalf("%v gave %v, want exit code %d: %s", args, err, code, output)
		}
	}
	must.Have(0, os.WriteFile(filepath.Join(dir, "few.yaml"), []byte("groups: [{name: all, count: 3}]"), 0o644))
	expect(0, "init")
	expect(0, "rehearse", "plan.yaml", "--population", "few.yaml", "--through", "baseline", "--name", "r")
	chmodAll(filepath.Join(dir, ".rollcall"), 0o555)
	expect(2, "runs")
	expect(0, "backup", "journal.backup")
	expect(0, "restore", "journal.backup", "--data", "restored", "--replicas", "1")
	expect(0, "report", "r", "--data", "restored")
}
