package up_test

import (
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/base/must"
)

func TestARecoveredJournalStaysOnItsVolume(t *testing.T) {
	t.Parallel()
	first, dir, backup := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "backup")
	digests(t, rehearseArgs("--data="+first, "--through=baseline")...)
	start(t, "backup", backup, "--data", first).expect(t, 0)
	start(t, "restore", backup, "--data", dir, "--replicas=3").expect(t, 0)
	start(t, "runs", "--data", dir).expect(t, 0)
	link, target := filepath.Join(dir, "nodes", "replica-1", "journal.db"), filepath.Join(t.TempDir(), "volume.db")
	must.Have(0, os.Rename(link, target))
	must.Have(0, os.Symlink(target, link))
	for _, lost := range []string{"replica-2", "replica-3"} {
		must.Have(0, os.RemoveAll(filepath.Join(dir, "nodes", lost)))
	}
	start(t, "cluster", "recover", dir).expect(t, 0)
	if !os.SameFile(must.Have(os.Stat(link)), must.Have(os.Stat(target))) {
		t.Error("the link was replaced")
	}
	start(t, "report", "first", "--data", dir).expect(t, 0)
}
