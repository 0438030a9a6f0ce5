package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"halvard.example/rollcall/bench/workload"
)

var errGivenUp = errors.New("the wait is over the limit")

// A trial is one run of one row by one binary.
type trial struct {
	settings
	binary  string
	turn    int
	seed    int64
	scratch string
	// nodeEnv is added to the environment of a cluster's nodes.
	nodeEnv []string
}

func (t trial) run(ctx context.Context, r row) (_ figure, err error) {
	t.scratch, err = os.MkdirTemp("", "rollcall-bench")
	if err != nil {
		return figure{}, err
	}
	f, err := r.measure(ctx, t)
	return f, errors.Join(err, os.RemoveAll(t.scratch))
}

// A rehearsal is one run to ask for.
type rehearsal struct {
	name, plan, population string
	seed                   int64
}

// prepare writes a workload's files, and returns a rehearsal of that name.
func (t trial) prepare(name string) (rehearsal, error) {
	w, err := workload.Named(name)
	if err != nil {
		return rehearsal{}, err
	}
	folder := filepath.Join(t.scratch, name)
	r := rehearsal{
		name, filepath.Join(folder, workload.PlanFile), filepath.Join(folder, workload.PopulationFile), t.seed,
	}
	return r, w.Scaled(t.scale).Write(folder)
}

func (r rehearsal) args(more ...string) []string {
	return append([]string{
		"rehearse", r.plan, "--population", r.population, "--seed", fmt.Sprint(r.seed), "--name", r.name, "--json",
	}, more...)
}

// execute runs a program to its end, or to the limit. It returns the program's output, and its own usage.
func (t trial) execute(ctx context.Context, program string, args ...string) ([]byte, figure, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, t.limit, errGivenUp)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, args...)
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	began := time.Now()
	err := cmd.Run()
	f := figure{wait: time.Since(began)}
	if state := cmd.ProcessState; state != nil {
		f.usage = usage{state.UserTime() + state.SystemTime(), state.SysUsage().(*syscall.Rusage).Maxrss}
	}
	if err != nil {
		err = errors.Join(context.Cause(ctx), fmt.Errorf("%s: %w: %s", args[0], err, &stderr))
	}
	return stdout.Bytes(), f, err
}
