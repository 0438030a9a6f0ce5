package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"halvard.example/rollcall/internal/service"
)

const casesFolder = "bench/cases"

// inputs is a plan and a population.
type inputs struct{ plan, population string }

func inFolder(folder string) inputs {
	return inputs{folder + "/plan.yaml", folder + "/population.yaml"}
}

var halvard = inFolder("examples/halvard")

// target is where commands go: a running cluster.
type target struct {
	*bench
	flags []string
}

// withCluster runs five replicas, two coordinators and some workers for as long as use does.
func (b *bench) withCluster(ctx context.Context, workers int, use func(*target) error) error {
	data := filepath.Join(b.scratch, "cluster")
	up := exec.CommandContext(ctx, b.binary, "up", "--data", data, "--replicas", "5", "--coordinators", "2", "--workers", strconv.Itoa(workers))
	if err := up.Start(); err != nil {
		return err
	}
	file := filepath.Join(data, "cluster.json")
	err := await(file)
	if err == nil {
		err = use(&target{bench: b, flags: []string{"--cluster", file}})
	}
	return errors.Join(err, up.Process.Signal(syscall.SIGTERM), up.Wait(), os.RemoveAll(data))
}

func await(file string) (err error) {
	for range 600 {
		if _, err = os.Stat(file); err == nil {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

// command runs one command, and returns its output and how long it took.
func (t *target) command(ctx context.Context, args ...string) ([]byte, time.Duration, error) {
	cmd := exec.CommandContext(ctx, t.binary, append(args, t.flags...)...)
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	began := time.Now()
	if err := cmd.Run(); err != nil {
		return nil, 0, fmt.Errorf("%v: %w: %s", args, err, &stderr)
	}
	return stdout.Bytes(), time.Since(began), nil
}

func (t *target) timed(ctx context.Context, args ...string) (time.Duration, error) {
	_, took, err := t.command(ctx, args...)
	return took, err
}

// rehearsal returns the arguments of a rehearsal with a new seed, and its name.
func (b *bench) rehearsal(in inputs) (args []string, name string) {
	b.seed++
	name = fmt.Sprint("run-", b.seed)
	return []string{"rehearse", in.plan, "--population", in.population, "--seed", fmt.Sprint(b.seed), "--name", name, "--json"}, name
}

func (t *target) rehearse(ctx context.Context, in inputs) (time.Duration, error) {
	args, _ := t.rehearsal(in)
	return t.timed(ctx, args...)
}

func (t *target) rehearsals(ctx context.Context, in inputs) ([]time.Duration, error) {
	return t.repeat(func() (time.Duration, error) { return t.rehearse(ctx, in) })
}

func (t *target) nodes(ctx context.Context) ([]service.Node, error) {
	output, _, err := t.command(ctx, "status", "--json")
	if err != nil {
		return nil, err
	}
	var status struct{ Nodes []service.Node }
	err = json.Unmarshal(output, &status)
	return status.Nodes, err
}

var highWaterMark = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// memory returns the sum of the nodes' peak memory.
func (t *target) memory(ctx context.Context) (string, error) {
	nodes, err := t.nodes(ctx)
	var total int64
	for _, node := range nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID)) // Only Linux tells.
		if match := highWaterMark.FindSubmatch(status); match != nil {
			kilobytes, _ := strconv.ParseInt(string(match[1]), 10, 64)
			total += kilobytes
		}
	}
	return gibibytes(total), err
}

func gibibytes(kilobytes int64) string { return fmt.Sprintf("%.2f GiB", float64(kilobytes)/(1<<20)) }

// rewrite copies a file to the scratch folder, with each match of a pattern replaced.
func (b *bench) rewrite(file, pattern, replacement string) (string, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return "", err
	}
	copied := filepath.Join(b.scratch, filepath.Base(file))
	return copied, os.WriteFile(copied, regexp.MustCompile(pattern).ReplaceAll(text, []byte(replacement)), 0o600)
}
