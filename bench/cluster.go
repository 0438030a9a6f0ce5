package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/service"
)

// size is the nodes of a cluster, apart from its five replicas.
type size struct{ coordinators, workers int }

var usualSize = size{coordinators: 2, workers: 8}

// cluster is where commands go: the processes of one `rollcall up`.
type cluster struct {
	*bench
	size size
	data string
	stop func() error
}

// withCluster runs a cluster for as long as use does.
func (b *bench) withCluster(ctx context.Context, s size, use func(*cluster) error) error {
	c := &cluster{bench: b, size: s, data: filepath.Join(b.scratch, "cluster")}
	err := c.start(ctx)
	if err == nil {
		err = use(c)
	}
	return errors.Join(err, c.stop())
}

// start sets stop, even if it fails.
func (c *cluster) start(ctx context.Context) error {
	const startUp, grace = time.Minute, 10 * time.Second
	running, end := context.WithCancel(ctx)
	up := exec.CommandContext(running, c.binary, "up", "--data", c.data, "--replicas", "5",
		"--coordinators", fmt.Sprint(c.size.coordinators), "--workers", fmt.Sprint(c.size.workers))
	up.Cancel = func() error { return up.Process.Signal(syscall.SIGTERM) }
	up.WaitDelay = grace // Then it is killed, and its nodes die with it.
	c.stop = func() error {
		end()
		_ = up.Wait() // It only says that the process was asked to end.
		return os.RemoveAll(c.data)
	}
	if err := up.Start(); err != nil {
		return err
	}
	for deadline := time.Now().Add(startUp); time.Now().Before(deadline) && parallel.Sleep(ctx, 50*time.Millisecond); {
		if _, err := os.Stat(c.clientFile()); err == nil {
			return nil
		}
	}
	return fmt.Errorf("the cluster was not ready after %v", startUp)
}

func (c *cluster) clientFile() string { return filepath.Join(c.data, "cluster.json") }

func (c *cluster) command(ctx context.Context, limit time.Duration, args ...string) (finished, error) {
	return execute(ctx, limit, c.binary, slices.Concat(args, []string{"--cluster", c.clientFile()})...)
}

func (c *cluster) timed(ctx context.Context, args ...string) (time.Duration, error) {
	done, err := c.command(ctx, c.limit, args...)
	return done.took, err
}

func (c *cluster) rehearse(ctx context.Context, in inputs) (time.Duration, error) {
	return c.timed(ctx, c.newRehearsal(in).args()...)
}

// orAfresh makes a figure of a wait that was given up. It replaces the cluster, which would go on computing.
func (c *cluster) orAfresh(ctx context.Context, took time.Duration, err error) (time.Duration, error) {
	if !errors.Is(err, errOverLimit) {
		return took, err
	}
	return overLimit, errors.Join(c.stop(), c.start(ctx))
}

func (c *cluster) rehearsals(ctx context.Context, in inputs) ([]time.Duration, error) {
	return c.repeat(func() (time.Duration, error) {
		took, err := c.rehearse(ctx, in)
		return c.orAfresh(ctx, took, err)
	})
}

func (c *cluster) nodes(ctx context.Context) ([]service.Node, error) {
	done, err := c.command(ctx, c.limit, "status", "--json")
	if err != nil {
		return nil, err
	}
	var status struct{ Nodes []service.Node }
	err = json.Unmarshal(done.output, &status)
	return status.Nodes, err
}
