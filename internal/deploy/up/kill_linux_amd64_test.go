package up_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/transport/pki"
)

// killAfter runs a command, and kills it once it has changed so many names on disk. It reports whether it got there.
func killAfter(changes int, args ...string) bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cmd := exec.Command(must.Have(os.Executable()), args...)
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), asCommand+"=1"), &syscall.SysProcAttr{Ptrace: true, Setpgid: true}
	must.Have(0, cmd.Start())
	defer cmd.Process.Release() //nolint:errcheck // The loop has waited for it.
	calls := []uint64{syscall.SYS_RENAMEAT, syscall.SYS_LINKAT, syscall.SYS_UNLINKAT}
	for { // It follows every thread, until all have ended.
		var status syscall.WaitStatus
		thread, err := syscall.Wait4(-cmd.Process.Pid, &status, syscall.WALL, nil)
		switch {
		case errors.Is(err, syscall.ECHILD):
			return changes == 0
		case err != nil || !status.Stopped() || changes == 0:
			continue
		}
		var call syscall.PtraceRegs
		signal := status.StopSignal()
		if signal == syscall.SIGTRAP || signal == syscall.SIGSTOP { // A new thread begins with the second.
			signal = 0
			_ = syscall.PtraceSetOptions(thread, syscall.PTRACE_O_TRACECLONE) // It may have ended.
			if syscall.PtraceGetRegs(thread, &call) == nil && call.Rax == 0 && slices.Contains(calls, call.Orig_rax) {
				changes--
			}
		}
		if changes == 0 {
			_ = cmd.Process.Kill() // It may have ended by itself.
		} else {
			_ = syscall.PtraceSyscall(thread, int(signal)) // The next wait tells.
		}
	}
}

// killEverywhere kills a tool after its first change, its second and so on, so many at once. Each repeat must succeed.
func killEverywhere(t *testing.T, atOnce int, prepare func() []string, check func(t *testing.T, dir string)) {
	t.Helper()
	var tried, killed atomic.Int64
	var tries sync.WaitGroup
	for range atOnce {
		tries.Go(func() {
			for reached := true; reached && !t.Failed(); {
				changes, args := int(tried.Add(1)), append([]string{"cluster"}, prepare()...)
				reached = killAfter(changes, args...)
				if reached {
					killed.Add(1)
					t.Run(fmt.Sprint(args[1], " after change ", changes), func(t *testing.T) { repeat(t, args, check) })
				}
			}
		})
	}
	tries.Wait()
	if killed.Load() < 5 {
		t.Errorf("the tool was killed at only %d points", killed.Load())
	}
}

func repeat(t *testing.T, args []string, check func(t *testing.T, dir string)) {
	t.Helper()
	if p := start(t, args...); p.wait() != 0 && !wasComplete(p) {
		t.Fatalf("the repeat says: %s", &p.stderr)
	}
	expectWhole(t, args[2])
	if check != nil {
		check(t, args[2])
	}
}

// expectWhole demands that each member's folder is usable, and up to date.
func expectWhole(t *testing.T, dir string) {
	t.Helper()
	home := must.Have(folder.Open(dir))
	layout := must.Have(home.Layout())
	names := slices.Concat(must.Have(home.Current()), config.Names(layout.Replicas), config.Names(layout.Coordinators))
	for _, name := range names {
		m, err := config.Load(home.MemberFile(name))
		if err != nil || !m.Equal(layout) || m.Era != layout.Era || m.Identity.IssuerID() != home.Authority() ||
			m.Identity.Revoked.Bars(m.Identity.Holder()) {
			t.Fatalf("the folder of %s is of no use: %v", name, err)
		}
	}
}

// wasComplete is for the two tools that refuse to make the same thing twice.
func wasComplete(p *process) bool {
	said := p.stderr.String()
	return strings.Contains(said, "is a member already") || strings.Contains(said, "already holds a cluster")
}

func copyOf(t *testing.T, dir string) string {
	t.Helper()
	to := filepath.Join(t.TempDir(), "site")
	must.Have(0, os.CopyFS(to, os.DirFS(dir)))
	return to
}

func TestToolsWithoutAClusterCanBeKilledAnywhere(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	var site string
	killEverywhere(t, 1, func() []string {
		site = t.TempDir()
		return []string{"init", site, "--replica=" + unusedAddress(), "--coordinator=" + unusedAddress()}
	}, nil)
	for _, args := range [][]string{{"issue", "alice"}, {"move", "replica-1", unusedAddress()}, {"rotate"}} {
		killEverywhere(t, 1, func() []string { return slices.Insert(slices.Clone(args), 1, copyOf(t, site)) }, nil)
	}
}

func unusedAddress() string {
	listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	return listener.Addr().String()
}

func TestARecoveryCanBeKilledAnywhere(t *testing.T) {
	t.Parallel()
	local := t.TempDir()
	c := startUp(t, local, "--coordinators=1", "--workers=1")
	want := digests(t, rehearseArgs(c.flag)...)
	c.stop(syscall.SIGTERM)
	for n := range 3 {
		must.Have(0, os.RemoveAll(filepath.Join(local, "nodes", fmt.Sprint("replica-", n+1))))
	}
	setRemote := func(dir, from, to string) {
		path := filepath.Join(dir, "layout.json")
		must.Have(0, os.WriteFile(path, bytes.Replace(must.Have(os.ReadFile(path)), []byte(from), []byte(to), 1), 0o600))
	}
	killEverywhere(t, 1, func() []string {
		dir := copyOf(t, local)
		setRemote(dir, "{", `{"remote": true,`)
		return []string{"recover", dir, "--survivor", dir + "/nodes/replica-4", "--survivor", dir + "/nodes/replica-5"}
	}, func(t *testing.T, dir string) {
		setRemote(dir, `"remote": true,`, "")
		expectDigests(t, want, "report", "first", "--data", dir)
	})
}

func TestChangesCanBeKilledAnywhere(t *testing.T) {
	t.Parallel()
	in := func(dir string, args []string) []string { return slices.Insert(slices.Clone(args), 1, dir) }
	for name, c := range map[string]struct{ first, then []string }{
		"add":    {nil, []string{"add", "coordinator"}},
		"remove": {[]string{"add", "replica"}, []string{"remove", "replica-1"}},
		"revoke": {nil, []string{"revoke", "viewer"}},
		"finish": {[]string{"rotate"}, []string{"rotate", "--finish"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := t.TempDir()
			startUp(t, site, "--replicas=3", "--coordinators=1", "--workers=1").stop(syscall.SIGTERM)
			if c.first != nil {
				start(t, append([]string{"cluster"}, in(site, c.first)...)...).expect(t, 0)
			}
			killEverywhere(t, 6, func() []string { return in(copyOf(t, site), c.then) },
				func(t *testing.T, dir string) { start(t, "runs", "--data", dir).expect(t, 0) })
		})
	}
}

func TestARepeatedAdditionTakesAnotherPortIfItsOwnIsTaken(t *testing.T) {
	t.Parallel()
	site := t.TempDir()
	startUp(t, site, "--replicas=3", "--coordinators=1", "--workers=1").stop(syscall.SIGTERM)
	stranger := must.Have(net.Listen("tcp", "127.0.0.1:0"))
	defer stranger.Close()
	must.Have(0, must.Have(folder.Open(site)).SetPending(pki.Coordinator, stranger.Addr().String()))
	start(t, "cluster", "add", site, "coordinator").expect(t, 0)
	if got := must.Have(must.Have(folder.Open(site)).Layout()).Coordinators; len(got) != 2 {
		t.Errorf("the coordinators are %v", got)
	}
}
