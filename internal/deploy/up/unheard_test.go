package up_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal"
)

func TestNoRotationBeginsBeforeTheFolderHasHeardOfARevocation(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	digests(t, rehearseArgs("--data", dir, "--through=publish")...)
	start(t, "cluster", "issue", dir, "guest", "--role=viewer").expect(t, 0)
	start(t, "cluster", "rotate", dir).expect(t, 0)
	home := must.Have(folder.Open(dir))
	for _, c := range []struct {
		sent   journal.ShutOut
		repeat []string
	}{
		{must.Have(home.Revocation("guest", nil)), []string{"cluster", "revoke", dir, "guest"}},
		{must.Have(home.Retirement()), []string{"cluster", "rotate", dir, "--finish"}},
	} {
		if home.Revoking(c.sent, func(journal.ShutOut) error { return context.Canceled }) == nil {
			t.Fatal("an unanswered revocation succeeded")
		}
		expectMessage(t, 3, "cut short", "cluster", "rotate", dir)
		start(t, c.repeat...).expect(t, 0)
	}
	start(t, "cluster", "rotate", dir).expect(t, 0)
	if must.Have(folder.Open(dir)).Authority() == home.Authority() {
		t.Error("the authority was not replaced")
	}
}

func TestARecoveryKeepsARemovalOfWhichTheFolderNeverHeard(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=5", "--coordinators=1")
	c.healthy(t)
	layout := filepath.Join(dir, "layout.json")
	before := must.Have(os.ReadFile(layout))
	start(t, "cluster", "remove", dir, "replica-1").expect(t, 0)
	c.stop(syscall.SIGTERM)
	must.Have(0, os.WriteFile(layout, before, 0o600))
	for _, name := range []string{"replica-3", "replica-4", "replica-5"} { // The removed one keeps its disk.
		must.Have(0, os.RemoveAll(filepath.Join(dir, "nodes", name)))
	}
	start(t, "cluster", "recover", dir, "--note=fire").expect(t, 0)
	if after := must.Have(must.Have(folder.Open(dir)).Layout()); !slices.Contains(after.Removed, "replica-1") {
		t.Errorf("the layout is %+v", after)
	}
	start(t, "runs", startUp(t, dir).flag).expect(t, 0)
}

func TestARevocationTellsTheFolderOfARemovalThatItMissed(t *testing.T) {
	t.Parallel()
	dir, backup := t.TempDir(), t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=2")
	c.healthy(t)
	c.stop(syscall.SIGTERM)
	copyAuthority(dir, backup)
	start(t, "cluster", "remove", dir, "coordinator-2").expect(t, 0)
	copyAuthority(backup, dir)
	start(t, "cluster", "revoke", dir, "coordinator-2").expect(t, 0)
	expectMessage(t, 3, "removed", "cluster", "issue", dir, "coordinator-2")
}

func copyAuthority(from, to string) {
	for _, part := range []string{"authority", "members", "layout.json"} {
		must.Have(0, os.RemoveAll(filepath.Join(to, part)))
		must.Have(0, exec.Command("cp", "-a", filepath.Join(from, part), to).Run())
	}
}

func TestNoRotationBeginsBeforeTheFolderHasHeardOfARemoval(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=2")
	c.healthy(t)
	c.stop(syscall.SIGTERM)
	obstacle := filepath.Join(dir, "members", "replica-1", "cluster.json")
	must.Have(0, os.Rename(obstacle, obstacle+".aside"))
	must.Have(0, os.Mkdir(obstacle, 0o700))
	expectMessage(t, 4, "has begun", "cluster", "remove", dir, "coordinator-2")
	must.Have(0, os.Remove(obstacle))
	must.Have(0, os.Rename(obstacle+".aside", obstacle))
	expectMessage(t, 3, "cut short", "cluster", "rotate", dir)
	start(t, "cluster", "remove", dir, "coordinator-2").expect(t, 0)
	start(t, "cluster", "rotate", dir).expect(t, 0)
}

func TestAFolderThatCannotFollowTheRosterStillRevokesPeople(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startUp(t, dir, "--replicas=3", "--coordinators=1").healthy(t)
	start(t, "cluster", "issue", dir, "alice", "--role=operator").expect(t, 0)
	start(t, "cluster", "issue", dir, "bob", "--role=viewer").expect(t, 0)
	alice := copyMember(t, dir, "alice")
	must.Have(0, os.WriteFile(filepath.Join(dir, "members", "bob", "cluster.json"), []byte("{"), 0o600))
	expectMessage(t, 4, "could not follow", "cluster", "add", dir, "coordinator")
	expectMessage(t, 4, "could not follow", "cluster", "revoke", dir, "replica-1")
	start(t, "cluster", "revoke", dir, "alice").expect(t, 0)
	expectRevoked(t, alice)
}

