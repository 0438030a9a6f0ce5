package up_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

// roster lists the replicas and coordinators that are up, and marks the replicas that have no vote.
func (c cluster) roster(t *testing.T) string {
	t.Helper()
	var names []string
	for _, n := range c.nodes(t) {
		if n.Role == "journal" && !n.Voter {
			names = append(names, "learner")
		}
		if n.Up && n.Role != "worker" {
			names = append(names, n.Name)
		}
	}
	return strings.Join(names, " ")
}

func expectMessage(t *testing.T, code int, want string, args ...string) {
	t.Helper()
	p := start(t, args...)
	if got := string(p.expect(t, code)) + p.stderr.String(); !strings.Contains(got, want) {
		t.Errorf("%v says %q, want %q", args, got, want)
	}
}

func TestEveryNodeIsReplacedAndNobodyNeedsNewFiles(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=1")
	alice := cluster{flag: copyMember(t, dir, "operator")}
	want := digests(t, rehearseArgs(alice.flag)...)
	change := func(verb string, args ...string) {
		start(t, append([]string{"cluster", verb, dir, "--timeout=2m"}, args...)...).expect(t, 0)
		eventually(t, "all vote", func() bool { return !strings.Contains(c.roster(t), "learner") })
		c.healthy(t)
	}
	expectMessage(t, 3, "the last", "cluster", "remove", dir, "coordinator-1")
	expectMessage(t, 2, "replica-1", "cluster", "remove", dir, "replica-11")
	change("add", "replica")
	change("add", "replica")
	change("add", "coordinator")
	for _, name := range []string{"replica-1", "coordinator-1", "replica-2", "replica-2"} {
		change("remove", name)
	}
	expectDigests(t, want, "report", "first", alice.flag) // She knows only one of those that are left.
	change("add", "replica")
	change("remove", "replica-3")
	const last = "replica-4 replica-5 replica-6 coordinator-2"
	eventually(t, "she sees "+last, func() bool { return alice.roster(t) == last })
	digests(t, append(rehearseArgs()[:4], "--seed=2", "--name=second", alice.flag)...)

	backup, restored := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restored")
	start(t, "backup", backup, alice.flag).expect(t, 0)
	start(t, "restore", backup, "--data", restored, "--replicas=3").expect(t, 0)
	expectDigests(t, want, "report", "first", "--data", restored)

	c.stop(syscall.SIGTERM)
	must.Have(0, os.RemoveAll(filepath.Join(dir, "nodes", "replica-5")))
	expectDigests(t, want, "report", "first", "--data", dir)
	expectDigests(t, want, "report", "first", startUp(t, dir).flag)
}

func TestARotationOverlapsAndThenShutsTheOldAuthorityOut(t *testing.T) {
	t.Parallel()
	dir, leaked := t.TempDir(), t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=2")
	old, export := copyMember(t, dir, "operator"), filepath.Join(t.TempDir(), "export.json")
	want := digests(t, rehearseArgs(old)...)
	start(t, "journal", "first", "--export", export, old).expect(t, 0)
	must.Have(0, os.CopyFS(filepath.Join(leaked, "authority"), os.DirFS(filepath.Join(dir, "authority"))))
	must.Have(0, os.Link(filepath.Join(dir, "layout.json"), filepath.Join(leaked, "layout.json")))
	before := c.healthy(t)

	for round := range 2 {
		start(t, "cluster", "rotate", dir).expect(t, 0)
		expectDigests(t, want, "report", "first", c.flag)
		time.Sleep(node.RenewedWithin)
		expectDigests(t, want, "report", "first", old)
		start(t, "cluster", "rotate", dir, "--finish").expect(t, 0)
		expectRevoked(t, old)
		if round == 0 {
			start(t, "cluster", "issue", leaked, "late", "--role=operator").expect(t, 0)
			expectRevoked(t, copyMember(t, leaked, "late"))
		}
		old = copyMember(t, dir, "operator")
	}
	digests(t, append(rehearseArgs()[:4], "--seed=2", "--name=second", c.flag)...)
	start(t, "journal", "--verify", export, "--ca", filepath.Join(dir, "members/viewer/ca.pem")).expect(t, 0)
	if !slices.EqualFunc(before, c.healthy(t), func(a, b service.Node) bool { return a.PID == b.PID }) {
		t.Error("a node had to restart")
	}
}

