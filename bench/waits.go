package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

func waitsOf(name string, in inputs) measurement {
	return measurement{name, func(b *bench, ctx context.Context) error { return b.waits(ctx, name, in) }}
}

func (b *bench) waits(ctx context.Context, name string, in inputs) error {
	return b.withCluster(ctx, usualSize, func(c *cluster) error { return c.showWaits(ctx, name, in) })
}

func (c *cluster) showWaits(ctx context.Context, name string, in inputs) error {
	before, err := c.usage(ctx)
	if err != nil {
		return err
	}
	times, err := c.rehearsals(ctx, in)
	if err != nil {
		return err
	}
	if slices.Contains(times, overLimit) { // What it used went with the cluster.
		c.show(name, times)
		return nil
	}
	used, err := c.usage(ctx)
	c.show(name, times, used.memory(), fmt.Sprintf("%.0f core-seconds each", (used.busy-before.busy).Seconds()/float64(c.runs)))
	return err
}

func (b *bench) embedded(r rehearsal) []string {
	return r.args("--data", filepath.Join(b.scratch, "embedded"))
}

func (b *bench) twoCores(ctx context.Context) error {
	var most usage
	times, err := b.repeat(func() (time.Duration, error) {
		args := append([]string{"--cpu-list", "0,1", b.binary}, b.embedded(b.newRehearsal(halvard))...)
		done, err := execute(ctx, b.limit, "taskset", args...)
		if err != nil {
			return 0, err
		}
		if used, ok := done.ProcessState.SysUsage().(*syscall.Rusage); ok {
			most.kilobytes = max(most.kilobytes, used.Maxrss)
		}
		return done.took, nil
	})
	if err == nil {
		b.show("two-cores", times, most.memory())
	}
	return err
}

// crowd gives the example to 1,000 worker processes, and checks the last run's digests against embedded mode.
func (b *bench) crowd(ctx context.Context) error {
	var last rehearsal
	var crowded finished
	err := b.withCluster(ctx, size{coordinators: 10, workers: 1000}, func(c *cluster) error {
		times, err := b.repeat(func() (time.Duration, error) {
			var err error
			last = b.newRehearsal(halvard)
			crowded, err = c.command(ctx, b.limit, last.args()...)
			return crowded.took, err
		})
		if err != nil {
			return err
		}
		used, err := c.usage(ctx)
		b.show("crowd", times, used.memory())
		return err
	})
	if err != nil {
		return err
	}
	alone, err := execute(ctx, b.limit, b.binary, b.embedded(last)...)
	if err != nil {
		return err
	}
	return sameDigests(crowded.output, alone.output)
}

func sameDigests(report, other []byte) error {
	var a, b struct{ Phases []struct{ Digest string } }
	if err := errors.Join(json.Unmarshal(report, &a), json.Unmarshal(other, &b)); err != nil {
		return err
	}
	if len(a.Phases) == 0 || a.Phases[0].Digest == "" || !slices.Equal(a.Phases, b.Phases) {
		return fmt.Errorf("the digests are %v, and embedded %v", a.Phases, b.Phases)
	}
	return nil
}
