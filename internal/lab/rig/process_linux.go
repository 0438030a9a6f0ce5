package rig

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// process is a running program, watched closely enough to tell when it has nothing left to do.
type process struct {
	command *exec.Cmd
	// forks is set if it may have children, which have one thread each.
	forks bool
	// threads holds each thread's open stat file, the main thread's first.
	threads []*os.File
	exited  bool
}

// startProcess runs the command as an ordinary user, whom file permissions bind.
func startProcess(command *exec.Cmd, forks bool) (*process, error) {
	ordinaryUser := []syscall.SysProcIDMap{{ContainerID: 1000, HostID: 0, Size: 1}}
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER, UidMappings: ordinaryUser, GidMappings: ordinaryUser,
		AmbientCaps: []uintptr{unix.CAP_NET_BIND_SERVICE, unix.CAP_SETPCAP}, // systemd-resolved insists on these.
		Pdeathsig:   unix.SIGKILL, Setpgid: true,
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &process{command: command, forks: forks}
	p.findThreads()
	return p, nil
}

func (p *process) kill() {
	children := p.children()
	_ = unix.Kill(-p.command.Process.Pid, unix.SIGKILL) // Its children too. It may have exited already.
	if err := p.command.Wait(); p.exited {
		fmt.Fprintf(os.Stderr, "%s had ended by itself: %v\n", p.command.Path, err)
	}
	p.forgetThreads()
	for slices.ContainsFunc(children, isAlive) { // Each holds the port until it has ended.
		time.Sleep(time.Millisecond)
	}
}

func (p *process) forgetThreads() {
	for _, thread := range p.threads {
		_ = thread.Close()
	}
	p.threads = nil
}

func (p *process) findThreads() {
	p.forgetThreads()
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.command.Process.Pid))
	for _, path := range paths {
		if thread, err := os.Open(path); err == nil {
			p.threads = append(p.threads, thread)
		}
	}
}

// asleep reports whether every thread was waiting when we looked at it.
func (p *process) asleep() bool {
	for _, thread := range p.threads {
		state, count := threadState(thread)
		if count != len(p.threads) {
			p.findThreads()
			return false
		}
		p.exited = state == 'Z' && count == 1
		if state != 'S' && !p.exited {
			return false
		}
	}
	return !slices.ContainsFunc(p.children(), isAwake)
}

func (p *process) children() (ids []int) {
	if !p.forks {
		return nil
	}
	// Empty once it has exited.
	list, _ := os.ReadFile(fmt.Sprintf("/proc/%[1]d/task/%[1]d/children", p.command.Process.Pid))
	for field := range bytes.FieldsSeq(list) {
		id, _ := strconv.Atoi(string(field))
		ids = append(ids, id)
	}
	return ids
}

// stateOf returns that of a process with one thread, or zero if it is gone.
func stateOf(id int) byte {
	stat, err := os.Open(fmt.Sprintf("/proc/%d/stat", id))
	if err != nil {
		return 0
	}
	defer stat.Close()
	state, _ := threadState(stat)
	return state
}

// isAwake reports whether a child is doing anything but waiting. If it has just gone, its parent has yet to notice.
func isAwake(id int) bool { return !slices.Contains([]byte("SZ"), stateOf(id)) }

func isAlive(id int) bool { return !slices.Contains([]byte{0, 'Z'}, stateOf(id)) }

// yield lets the resolvers, which share our processor, run first.
func yield() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// threadState reads a thread's state and its process's number of threads. See proc_pid_stat(5).
func threadState(stat *os.File) (state byte, threads int) {
	const stateField, threadsField = 0, 17 // counted from the end of the name
	var buffer [512]byte
	n, err := unix.Pread(int(stat.Fd()), buffer[:], 0)
	if err != nil {
		return 0, 0
	}
	fields := bytes.SplitN(buffer[bytes.LastIndexByte(buffer[:n], ')')+2:n], []byte(" "), threadsField+2)
	threads, _ = strconv.Atoi(string(fields[threadsField]))
	return fields[stateField][0], threads
}

// processorTime is how long all its threads and children have run. See clock_getcpuclockid(3).
func (p *process) processorTime() (sum time.Duration) {
	const scheduled = 2
	for _, id := range append(p.children(), p.command.Process.Pid) {
		var t unix.Timespec
		_ = unix.ClockGettime(int32(^id<<3|scheduled), &t) // An exited process reads as zero.
		sum += time.Duration(t.Nano())
	}
	return sum
}
