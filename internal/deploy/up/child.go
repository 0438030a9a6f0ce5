package up

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/deploy/folder"
)

const (
	// stopGrace is how long a node may take to stop before it is killed.
	stopGrace = 3 * time.Second

	// A node that gives up by itself sooner than steadyAfter is restarted after
	// a pause that doubles from firstPause to longestPause.
	steadyAfter  = 5 * time.Second
	firstPause   = 50 * time.Millisecond
	longestPause = 2 * time.Second

	// listenerVariable tells a child which of its files are its nodes' open ports.
	listenerVariable = "ROLLCALL_LISTENER_FD"
)

// InheritedListener returns the port that `up` opened for a node of this process, by its place, or nil.
//
// `up` keeps each port open for as long as it runs, so no other program can
// take it while the node restarts, and callers queue rather than being refused.
func InheritedListener(place int) (net.Listener, error) {
	files := strings.Fields(os.Getenv(listenerVariable))
	if place >= len(files) {
		return nil, nil
	}
	fd, err := strconv.ParseUint(files[place], 10, 16)
	if err != nil {
		return nil, nil
	}
	file := os.NewFile(uintptr(fd), "listener")
	defer file.Close()
	return net.FileListener(file)
}

// A child is one node, and whichever process currently runs it.
type child struct {
	name, role string
	command    []string
	env        []string
	memory     int64    // its share of the budget
	port       *os.File // nil for a worker
	home       *folder.Folder
	lodgers    []*child     // further nodes in its process
	pid        atomic.Int64 // zero between processes
}

// nodes returns all those of its process.
func (c *child) nodes() []*child { return append([]*child{c}, c.lodgers...) }

// lodge moves some nodes into the process of the first. Those with a port must come before any other.
func lodge(all []*child, memory int64) *child {
	host := all[0]
	host.lodgers, host.memory = all[1:], memory
	host.command = []string{host.command[0], "serve", "together", "--data", host.home.Path()}
	for _, c := range all {
		host.command = append(host.command, c.name)
	}
	return host
}

// keepAlive runs the node until ctx ends. It calls changed after each start and
// end of a process, and hopeless when restarting has stopped helping.
func (c *child) keepAlive(ctx context.Context, changed func(ended error), hopeless func(error)) {
	var pause time.Duration
	for {
		began := time.Now()
		err := c.runOnce(ctx, func() { changed(nil) })
		if ctx.Err() != nil {
			return
		}
		changed(err)
		if killed(err) || time.Since(began) > steadyAfter {
			pause = 0
			continue
		}
		pause = min(max(2*pause, firstPause), longestPause)
		if pause == longestPause {
			hopeless(fmt.Errorf("%s keeps stopping (%w): %s", c.name, err, lastLine(c.home.LogPath(c.name))))
		}
		if !parallel.Sleep(ctx, pause) {
			return
		}
	}
}

var errStopped = errors.New("it was asked to stop")

// runOnce runs one process to its end, and says why it ended.
func (c *child) runOnce(ctx context.Context, started func()) error {
	cmd := exec.CommandContext(ctx, c.command[0], c.command[1:]...)
	cmd.Env = append(os.Environ(), c.env...)
	cmd.Env = append(cmd.Env, fmt.Sprint("GOMEMLIMIT=", c.memory))
	cmd.SysProcAttr = dieWithParent()
	var files []string
	for _, n := range c.nodes() {
		if n.port != nil {
			cmd.ExtraFiles, files = append(cmd.ExtraFiles, n.port), append(files, strconv.Itoa(3+len(files)))
		}
	}
	cmd.Env = append(cmd.Env, listenerVariable+"="+strings.Join(files, " "))
	cmd.WaitDelay = stopGrace
	cmd.Cancel = func() error {
		// A paused process hears SIGTERM only once it runs again.
		return errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Process.Signal(syscall.SIGCONT))
	}
	if err := c.start(cmd); err != nil {
		return err
	}
	c.pid.Store(int64(cmd.Process.Pid))
	defer c.pid.Store(0)
	started()
	if err := cmd.Wait(); err != nil {
		return err
	}
	return errStopped
}

func (c *child) start(cmd *exec.Cmd) error {
	// A full disk must not keep a node down for want of a log.
	if log, err := c.home.OpenLog(c.name); err == nil {
		defer log.Close()
		cmd.Stdout, cmd.Stderr = log, log
	}
	return cmd.Start()
}

// killed reports whether a process was ended from outside.
func killed(err error) bool {
	exit, ok := errors.AsType[*exec.ExitError](err)
	return ok && !exit.Exited() || errors.Is(err, errStopped)
}

// lastLine returns the last words of a log, or where to look for them.
func lastLine(path string) string {
	const window = 2000
	file, err := os.Open(path)
	if err != nil {
		return "it has no log"
	}
	defer file.Close()
	_, _ = file.Seek(-window, io.SeekEnd) // A shorter log is read from its start.
	tail, _ := io.ReadAll(file)
	text := strings.TrimSpace(string(tail))
	return text[strings.LastIndexByte(text, '\n')+1:] + " (see " + path + ")"
}
