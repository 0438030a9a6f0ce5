package up_test

import (
	"bytes"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"halvard.example/rollcall/internal/service"
)

func TestKilledAndWipedNodesComeBack(t *testing.T) {
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=2")
	want := digests(t, rehearseArgs("--data", t.TempDir())...)
	expectDigests(t, want, rehearseArgs(c.flag)...)

	nodes := c.healthy(t)
	var names []string
	for _, n := range nodes {
		names = append(names, n.Role+" "+n.Name)
	}
	if want := []string{
		"journal replica-1", "journal replica-2", "journal replica-3",
		"coordinator coordinator-1", "coordinator coordinator-2", "worker worker-1", "worker worker-2",
	}; !slices.Equal(names, want) {
		t.Fatalf("got the nodes %v", names)
	}

	// Every process dies, and all but two replicas lose their disks.
	signal(t, syscall.SIGSTOP, nodes...)
	for _, n := range nodes[2:] {
		if err := os.RemoveAll(n.Data); err != nil {
			t.Fatal(err)
		}
	}
	signal(t, syscall.SIGKILL, nodes...)
	nodes = c.healthy(t, nodes...)
	expectDigests(t, want, "report", "first", "--data", dir)
	start(t, "verdicts", "first", c.flag).expect(t, 0)

	signal(t, syscall.SIGSTOP, nodes[0])
	if code := c.stop(syscall.SIGTERM); code != 0 || !ended(nodes) {
		t.Errorf("after SIGTERM: exit code %d, all nodes ended: %v", code, ended(nodes))
	}
}

func TestStatusWithoutQuorum(t *testing.T) {
	c := startUp(t, t.TempDir(), "--replicas=3", "--coordinators=1")
	before := c.healthy(t)
	signal(t, syscall.SIGSTOP, before[0], before[1], before[3])
	for i, n := range c.nodes(t) {
		if n.Name != before[i].Name || n.PID != before[i].PID || n.Data != before[i].Data {
			t.Errorf("%+v became %+v", before[i], n)
		}
		if n.Leader || n.Up && i != 2 {
			t.Errorf("with one replica and no coordinator running: %+v", n)
		}
	}
	start(t, rehearseArgs(c.flag, "--timeout=300ms")...).expect(t, 4)
	signal(t, syscall.SIGSTOP, before[2])
	start(t, "status", c.flag).expect(t, 4)
}

func TestKilledUpResumesOnOtherPorts(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends the nodes of a killed up")
	}
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=3", "--coordinators=1")
	want := digests(t, rehearseArgs(c.flag)...)
	nodes := c.healthy(t)
	signal(t, syscall.SIGSTOP, nodes[0])
	c.stop(syscall.SIGKILL)
	eventually(t, "the nodes have ended", func() bool { return ended(nodes) })

	for _, n := range nodes[:4] {
		// If this fails, another program has taken the port, which serves as well.
		if squatter, err := net.Listen("tcp", n.Address); err == nil {
			defer squatter.Close()
		}
	}
	start(t, "up", "--data", dir, "--replicas=5").expect(t, 2)
	expectDigests(t, want, "report", "first", "--data", dir) // Embedded, with three replicas.
	c = startUp(t, dir)
	expectDigests(t, want, "report", "first", c.flag)
}

func TestViewerReadsAndCannotWrite(t *testing.T) {
	dir := t.TempDir()
	c := startUp(t, dir, "--replicas=1", "--coordinators=1")
	viewer := "--cluster=" + filepath.Join(dir, "viewer.json")
	start(t, rehearseArgs(viewer)...).expect(t, 3)

	start(t, "cluster", "issue", dir, "ada", "--role=operator").expect(t, 0)
	want := digests(t, rehearseArgs("--cluster", filepath.Join(dir, "members", "ada", "cluster.json"))...)
	expectDigests(t, want, "report", "first", viewer)
	history := start(t, "journal", "first", "--json", c.flag).expect(t, 0)
	if !bytes.Contains(history, []byte(`"actor": "ada"`)) {
		t.Errorf("the journal does not say who took the steps:\n%s", history)
	}
}

