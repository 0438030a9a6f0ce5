package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
)

// size is the nodes of a cluster, which has five replicas unless it says otherwise.
type size struct{ replicas, coordinators, workers int }

var usualSize = size{coordinators: 2, workers: 8}

// A cluster is where commands go: the processes of one `rollcall up`.
type cluster struct {
	trial
	clientFile string
	started    []node
}

type node struct {
	Name, Role, Data, Detail string
	PID                      int
	Up, Leader               bool
}

// onCluster runs a new cluster for as long as use does.
func (t trial) onCluster(ctx context.Context, s size, use func(cluster) (figure, error)) (f figure, err error) {
	const grace = 5 * time.Second
	data := filepath.Join(t.scratch, "cluster")
	running, end := context.WithCancel(ctx)
	defer end()
	up := exec.CommandContext(running, t.binary, "up", "--data", data, "--replicas", fmt.Sprint(cmp.Or(s.replicas, 5)),
		"--coordinators", fmt.Sprint(s.coordinators), "--workers", fmt.Sprint(s.workers))
	up.Env = append(os.Environ(), t.nodeEnv...)
	up.Cancel = func() error { return up.Process.Signal(syscall.SIGTERM) }
	up.WaitDelay = grace // Then it is killed, and its nodes die with it.
	if err := up.Start(); err != nil {
		return f, err
	}
	c := cluster{trial: t, clientFile: filepath.Join(data, "cluster.json")}
	c.started, err = c.ready(ctx)
	if err == nil {
		f, err = use(c)
	}
	end()
	_ = up.Wait() // It only says that the process was asked to end.
	return f, errors.Join(err, os.RemoveAll(data))
}

func (c cluster) ready(ctx context.Context) ([]node, error) {
	const startUp = time.Minute
	for deadline := time.Now().Add(startUp); time.Now().Before(deadline) && parallel.Sleep(ctx, 20*time.Millisecond); {
		if _, err := os.Stat(c.clientFile); err == nil {
			return c.nodes(ctx)
		}
	}
	return nil, fmt.Errorf("the cluster was not ready after %v", startUp)
}

func (c cluster) nodes(ctx context.Context) ([]node, error) {
	output, _, err := c.command(ctx, "status", "--json")
	if err != nil {
		return nil, err
	}
	var status struct{ Nodes []node }
	err = json.Unmarshal(output, &status)
	return status.Nodes, err
}

func (c cluster) command(ctx context.Context, args ...string) ([]byte, figure, error) {
	return c.execute(ctx, c.binary, slices.Concat(args, []string{"--cluster", c.clientFile})...)
}

// measure runs commands one after the other, and adds the nodes' usage to theirs.
func (c cluster) measure(ctx context.Context, commands ...[]string) (total figure, err error) {
	before := c.usage()
	for i := 0; i < len(commands) && err == nil; i++ {
		var f figure
		_, f, err = c.command(ctx, commands[i]...)
		total.wait += f.wait
		total.usage = usage{total.busy + f.busy, max(total.kilobytes, f.kilobytes)}
	}
	after := c.usage()
	total.usage = usage{total.busy + after.busy - before.busy, total.kilobytes + after.kilobytes}
	return total, err
}

var (
	peakKilobytes = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)
	// The 14th and 15th fields of a process's stat are its user and system time, in hundredths of a second.
	busyHundredths = regexp.MustCompile(`\) (?:\S+ ){11}(\d+) (\d+)`)
)

func (c cluster) usage() (u usage) {
	for _, n := range c.started {
		u.kilobytes += sumIn(fmt.Sprintf("/proc/%d/status", n.PID), peakKilobytes)
		u.busy += time.Duration(sumIn(fmt.Sprintf("/proc/%d/stat", n.PID), busyHundredths)) * time.Second / 100
	}
	return u
}

// sumIn adds up the numbers that a pattern captures in a file.
func sumIn(file string, pattern *regexp.Regexp) (sum int64) {
	text, _ := os.ReadFile(file) // A node that is down has none.
	for _, match := range pattern.FindAllSubmatch(text, -1) {
		for _, digits := range match[1:] {
			n, _ := strconv.ParseInt(string(digits), 10, 64)
			sum += n
		}
	}
	return sum
}