func TestALostMajorityGoesOnOnlyByARecovery(t *testing.T) {
	t.Parallel()
	dir, spare := t.TempDir(), t.TempDir()
	data := func(name string) string { return filepath.Join(dir, "nodes", name) }
	c := startUp(t, dir, "--replicas=3", "--coordinators=1")
	alice := copyMember(t, dir, "operator")
	digests(t, rehearseArgs(alice, "--through=publish")...)
	expectMessage(t, 3, "stop it first", "cluster", "recover", dir)
	c.stop(syscall.SIGTERM)
	expectMessage(t, 3, "no majority is lost", "cluster", "recover", dir)

	// The survivor has missed a step.
	must.Have(0, os.CopyFS(filepath.Join(spare, "lagging"), os.DirFS(data("replica-3"))))
	want := digests(t, "step", "first", "switch", "--data", dir)
	for _, name := range []string{"replica-1", "replica-2", "replica-3"} {
		must.Have(0, os.Rename(data(name), filepath.Join(spare, name)))
	}
	must.Have(0, os.Rename(filepath.Join(spare, "lagging"), data("replica-3")))
	expectMessage(t, 4, "cluster recover", "up", "--data", dir)
	expectMessage(t, 4, "cluster recover", "runs", "--data", dir)

	expectMessage(t, 0, "switch, revoke, remove, destroy", "cluster", "recover", dir, "--dry-run")
	gaps := ask[folder.Recovered](t, "cluster", "recover", dir, "--note=fire").Runs
	if len(gaps) != 1 || gaps[0].Step != "publish" {
		t.Errorf("the gaps are %v", gaps)
	}
	expectMessage(t, 2, "belongs to", "serve", "journal", copyMember(t, dir, "replica-1"),
		"--data", filepath.Join(spare, "replica-1"), "--listen=127.0.0.1:0")
	startUp(t, dir)
	entries := ask[journal.History](t, "journal", "first", alice).Entries
	if last := entries[len(entries)-1]; last.Kind != journal.KindRecovery || last.Note != "fire" ||
		!slices.Equal(last.MayLack, gaps[0].MayLack) {
		t.Errorf("the journal ends with %+v", last)
	}
	expectDigests(t, want, "step", "first", "switch", alice)
	export := filepath.Join(spare, "export.json")
	start(t, "journal", "first", "--export", export, alice).expect(t, 0)
	start(t, "journal", "--verify", export).expect(t, 0)
}

func TestNoToolCountsOnASilentNode(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=2")
	silent := slices.DeleteFunc(c.healthy(t), func(n service.Node) bool {
		return n.Name != "replica-3" && n.Name != "coordinator-2"
	})
	signal(t, syscall.SIGSTOP, silent...)
	expectMessage(t, 3, "replica-3", "cluster", "revoke", dir, "replica-2")
	expectMessage(t, 3, "no other coordinator", "cluster", "remove", dir, "coordinator-1")
	start(t, "cluster", "rotate", dir).expect(t, 0)
	expectMessage(t, 4, "does not answer", "cluster", "rotate", dir, "--finish")
	signal(t, syscall.SIGCONT, silent...)
	c.healthy(t)
	start(t, "cluster", "rotate", dir, "--finish").expect(t, 0)
	start(t, "cluster", "revoke", dir, "replica-2").expect(t, 0)
}

func TestTheLastCoordinatorThatAnswersCanBeRevoked(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=2")
	silent := slices.DeleteFunc(c.healthy(t), func(n service.Node) bool { return n.Name != "coordinator-2" })
	signal(t, syscall.SIGSTOP, silent...)
	defer signal(t, syscall.SIGCONT, silent...)
	start(t, "cluster", "revoke", dir, "coordinator-1").expect(t, 0)
}

func TestUpStartsAfterARemovalThatItsFolderMissed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c, layout := startUp(t, dir, "--replicas=3", "--coordinators=2"), filepath.Join(dir, "layout.json")
	before := must.Have(os.ReadFile(layout))
	for _, name := range []string{"replica-3", "coordinator-2"} {
		start(t, "cluster", "remove", dir, name).expect(t, 0)
	}
	c.stop(syscall.SIGTERM)
	must.Have(0, os.WriteFile(layout, before, 0o600))
	digests(t, rehearseArgs(startUp(t, dir).flag)...)
}

func TestADamagedListStopsAnAdditionBeforeItIsSaved(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c, list := startUp(t, dir, "--replicas=3", "--coordinators=1"), filepath.Join(dir, "authority/revoked-keys.json")
	before := len(c.healthy(t))
	must.Have(0, os.WriteFile(list, []byte("{"), 0o600))
	start(t, "cluster", "add", dir, "coordinator").expect(t, 2)
	if nodes := c.nodes(t); len(nodes) != before {
		t.Errorf("the cluster has %v", nodes)
	}
}

func TestACommandBeginsNoSecondHistory(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=1")
	digests(t, rehearseArgs(c.flag)...)
	c.stop(syscall.SIGTERM)
	must.Have(0, os.RemoveAll(filepath.Join(dir, "nodes")))
	expectMessage(t, 4, "lost their disks", "runs", "--data", dir)
}