func TestAFolderThatMissedARevocationRotatesNothing(t *testing.T) {
	t.Parallel()
	dir, backup := t.TempDir(), t.TempDir()
	c := startUp(t, dir, "--replicas=3")
	c.healthy(t)
	start(t, "cluster", "issue", dir, "alice", "--role=operator").expect(t, 0)
	copyAuthority(dir, backup)
	start(t, "cluster", "revoke", dir, "alice").expect(t, 0)
	start(t, "cluster", "issue", dir, "alice").expect(t, 0)
	alice := copyMember(t, dir, "alice")
	c.stop(syscall.SIGTERM)
	copyAuthority(backup, dir)
	startUp(t, dir).healthy(t)
	expectMessage(t, 3, "alice is revoked", "cluster", "rotate", dir)
	start(t, "runs", alice).expect(t, 0)
	start(t, "cluster", "revoke", dir, "alice").expect(t, 0)
	expectRevoked(t, alice)
	start(t, "cluster", "rotate", dir).expect(t, 0)
	start(t, "cluster", "rotate", dir, "--finish").expect(t, 0)
	start(t, "cluster", "revoke", dir, "alice").expect(t, 0)
}

func TestAFolderThatMissedANewKeyRevokesThatToo(t *testing.T) {
	t.Parallel()
	dir, backup := t.TempDir(), t.TempDir()
	c := startUp(t, dir, "--replicas=1", "--coordinators=1")
	start(t, "cluster", "issue", dir, "alice", "--role=operator").expect(t, 0)
	copyAuthority(dir, backup)
	must.Have(0, os.RemoveAll(filepath.Join(dir, "members", "alice"))) // It was handed out, and she has lost it.
	start(t, "cluster", "issue", dir, "alice", "--role=operator").expect(t, 0)
	alice := copyMember(t, dir, "alice")
	c.stop(syscall.SIGTERM)
	copyAuthority(backup, dir)
	startUp(t, dir).healthy(t)
	start(t, "runs", alice).expect(t, 0)
	start(t, "cluster", "revoke", dir, "alice").expect(t, 0)
	expectRevoked(t, alice)
	start(t, "cluster", "issue", dir, "alice").expect(t, 0)
	start(t, "runs", copyMember(t, dir, "alice")).expect(t, 0)
}

func TestAFolderThatMissedNewKeysOfMostReplicasRevokesThem(t *testing.T) {
	t.Parallel()
	dir, backup := t.TempDir(), t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=1")
	c.healthy(t)
	c.stop(syscall.SIGTERM)
	copyAuthority(dir, backup)
	for _, name := range []string{"replica-2", "replica-3"} {
		start(t, "cluster", "revoke", dir, name).expect(t, 0)
		start(t, "cluster", "issue", dir, name).expect(t, 0)
	}
	copyAuthority(backup, dir)
	for _, name := range []string{"replica-2", "replica-3"} {
		start(t, "cluster", "revoke", dir, name).expect(t, 0)
	}
	expectMessage(t, 3, "fewer than 2", "cluster", "revoke", dir, "replica-1")
	startUp(t, dir).healthy(t)
}

func TestAFolderThatMissedANewRoleSparesTheLastOperator(t *testing.T) {
	t.Parallel()
	dir, backup := t.TempDir(), t.TempDir()
	digests(t, rehearseArgs("--data", dir, "--through=baseline")...)
	start(t, "cluster", "issue", dir, "operator", "--role=operator").expect(t, 0)
	start(t, "cluster", "issue", dir, "alice", "--role=viewer").expect(t, 0)
	copyAuthority(dir, backup)
	start(t, "cluster", "revoke", dir, "alice").expect(t, 0)
	start(t, "cluster", "issue", dir, "alice", "--role=operator").expect(t, 0)
	start(t, "cluster", "revoke", dir, "operator").expect(t, 0)
	copyAuthority(backup, dir)
	expectMessage(t, 3, "may have made alice the last operator", "cluster", "revoke", dir, "alice")
	start(t, "cluster", "issue", dir, "bob", "--role=operator").expect(t, 0)
	start(t, "cluster", "revoke", dir, "alice").expect(t, 0)
}

func TestARemovalShutsOutANodeThatAnotherCopyAdded(t *testing.T) {
	t.Parallel()
	dir, backup := t.TempDir(), t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=1")
	copyAuthority(dir, backup)
	start(t, "cluster", "add", dir, "coordinator").expect(t, 0)
	added := must.Have(config.Load(filepath.Join(dir, "members", "coordinator-2", "cluster.json"))).Identity.Holder()
	c.stop(syscall.SIGTERM)
	copyAuthority(backup, dir)
	start(t, "cluster", "remove", dir, "coordinator-2").expect(t, 0)
	if !added.FallsWith(must.Have(config.LoadRevoked(filepath.Join(dir, "authority")))) {
		t.Error("its key is still valid")
	}
}
