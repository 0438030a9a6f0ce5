package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/spool"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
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

// A laterLedger takes any command, and says in its checkpoints that it has the next log format.
type laterLedger struct{ records *disk.Section }

func (*laterLedger) Apply([]byte) any { return nil }

func (l *laterLedger) Checkpoint() { l.records.Put("format", fmt.Append(nil, journal.CommandFormat+1)) }

func (l *laterLedger) Restore(records *disk.Section) error {
	l.records = records
	return nil
}

func TestALaterReleasesBackupIsKeptButReplacesNone(t *testing.T) {
	id := replica.Identity{Cluster: "later", Name: "a", Members: []string{"a"}}
	node := must.Have(replica.Start(replica.Config{Identity: id, Dir: t.TempDir(), Machine: new(laterLedger), Brief: true}))
	defer node.Close()
	for _, commands := range []int{1, 100} { // In the log, and then in a checkpoint.
		for range commands {
			must.Have(node.Propose(t.Context(), fmt.Appendf(nil, `{"format":%d}`, journal.CommandFormat+1)))
		}
		backup, a := spool.InBudget(), quietApp()
		path := filepath.Join(t.TempDir(), "backup")
		must.Have(0, node.Backup(t.Context(), backup))
		a.output.Force = true
		if err := a.writeBackup(path, backup, false); err != nil || must.Have(os.Stat(path)).Size() != backup.Size() {
			t.Fatalf("after %d commands, it gives %v", commands, err)
		}
		if err := a.writeBackup(path, backup, false); fault.KindOf(err) != fault.Refused {
			t.Errorf("in the place of a backup, it gives %v", err)
		}
	}
}
