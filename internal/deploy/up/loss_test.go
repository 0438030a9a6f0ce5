package up_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal/replica"
)

func TestALostJournalGivesNoBackupWithoutTheAuthorityEither(t *testing.T) {
	t.Parallel()
	dir, backup := t.TempDir(), filepath.Join(t.TempDir(), "nightly")
	c := startUp(t, dir, "--replicas=3", "--coordinators=1")
	digests(t, rehearseArgs(c.flag, "--through=publish")...)
	c.stop(syscall.SIGTERM)
	home := must.Have(folder.Open(dir))
	layout := must.Have(home.Layout())
	for _, lost := range []string{"nodes", "authority"} {
		must.Have(0, os.RemoveAll(filepath.Join(dir, lost)))
		expectMessage(t, 4, "lost their disks", "backup", backup, "--data", dir)
	}
	// With new, empty files only the marks tell.
	for _, node := range layout.Replicas {
		must.Have(0, replica.Create(home.Data(node.Name), layout.ReplicaIdentity(home.Cluster(), node.Name)))
	}
	expectMessage(t, 4, "lost their disks", "backup", backup, "--data", dir)
}

func TestAMemberThatWasAwayFindsTheFewerReplicasOfARecovery(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=4", "--coordinators=1")
	c.healthy(t)
	away := copyMember(t, dir, "viewer")
	for _, name := range []string{"replica-4", "replica-3"} {
		start(t, "cluster", "remove", dir, name).expect(t, 0)
		c.healthy(t)
	}
	c.stop(syscall.SIGTERM)
	must.Have(0, os.RemoveAll(filepath.Join(dir, "nodes", "replica-2")))
	start(t, "cluster", "recover", dir).expect(t, 0)
	startUp(t, dir).healthy(t)
	start(t, "runs", away).expect(t, 0)
}
