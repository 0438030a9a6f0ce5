package up_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/cli"
	"halvard.example/rollcall/internal/deploy/up"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// asCommand makes the test binary act as rollcall, for these tests and for the `up` that they start.
const asCommand = "ROLLCALL_TEST_AS_COMMAND"

func TestMain(m *testing.M) {
	if os.Getenv(asCommand) != "" {
		os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

// A process is one rollcall command.
type process struct {
	*exec.Cmd
	stdout, stderr bytes.Buffer
}

func start(t *testing.T, args ...string) *process {
	t.Helper()
	testsize.Long(t)
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	p := &process{Cmd: exec.Command(self, args...)}
	p.Env = append(os.Environ(), asCommand+"=1", "ROLLCALL_CLUSTER=")
	p.Stdout, p.Stderr = &p.stdout, &p.stderr
	// When the shell that started the tests ends, the system wakes all stopped processes of their group.
	p.SysProcAttr = cmp.Or(up.DieWithParent(), &syscall.SysProcAttr{})
	p.SysProcAttr.Setsid = true
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { p.stop(syscall.SIGTERM) })
	return p
}

// wait returns the exit code.
func (p *process) wait() int {
	_ = p.Wait() // The exit code tells.
	return p.ProcessState.ExitCode()
}

func (p *process) stop(signal syscall.Signal) int {
	_ = p.Process.Signal(signal) // It may have ended already.
	return p.wait()
}

func (p *process) expect(t *testing.T, code int) []byte {
	t.Helper()
	if got := p.wait(); got != code {
		t.Fatalf("%v: exit code %d, want %d\n%s%s", p.Args[1:], got, code, &p.stdout, &p.stderr)
	}
	return p.stdout.Bytes()
}

// ask runs a command that must succeed, and decodes its JSON.
func ask[T any](t *testing.T, args ...string) (answer T) {
	t.Helper()
	if err := json.Unmarshal(start(t, append(args, "--json", "--timeout=2m")...).expect(t, 0), &answer); err != nil {
		t.Fatal(err)
	}
	return answer
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// A cluster is a running `up`.
type cluster struct {
	*process
	// flag names it to other commands.
	flag string
}

func startUp(t *testing.T, dir string, args ...string) cluster {
	t.Helper()
	file := filepath.Join(dir, "cluster.json")
	if err := os.RemoveAll(file); err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(args, func(arg string) bool { return strings.HasPrefix(arg, "--workers=") }) {
		args = append(args, "--workers=2")
	}
	p := start(t, append([]string{"up", "--data", dir}, args...)...)
	eventually(t, "the cluster is ready", func() bool {
		_, err := os.Stat(file)
		return err == nil
	})
	return cluster{p, "--cluster=" + file}
}

func (c cluster) nodes(t *testing.T) []service.Node {
	t.Helper()
	var status service.Status
	p := start(t, "status", "--json", c.flag)
	p.wait()
	if json.Unmarshal(p.stdout.Bytes(), &status) != nil {
		t.Fatalf("status printed %q and %q", &p.stdout, &p.stderr)
	}
	return status.Nodes
}

// healthy waits until every node is well, and none is one of the old processes.
func (c cluster) healthy(t *testing.T, old ...service.Node) (nodes []service.Node) {
	t.Helper()
	eventually(t, "every node is up", func() bool {
		nodes = c.nodes(t)
		return !slices.ContainsFunc(nodes, func(n service.Node) bool {
			return !n.Up || n.Detail != "" ||
				slices.ContainsFunc(old, func(o service.Node) bool { return o.PID == n.PID })
		})
	})
	return nodes
}

func signal(t *testing.T, signal syscall.Signal, nodes ...service.Node) {
	t.Helper()
	for _, n := range nodes {
		if n.PID <= 0 {
			t.Fatalf("%s has no process id", n.Name)
		}
		if err := syscall.Kill(n.PID, signal); err != nil {
			t.Fatal(err)
		}
		if signal == syscall.SIGSTOP {
			eventually(t, n.Name+" has stopped", func() bool { return stopped(n.PID) })
		}
	}
}

// stopped reports whether every thread of a process is, where the system tells. One thread takes
// SIGSTOP and then stops the others. While it waits for a disk or a processor, they go on answering.
func stopped(pid int) bool {
	threads, _ := filepath.Glob("/proc/" + strconv.Itoa(pid) + "/task/*/stat")
	return !slices.ContainsFunc(threads, func(thread string) bool {
		stat, err := os.ReadFile(thread)
		return err == nil && !bytes.Contains(stat, []byte(") T "))
	})
}

// ended reports whether every node's process is over. An orphan may linger as a zombie.
func ended(nodes []service.Node) bool {
	return !slices.ContainsFunc(nodes, func(n service.Node) bool {
		stat, _ := os.ReadFile("/proc/" + strconv.Itoa(n.PID) + "/stat")
		return !errors.Is(syscall.Kill(n.PID, 0), syscall.ESRCH) && !bytes.Contains(stat, []byte(") Z "))
	})
}

// rehearseArgs rehearses the textbook example as the run "first".
func rehearseArgs(more ...string) []string {
	const example = "../../../examples/textbook/"
	return append([]string{
		"rehearse", example + "plan.yaml", "--population", example + "population.yaml", "--seed=1", "--name=first",
	}, more...)
}

func digests(t *testing.T, args ...string) (all []string) {
	t.Helper()
	for _, phase := range ask[report.Report](t, args...).Phases {
		if !phase.Complete {
			t.Fatalf("%v: the phase %s is not complete", args, phase.Step)
		}
		all = append(all, phase.Digest)
	}
	if len(all) == 0 {
		t.Fatalf("%v: the report has no phases", args)
	}
	return all
}

func expectDigests(t *testing.T, want []string, args ...string) {
	t.Helper()
	if got := digests(t, args...); !slices.Equal(got, want) {
		t.Errorf("%v: got the digests %v, want %v", args, got, want)
	}
}
