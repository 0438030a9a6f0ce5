package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const usualWorkers = 8

func (b *bench) waits(ctx context.Context, name string, in inputs) error {
	return b.withCluster(ctx, usualWorkers, func(t *target) error {
		times, err := t.rehearsals(ctx, in)
		if err != nil {
			return err
		}
		memory, err := t.memory(ctx)
		show(name, times, memory)
		return err
	})
}

// twentyMillion multiplies every count and capacity by ten.
func (b *bench) twentyMillion(ctx context.Context) error {
	planFile, planErr := b.rewrite(halvard.plan, `(per_second: \d+)`, "${1}0")
	populationFile, err := b.rewrite(halvard.population, `(count: \d+)`, "${1}0")
	if err := errors.Join(planErr, err); err != nil {
		return err
	}
	return b.waits(ctx, "twenty-million", inputs{planFile, populationFile})
}

func (b *bench) twoCores(ctx context.Context) error {
	var peak int64
	times, err := b.repeat(func() (time.Duration, error) {
		args, _ := b.rehearsal(halvard)
		cmd := exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", "0,1", b.binary, "--data", filepath.Join(b.scratch, "embedded")}, args...)...)
		began := time.Now()
		if err := cmd.Run(); err != nil {
			return 0, err
		}
		if usage, ok := cmd.ProcessState.SysUsage().(*syscall.Rusage); ok {
			peak = max(peak, usage.Maxrss)
		}
		return time.Since(began), nil
	})
	show("two-cores, embedded", times, gibibytes(peak))
	return err
}

// amend moves revoke by a day in a run that has saved the step before, and asks for the rest.
func (b *bench) amend(ctx context.Context) error {
	moved, err := b.rewrite(halvard.plan, `2028-10-10T`, "2028-10-11T")
	if err != nil {
		return err
	}
	return b.withCluster(ctx, usualWorkers, func(t *target) error {
		times, err := t.repeat(func() (time.Duration, error) {
			args, name := t.rehearsal(halvard)
			if _, err := t.timed(ctx, append(args, "--through", "review")...); err != nil {
				return 0, err
			}
			amending, amendErr := t.timed(ctx, "amend", name, moved)
			args[1] = moved
			finishing, err := t.timed(ctx, args...)
			return amending + finishing, errors.Join(amendErr, err)
		})
		show("moving revoke", times)
		return err
	})
}

// sweepRate runs ten switch dates with many seeds, and rehearses in the foreground meanwhile.
func (b *bench) sweepRate(ctx context.Context) error {
	return b.withCluster(ctx, usualWorkers, func(t *target) error {
		alone, err := t.rehearsals(ctx, halvard)
		if err != nil {
			return err
		}
		var took time.Duration
		ended := make(chan error, 1)
		go func() {
			var err error
			took, err = t.timed(ctx, "sweep", halvard.plan, "--population", halvard.population, "--json",
				"--at", "switch=-90d..+0d/10d", "--seeds", fmt.Sprint("1..", b.sweep/10))
			ended <- err
		}()
		time.Sleep(2 * median(alone))
		meanwhile, err := t.rehearsals(ctx, halvard)
		if err := errors.Join(err, <-ended); err != nil {
			return err
		}
		memory, err := t.memory(ctx)
		disk, diskErr := exec.CommandContext(ctx, "du", "-sh", b.scratch).Output()
		size, _, _ := strings.Cut(string(disk), "\t")
		show(fmt.Sprint("sweep of ", b.sweep), []time.Duration{took}, fmt.Sprintf("%.0f an hour", float64(b.sweep)/took.Hours()), memory, "disk "+size)
		show("  a rehearsal alone", alone)
		show("  a rehearsal meanwhile", meanwhile)
		return errors.Join(err, diskErr)
	})
}
