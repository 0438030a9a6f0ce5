package up_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/service"
)

// copyMember returns the flag of a copy of a member's folder, such as a thief would have.
func copyMember(t *testing.T, dir, name string) string {
	t.Helper()
	copied := t.TempDir()
	if err := os.CopyFS(copied, os.DirFS(filepath.Join(dir, "members", name))); err != nil {
		t.Fatal(err)
	}
	return "--cluster=" + filepath.Join(copied, "cluster.json")
}

func expectRevoked(t *testing.T, flag string) {
	t.Helper()
	p := start(t, "runs", flag, "--timeout=2m")
	p.expect(t, 3)
	if !strings.Contains(p.stderr.String(), "was revoked") {
		t.Errorf("the refusal says %q", &p.stderr)
	}
}

func TestARevocationOutlivesRestartsAndLostDisks(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=2")
	start(t, "cluster", "revoke", dir, "operator").expect(t, 3)
	start(t, "cluster", "revoke", dir, "nobody").expect(t, 2)
	start(t, "cluster", "issue", dir, "alice", "--role=operator").expect(t, 0)
	stolen := copyMember(t, dir, "alice")
	start(t, "runs", stolen).expect(t, 0)

	start(t, "cluster", "revoke", dir, "alice").expect(t, 0)
	expectRevoked(t, stolen)
	start(t, "cluster", "revoke", dir, "operator").expect(t, 3)
	start(t, "cluster", "revoke", dir, "viewer").expect(t, 0)

	nodes := c.healthy(t)
	c.stop(syscall.SIGTERM)
	for _, n := range nodes[2:] {
		if err := os.RemoveAll(n.Data); err != nil {
			t.Fatal(err)
		}
	}
	startUp(t, dir)
	expectRevoked(t, "--cluster="+filepath.Join(dir, "viewer.json"))
	// Each node refuses her, though one replica and both coordinators have lost their disks.
	eventually(t, "every node refuses the old certificate", func() bool {
		thief := cluster{flag: stolen}
		return !slices.ContainsFunc(thief.nodes(t), func(n service.Node) bool {
			return !strings.Contains(n.Detail, "was revoked")
		})
	})

	start(t, "cluster", "issue", dir, "alice").expect(t, 0)
	digests(t, rehearseArgs(copyMember(t, dir, "alice"))...)
	expectRevoked(t, stolen)
}

func TestRevokedNodesComeBackWithNewKeys(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=2")
	up := func() (names []string) {
		for _, n := range c.nodes(t) {
			if n.Up && n.Detail == "" {
				names = append(names, n.Name)
			}
		}
		return names
	}
	for _, name := range []string{"replica-1", "coordinator-1", "worker"} {
		start(t, "cluster", "revoke", dir, name).expect(t, 0)
	}
	start(t, "cluster", "revoke", dir, "replica-2").expect(t, 3)
	eventually(t, "the workers' open links are closed", func() bool {
		return slices.Equal(up(), []string{"replica-2", "replica-3", "coordinator-2"})
	})

	before := must.Have(os.ReadFile(filepath.Join(dir, "members/replica-1/key.pem")))
	start(t, "cluster", "issue", dir, "replica-1").expect(t, 0)
	if slices.Equal(before, must.Have(os.ReadFile(filepath.Join(dir, "members/replica-1/key.pem")))) {
		t.Error("the replica kept its key")
	}
	eventually(t, "the replica is back", func() bool { return slices.Contains(up(), "replica-1") })

	// The next `up` renews the others by itself.
	c.stop(syscall.SIGTERM)
	c = startUp(t, dir)
	c.healthy(t)
	digests(t, rehearseArgs(c.flag)...)
}

func TestARevokedWorkerStopsNoOtherNodeOfItsProcess(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "200MiB")
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=1", "--coordinators=1", "--workers=1")
	replica := c.healthy(t)[:1]
	start(t, "cluster", "revoke", dir, "worker").expect(t, 0)
	if ended(replica) {
		t.Fatal("the replica has ended")
	}
	start(t, "runs", c.flag).expect(t, 0)
	start(t, "cluster", "issue", dir, "worker", "--role=worker").expect(t, 0)
	digests(t, rehearseArgs(c.flag)...)
}

func TestACommandOfALocalFolderOutlastsARotation(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	home := must.Have(folder.OpenOrCreate(dir, 1, 1))
	err := embedded.With(t.Context(), home, func(ctx context.Context, svc service.Service) error {
		start(t, "cluster", "rotate", dir).expect(t, 0)
		next := must.Have(folder.Open(dir)).Authority()
		eventually(t, "its replica and coordinator have new certificates", func() bool {
			status, _ := svc.Status(ctx)
			return len(status.Nodes) > 1 && status.Nodes[0].Authority == next && status.Nodes[1].Authority == next
		})
		start(t, "cluster", "rotate", dir, "--finish").expect(t, 0)
		digests(t, rehearseArgs("--data", dir)...)
		_, err := svc.Sign(ctx, "first")
		return err
	})
	if err != nil {
		t.Error(err)
	}
}
