//go:build linux

package rig

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// node is one `rollcall serve`, across its restarts.
type node struct {
	name, role string
	data       string
	listen     string // behind its relay; workers have none
	health     string
	identity   atomic.Pointer[tls.Config]
	command    []string
	env        []string
	threads    int
	log        string
	problem    func(error)

	busy    sync.Mutex // held by the fault that is acting on it
	process *os.Process
	killed  *atomic.Bool
	removed atomic.Bool // it may end by itself
	ended   chan struct{}
	peak    atomic.Int64 // in bytes, over all its lives with a budget
}

func (n *node) start() {
	log, err := os.OpenFile(n.log, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		n.problem(err)
		return
	}
	defer log.Close()
	cmd := exec.Command(n.command[0], n.command[1:]...)
	cmd.Stderr = log
	cmd.Env = slices.Concat(os.Environ(), []string{fmt.Sprint("GOMAXPROCS=", n.threads)}, n.env)
	// In the test's own process group, a paused node would get all of it hung up when the test's shell left.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := cmd.Start(); err != nil {
		n.problem(err)
		return
	}
	killed, ended := new(atomic.Bool), make(chan struct{})
	n.process = cmd.Process
	n.killed = killed
	n.ended = ended
	if n.env != nil {
		go n.watchMemory(cmd.Process.Pid, ended)
	}
	go func() {
		defer close(ended)
		_ = cmd.Wait() // the state says more
		if !killed.Load() && !n.removed.Load() {
			n.problem(fmt.Errorf("%s ended by itself (%v); see %s", n.name, cmd.ProcessState, n.log))
		}
	}()
}

func (n *node) readLog() []byte {
	log, err := os.ReadFile(n.log)
	n.problem(err)
	return log
}

// signal passes over a process that has ended, since start reports that.
func (n *node) signal(signal syscall.Signal) {
	if n.process != nil {
		_ = n.process.Signal(signal)
	}
}

// kill ends all the nodes at the same moment.
func kill(nodes ...*node) {
	for _, n := range nodes {
		if n.process != nil {
			n.killed.Store(true)
			n.signal(syscall.SIGKILL)
		}
	}
	for _, n := range nodes {
		if n.process != nil {
			<-n.ended
			n.process = nil
		}
	}
}

func start(nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
}

func (n *node) pause() {
	if n.process != nil {
		Pause(n.process)
	}
}

// Pause returns once all the threads of a child process have stopped. It reports false if that has ended instead.
func Pause(process *os.Process) bool {
	const stopped = 5 // CLD_STOPPED
	if process.Signal(syscall.SIGSTOP) != nil {
		return false
	}
	for {
		var state unix.Siginfo
		err := unix.Waitid(unix.P_PID, process.Pid, &state, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			return err == nil && state.Code == stopped
		}
	}
}

func (n *node) resume() { n.signal(syscall.SIGCONT) }

func (n *node) wipe() { n.problem(os.RemoveAll(n.data)) }

// copyDisk copies a running node's folder as it is at one moment, like a snapshot of a virtual disk.
func (n *node) copyDisk() {
	n.pause()
	defer n.resume()
	n.problem(errors.Join(os.RemoveAll(n.data+".old"), os.MkdirAll(n.data, 0o700),
		os.CopyFS(n.data+".old", os.DirFS(n.data))))
}

// rollBack gives a stopped node the folder that copyDisk saved.
func (n *node) rollBack() {
	n.wipe()
	n.problem(os.Rename(n.data+".old", n.data))
}

// damageFiles flips bits in every file of the node, or cuts the file short.
func (n *node) damageFiles(random *rand.Rand) {
	n.pause()
	defer n.resume()
	err := filepath.WalkDir(n.data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return damage(path, random)
	})
	if !errors.Is(err, fs.ErrNotExist) { // a node that has only just started has no folder
		n.problem(err)
	}
}

func damage(path string, random *rand.Rand) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	if at := random.IntN(len(data)); random.IntN(4) == 0 {
		data = data[:at]
	} else {
		data[at] ^= 1 << random.IntN(8)
	}
	return os.WriteFile(path, data, 0o600)
}
