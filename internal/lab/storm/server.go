package storm

import (
	"bytes"
	"context"
	_ "embed" // for NSD's configuration
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/keyset"
)

// Program is a copy of NSD.
type Program struct {
	path      string
	libraries []string
	// loader starts a program of another Debian release, whose C library works with no other.
	loader []string
}

// FindProgram looks among the Debian packages unpacked in a folder, or the installed ones if it is empty.
func FindProgram(folder string) (Program, error) {
	var p Program
	if folder != "" {
		var err error
		folder, err = filepath.Abs(folder)
		if err != nil {
			return p, err
		}
		p.libraries, _ = filepath.Glob(filepath.Join(folder, "usr/lib/*-linux-*"))
		p.loader, _ = filepath.Glob(filepath.Join(folder, "usr/lib/*-linux-*/ld-linux*.so.?"))
	}
	p.path = folder + "/usr/sbin/nsd"
	if _, err := exec.LookPath(p.path); err != nil {
		return p, fault.BadInputf("the storm needs NSD, and there is no program %s", p.path).
			WithFix("run `sh .ci/install-resolvers DIR` and pass --programs DIR, which starts no daemon; " +
				"or install Debian's package nsd, which may start one")
	}
	return p, nil
}

//go:embed nsd.conf
var configuration string

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// server is a running NSD that serves the root as it is at one moment.
type server struct {
	address       netip.AddrPort
	responseBytes int
	pid           int
	processes     int
	// Queries are sent only after started and while alive, when the port is surely the server's.
	started <-chan struct{}
	alive   context.Context
	stop    func()
}

func start(ctx context.Context, o Options, timeline *keyset.Timeline, site *keyset.Site, now int64) (*server, error) {
	z, err := zone.New(timeline, []netip.Addr{loopback}, o.Keyring)
	if err != nil {
		return nil, err
	}
	zoneFile, err := z.File(now)
	if err != nil {
		return nil, err
	}
	s := &server{responseBytes: timeline.Sets[timeline.SetAt(now)].Bytes, processes: o.Processes}
	s.address, err = freeAddress()
	if err != nil {
		return nil, err
	}
	folder, err := os.MkdirTemp("", "rollcall-storm")
	if err != nil {
		return nil, err
	}
	err = errors.Join(
		os.WriteFile(filepath.Join(folder, "root.zone"), zoneFile, 0o600),
		os.WriteFile(filepath.Join(folder, "nsd.conf"),
			fmt.Appendf(nil, configuration, s.address.Port(), o.Processes, min(site.MaxReply, largeBuffer)), 0o600),
	)
	if err == nil {
		err = s.launch(ctx, o.Program, folder)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(folder))
	}
	if err := s.awaitKeySet(); err != nil {
		s.stop()
		return nil, err
	}
	return s, nil
}

// freeAddress returns a loopback port that is free for both transports. It is below those that
// the kernel gives to outgoing connections, one of which could take it before NSD does.
func freeAddress() (address netip.AddrPort, err error) {
	const lowest, ports, attempts = 10_000, 20_000, 20
	for range attempts {
		address = netip.AddrPortFrom(loopback, uint16(lowest+rand.IntN(ports)))
		var listener *zone.Listener
		listener, err = zone.Listen(address)
		if err == nil {
			return address, listener.Close()
		}
	}
	return address, err
}

func (s *server) launch(ctx context.Context, program Program, folder string) error {
	alive, end := context.WithCancelCause(ctx)
	log := &serverLog{started: make(chan struct{})}
	line := slices.Concat(program.loader, []string{program.path, "-d", "-c", "nsd.conf"})
	command := exec.CommandContext(alive, line[0], line[1:]...)
	command.Dir, command.Stderr = folder, log
	command.Env = []string{"LD_LIBRARY_PATH=" + strings.Join(program.libraries, ":")}
	command.SysProcAttr = endsWithParent()
	// NSD ends its own children only if it is asked politely.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = 10 * time.Second
	if err := command.Start(); err != nil {
		end(err)
		return fmt.Errorf("starting NSD: %w", err)
	}
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = command.Wait() // Its state and its log say more.
		end(fmt.Errorf("NSD stopped (%v): %s", command.ProcessState, strings.TrimSpace(log.text.String())))
	}()
	s.pid = command.Process.Pid
	s.alive = alive
	s.started = log.started
	s.stop = func() {
		end(nil)
		<-exited
		_ = os.RemoveAll(folder) // A temporary folder left behind spoils no result.
	}
	return nil
}

// serverLog keeps what NSD says, and notices when it has its port and its zone.
type serverLog struct {
	text    bytes.Buffer
	started chan struct{}
}

func (l *serverLog) Write(p []byte) (int, error) {
	hasStarted := func() bool { return bytes.Contains(l.text.Bytes(), []byte("nsd started")) }
	before := hasStarted()
	l.text.Write(p)
	if !before && hasStarted() {
		close(l.started)
	}
	return len(p), nil
}

// awaitKeySet returns once the server gives an answer of exactly the size that the model counts with.
func (s *server) awaitKeySet() error {
	const patience = 30 * time.Second
	select {
	case <-s.started:
	case <-s.alive.Done():
		return context.Cause(s.alive)
	case <-time.After(patience):
		return fmt.Errorf("NSD did not start within %v", patience)
	}
	size, err := s.askOverTCP(patience, patience)
	if err == nil && size != s.responseBytes {
		err = fmt.Errorf("NSD's key set has %d bytes, and the plan's has %d", size, s.responseBytes)
	}
	return err
}

// watch returns a function that gives the share of the time since then in which the server had work to do.
func (s *server) watch() (busy func() float64) {
	began, before := time.Now(), runnableTime(s.pid)
	return func() float64 {
		return min(1, float64(runnableTime(s.pid)-before)/float64(time.Since(began))/float64(s.processes))
	}
}
