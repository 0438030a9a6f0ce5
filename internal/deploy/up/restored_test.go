package up_test

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/config"
)

func TestARecoveredJournalStaysOnItsVolume(t *testing.T) {
	t.Parallel()
	first, dir := t.TempDir(), t.TempDir()
	backup := filepath.Join(t.TempDir(), "backup")
	digests(t, rehearseArgs("--data="+first, "--through=baseline")...)
	start(t, "backup", backup, "--data", first).expect(t, 0)
	start(t, "restore", backup, "--data", dir, "--replicas=5").expect(t, 0)
	targets := map[string]string{}
	for _, survivor := range []string{"replica-1", "replica-4", "replica-5"} { // Only one of them is chosen.
		link := filepath.Join(dir, "nodes", survivor, "journal.db")
		targets[link] = filepath.Join(t.TempDir(), "volume.db")
		must.Have(0, os.Rename(link, targets[link]))
		must.Have(0, os.Symlink(targets[link], link))
	}
	must.Have(0, os.WriteFile(filepath.Join(dir, "nodes", "replica-5", "journal.db"), []byte("damaged"), 0o600))
	for _, lost := range []string{"replica-2", "replica-3"} {
		must.Have(0, os.RemoveAll(filepath.Join(dir, "nodes", lost)))
	}
	start(t, "cluster", "recover", dir).expect(t, 0)
	start(t, "report", "first", "--data", dir).expect(t, 0)
	for link, target := range targets {
		if !os.SameFile(must.Have(os.Stat(link)), must.Have(os.Stat(target))) {
			t.Errorf("%s is no longer a link", link)
		}
		must.Have(os.Stat(target + ".before-recovery-1"))
	}
}

func TestARestoredReplicaKnowsThatItsJournalHasBegun(t *testing.T) {
	t.Parallel()
	first, site := t.TempDir(), t.TempDir()
	backup := filepath.Join(t.TempDir(), "backup")
	digests(t, rehearseArgs("--data="+first, "--through=baseline")...)
	start(t, "backup", backup, "--data", first).expect(t, 0)
	start(t, "cluster", "init", site, "--replica", silent(t), "--coordinator", silent(t)).expect(t, 0)
	file := filepath.Join(site, "members", "replica-1", "cluster.json")
	start(t, "restore", backup, "--cluster", file, "--data", t.TempDir()).expect(t, 0)
	if !must.Have(config.Load(file)).Founded() {
		t.Error("it would begin empty if its volume were not mounted")
	}
	start(t, "restore", backup, "--cluster", file, "--data", t.TempDir()).expect(t, 0)
	must.Have(0, must.Have(config.Load(file)).NoteFounded()) // as its replica does once it has caught up
	start(t, "restore", backup, "--cluster", file, "--data", t.TempDir()).expect(t, 3)
}

// silent returns an address at which nobody answers.
func silent(t *testing.T) string {
	port := must.Have(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = port.Close() })
	return port.Addr().String()
}
