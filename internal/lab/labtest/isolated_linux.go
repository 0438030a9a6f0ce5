package labtest

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/lab/rig"
)

const insideVariable = "ROLLCALL_TEST_IS_ISOLATED"

// Isolated runs a top-level test again, in a network namespace that has only loopback. It reports whether this is
// that run. The other must return at once.
func Isolated(t *testing.T) bool {
	t.Helper()
	for _, name := range []string{"sbin/nsd", "sbin/knotd", "sbin/named", "sbin/unbound", "bin/tcpdump"} {
		_, err := os.Stat(pathOf(name))
		Need(t, err)
	}
	if os.Getenv(insideVariable) != "" {
		if err := rig.EnterNetwork(mostAddresses); err != nil {
			t.Fatal(err)
		}
		return true
	}
	t.Parallel()
	// As root, the programs would try to become a user that the namespace lacks.
	const user = 1000
	flags := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(f string) bool { return strings.HasPrefix(f, "-test.") })
	flags = append([]string{"-test.run=^" + t.Name() + "$", "-test.v", "-test.timeout=5m"}, flags...)
	again := exec.CommandContext(t.Context(), must.Have(os.Executable()), flags...)
	again.Env = append(os.Environ(), insideVariable+"=1")
	again.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNET | unix.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: user, HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: user, HostID: os.Getgid(), Size: 1}},
		AmbientCaps: []uintptr{unix.CAP_NET_ADMIN, unix.CAP_NET_RAW},
	}
	output, err := again.CombinedOutput()
	if again.ProcessState == nil {
		Need(t, err)
	}
	t.Logf("%s", output)
	if err != nil || !bytes.Contains(output, []byte("--- PASS: "+t.Name())) {
		t.Errorf("the isolated run did not pass: %v", err)
	}
	return false
}

func pathOf(name string) string { return Programs() + "/usr/" + name }

// start runs a real program until it is stopped or the test ends. Its output goes into the folder's log.
func start(t *testing.T, folder, name string, arguments ...string) (stop func()) {
	t.Helper()
	for _, i := range must.Have(net.Interfaces()) {
		if i.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp {
			t.Fatalf("refusing to start %s where %s is up", name, i.Name)
		}
	}
	log := must.Have(os.Create(filepath.Join(folder, "log")))
	defer log.Close()
	program := exec.Command(pathOf(name), arguments...)
	libraries := must.Have(filepath.Glob(pathOf("lib/*-linux-*")))
	program.Dir, program.Env = folder, []string{"LD_LIBRARY_PATH=" + strings.Join(libraries, ":")}
	program.Stdout, program.Stderr = log, log
	if err := program.Start(); err != nil {
		t.Fatal(err)
	}
	stop = sync.OnceFunc(func() {
		_ = program.Process.Signal(unix.SIGTERM) // It may have ended by itself.
		_ = program.Wait()
	})
	t.Cleanup(func() {
		stop()
		if t.Failed() {
			t.Logf("%s:\n%s", name, must.Have(os.ReadFile(log.Name())))
		}
	})
	return stop
}

// Await fails the test unless something comes true within a minute.
func Await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}
