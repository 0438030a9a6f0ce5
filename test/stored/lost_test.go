package stored_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/cli"
)

func TestAnOldFolderThatHasLostItsJournalBeginsNoOther(t *testing.T) {
	eachArchive(t, func(t *testing.T, u unpacked) {
		check(t, os.RemoveAll(u.path("data/nodes")))
		check(t, os.RemoveAll(u.path("data/members")))
		if code := cli.Main([]string{"runs", "--data", u.data()}, io.Discard, io.Discard); code != 4 {
			t.Errorf("it exits with %d", code)
		}
	})
}

func TestAnOldBackupIsReplacedOnlyByItsOwnJournal(t *testing.T) {
	other := filepath.Join(t.TempDir(), dataFolder)
	rollcall(t, other, "rehearse", "testdata/inputs/plan.yaml", "--population", "testdata/inputs/inventory.csv",
		"--name", "real", "--through", "baseline")
	eachArchive(t, func(t *testing.T, u unpacked) {
		path, old := u.path(backupFile), u.read(backupFile)
		code := cli.Main([]string{"backup", path, "--force", "--data", other}, io.Discard, io.Discard)
		if code != 3 || !bytes.Equal(old, u.read(backupFile)) {
			t.Errorf("another journal's backup exits with %d", code)
		}
		rollcall(t, u.data(), "delete", "sweeps")
		rollcall(t, u.data(), "backup", path, "--force")
	})
}
