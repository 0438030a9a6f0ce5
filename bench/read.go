package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
)

// outputFile, as a command's last argument, stands for a new file in the scratch folder.
const outputFile = "FILE"

// rehearsed is like with, but the rehearsal has been run.
func (t trial) rehearsed(
	ctx context.Context, workload string, use func(cluster, rehearsal) (figure, error),
) (figure, error) {
	return t.with(ctx, workload, func(c cluster, r rehearsal) (figure, error) {
		if f, err := c.measure(ctx, r.args()); err != nil && !isNoGo(err) {
			f.note = "in the rehearsal"
			return f, err
		}
		return use(c, r)
	})
}

// isNoGo reports whether a rehearsal ended with a report that breaks the plan's limits.
func isNoGo(err error) bool {
	const refused = 3
	exit, ok := errors.AsType[*exec.ExitError](err)
	return ok && exit.ExitCode() == refused
}

// after times a command on a finished run.
func after(workload, command string, flags ...string) measure {
	return func(ctx context.Context, t trial) (figure, error) {
		return t.rehearsed(ctx, workload, func(c cluster, r rehearsal) (figure, error) {
			args := append([]string{command, r.name}, flags...)
			if last := &args[len(args)-1]; *last == outputFile {
				*last = filepath.Join(t.scratch, "output")
			}
			return c.measure(ctx, args)
		})
	}
}

// diff compares two seeds of 64 steps.
func diff(ctx context.Context, t trial) (figure, error) {
	return t.rehearsed(ctx, "many-steps", func(c cluster, r rehearsal) (figure, error) {
		other := rehearsal{"other", r.plan, r.population, r.seed + 1}
		if f, err := c.measure(ctx, other.args()); err != nil {
			return f, err
		}
		return c.measure(ctx, []string{"diff", r.name, other.name})
	})
}

// explain asks about resolvers of the groups in turn, spread over each group's first 75,000.
func explain(workload string, operators int, groups ...string) measure {
	return func(ctx context.Context, t trial) (figure, error) {
		stride := 3000 * min(t.scale, 1) / float64(operators)
		return reads(workload, operators, func(run string, i int) []string {
			return []string{"explain", run, fmt.Sprint(groups[i%len(groups)], "-", 1+int(float64(i)*stride))}
		})(ctx, t)
	}
}

// reads times whole commands, process start included, from some operators at once.
// Its figure is the 99th percentile, which for one operator is the worst.
func reads(workload string, operators int, command func(run string, i int) []string) measure {
	const each = 25
	return func(ctx context.Context, t trial) (figure, error) {
		return t.rehearsed(ctx, workload, func(c cluster, r rehearsal) (figure, error) {
			waits := make([]time.Duration, operators*each)
			err := parallel.Limited(ctx, len(waits), operators, func(ctx context.Context, i int) error {
				_, f, err := c.command(ctx, command(r.name, i)...)
				waits[i] = f.wait
				return err
			})
			slices.Sort(waits)
			return figure{
				wait: percentile(waits, 99), note: fmt.Sprintf("median %d ms", percentile(waits, 50).Milliseconds()),
			}, err
		})
	}
}