func TestRestoreMakesAClusterThatOldMembersCannotReach(t *testing.T) {
	old := t.TempDir()
	restored := filepath.Join(t.TempDir(), "new")
	backup := filepath.Join(t.TempDir(), "backup")
	want := digests(t, rehearseArgs("--data", old)...)
	start(t, "backup", backup, "--data", old).expect(t, 0)
	start(t, "restore", backup, "--data", old).expect(t, 3)
	start(t, "restore", os.DevNull, "--data", restored).expect(t, 2)
	start(t, "restore", backup, "--data", restored, "--replicas=3").expect(t, 0)
	c := startUp(t, restored)
	expectDigests(t, want, "report", "first", c.flag)

	// A backup cannot be slipped under one replica of a cluster at work.
	c.healthy(t)
	start(t, "restore", backup, "--cluster", filepath.Join(restored, "members", "replica-1", "cluster.json"),
		"--data", t.TempDir()).expect(t, 3)

	// An operator of the old cluster is pointed at the new one's addresses.
	start(t, "cluster", "issue", old, "ada", "--role=operator").expect(t, 0)
	stale := filepath.Join(old, "members", "ada", "cluster.json")
	if err := os.Rename(filepath.Join(restored, "members", "viewer", "cluster.json"), stale); err != nil {
		t.Fatal(err)
	}
	start(t, "report", "first", "--cluster", stale, "--timeout=500ms").expect(t, 4)
}

func TestEmbeddedCommandsShareAFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	start(t, "report", "first", "--data", dir).expect(t, 2)
	if _, err := os.Stat(dir); err == nil {
		t.Fatal("report created the data folder")
	}
	// Whichever of them runs the nodes ends first, and leaves the others to take over.
	var commands []*process
	for range 6 {
		commands = append(commands, start(t, rehearseArgs("--data", dir, "--json", "--timeout=2m")...))
	}
	for _, command := range commands {
		if got, want := command.expect(t, 0), commands[0].stdout.Bytes(); !bytes.Equal(got, want) {
			t.Errorf("two commands printed different reports:\n%s\n%s", got, want)
		}
	}
	if nodes := ask[service.Status](t, "status", "--data", dir).Nodes; len(nodes) < 2 {
		t.Errorf("got the nodes %v", nodes)
	}
}

func TestEmbeddedCommandOutlivesTheClusterItJoined(t *testing.T) {
	dir := t.TempDir()
	// Without workers, the run cannot finish until the command runs the nodes itself.
	c := startUp(t, dir, "--replicas=1", "--coordinators=1", "--workers=0")
	guest := start(t, rehearseArgs("--data", dir, "--timeout=2m")...)
	eventually(t, "the run is registered", func() bool { return start(t, "journal", "first", c.flag).wait() == 0 })
	c.stop(syscall.SIGTERM)
	guest.expect(t, 0)
	expectDigests(t, digests(t, rehearseArgs("--data", t.TempDir())...), "report", "first", "--data", dir)
}

func TestUpSaysWhyANodeCannotStart(t *testing.T) {
	dir := t.TempDir()
	digests(t, rehearseArgs("--data", dir)...)
	if err := os.WriteFile(filepath.Join(dir, "nodes", "worker-2"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	p := start(t, "up", "--data", dir, "--workers=2", "--timeout=2m")
	p.expect(t, 1)
	got := p.stderr.String()
	if !strings.Contains(got, "worker-2 keeps stopping") || !strings.Contains(got, "not a directory") {
		t.Errorf("up said:\n%s", got)
	}
}

func TestUpRefusesMoreNodesThanFitAndLeavesNoFolder(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "400MiB")
	dir := filepath.Join(t.TempDir(), "data")
	p := start(t, "up", "--data", dir, "--timeout=1ms")
	p.expect(t, 3)
	if _, err := os.Stat(dir); err == nil || !strings.Contains(p.stderr.String(), "need a memory budget of") {
		t.Errorf("the folder gives %v, and up said:\n%s", err, &p.stderr)
	}
	c := startUp(t, dir, "--replicas=3")
	digests(t, rehearseArgs(c.flag)...)
}
